"""The running cluster under etcd faults, and who may open its internal connections."""

import json
import re
import shutil
import signal
import socket
import ssl
import time
import tomllib

import pytest

from harness.call_setup import run_core, run_subscriber
from harness.etcd import post_etcd_request, put_etcd_value, run_etcdctl
from harness.ports import Address
from harness.processes import run_sigedge
from harness.takeover import count_handshakes, find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

LEASE_TTL_S = 4
SHORT_LEASES = {
    f"{role}.control.lease_ttl_s": LEASE_TTL_S for role in ("proxy", "store", "gateway")
}
QUOTA_BYTES = 8 << 20


def revoke_new_identity(cluster, user, paused_node=None):
    """Return the path of an agent configuration with the revoked identity."""
    identity = f"sip:{user}@sigedge.test"
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential(identity))

    def is_stored():
        flags = ["--timeout-s", 1] if paused_node else []
        result = cluster.run_admin_command("flow", "revoke", identity, *flags, expected_status=None)
        return paused_node.name in result.stderr if paused_node else result.returncode == 0

    wait_until(is_stored, "etcd has a leader and accepts the revocation")
    return config_path


def wait_until_every_proxy_denies(cluster, config_path):
    def count_denials():
        name = "sigedge_handshake_failures_total"
        return [proxy.get_metric(name, reason="revoked") for proxy in cluster.proxies]

    def has_every_count_increased():
        run_sigedge("probe", "--config", config_path, expected_status=None)
        return all(count > initial for count, initial in zip(count_denials(), initial_counts))

    initial_counts = count_denials()
    wait_until(has_every_count_increased, "every proxy has denied the revoked identity")


def test_calls_handshakes_and_takeovers_work_without_etcd(start_cluster, ports):
    cluster = start_cluster(overrides=SHORT_LEASES)
    etcd = cluster.nodes["control:0"]
    etcd.kill()
    time.sleep(2 * LEASE_TTL_S)  # Exceeds a lease and its grace period.
    assert cluster.sum_metric("proxy", "sigedge_control_connected") == 0
    with (
        run_core(cluster),
        run_subscriber(cluster, ports, "alice") as alice,
        run_subscriber(cluster, ports, "bob") as bob,
    ):
        failed_proxy = find_serving_proxy(cluster, bob.agent)
        handshake_count = count_handshakes(cluster)
        failed_proxy.kill()
        alice.start_call(bob)
        bob.answer_call(alice)
        etcd.restart()
        failed_proxy.restart()
        cluster.wait_until_healthy()
        alice.end_call(bob)
    assert count_handshakes(cluster) == handshake_count


def test_nodes_move_away_from_each_silent_etcd_member(start_cluster):
    cluster = start_cluster(proxies=2, etcd_members=3)
    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        for index, member in enumerate(cluster.get_nodes("control")):
            member.pause()
            wait_until_every_proxy_denies(cluster, revoke_new_identity(cluster, f"user{index}"))
            member.resume()
        cluster.wait_until_healthy()
    assert count_handshakes(cluster) == 1


def test_watches_recover_from_compaction(start_cluster):
    cluster = start_cluster(proxies=2)
    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        cluster.proxies[0].pause()
        cluster.nodes["control:0"].restart()  # Ends the paused proxy's watch.
        config_path = revoke_new_identity(cluster, "alice", paused_node=cluster.proxies[0])
        response = json.loads(run_etcdctl(cluster, "put", "unrelated", "1", "-w", "json").stdout)
        run_etcdctl(cluster, "compact", "--physical", response["header"]["revision"])
        cluster.proxies[0].resume()
        wait_until_every_proxy_denies(cluster, config_path)
    assert count_handshakes(cluster) == 1


def test_only_the_dead_proxy_leaves_when_all_leases_expire(start_cluster):
    cluster = start_cluster(keepalive_interval_s=1)
    dead_proxy, *live_proxies = cluster.proxies

    def has_view_converged():
        proxy_counts = {proxy.get_metric("sigedge_known_proxies") for proxy in live_proxies}
        assert min(proxy_counts) >= len(live_proxies)
        assert all(proxy.get_metric("sigedge_trunks") == 1 for proxy in live_proxies)
        return proxy_counts == {len(live_proxies)}

    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        response = run_etcdctl(cluster, "get", f"/sigedge/proxy/{dead_proxy}", "--write-out=json")
        dead_lease_id = format(json.loads(response.stdout)["kvs"][0]["lease"], "016x")
        lease_ids = run_etcdctl(cluster, "lease", "list").stdout.splitlines()[1:]
        assert len(lease_ids) == len(cluster.proxies + cluster.stores + cluster.gateways)
        assert dead_lease_id in lease_ids
        dead_proxy.kill()
        for lease_id in lease_ids:
            result = run_etcdctl(cluster, "lease", "revoke", lease_id, expected_status=None)
            # The dead proxy's lease may have expired since it was listed.
            has_expired = lease_id == dead_lease_id and "lease not found" in result.stderr
            assert result.returncode == 0 or has_expired, result.stderr
        wait_until(has_view_converged, "the dead proxy has left every view")
        dead_proxy.restart()
        cluster.wait_until_healthy()
    assert count_handshakes(cluster) == 1


def test_flows_and_revocations_survive_restoring_an_old_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(proxies=2)
    etcd = cluster.nodes["control:0"]
    snapshot_path = tmp_path / "snapshot.db"
    run_etcdctl(cluster, "snapshot", "save", snapshot_path)
    _, _, name, peer_url, *_ = run_etcdctl(cluster, "member", "list").stdout.split(", ")

    def read_epoch():
        command = ("get", "/sigedge/proxy/proxy:0", "--print-value-only")
        record = wait_until(lambda: run_etcdctl(cluster, *command).stdout, "proxy:0 is registered")
        return bytes.fromhex(json.loads(record)["epoch"])

    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        first_epoch = read_epoch()
        cluster.proxies[0].restart()
        wait_until(lambda: read_epoch() != first_epoch, "the restarted proxy has registered")
        second_epoch = read_epoch()
        config_path = revoke_new_identity(cluster, "alice")
        wait_until_every_proxy_denies(cluster, config_path)

        etcd.kill()
        shutil.rmtree(etcd.data_directory)
        run_etcdctl(
            cluster, "snapshot", "restore", snapshot_path, "--data-dir", etcd.data_directory,
            "--name", name, "--initial-cluster", f"{name}={peer_url}",
            "--initial-advertise-peer-urls", peer_url,
        )
        etcd.restart()
        wait_until(lambda: read_epoch() == second_epoch, "the proxy has registered again")
        wait_until(
            lambda: run_etcdctl(cluster, "get", "--prefix", "/sigedge/shared/revocation-").stdout,
            "a proxy has written the revocation's version again",
        )

        cluster.proxies[0].restart()
        wait_until_every_proxy_denies(cluster, config_path)
        wait_until(lambda: read_epoch() != second_epoch, "the proxy has another epoch")
        assert read_epoch()[:4] == second_epoch[:4], "the restore did not repeat the generation"
        cluster.wait_until_healthy()
        # P2 covers a downlink message only if another proxy knows the phone's address.
        wait_until(
            lambda: cluster.proxies[0].get_metric("sigedge_path_validations_total"),
            "the restarted proxy has validated the phone's address",
        )
        cluster.proxies[1].kill()
    assert count_handshakes(cluster) == 1


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(proxies=1)


def read_first_response(cluster, role, credential_prefix):
    """Connect to the internal port of a `role` node, and return its first application data."""
    node = cluster.get_nodes(role)[0]
    address = node.address
    if role == "gateway":
        address = Address.parse(
            tomllib.loads(node.config_path.read_text())["trunk"]["listen_address"]
        )
    context = ssl.create_default_context(cafile=cluster.credential_directory / "node-ca.crt")
    context.check_hostname = False
    context.set_alpn_protocols(["sigedge-store/2", "sigedge-trunk/2", "http/1.1"])
    if credential_prefix:
        context.load_cert_chain(f"{credential_prefix}.crt", f"{credential_prefix}.key")
    with context.wrap_socket(socket.create_connection(address, 30)) as connection:
        if role == "control":
            connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return connection.recv(4096)


@pytest.mark.parametrize("role", ["store", "gateway", "control"])
def test_phone_certificate_opens_no_internal_connection(shared_cluster, role):
    credentials = shared_cluster.credential_directory
    assert read_first_response(shared_cluster, role, credentials / "proxy-0")
    for credential_prefix in (credentials / "phone", None):
        with pytest.raises((ssl.SSLError, ConnectionResetError, BrokenPipeError)):
            read_first_response(shared_cluster, role, credential_prefix)


@pytest.mark.parametrize("role, other_node", [("store", "gateway-0"), ("gateway", "store-0")])
def test_node_authority_does_not_replace_the_role(shared_cluster, tmp_path, role, other_node):
    credentials = shared_cluster.credential_directory
    run_sigedge(
        "cert", "phone", "sip:alice@sigedge.test",
        "--authority", credentials / "node-ca", "--out", tmp_path / "phone",
    )
    for credential_prefix in (tmp_path / "phone", credentials / other_node):
        with pytest.raises(ssl.SSLError, match="BAD_CERTIFICATE"):
            read_first_response(shared_cluster, role, credential_prefix)


def fill_quota(cluster):
    for index in range(QUOTA_BYTES >> 20):
        if "NOSPACE" not in run_etcdctl(cluster, "alarm", "list").stdout:
            put_etcd_value(cluster, f"filler/{index}", b"x" * (1 << 20), check=False)
            time.sleep(0.2)  # etcd measures its database after a commit, every 100 ms.
    wait_until(lambda: "NOSPACE" in run_etcdctl(cluster, "alarm", "list").stdout, "etcd is full")

    def free_space():
        """The steps of the runbook, after the removal of the cause."""
        run_etcdctl(cluster, "del", "--prefix", "filler/")
        status = run_etcdctl(cluster, "endpoint", "status", "-w", "fields").stdout
        run_etcdctl(cluster, "compact", "--physical", re.search(r'"Revision" : (\d+)', status)[1])
        run_etcdctl(cluster, "defrag", "--cluster")
        run_etcdctl(cluster, "alarm", "disarm")

    return free_space


def raise_corruption_alarm(cluster):
    alarm = {"memberID": "1", "alarm": "CORRUPT"}
    post_etcd_request(cluster, "/v3/maintenance/alarm", {**alarm, "action": "ACTIVATE"})
    return lambda: run_etcdctl(cluster, "alarm", "disarm")


def enable_authentication(cluster):
    for command in ("user add root:password", "user grant-role root root", "auth enable"):
        run_etcdctl(cluster, *command.split())
    return lambda: run_etcdctl(cluster, "--user=root:password", "auth", "disable")


def remove_quorum(cluster):
    members = cluster.get_nodes("control")[1:]
    for member in members:
        member.kill()
    return lambda: [member.restart(wait=False) for member in members]


@pytest.mark.parametrize(
    "inject_fault, expected_cause",
    [
        (fill_quota, "database space exceeded"),
        (raise_corruption_alarm, "corrupt cluster"),
        (enable_authentication, "CommonName"),
        (remove_quorum, "etcd member"),
    ],
)
def test_nodes_restart_in_turn_while_etcd_cannot_serve(start_cluster, inject_fault, expected_cause):
    """An etcd that answers but cannot serve must do no more harm than a stopped one."""
    cluster = start_cluster(
        gateways=2,
        etcd_members=3 if inject_fault is remove_quorum else 1,
        overrides={**SHORT_LEASES, "control.quota-backend-bytes": QUOTA_BYTES},
    )

    def count_connected_nodes():
        roles = ("proxy", "gateway", "store")
        return sum(cluster.sum_metric(role, "sigedge_control_connected") for role in roles)

    remove_fault = inject_fault(cluster)
    wait_until(lambda: count_connected_nodes() == 0, "every node reports the fault", 30)
    for node in cluster.gateways + cluster.proxies:
        node.send_signal(signal.SIGTERM)
        node.wait_for_exit()
        node.restart()
        if node is cluster.gateways[0]:
            time.sleep(2 * LEASE_TTL_S)  # Exceeds its first lease and the grace period.
    wait_until(lambda: cluster.sum_metric("proxy", "sigedge_trunks") == 6, "all trunks return", 30)
    assert cluster.sum_metric("proxy", "sigedge_known_proxies") == 9
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        phone.exchange_messages()
    assert count_connected_nodes() == 0
    assert any(expected_cause in problem for problem in cluster.list_problems())

    remove_fault()
    cluster.wait_until_healthy()
    assert count_connected_nodes() == 8
    assert cluster.sum_metric("proxy", "sigedge_known_proxies") == 9
