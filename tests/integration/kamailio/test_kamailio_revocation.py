"""Bindings in deploy/kamailio whose Path is from a flow that has since been revoked."""

import asyncio
import dataclasses
import re

import pytest

import sigedge
from harness.kamailio import DOMAIN
from harness.kamailio_network import UserAgent, cancel_call, get_status_code, start_call
from harness.library_phone import LibraryPhone
from harness.processes import run_command
from harness.python_phone import make_config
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


def revoke_and_restart_device(cluster, phone):
    """In this order, the binding and its push token may be those of a stolen device."""
    cluster.run_admin_command("flow", "revoke", phone.uri, "--serial", phone.serial)
    replace_certificate(cluster, phone)
    phone.agent.restart()


def list_paths(core, uri):
    return re.findall("Path: (.*)", core.run_rpc("ul.lookup", "location", uri[4:]))


def wait_for_new_path(network, uri, old_paths):
    for core in network.cores:
        wait_until(lambda: set(list_paths(core, uri)) - set(old_paths), "a new Path", timeout_s=20)


def assert_no_push(network):
    with pytest.raises(TimeoutError):
        network.push_relay.receive_message(timeout_s=0.1)


@pytest.mark.parametrize("has_new_certificate", [True, False])
def test_device_that_restarted_with_a_valid_flow_keeps_ringing(network, phone, has_new_certificate):
    cluster = network.cluster
    if has_new_certificate:
        revoke_and_restart_device(cluster, phone)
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
    revoke_and_restart_device(network.cluster, phone)
    request = phone.receive_message()
    assert request.start_line.startswith("OPTIONS ")
    phone.send_response(request, 200)
    with pytest.raises(TimeoutError):
        network.push_relay.receive_message(timeout_s=3)


@pytest.mark.parametrize("kind", ["agent", "library", "python"])
def test_device_that_restarted_with_a_new_certificate_gets_a_push(network, phone, kind):
    cluster = network.cluster
    certificate, key = phone.credential_paths
    config = dataclasses.replace(make_config(cluster), certificate_path=certificate, key_path=key)
    register = phone.make_request("REGISTER", phone.uri, [phone.contact])

    async def run_python_client(old_paths=None):
        async with sigedge.Client(config) as client:
            if old_paths:
                await asyncio.to_thread(wait_for_new_path, network, phone.uri, old_paths)
            else:
                await client.send_message(register.data)
                assert (await client.receive_message()).startswith(b"SIP/2.0 200")

    def run_client(old_paths=None):
        """Without `old_paths`, the application registers."""
        if kind == "python":
            asyncio.run(run_python_client(old_paths))
        elif kind == "library":
            with LibraryPhone(cluster, certificate=certificate, key=key, instance="app") as app:
                if old_paths:
                    wait_for_new_path(network, phone.uri, old_paths)
                else:
                    app.send_message(register)
                    assert app.receive_message(register).status_code == 200
        elif old_paths:
            phone.agent.restart()
            wait_for_new_path(network, phone.uri, old_paths)

    run_client()
    replace_certificate(cluster, phone)
    run_client(list_paths(network.cores[0], phone.uri))
    cluster.run_admin_command("flow", "revoke", phone.uri, "--serial", phone.serial)
    phone.agent.close()
    invite = network.carrier.send_request("INVITE", phone.uri)
    push = network.push_relay.receive_message(timeout_s=8)
    network.push_relay.send_response(push, 200)
    network.carrier.send_message(invite.replace_text("INVITE", "CANCEL"))
    assert ";pn-prid=old" in push.start_line
