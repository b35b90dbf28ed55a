"""`sigedge flow`, and the end of a flow with its certificate."""

import datetime
import time

import pytest
from cryptography import x509

from harness.processes import run_sigedge
from harness.takeover import find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

IDENTITY = "sip:alice@sigedge.test"
REVOCATION_DELAY_S = 2


def list_flows(cluster):
    """Return the columns FLOW, ENDPOINT, CREATED, EXPIRES and STATE of each flow."""
    output = cluster.run_admin_command("flow", "show", IDENTITY).stdout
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
