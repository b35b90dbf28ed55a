"""`sigedge status`, the guard of `sigedge drain`, and nodes in a hostile environment."""

import fcntl
import os
import platform
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_for_problem
from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.processes import SIGEDGE, ChildProcess, run_command
from harness.sip_socket import Peer, SipSocket
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def small_cluster(start_module_cluster):
    return start_module_cluster(proxies=1, core_transport="tcp")


def test_status_is_healthy_only_with_a_core(small_cluster):
    with SipSocket(small_cluster.core_address, Peer(small_cluster.gateways[0].address, "tcp")):
        wait_until(lambda: not small_cluster.list_problems(), "status is healthy", interval_s=0.3)
    wait_for_problem(small_cluster, "gateway:0 cannot reach the SIP core")


def test_changed_store_address_is_reported_and_corrected_by_add(small_cluster, module_ports):
    cluster = small_cluster
    for store in cluster.stores[:2]:
        address = module_ports.allocate_address()
        for path in (store.config_path, cluster.directory / "plan.json"):
            path.write_text(path.read_text().replace(f'"{store.address}"', f'"{address}"'))
        # Without it, as with an empty disk, the store cannot claim its entry of the map.
        store.kill()
        (store.data_directory / "map-address").unlink(missing_ok=True)
        store.restart()
    wait_for_problem(cluster, "proxy:0 refuses handshakes")
    for store in cluster.stores[:2]:
        wait_for_problem(cluster, f"run `sigedge add {store.name}`")
        cluster.run_admin_command("add", store.name)
    cluster.wait_until_healthy()
    cluster.start_agent()


def test_store_address_can_change_after_an_interrupted_add(start_cluster, ports, tmp_path):
    cluster = start_cluster(proxies=1)
    command = [SIGEDGE, "add", "store", "--dir", cluster.directory]
    with ChildProcess(command, tmp_path / "add.log") as process:
        wait_until(lambda: "moves remaining" in process.read_log(), "the moves have begun")
    cluster.load_nodes()
    cluster.wait_until_healthy()
    store, address = cluster.nodes["store:3"], ports.allocate_address()
    for path in (store.config_path, cluster.directory / "plan.json"):
        path.write_text(path.read_text().replace(f'"{store.address}"', f'"{address}"'))
    store.restart(wait=False)
    cluster.run_admin_command("add", "store:3")
    cluster.wait_until_healthy()


def test_status_reports_each_node_that_cannot_save_state(small_cluster):
    directory = small_cluster.directory / "data/state"
    moved_directory = directory.rename(directory.with_name("moved"))
    for name in ("proxy:0", "store:0", "gateway:0"):
        wait_for_problem(small_cluster, f"{name} cannot save files")
    moved_directory.rename(directory)
    small_cluster.wait_until_healthy()


def test_nodes_refill_an_emptied_state_directory(start_cluster):
    cluster = start_cluster(proxies=1)
    cluster.run_admin_command("flow", "revoke", "alice")
    directory = cluster.directory / "data/state"
    paths = [directory / stem / "admin-records" for stem in ("proxy-0", "store-0", "gateway-0")]
    paths += [
        directory / "proxy-0" / name
        for name in ("partition-map", "proxy-members", "gateway-members")
    ]
    paths += directory.glob("*-0/revocations/*")
    assert any(path.parent == directory / "proxy-0/revocations" for path in paths)
    wait_until(lambda: all(path.exists() for path in paths), "the files are saved")
    batches = {path: path.read_bytes() for path in paths if path.parent.name == "revocations"}
    for path in reversed(paths):
        path.unlink()
    wait_until(lambda: all(path.exists() for path in paths), "the files are restored")
    assert {path: path.read_bytes() for path in batches} == batches
    cluster.nodes["control:0"].kill()
    cluster.proxies[0].restart()


def test_status_reports_a_store_outside_the_partition_map(start_cluster):
    cluster = start_cluster(proxies=1)
    cluster.run_admin_command("add", "store", "--no-wait")
    wait_for_problem(cluster, "the partition map lacks store:3")
    cluster.run_admin_command("add", "store:3")
    cluster.wait_until_healthy()


def test_status_reports_a_proxy_that_a_restored_plan_lacks(start_cluster):
    cluster = start_cluster(proxies=1)
    plan_path = cluster.directory / "plan.json"
    backup = plan_path.read_text()
    cluster.run_admin_command("add", "proxy")
    plan_path.write_text(backup)
    wait_for_problem(cluster, "proxy:1 is registered, but the plan lacks it")


def test_status_verifies_advertised_addresses(start_cluster):
    cluster = start_cluster(proxies=2, distinct_ips=True)
    proxy, other_proxy = cluster.proxies
    port = proxy.address.port
    text = proxy.config_path.read_text().replace(f'"{proxy.address}"', f'"0.0.0.0:{port}"')

    def advertise_address(address):
        proxy.config_path.write_text(f'advertised_addresses = ["{address}"]\n{text}')
        proxy.restart()

    for address in (cluster.nodes["control:0"].address, other_proxy.address):
        advertise_address(address)
        wait_for_problem(cluster, f"proxy:0 advertises {address}, where another server answers")
    advertise_address(f"[::1]:{port}")
    cluster.wait_until_healthy()
    assert "accepts no handshake from this machine" in str(cluster.list_warnings())
    advertise_address(f"127.0.0.9:{port}")
    wait_until(lambda: "advertises" not in str(cluster.list_warnings()), "the address is verified")
    cluster.assert_healthy()


def test_status_warns_of_capped_buffers_and_of_missing_capacity(start_cluster):
    # Idle workers need more than this share.
    overrides = {"proxy:1.cpu_share": 1e-9, "proxy:0.worker.socket_buffer_bytes": 1 << 29}
    cluster = start_cluster(proxies=2, overrides=overrides)
    proxy = cluster.proxies[0]
    proxy.command[:0] = ["setpriv", "--bounding-set", "-net_admin"]
    proxy.restart()
    proxy.wait_for_log("socket buffers are capped")
    wait_until(lambda: "loss of zone-0, a proxy" in str(cluster.list_warnings()), "status warns")
    warnings = str(cluster.list_warnings())
    assert "proxy:0 has capped socket buffers" in warnings and "zone-1" not in warnings
    cluster.wait_until_healthy()


@run_in_network_namespace
def test_status_reports_stores_whose_ports_are_blocked(start_cluster):
    cluster = start_cluster(proxies=1)
    drop_packets(*(f"tcp dport {store.address.port}" for store in cluster.stores))
    wait_for_problem(cluster, "proxy:0 refuses handshakes")
    drop_packets()
    cluster.wait_until_healthy()


def test_drain_always_leaves_a_serving_proxy_and_gateway(start_cluster):
    cluster = start_cluster(proxies=2, gateways=2)
    cluster.proxies[0].kill()  # It stays registered until its lease expires.
    result = cluster.run_admin_command("drain", "proxy:1", expected_status=1)
    assert "it is the only proxy" in result.stderr

    def drain_node(node):
        return cluster.run_admin_command("drain", node.name, expected_status=None).returncode

    with ThreadPoolExecutor() as executor:
        assert sorted(executor.map(drain_node, cluster.gateways)) == [0, 1]
    assert sum(gateway.is_ready() for gateway in cluster.gateways) == 1


def test_gateway_serves_and_exits_while_its_standard_error_is_full(small_cluster):
    (gateway,) = small_cluster.gateways
    gateway.kill()
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)))
    process = subprocess.Popen(gateway.command, stderr=writer)
    try:
        wait_until(gateway.is_ready, "the gateway is ready", timeout_s=30)
        with RegisteredPhone(small_cluster, small_cluster.start_agent()) as phone:
            phone.exchange_messages()
        process.send_signal(signal.SIGTERM)
        assert process.wait(timeout=30) == 0
    finally:
        process.kill()
        process.wait()
        os.close(reader)
        os.close(writer)
    gateway.restart()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other processors use OpenSSL's AES")
def test_proxy_refuses_to_start_without_aes_instructions(small_cluster):
    config_path = small_cluster.proxies[0].config_path
    command = ["qemu-x86_64", "-cpu", "qemu64", SIGEDGE, "proxy", "--config", config_path]
    assert "lacks AES-NI" in run_command(*command, "--check", expected_status=1).stderr
