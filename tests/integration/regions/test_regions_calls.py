"""Calls through the shipped Kamailio configuration in three regions, each with one core node."""

import contextlib
import os
import re
import signal
import socket
import ssl
import time
import tomllib

import pytest

from harness.kamailio_network import (
    KamailioNetwork, answer_call, cancel_call, end_call, start_call,
)
from harness.listener_client import ListenerClient, make_tls_context
from harness.network_namespace import drop_tcp_ports
from harness.ports import Address
from harness.processes import list_process_ids, pause_processes, run_sigedge
from harness.pushed_app import PUSH_PARAMETERS, receive_push
from harness.sip_dialog import ANONYMOUS_ADDRESS
from harness.sip_message import SipMessage
from harness.waiting import wait_until

KEEPALIVE_INTERVAL_S = 1
TAKEOVER_TIMEOUT_S = 5


def start_network(start_cluster, ports, region_count, **flags):
    flags |= {"regions": region_count, "keepalive_interval_s": KEEPALIVE_INTERVAL_S}
    return KamailioNetwork(start_cluster, ports, region_count, **flags)


@pytest.fixture(scope="module")
def network(start_module_cluster, module_ports):
    flags = {"listeners": 1, "listener_workers": 1}
    with start_network(start_module_cluster, module_ports, 3, **flags) as started_network:
        yield started_network


def establish_call(caller, callee):
    """Return the INVITE as the callee got it, and the answer as the caller got it."""
    invite, received_invite = start_call(caller, callee)
    answer = answer_call(caller, callee, invite, received_invite)
    while not callee.receive_message(like=invite).start_line.startswith("ACK "):
        pass
    return received_invite, answer


def end_call_as_callee(caller, callee, received_invite, answer):
    bye = SipMessage.build(
        f"BYE {received_invite.get_value('Contact').strip('<>')} SIP/2.0",
        [
            f"Via: {callee.make_request().get_value('Via')}",
            *(f"Route: {route}" for route in received_invite.get_elements("Record-Route")),
            f"From: {answer.get_value('To')}",
            f"To: {received_invite.get_value('From')}",
            f"Call-ID: {received_invite.get_value('Call-ID')}",
            "CSeq: 9 BYE",
        ],
    )
    callee.send_message(bye)
    while not (request := caller.receive_message(like=answer)).start_line.startswith("BYE "):
        pass
    caller.send_response(request, 200)
    assert callee.receive_response(bye).status_code == 200


def make_call(caller, callee):
    """Return how many seconds the callee took to ring."""
    start_time = time.monotonic()
    invite, received_invite = start_call(caller, callee)
    delay_s = time.monotonic() - start_time
    end_call(caller, callee, answer_call(caller, callee, invite, received_invite))
    return delay_s


def count_handshakes(phone):
    return phone.agent.get_metric("sigedge_agent_handshakes_total", result="established")


def find_cell_id(network, phone):
    address = re.findall(r" proxy=(\S+)", phone.agent.read_log())[-1]
    return next(node.cell_id for node in network.cluster.proxies if str(node.address) == address)


def wait_for_copies(network):
    created_at = time.monotonic()

    def has_copied_all_records():
        age_s = time.monotonic() - created_at
        stores = network.cluster.stores
        return max(store.get_metric("sigedge_store_copy_lag_seconds") for store in stores) < age_s

    wait_until(has_copied_all_records, "the partners have every record")


def wait_for_links(network):
    wait_until(
        lambda: network.cluster.sum_metric("gateway", "sigedge_gateway_unreachable_cells") == 0,
        "all gateways reach the other cells",
    )


def pause_region(network, index):
    return pause_processes(network.cores[index], *network.cluster.get_cell_nodes(index))


@contextlib.contextmanager
def kill_region(network, index):
    nodes = network.cluster.get_cell_nodes(index)
    for process_id in list_process_ids(network.cores[index], *nodes):
        os.kill(process_id, signal.SIGKILL)
    try:
        yield
    finally:
        for node in nodes:
            node.restart(wait=False)
        network.cores[index] = network.start_core(index)


def list_link_addresses(network):
    cells = tomllib.loads((network.cluster.directory / "cells.toml").read_text())["cell"]
    return [Address.parse(node["addresses"][0]) for cell in cells for node in cell["gateways"]]


def receives_link_status(network, credential_prefix):
    """Connect to a gateway of cell 0."""
    credential = (f"{credential_prefix}.crt", f"{credential_prefix}.key")
    context = make_tls_context(network.cluster, credential)
    context.check_hostname = False
    context.set_alpn_protocols(["sigedge-cell/1"])
    connection = socket.create_connection(list_link_addresses(network)[0], timeout=30)
    with connection, contextlib.suppress(ssl.SSLError, ConnectionError):
        with context.wrap_socket(connection) as link, link.makefile("rb") as records:
            return records.read(9)[8:] == b"\x02"  # After an empty record, and a length.
    return False


@contextlib.contextmanager
def cut_cell_links(network):
    with drop_tcp_ports(address.port for address in list_link_addresses(network)):
        yield
    wait_for_links(network)


def test_core_node_lists_only_its_own_gateways(network):
    for index, core in enumerate(network.cores):
        text = (core.directory / "dispatcher.list").read_text()
        listed = [gateway for gateway in network.cluster.gateways if f":{gateway.address};" in text]
        assert listed == network.cluster.get_cell_nodes(index, "gateway")


def test_only_a_gateway_of_another_listed_cell_gets_a_link(network, tmp_path):
    credentials = network.cluster.credential_directory
    run_sigedge(
        "cert", "node", "gateway:99", "--cell", 9, "--host", "127.0.0.1",
        "--authority", credentials / "node-ca", "--out", tmp_path / "unlisted",
    )
    assert receives_link_status(network, credentials / "gateway-2")
    assert not receives_link_status(network, tmp_path / "unlisted")
    for name in ("gateway-1", "proxy-0", "proxy-3", "store-3", "listener-1", "admin", "phone"):
        assert not receives_link_status(network, credentials / name), name


def test_calls_between_all_regions_stay_on_the_callers_core_node(network, start_phone):
    phones = [start_phone(region=index) for index in range(3)]
    for index, caller in enumerate(phones):
        other_cores = network.cores[:index] + network.cores[index + 1:]
        for callee in phones[:index] + phones[index + 1:]:
            make_call(caller, callee)
            cancel_call(caller, callee, *start_call(caller, callee))
            bye_counts = [core.count_requests("BYE") for core in other_cores]
            end_call_as_callee(caller, callee, *establish_call(caller, callee))
            assert [core.count_requests("BYE") for core in other_cores] == bye_counts


def test_local_call_uses_no_link(network, start_phone):
    caller, callee = start_phone(region=1), start_phone(region=1)
    with cut_cell_links(network):
        make_call(caller, callee)
        callee.agent.send_signal(signal.SIGTERM)
        callee.agent.wait_for_exit()
        invite = caller.send_request("INVITE", callee.uri)
        network.voicemail.send_response(network.voicemail.receive_request(invite), 486)


def test_anonymous_call_between_regions(network, start_phone):
    caller, callee = start_phone(region=2), start_phone(region=1)
    invite = caller.make_request("INVITE", callee.uri, [caller.contact])
    invite = invite.replace_text("<sip:caller@sigedge.test>", ANONYMOUS_ADDRESS)
    caller.send_message(invite)
    received_invite = callee.receive_message()
    answer = answer_call(caller, callee, invite, received_invite)
    assert caller.uri not in str(received_invite)
    assert callee.receive_message(like=received_invite).start_line.startswith("ACK ")
    end_call_as_callee(caller, callee, received_invite, answer)


def test_listeners_client_is_reached_from_another_region(network, start_phone):
    cluster, sender = network.cluster, start_phone(region=0)
    context = make_tls_context(cluster, cluster.issue_phone_credential("sip:desk@sigedge.test"))
    with ListenerClient(context, "desk").connect(*cluster.get_cell_nodes(2, "listener")) as client:
        client.register_contact()
        answer_request(client, sender, sender.send_request("MESSAGE", client.uri))


@contextlib.contextmanager
def reconnect_in_a_call(network, caller, user, closes_connection):
    """Yield its connections to the listeners of cells 1 and 2, and its answer on the first."""
    cluster = network.cluster
    context = make_tls_context(cluster, cluster.issue_phone_credential(f"sip:{user}@sigedge.test"))
    with ListenerClient(context, user) as old_client, ListenerClient(context, user) as client:
        old_client.connect(*cluster.get_cell_nodes(1, "listener")).register_contact()
        invite = caller.send_request("INVITE", client.uri)
        received_invite = old_client.receive_final_message(invite)
        old_client.send_message(received_invite.make_response(200, [client.contact]))
        answer = caller.receive_response(invite)
        caller.send_in_dialog("ACK", answer)
        old_client.receive_message()
        if closes_connection:
            old_client.close()
        client.connect(*cluster.get_cell_nodes(2, "listener")).register_contact()
        yield old_client, client, answer


def answer_request(client, sender, request):
    client.send_message(client.receive_final_message(request).make_response(200))
    assert sender.receive_response(request).status_code == 200


@pytest.mark.parametrize("closes_connection", [
    True,
    pytest.param(False, marks=[
        pytest.mark.slow,
        pytest.mark.xfail(
            strict=True, raises=TimeoutError, reason="the first listener keeps the old connection"
        ),
    ]),
])
def test_listeners_client_keeps_its_call_in_another_cell(network, start_phone, closes_connection):
    caller = start_phone(region=0)
    user = f"desk-{closes_connection}"
    with reconnect_in_a_call(network, caller, user, closes_connection) as (_, client, answer):
        answer_request(client, caller, caller.send_in_dialog("BYE", answer))


def test_new_request_avoids_a_connection_that_the_client_has_replaced(network, start_phone):
    caller = start_phone(region=0)
    with reconnect_in_a_call(network, caller, "mobile", False) as (old_client, client, _):
        for _ in range(20):  # Each gateway worker gets some.
            answer_request(client, caller, caller.send_request("MESSAGE", client.uri))
        with pytest.raises(TimeoutError):
            old_client.receive_message(timeout_s=0.2)


def test_pushed_app_in_another_region_rings_when_it_wakes(network, start_phone):
    app = start_phone(PUSH_PARAMETERS, region=2)
    app.agent.pause()
    invite = network.carrier.send_request("INVITE", app.uri)
    receive_push(network.push_relay, app.uri)
    time.sleep(8)  # The first copy has timed out.
    app.agent.resume()
    answer = answer_call(network.carrier, app, invite, app.receive_request(invite))
    end_call(network.carrier, app, answer)


@pytest.mark.parametrize("fail_region", [pause_region, kill_region])
def test_calls_and_registrations_outlast_a_region(network, start_phone, fail_region):
    """Region 1 is the partner of region 0."""
    caller, callee, idle_phone = (start_phone(region=0) for _ in range(3))
    partner_phone, remote_phone = start_phone(region=1), start_phone(region=2)
    phones = [caller, callee, idle_phone, partner_phone, remote_phone]
    local_call = establish_call(caller, callee)
    outgoing_call = establish_call(caller, remote_phone)
    incoming_call = establish_call(remote_phone, callee)
    wait_for_copies(network)
    register_counts = [core.count_requests("REGISTER") for core in network.cores[1:]]

    with fail_region(network, 0):
        time.sleep(KEEPALIVE_INTERVAL_S)
        assert make_call(remote_phone, idle_phone) < TAKEOVER_TIMEOUT_S
        make_call(partner_phone, idle_phone)
        end_call(caller, callee, local_call[1])
        end_call_as_callee(caller, remote_phone, *outgoing_call)
        end_call_as_callee(remote_phone, callee, *incoming_call)
        make_call(partner_phone, remote_phone)
        guest_call = establish_call(caller, callee)
        assert [core.count_requests("REGISTER") for core in network.cores[1:]] == register_counts

    for node in network.cluster.get_cell_nodes(0):
        node.wait_until_ready()
    network.wait_for_probes()
    wait_for_links(network)
    home_phone = start_phone(region=0)
    make_call(home_phone, callee)
    for phone in (caller, callee, idle_phone):
        wait_until(lambda: find_cell_id(network, phone) == 0, f"{phone.uri} has returned")
    end_call_as_callee(caller, callee, *guest_call)
    make_call(remote_phone, idle_phone)
    assert [count_handshakes(phone) for phone in phones] == [1] * len(phones)


def test_draining_a_cell_and_then_its_region_ends_no_call(start_cluster, ports):
    """The first drain moves the callee within region 0, and the second to region 1."""
    flags = {"cells_per_region": 2, "proxies": 2, "core_transport": "tls"}
    with start_network(start_cluster, ports, 2, **flags) as network:
        with network.open_phone_factory(ports) as start_phone:
            caller, callee = start_phone(region=1), start_phone(region=0)
            calls = [establish_call(caller, callee) for _ in range(3)]
            ringing_call = start_call(caller, callee)
            first_cell_id = find_cell_id(network, callee)
            for cell_id in (first_cell_id, 2 - first_cell_id):
                network.cluster.run_admin_command("cell", "drain", f"cell-{cell_id}")
                assert find_cell_id(network, callee) != cell_id
                for node in network.cluster.get_cell_nodes(cell_id):
                    node.kill()
                make_call(caller, callee)
                end_call(caller, callee, calls.pop()[1])
            end_call_as_callee(caller, callee, *calls.pop())
            end_call(caller, callee, answer_call(caller, callee, *ringing_call))
