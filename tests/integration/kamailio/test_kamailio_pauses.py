"""Requests while a core node is paused, and after it has resumed."""

import contextlib
import time

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import answer_call, get_status_code
from harness.library_phone import LibraryPhone
from harness.processes import pause_processes
from harness.sip_socket import Peer


@pytest.fixture(autouse=True)
def wait_for_probes(network):
    network.wait_for_probes()


def receive_until_silence(receiver):
    messages = []
    with contextlib.suppress(TimeoutError):
        while True:
            messages.append(receiver.receive_message(timeout_s=3))
            receiver.send_response(messages[-1], 481)
    return messages


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a resumed node relays its copy too")
def test_carrier_gets_a_bye_from_one_node_if_the_dialogs_node_is_paused(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    invite = phone.send_request("INVITE", "urn:service:sos")
    answer = answer_call(phone, carrier, invite, carrier.receive_request(invite))
    record_route = "".join(answer.get_values("Record-Route"))
    (core,) = (core for core in network.cores if str(core.address) in record_route)
    with pause_processes(core):
        bye = phone.send_in_dialog("BYE", answer)
        while (request := carrier.receive_message(bye, timeout_s=20)).get_value("CSeq") != "2 BYE":
            pass
        carrier.send_response(request, 200)
        assert phone.receive_response(bye).status_code == 200
    assert not [
        message for message in receive_until_silence(carrier)
        if message.get_value("CSeq") == "2 BYE"
        and str(core.address) in str(message.get_values("Via"))
    ]


@pytest.mark.slow  # The calls must precede the timeout of a probe.
@pytest.mark.parametrize("core_index", [0, 1])
def test_emergency_call_that_a_resumed_node_discards_needs_no_repetition(network, core_index):
    time.sleep(8)  # A node that an earlier test has paused gets its phones back after 7 s.
    with LibraryPhone(network.cluster, instance="emergency") as phone:
        phone.find_serving_proxy()
        invite = phone.make_request("INVITE", "urn:service:sos", ["Contact: <sip:phone.invalid>"])
        invite = invite.replace_text("sip:caller@sigedge.test", "sip:anonymous@anonymous.invalid")
        with pause_processes(network.cores[core_index]):
            time.sleep(0.9)
            phone.send_message(invite)
            time.sleep(2.4)
        # The library repeats the INVITE 5 s after its first send.
        received_invite = network.carrier.receive_message(invite, timeout_s=2)
        network.carrier.send_response(received_invite, 486)
        later_messages = receive_until_silence(network.carrier)
    expected_via = received_invite.get_values("Via")[0]
    assert {message.get_values("Via")[0] for message in later_messages} == {expected_via}


@pytest.mark.slow
def test_node_relays_no_request_that_waited_for_a_transaction_timeout(network, start_phone):
    phone, carrier, core = start_phone(), network.carrier, network.cores[0]
    assert carrier.default_peer == Peer(core.address)
    with pause_processes(core):
        for method in ("INVITE", "MESSAGE"):
            carrier.send_request(method, phone.uri)
        time.sleep(35)
    time.sleep(8)
    assert not receive_until_silence(phone)
    network.wait_for_probes()
    message = carrier.send_request("MESSAGE", phone.uri)
    phone.send_response(phone.receive_request(message), 200)
    assert get_status_code(carrier, message) == 200


@pytest.mark.slow  # The requests must precede the timeout of a probe.
def test_resumed_node_relays_no_peers_request_to_a_phone_that_logged_out(network, start_phone):
    phones, carrier = [start_phone() for _ in range(16)], network.carrier
    messages = []
    time.sleep(8)  # A node that an earlier test has paused gets its phones back after 7 s.
    with pause_processes(network.cores[1]):
        for phone in phones:
            phone.send_request("REGISTER", phone.uri, ["Expires: 0"])
        time.sleep(0.2)
        for phone in phones:
            if "Path:" not in network.cores[0].run_rpc("ul.lookup", "location", phone.uri[4:]):
                messages.append(carrier.send_request("MESSAGE", phone.uri))
        time.sleep(5)
    assert messages
    assert [carrier.receive_message().status_code for _ in messages] == [404] * len(messages)


def test_ack_reaches_the_carrier_if_the_dialogs_node_is_paused(new_network, start_new_phone):
    """The ACK of an answered call reaches the callee although the call's core node has failed."""
    phone, carrier = start_new_phone(), new_network.carrier
    invite = phone.send_request("INVITE", "tel:+15550100")
    carrier.send_response(carrier.receive_request(invite), 200)
    answer = phone.receive_response(invite)
    record_route = "".join(answer.get_values("Record-Route"))
    (core,) = (core for core in new_network.cores if str(core.address) in record_route)
    with pause_processes(core):
        phone.send_in_dialog("ACK", answer)
        while carrier.receive_message(invite, timeout_s=15).get_value("CSeq") != "1 ACK":
            pass


def test_message_for_an_unregistered_user_gets_404(new_network):
    """A request for a user without a binding, while the other core node has just fallen silent."""
    with pause_processes(new_network.cores[1]):
        message = new_network.carrier.send_request("MESSAGE", f"sip:nobody@{DOMAIN}")
        assert get_status_code(new_network.carrier, message) == 404
    new_network.wait_for_probes()  # Kamailio can miss a SIGTERM that directly follows SIGCONT.
