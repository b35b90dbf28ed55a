"""Old copies of the plan and of nodes' state, and answers that do not come from a node."""

import contextlib
import fcntl
import json
import os
import shutil
import subprocess
import time

import pytest

from harness.cluster import Cluster, back_up_plan
from harness.etcd import read_etcd_entry, run_etcdctl
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.node import reload_node
from harness.processes import SIGEDGE, ChildProcess, run_command, run_sigedge
from harness.waiting import wait_until
from revocation.test_revocation_merging import revoke_without_etcd_and_a_zone


@pytest.mark.parametrize("uses_ipv6", [False, True])
@run_in_network_namespace
def test_node_behind_a_rejecting_firewall_does_not_count_as_stopped(start_cluster, uses_ipv6):
    cluster = start_cluster(proxies=1, ipv6=uses_ipv6)
    cluster.nodes["control:0"].kill()
    drop_packets()
    port = cluster.proxies[0].admin_address.port
    configure_network(f"nft add rule inet test input tcp dport {port} reject")
    result = cluster.run_admin_command("flow", "revoke", "a", "--timeout-s", 5, expected_status=1)
    assert "proxy:0" in result.stderr.partition("not confirmed by")[2]
    drop_packets()
    cluster.proxies[0].kill()
    assert "Not running" in cluster.run_admin_command("flow", "revoke", "a").stdout


def test_node_behind_a_resetting_firewall_does_not_count_as_stopped(start_cluster):
    cluster = start_cluster(proxies=1)
    cluster.nodes["control:0"].kill()
    rule = f"tcp dport {cluster.proxies[0].admin_address.port} reject with tcp reset"
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    run_command("nft", f"table inet firewall {{ {chain}; }}")  # In the module's own namespace.
    try:
        result = cluster.run_admin_command("flow", "revoke", "a", expected_status=1)
        assert "proxy:0" in result.stderr.partition("not confirmed by")[2]
    finally:
        run_command("nft", "delete table inet firewall")


def test_host_does_not_restart_a_drained_node(cluster, tmp_path, ports):
    run_sigedge("drain", "proxy:2", "--dir", back_up_plan(cluster, tmp_path / "administrator"))
    cluster.supervisor.stop()
    with contextlib.closing(Cluster(cluster.directory, ports, host="localhost")) as restarted:
        restarted.wait_until_started()
        assert "proxy:2" not in restarted.nodes


def test_two_stores_that_lack_a_revocation_start_no_proxy(start_cluster):
    cluster = start_cluster(proxies=1)
    (proxy,), stores = cluster.proxies, cluster.stores
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    for node in (cluster.nodes["control:0"], proxy, stores[0]):
        node.kill()
    revoke_without_etcd_and_a_zone(cluster)
    for node in (*stores[1:], *cluster.gateways):
        node.kill()
    shutil.rmtree(cluster.directory / "data/state/store-1")
    for node in (*stores[:2], proxy):
        node.restart(wait=False)
    wait_until(lambda: proxy.read_log().count("message=started") == 2, "the proxy is listening")
    time.sleep(4)  # Without etcd, a proxy uses its saved views after 1 s.
    assert proxy.read_log().count("proxy started") == 1
    stores[2].restart()
    cluster.gateways[0].restart(wait=False)
    proxy.wait_until_ready()
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr


def test_restored_plan_gives_an_excluded_node_no_key(cluster, tmp_path):
    backup = back_up_plan(cluster, tmp_path / "backup")
    cluster.run_admin_command("exclude", "proxy:1")
    expected_key = (backup / "credentials/proxy-1.key").read_text()
    run_sigedge("cluster", "init", "--dir", backup)
    run_sigedge("cert", "renew", "--dir", backup)
    assert (backup / "credentials/proxy-1.key").read_text() == expected_key
    run_sigedge("cluster", "export", "--dir", backup, "--host", "localhost", "--out", tmp_path)
    key_names = sorted(path.stem for path in tmp_path.glob("credentials/proxy-*.key"))
    assert key_names == ["proxy-0", "proxy-2"]


@pytest.mark.parametrize("command", [["add"], ["activate", 1]])
def test_reload_rejects_a_key_ring_from_a_backup(start_cluster, command):
    cluster = start_cluster(proxies=1)
    path = cluster.credential_directory / "cluster-keys.toml"
    backup_text = path.read_text()

    def distribute_change(*arguments, expected_result):
        run_sigedge("key", *arguments, "--file", path)
        for node in cluster.proxies + cluster.gateways:
            assert reload_node(node) == expected_result

    distribute_change("add", expected_result=1)
    distribute_change("activate", 2, expected_result=1)
    path.write_text(backup_text)
    distribute_change(*command, expected_result=0)
    assert cluster.proxies[0].get_metric("sigedge_active_key_id") == 2


def test_restored_plan_does_not_readdress_a_store_that_it_lacks(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    backup = back_up_plan(cluster, tmp_path / "backup")
    cluster.run_admin_command("add", "store")
    run_sigedge("add", "proxy", "--no-wait", "--dir", backup)  # It takes the ports of store:3.
    result = run_sigedge("add", "store", "--dir", backup, "--timeout-s", 20, expected_status=1)
    assert "the cluster has another store:3" in result.stderr
    cluster.wait_until_healthy()


@pytest.mark.parametrize("role", ["proxy", "gateway", "store"])
def test_restored_plan_does_not_reuse_the_name_of_a_running_node(start_cluster, tmp_path, role):
    cluster = start_cluster(proxies=1)
    backups = [back_up_plan(cluster, tmp_path / name) for name in ("different", "same")]
    cluster.run_admin_command("add", role)
    # This node takes the ports of the running one.
    run_sigedge("add", "gateway" if role == "proxy" else "proxy", "--no-wait", "--dir", backups[0])
    files = {path: path.read_bytes() for path in backups[0].rglob("*") if path.is_file()}
    result = run_sigedge("add", role, "--no-wait", "--dir", backups[0], expected_status=1)
    assert f"the cluster has another {role}:" in result.stderr
    assert files == {path: path.read_bytes() for path in backups[0].rglob("*") if path.is_file()}
    run_sigedge("add", role, "--no-wait", "--dir", backups[1])


def test_restored_plan_adopts_later_exclusions(start_cluster, tmp_path):
    cluster = start_cluster(proxies=2)
    backup = back_up_plan(cluster, tmp_path / "backup")
    cluster.run_admin_command("add", "gateway")
    cluster.run_admin_command("cert", "renew")
    for name in ("gateway:1", "proxy:1"):
        cluster.run_admin_command("exclude", name, "--timeout-s", 60)
    result = run_sigedge("cluster", "init", "--dir", backup)
    assert "cannot mark gateway:1 as excluded" in result.stderr  # The backup has no such node.
    assert "node-ca.crl lacks proxy:1" in result.stderr
    # An export into the hosts' files keeps their list, which has the renewed certificate.
    list_path = cluster.credential_directory / "node-ca.crl"
    host_directory = tmp_path / "host"
    for directory in (cluster.directory, backup):
        run_sigedge(
            "cluster", "export", "--dir", directory, "--host", "localhost", "--out", host_directory
        )
        assert (host_directory / "credentials/node-ca.crl").read_bytes() == list_path.read_bytes()
    run_sigedge("flow", "revoke", "alice", "--dir", backup, "--timeout-s", 60)
    result = run_sigedge("add", "proxy:1", "--no-wait", "--dir", backup, expected_status=1)
    assert "has not been excluded" in result.stderr


@pytest.mark.parametrize("is_export", [False, True])
def test_command_that_handles_certificates_waits_for_the_plan(tmp_path, is_export):
    directory = tmp_path / "plan"
    run_sigedge("cluster", "plan", "--dir", directory, "--hosts", "edge0=127.0.0.1",
                "--core", "127.0.0.1:5060")
    export = ["cluster", "export", "--host", "edge0", "--out", tmp_path / "export"]
    command = [SIGEDGE, *(export if is_export else ["cert", "renew"]), "--dir", directory]
    lock = os.open(directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with ChildProcess(command, tmp_path / "command.log") as process:
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(timeout=2)
        os.close(lock)
        assert process.wait(timeout=60) == 0


def test_replayed_registration_of_a_drained_proxy_is_ignored(cluster):
    def count_known_proxies():
        return cluster.proxies[0].get_metric("sigedge_known_proxies")

    key = "/sigedge/proxy/proxy:2"
    value = run_etcdctl(cluster, "get", key, "--print-value-only").stdout.strip()
    cluster.run_admin_command("drain", "proxy:2")
    wait_until(lambda: count_known_proxies() == 2, "proxy:2 has left the view")
    run_etcdctl(cluster, "put", key, value, credential_name="store-0")
    with pytest.raises(TimeoutError):
        wait_until(lambda: count_known_proxies() == 3, "proxy:2 is in the view", 30)
    cluster.run_admin_command("flow", "revoke", "a")


def test_node_key_does_not_keep_a_crashed_proxy_registered(cluster):
    def count_known_proxies():
        return cluster.proxies[0].get_metric("sigedge_known_proxies")

    lease = read_etcd_entry(cluster, "/sigedge/proxy/proxy:2").lease
    output = run_etcdctl(cluster, "lease", "timetolive", f"{lease:x}", "--write-out=json").stdout
    cluster.proxies[2].kill()
    deadline = time.monotonic() + 3 * json.loads(output)["granted-ttl"] + 30
    while count_known_proxies() == 3 and time.monotonic() < deadline:
        run_etcdctl(
            cluster, "lease", "keep-alive", "--once", f"{lease:x}",
            credential_name="store-0", expected_status=None,
        )
        time.sleep(0.2)
    assert count_known_proxies() == 2
