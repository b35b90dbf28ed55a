"""Calls through a core node in the seconds after an outage of its link, a pause or a start."""

import contextlib
import time

import pytest

from harness.kamailio import DOMAIN, CoreNode
from harness.kamailio_network import (
    KamailioNetwork, answer_call, cancel_call, end_call, get_status_code
)
from harness.processes import pause_processes
from harness.waiting import wait_until


@pytest.fixture(autouse=True)
def wait_for_probes(network):
    network.wait_for_probes()


@contextlib.contextmanager
def deactivate_server(network, set_id):
    """Let a probe of the scripted server time out, and send it no further one."""
    for core in network.cores:
        core.run_rpc("dispatcher.set_state", "ap", set_id, "all")
    try:
        for core in network.cores:
            wait_until(
                lambda: "FLAGS: I"
                in core.run_rpc("dispatcher.list").split(f"ID: {set_id}")[1].split("SET:")[0],
                "the probe has timed out",
            )
            core.run_rpc("dispatcher.set_state", "i", set_id, "all")
        yield
    finally:
        time.sleep(2)  # Until the last probe has timed out.
        for core in network.cores:
            core.run_rpc("dispatcher.set_state", "a", set_id, "all")


def list_sources(server, request, duration_s):
    """Return the source of each message in the call of `request`, which gets no response."""
    sources, deadline = [], time.monotonic() + duration_s
    with contextlib.suppress(TimeoutError):
        while True:
            server.receive_message(request, timeout_s=deadline - time.monotonic())
            sources.append(server.last_source)
    return sources


def test_calls_reach_servers_whose_last_probe_was_lost(network, start_phone):
    phone = start_phone()
    cases = [(network.carrier, "urn:service:sos"), (network.voicemail, f"sip:nobody@{DOMAIN}")]
    with deactivate_server(network, 4), deactivate_server(network, 5):
        for server, uri in cases:
            invite = phone.send_request("INVITE", uri)
            received_invite = server.receive_message(invite, timeout_s=10)
            end_call(phone, server, answer_call(phone, server, invite, received_invite))


def test_call_to_a_carrier_that_stays_silent_gets_503(network, start_phone):
    phone = start_phone()
    with deactivate_server(network, 5):
        invite = phone.send_request("INVITE", "urn:service:sos")
        start_time = time.monotonic()
        assert phone.receive_response(invite).status_code == 503
        assert time.monotonic() - start_time < 20
    assert len(set(list_sources(network.carrier, invite, duration_s=0.5))) == 1


@pytest.mark.parametrize(
    "status_code, is_cancel_first",
    [
        (100, False),
        (180, False),
        pytest.param(180, True, marks=[
            pytest.mark.slow,
            pytest.mark.xfail(strict=True, raises=TimeoutError, reason="its timer starts earlier"),
        ]),
    ],
)
def test_cancel_is_repeated_for_longer_than_a_server_may_take_to_respond(
    network, start_phone, status_code, is_cancel_first
):
    phone, carrier = start_phone(), network.carrier
    with deactivate_server(network, 5):
        invite = phone.send_request("INVITE", "urn:service:sos")
        received_invite = carrier.receive_request(invite)
        cancel = invite.replace_text("INVITE", "CANCEL")
        if is_cancel_first:
            phone.send_message(cancel)
            phone.receive_response(cancel)
        carrier.send_response(received_invite, status_code)
        if not is_cancel_first:
            # One process reads the node's socket, so it has then handled that response.
            probe = carrier.make_request("OPTIONS", f"sip:{DOMAIN}")
            carrier.send_message(probe, carrier.last_source)
            carrier.receive_response(probe)
            phone.send_message(cancel)
        carrier.receive_request(cancel)
        list_sources(carrier, cancel, duration_s=5)
        carrier.send_response(carrier.receive_request(cancel), 200)
        carrier.send_response(received_invite, 487)
        assert phone.receive_response(invite).status_code == 487


def replace_carrier_address(cores, old_address, new_address, state="i"):
    for core in cores:
        path = core.directory / "dispatcher.list"
        path.write_text(path.read_text().replace(str(old_address), str(new_address)))
        core.run_rpc("dispatcher.reload")
        core.run_rpc("dispatcher.set_state", state, 5, "all")


def check_outbound_calls(phone, carrier):
    for uri in ("urn:service:sos", "tel:911", f"sip:+15550100@{DOMAIN}"):
        invite = phone.send_request("INVITE", uri)
        received_invite = carrier.receive_message(invite, timeout_s=10)
        assert phone.uri in received_invite.get_value("P-Asserted-Identity")
        assert b"Sigedge-" not in received_invite.data
        end_call(phone, carrier, answer_call(phone, carrier, invite, received_invite))
    invite = phone.send_request("INVITE", "urn:service:sos")
    received_invite = carrier.receive_request(invite)
    carrier.send_response(received_invite, 180)
    phone.receive_response(invite, 180)
    cancel_call(phone, carrier, invite, received_invite)


def test_call_reaches_a_carrier_that_one_node_cannot_reach(network, start_phone, ports):
    phone, carrier, silent_address = start_phone(), network.carrier, ports.allocate_address()
    for core in network.cores:
        replace_carrier_address([core], carrier.address, silent_address)
        try:
            network.wait_for_probes()
            check_outbound_calls(phone, carrier)
            invite = phone.send_request("INVITE", "urn:service:sos")
            carrier.send_response(carrier.receive_request(invite), 503)
            assert phone.receive_response(invite).status_code == 503
        finally:
            replace_carrier_address([core], silent_address, carrier.address, "a")


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only new calls try a peer")
def test_bye_reaches_a_carrier_that_the_dialogs_node_cannot_reach(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    invite = phone.send_request("INVITE", "urn:service:sos")
    received_invite = carrier.receive_request(invite)
    dialog_node = carrier.last_source
    bye = phone.send_in_dialog("BYE", answer_call(phone, carrier, invite, received_invite))
    # The carrier does not respond, as if the datagrams of the dialog's node were lost.
    if set(list_sources(carrier, bye, duration_s=10)) == {dialog_node}:
        carrier.send_response(carrier.receive_request(bye), 200)
        pytest.fail("no other node has relayed the BYE")


def test_silent_carrier_gets_no_call_after_its_removal(network, start_phone, ports):
    phone, carrier, other_address = start_phone(), network.carrier, ports.allocate_address()
    with deactivate_server(network, 5):
        replace_carrier_address(network.cores, carrier.address, other_address)
        invite = phone.send_request("INVITE", "urn:service:sos")
        status_code = phone.receive_response(invite).status_code
        replace_carrier_address(network.cores, other_address, carrier.address)
    assert status_code == 503
    with pytest.raises(TimeoutError):
        carrier.receive_message(invite, timeout_s=0.5)


def test_push_is_sent_once_its_relay_answers_probes_again(network, start_phone):
    app, core = start_phone(";pn-provider=fcm;pn-prid=token"), network.cores[0]
    app.agent.close()
    core.run_rpc("dispatcher.set_state", "i", 6, "all")
    invite = network.carrier.send_request("INVITE", app.uri)
    time.sleep(2)
    core.run_rpc("dispatcher.set_state", "a", 6, "all")
    assert network.push_relay.receive_message(timeout_s=15).get_value("To") == f"<{app.uri}>"
    network.carrier.send_message(invite.replace_text("INVITE", "CANCEL"))


@pytest.mark.slow  # The call must arrive in the node's first 2 s.
def test_node_that_has_read_no_peer_refuses_a_carriers_call(network, start_phone):
    start_phone()

    def find_status_code():
        invite = network.carrier.send_request("INVITE", f"sip:nobody@{DOMAIN}")
        with contextlib.suppress(TimeoutError):
            response = network.carrier.receive_message(invite, timeout_s=0.3)
            if response.status_code == 100:
                return get_status_code(network.carrier, invite)
            return response.status_code

    network.cores[0].stop()
    with pause_processes(network.cores[1]):
        core = CoreNode(network.cluster.directory, 0, network.addresses[0])
        network.cores[0] = network.enter_context(core)
        status_code = wait_until(find_status_code, "the node answers")
        core.wait_until_ready()
    assert status_code == 503


@pytest.mark.slow  # The call must arrive within 6 s of the resumption.
def test_resumed_node_refuses_carriers_calls_until_its_timers_are_corrected(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    with pause_processes(network.cores[0]):
        time.sleep(4)
    time.sleep(4)
    assert get_status_code(carrier, carrier.send_request("INVITE", phone.uri)) == 503
    network.cores[0].wait_until_ready()
    invite = carrier.send_request("INVITE", phone.uri)
    end_call(carrier, phone, answer_call(carrier, phone, invite, phone.receive_request(invite)))


@pytest.fixture
def sole_node_network(start_cluster, ports):
    """A network with one core node, and a registered phone."""
    with (
        KamailioNetwork(start_cluster, ports, core_count=1) as network,
        network.open_phone_factory(ports) as start_phone,
    ):
        yield network, start_phone()


@pytest.mark.slow  # The call must arrive within 6 s of the resumption.
def test_resumed_node_without_peers_serves_carriers(sole_node_network):
    network, phone = sole_node_network
    with pause_processes(network.cores[0]):
        time.sleep(4)
        invite = network.carrier.send_request("INVITE", phone.uri)
    assert phone.receive_message(invite, timeout_s=10).start_line.startswith("INVITE ")


@pytest.mark.slow
def test_resumed_node_without_peers_diverts_no_call_early(sole_node_network):
    network, phone = sole_node_network
    with pause_processes(network.cores[0]):
        time.sleep(8)
    invite = network.carrier.send_request("INVITE", phone.uri)
    phone.send_response(phone.receive_request(invite), 100)
    with pytest.raises(TimeoutError):
        network.voicemail.receive_message(invite, timeout_s=4.5)


@pytest.mark.slow
def test_resumed_node_without_peers_diverts_a_call_for_an_unreachable_phone(sole_node_network):
    network, phone = sole_node_network
    with pause_processes(phone.agent):
        with pause_processes(network.cores[0]):
            time.sleep(4)
        invite = network.carrier.send_request("INVITE", phone.uri)
        assert network.voicemail.receive_message(invite, timeout_s=12).get_value("Diversion")


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="Kamailio's timers advance")
def test_resumed_node_without_peers_waits_4_s_for_a_carrier(sole_node_network):
    network, phone = sole_node_network
    with deactivate_server(network, 5):
        with pause_processes(network.cores[0]):
            time.sleep(6)
        invite = phone.send_request("INVITE", "urn:service:sos")
        network.carrier.receive_request(invite)
        start_time = time.monotonic()
        assert phone.receive_response(invite).status_code == 503
        if (wait_s := time.monotonic() - start_time) < 3.5:
            pytest.fail(f"wait_s={wait_s:.1f}, expected 4")
