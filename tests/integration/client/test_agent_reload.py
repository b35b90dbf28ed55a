"""What SIGHUP does to an agent's flow."""

import signal

import pytest

from harness.processes import run_command
from harness.waiting import wait_until


@pytest.mark.parametrize("is_revoked", [False, True])
def test_only_a_new_certificate_renews_the_flow(start_cluster, is_revoked):
    def reload_agent():
        reload_count = agent.read_log().count("reloaded")
        agent.send_signal(signal.SIGHUP)
        wait_until(lambda: agent.read_log().count("reloaded") > reload_count, "it has reloaded")

    def count_flows():
        return agent.get_metric("sigedge_agent_handshakes_total", result="established")

    cluster, identity = start_cluster(proxies=1), "sip:alice@example.test"
    paths = cluster.issue_phone_credential(identity)
    serial = run_command("openssl", "x509", "-in", paths[0], "-noout", "-serial").stdout.strip()
    agent = cluster.start_agent(config_path=cluster.write_agent_config(*paths))
    reload_agent()
    for path, new_path in zip(paths, cluster.issue_phone_credential(identity)):
        path.write_bytes(new_path.read_bytes())
    assert count_flows() == 1
    if is_revoked:
        cluster.run_admin_command("flow", "revoke", identity, "--serial", serial)
    reload_agent()
    wait_until(lambda: count_flows() == 2, "the new certificate has a flow", 20)
