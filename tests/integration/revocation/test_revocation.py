"""`sigedge flow`, and the end of a flow with its certificate."""

import datetime
import json
import re
import shutil
import time

import pytest
from cryptography import x509

from harness.etcd import run_etcdctl
from harness.processes import REPOSITORY_ROOT, SIGEDGE, run_command, run_sigedge
from harness.takeover import find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until
from revocation.test_revocation_merging import revoke_without_etcd_and_a_zone

IDENTITY = "sip:alice@sigedge.test"
REVOCATION_DELAY_S = 2
DIGEST_METRIC = "sigedge_admin_records_digest"


def list_flows(cluster, identity=IDENTITY):
    """Return the columns FLOW, ENDPOINT, CREATED, EXPIRES and STATE of each flow."""
    output = cluster.run_admin_command("flow", "records", identity).stdout
    return [line.split() for line in output.splitlines()[2:]]


def assert_no_delivery(phone):
    uplink_request = phone.socket.make_request()
    downlink_request = phone.binding.make_request(phone.core)
    phone.socket.send_message(uplink_request)
    phone.core.send_message(downlink_request)
    # In 3 s a sender tries every route more than once.
    with pytest.raises(TimeoutError):
        phone.core.receive_message(like=uplink_request, timeout_s=3)
    with pytest.raises(TimeoutError):
        phone.socket.receive_message(like=downlink_request, timeout_s=0.2)


def test_revocation_holds_through_takeover_and_restart_until_restored(cluster):
    agent = cluster.start_agent(IDENTITY)
    other_agent = cluster.start_agent()
    with RegisteredPhone(cluster, agent) as phone:
        phone.exchange_messages()
        serving_proxy = find_serving_proxy(cluster, agent)
        assert [flow[-1] for flow in list_flows(cluster)] == ["valid"]

        cluster.run_admin_command("flow", "revoke", IDENTITY)
        time.sleep(REVOCATION_DELAY_S)
        assert_no_delivery(phone)
        serving_proxy.kill()
        assert_no_delivery(phone)
        for node in [cluster.nodes["control:0"], *cluster.proxies]:
            node.restart()
        assert_no_delivery(phone)

    with RegisteredPhone(cluster, other_agent) as other_phone:
        other_phone.exchange_messages()
    result = run_sigedge("probe", "--config", agent.config_path, expected_status=1)
    assert "revoked" in result.stderr

    agent.kill()
    cluster.run_admin_command("flow", "restore", IDENTITY)
    agent.restart()
    with RegisteredPhone(cluster, agent) as phone:
        result = cluster.run_admin_command("flow", "restore", IDENTITY, expected_status=1)
        assert "expected a revoked identity" in result.stderr
        phone.exchange_messages()
    assert sorted(flow[-1] for flow in list_flows(cluster)) == ["revoked", "valid"]


def test_restarted_proxies_reject_a_flow_whose_phone_missed_the_revocation(cluster):
    agent = cluster.start_agent(IDENTITY)
    with RegisteredPhone(cluster, agent) as phone:
        for proxy in cluster.proxies:
            proxy.kill()
        cluster.run_admin_command("flow", "revoke", IDENTITY)
        for proxy in cluster.proxies:
            proxy.restart()
        assert_no_delivery(phone)
    wait_until(
        lambda: cluster.sum_metric("proxy", "sigedge_datagrams_dropped_total", reason="revoked"),
        "a proxy has published a revoked drop",
    )


def test_no_flow_outlives_its_certificate(cluster):
    certificate_path, key_path = cluster.issue_phone_credential(IDENTITY, "--lifetime", "10s")
    certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
    not_after = certificate.not_valid_after.replace(tzinfo=datetime.UTC)
    agent = cluster.start_agent(config_path=cluster.write_agent_config(certificate_path, key_path))
    with RegisteredPhone(cluster, agent) as phone:
        phone.exchange_messages()
        expiry_times = {datetime.datetime.fromisoformat(flow[3]) for flow in list_flows(cluster)}
        assert expiry_times == {not_after}
        time.sleep(max(0, not_after.timestamp() + 0.2 - time.time()))
        assert_no_delivery(phone)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(proxies=1, overrides={"gateway.sip.identity_domain": "pbx.test"})


def assert_denied(config_path):
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr


def replace_setting(node, key, value):
    text = re.sub(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", node.config_path.read_text())
    node.config_path.write_text(text)
    node.restart()


@pytest.mark.parametrize(
    "certificate_identity, spelling",
    [
        ("bob@example.test", "sip:bob@example.test"),
        ("Desk 7", "sip:Desk%207@pbx.test"),
        ("sips:carol@Example.test;transport=tls", "carol@example.TEST"),
        ("tel:+1-555-0100", "tel:+15550100"),
    ],
)
def test_any_spelling_revokes_and_restores(shared_cluster, certificate_identity, spelling):
    cluster = shared_cluster
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential(certificate_identity))
    cluster.run_admin_command("flow", "revoke", spelling)
    assert_denied(config_path)
    cluster.run_admin_command("flow", "restore", certificate_identity)
    cluster.start_agent(config_path=config_path).kill()


def test_highest_stored_version_does_not_prevent_a_revocation(shared_cluster):
    value = json.dumps({"version": 2**64 - 1, "revoked_until_us": 0})
    run_etcdctl(shared_cluster, "put", "/sigedge/shared/revocation/dave", value)
    shared_cluster.run_admin_command("flow", "revoke", "dave")
    assert_denied(shared_cluster.write_agent_config(*shared_cluster.issue_phone_credential("dave")))


@pytest.mark.parametrize("offset_s", [7200, -7200])
def test_restore_uses_the_cluster_time(shared_cluster, tmp_path, offset_s):
    source_path = REPOSITORY_ROOT / "tests/integration/programs/shift_wall_clock.c"
    library_path = tmp_path / "shift_wall_clock.so"
    run_command("cc", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", source_path, "-o", library_path)
    identity = f"erin{offset_s}"
    agent = shared_cluster.start_agent(identity)
    shared_cluster.run_admin_command("flow", "revoke", identity)
    run_command(
        "env", f"LD_PRELOAD={library_path}", "ASAN_OPTIONS=verify_asan_link_order=0",
        SIGEDGE, "flow", "restore", identity, "--dir", shared_cluster.directory,
    )
    agent.restart()
    assert sorted(flow[-1] for flow in list_flows(shared_cluster, identity)) == ["revoked", "valid"]


def test_revoking_one_certificate_leaves_the_identity_its_other_flows(shared_cluster):
    cluster = shared_cluster
    certificate_path, key_path = cluster.issue_phone_credential(IDENTITY)
    config_path = cluster.write_agent_config(certificate_path, key_path)
    serial = run_command("openssl", "x509", "-noout", "-serial", "-in", certificate_path).stdout
    other_agent = cluster.start_agent(IDENTITY)
    with RegisteredPhone(cluster, cluster.start_agent(config_path=config_path)) as stolen_phone:
        cluster.run_admin_command("flow", "revoke", IDENTITY, "--serial", serial.strip())
        assert_no_delivery(stolen_phone)
    assert_denied(config_path)
    assert sorted(flow[-1] for flow in list_flows(cluster)) == ["revoked", "valid"]
    with RegisteredPhone(cluster, other_agent) as other_phone:
        other_phone.exchange_messages()
    cluster.start_agent(IDENTITY)


def test_proxy_without_etcd_learns_a_revocation_from_the_stores(start_cluster):
    cluster = start_cluster(proxies=1, etcd_members=3)
    (proxy,), member = cluster.proxies, cluster.nodes["control:2"]
    replace_setting(proxy, "endpoints", [str(member.address)])
    agent = cluster.start_agent(IDENTITY)
    with RegisteredPhone(cluster, agent) as phone:
        member.kill()
        run_etcdctl(cluster, "get", "health")  # Waits for a leader.
        cluster.run_admin_command("flow", "revoke", IDENTITY)
        assert_no_delivery(phone)

    # The proxy misses this revocation, and restarts without etcd.
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("bob"))
    proxy.pause()
    result = cluster.run_admin_command("flow", "revoke", "bob", "--timeout-s", 1, expected_status=1)
    assert "proxy:0" in result.stderr.partition("not confirmed by")[2]
    proxy.restart()
    assert_denied(config_path)
    cluster.start_agent()


def test_gateway_blocks_a_phone_whose_proxy_misses_the_revocation(start_cluster):
    cluster = start_cluster(proxies=1, overrides={"proxy.admin_public_key": "58" + "66" * 31})
    with RegisteredPhone(cluster, cluster.start_agent(IDENTITY)) as phone:
        result = cluster.run_admin_command(
            "flow", "revoke", IDENTITY, "--timeout-s", 1, expected_status=1
        )
        assert "proxy:0 (it has other records)" in result.stderr
        gateway, store = cluster.gateways[0], cluster.stores[0]
        wait_until(
            lambda: gateway.get_metric(DIGEST_METRIC) == store.get_metric(DIGEST_METRIC),
            "the gateway has the revocation",
        )
        request = phone.socket.make_request()
        phone.socket.send_message(request)
        with pytest.raises(TimeoutError):
            phone.core.receive_message(like=request, timeout_s=2)


@pytest.mark.slow
def test_gateway_blocks_both_directions_of_a_certificate_that_its_proxy_accepts(start_cluster):
    cluster = start_cluster(proxies=1, overrides={"proxy.admin_public_key": "58" + "66" * 31})
    certificate_path, key_path = cluster.issue_phone_credential(IDENTITY)
    serial = run_command("openssl", "x509", "-noout", "-serial", "-in", certificate_path).stdout
    agent = cluster.start_agent(config_path=cluster.write_agent_config(certificate_path, key_path))
    with RegisteredPhone(cluster, agent) as stolen_phone:
        arguments = ("flow", "revoke", IDENTITY, "--serial", serial.strip(), "--timeout-s", 1)
        cluster.run_admin_command(*arguments, expected_status=1)
        time.sleep(REVOCATION_DELAY_S)
        assert_no_delivery(stolen_phone)
    with RegisteredPhone(cluster, cluster.start_agent(IDENTITY)) as other_phone:
        other_phone.exchange_messages()


def test_nodes_that_were_stopped_apply_a_revocation_without_etcd(start_cluster):
    cluster = start_cluster(proxies=1)
    (proxy,), (gateway,), stores = cluster.proxies, cluster.gateways, cluster.stores
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential(IDENTITY))

    def read_revocation_error():
        arguments = ("flow", "revoke", "bob", "--timeout-s", 1)
        return cluster.run_admin_command(*arguments, expected_status=1).stderr

    stores[0].kill()
    stores[1].kill()
    assert "store:0" in read_revocation_error()
    for node in (cluster.nodes["control:0"], proxy, gateway):
        node.kill()
    assert "not confirmed by enough stores" in read_revocation_error()
    stores[1].restart()
    revoke_without_etcd_and_a_zone(cluster, IDENTITY)
    digest = stores[1].get_metric(DIGEST_METRIC)

    # The store that has missed the revocation is the first to answer.
    stores[1].kill()
    stores[2].kill()
    for node in (stores[0], gateway, proxy):
        node.restart(wait=False)
    time.sleep(2)  # A node asks the stores every second.
    assert "waiting for" in proxy.fetch_page("/ready")[1]
    for store in stores[1:]:
        store.restart(wait=False)
    proxy.wait_until_ready()
    assert_denied(config_path)
    wait_until(lambda: gateway.get_metric(DIGEST_METRIC) == digest, "the gateway has the records")


def test_revocation_survives_an_empty_etcd(start_cluster):
    cluster = start_cluster(proxies=1)
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential(IDENTITY))
    cluster.run_admin_command("flow", "revoke", IDENTITY)
    (proxy,) = cluster.proxies
    digest = proxy.get_metric(DIGEST_METRIC)

    def restart_cluster_without(*directories):
        for node in cluster.nodes.values():
            node.kill()
        for directory in directories:
            shutil.rmtree(cluster.directory / "data" / directory)
        for node in cluster.nodes.values():
            node.restart(wait=node.role in ("control", "proxy"))

    restart_cluster_without("control-0")
    assert_denied(config_path)
    restart_cluster_without("control-0", "state")
    cluster.run_admin_command("cluster", "init")
    wait_until(lambda: proxy.get_metric(DIGEST_METRIC) == digest, "the proxy has the records again")
    assert_denied(config_path)
