"""`sigedge flow show` explains why a phone does not ring."""

import re
import signal
import socket
import ssl

import pytest
from cryptography import x509

from harness.processes import run_sigedge
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(proxies=2, proxy_workers=2)


def wait_for_line(cluster, identity, pattern):
    def find_line():
        return re.search(pattern, cluster.run_admin_command("flow", "show", identity).stdout)

    return wait_until(find_line, f"flow show prints {pattern!r}", interval_s=0.3)


def test_shows_a_device_then_its_closed_flow_and_the_failed_call(cluster):
    identity = "sip:alice@sigedge.test"
    certificate_path, key_path = cluster.issue_phone_credential(identity)
    expiry = x509.load_pem_x509_certificate(certificate_path.read_bytes()).not_valid_after
    agent = cluster.start_agent(config_path=cluster.write_agent_config(certificate_path, key_path))
    with RegisteredPhone(cluster, agent) as phone:
        row = rf" +127.0.0.1:\d+ +udp +[\d.]+s +\S+ +{expiry.isoformat()}Z"
        device = wait_for_line(cluster, identity, rf"(\w+) +proxy:0{row}")[1]
        wait_for_line(cluster, "alice@sigedge.test", rf"{device} +proxy:1{row}")
        assert device not in cluster.run_admin_command("flow", "show", "lice@sigedge.test").stdout

        agent.send_signal(signal.SIGTERM)
        wait_for_line(cluster, identity, rf"proxy:\d +{device} +1 +flow ended: closed")
        phone.core.send_message(phone.binding.make_request(phone.core, "INVITE"))
        wait_for_line(cluster, identity, rf"gateway:0 +{device} +1 +INVITE not delivered")


def test_shows_a_denied_handshake_and_names_a_silent_node(cluster):
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("bob"))
    cluster.run_admin_command("flow", "revoke", "bob")
    run_sigedge("probe", "--config", config_path, expected_status=1)
    cluster.gateways[0].kill()
    result = cluster.run_admin_command("flow", "show", "bob", expected_status=1)
    cluster.gateways[0].restart()
    assert "bob is revoked" in result.stdout and "handshake denied: revoked" in result.stdout
    assert "no answer from gateway:0" in result.stderr


def test_only_an_administrator_can_ask(cluster):
    def read_first_message(credential_name):
        prefix = cluster.credential_directory / credential_name
        context = ssl.create_default_context(cafile=cluster.credential_directory / "node-ca.crt")
        context.check_hostname = False
        context.set_alpn_protocols(["sigedge-diagnostics/1"])
        context.load_cert_chain(f"{prefix}.crt", f"{prefix}.key")
        address = cluster.proxies[0].admin_address
        with context.wrap_socket(socket.create_connection(address, 30)) as connection:
            return connection.recv(4096)

    assert read_first_message("admin")
    with pytest.raises(ssl.SSLError, match="BAD_CERTIFICATE"):
        read_first_message("gateway-0")
