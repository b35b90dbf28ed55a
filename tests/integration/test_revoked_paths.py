"""Bindings in deploy/kamailio whose Path is from a flow that has since been revoked."""

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import UserAgent, cancel_call, get_status_code, start_call
from harness.processes import run_command
from harness.sip_socket import Peer
from harness.waiting import wait_until


@pytest.fixture
def phone(network, ports):
    """A registered phone with push parameters, its credential's paths, and its serial number."""
    cluster, address = network.cluster, ports.allocate_address()
    user = f"user{address.port}"
    paths = cluster.issue_phone_credential(f"sip:{user}@{DOMAIN}")
    agent = cluster.start_agent(config_path=cluster.write_agent_config(*paths))
    with UserAgent(address, Peer(agent.address), user) as phone:
        phone.agent, phone.credential_paths = agent, paths
        output = run_command("openssl", "x509", "-in", paths[0], "-noout", "-serial").stdout
        phone.serial = output.strip()
        phone.contact = phone.contact.replace(">", ";pn-provider=fcm;pn-prid=old>")
        phone.register_contact()
        yield phone
    agent.close()


def replace_certificate(cluster, phone):
    new_paths = cluster.issue_phone_credential(phone.uri)
    for path, new_path in zip(phone.credential_paths, new_paths):
        path.write_bytes(new_path.read_bytes())
    phone.agent.restart()
    cluster.run_admin_command("flow", "revoke", phone.uri, "--serial", phone.serial)


def assert_no_push(network):
    with pytest.raises(TimeoutError):
        network.push_relay.receive_message(timeout_s=0.1)


@pytest.mark.parametrize("has_new_certificate", [True, False])
def test_device_that_restarted_with_a_valid_flow_keeps_ringing(network, phone, has_new_certificate):
    cluster = network.cluster
    if has_new_certificate:
        replace_certificate(cluster, phone)
    else:
        for action in ("revoke", "restore"):
            cluster.run_admin_command("flow", action, phone.uri)
        phone.agent.restart()
    for _ in range(2):
        cancel_call(network.carrier, phone, *start_call(network.carrier, phone))
    assert_no_push(network)


def test_device_with_a_revoked_certificate_loses_its_binding(network, phone):
    network.cluster.run_admin_command("flow", "revoke", phone.uri, "--serial", phone.serial)
    invite = network.carrier.send_request("INVITE", phone.uri)
    network.voicemail.send_response(network.voicemail.receive_message(invite), 486)
    assert get_status_code(network.carrier, invite) == 486
    assert_no_push(network)
    with pytest.raises(TimeoutError):
        phone.receive_message(invite, timeout_s=0.1)
    wait_until(
        lambda: "Path:" not in network.cores[0].run_rpc("ul.lookup", "location", phone.uri[4:]),
        "core:0 has deleted the binding",
    )


@pytest.mark.slow  # The refresh is due after 15 s.
def test_revoked_path_gets_no_refresh_push(network, phone):
    phone.contact += ";expires=165"
    phone.register_contact()
    replace_certificate(network.cluster, phone)
    request = phone.receive_message()
    assert request.start_line.startswith("OPTIONS ")
    phone.send_response(request, 200)
    with pytest.raises(TimeoutError):
        network.push_relay.receive_message(timeout_s=3)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="Its Path names the old certificate.")
def test_device_that_restarted_with_a_new_certificate_gets_a_push(network, phone):
    replace_certificate(network.cluster, phone)
    phone.agent.close()
    network.carrier.send_request("INVITE", phone.uri)
    network.push_relay.receive_message(timeout_s=8)
