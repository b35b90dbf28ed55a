"""Where deploy/kamailio sends a call or a response that its first choice cannot take."""

import contextlib
import re

import pytest

from harness.kamailio import DOMAIN, wait_for_live_destinations
from harness.kamailio_network import UserAgent, answer_call, end_call, get_status_code
from harness.processes import pause_processes
from harness.sip_socket import Peer
from harness.waiting import wait_until


@pytest.fixture(autouse=True)
def wait_for_probes(network):
    network.wait_for_probes()


@pytest.mark.parametrize("leaving_index", [0, 1])
def test_number_of_two_identities_reaches_the_registered_one(network, ports, leaving_index):
    phones = []
    number = f"+1555077{leaving_index}"
    with contextlib.ExitStack() as resources:
        for domain in ("old.test", "new.test"):
            agent = network.cluster.start_agent(f"sip:{number}@{domain}")
            resources.callback(agent.close)
            phone = UserAgent(ports.allocate_address(), Peer(agent.address, "tcp"), number)
            phone.uri = f"sip:{number}@{domain}"
            resources.enter_context(phone).register_contact()
            phones.append(phone)
        leaving_phone = phones.pop(leaving_index)
        leaving_phone.contact += ";expires=0"
        leaving_phone.register_contact()
        message = network.carrier.send_request("MESSAGE", f"sip:{number}@{network.addresses[0]}")
        phones[0].send_response(phones[0].receive_request(message), 200)
        assert get_status_code(network.carrier, message) == 200


def test_emergency_service_may_have_digits(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    invite = phone.send_request("INVITE", "urn:service:sos.country-specific.pl.998")
    end_call(phone, carrier, answer_call(phone, carrier, invite, carrier.receive_request(invite)))


@pytest.mark.parametrize("statuses", [(486,), (480,), (486, 403), (404, 486), (486, 420)])
def test_caller_gets_the_callees_status_if_voicemail_fails(network, start_phone, statuses):
    user = "user" + "-".join(map(str, statuses))
    devices = [start_phone(user=user) for _ in statuses]
    invite = network.carrier.send_request("INVITE", devices[0].uri)
    for device, status in zip(devices, statuses):
        device.send_response(device.receive_request(invite), status)
    network.voicemail.send_response(network.voicemail.receive_request(invite), 503)
    assert get_status_code(network.carrier, invite) == max(statuses)


def test_contact_of_a_carrier_may_have_a_question_mark(network, start_phone, monkeypatch):
    phone, carrier = start_phone(), network.carrier
    monkeypatch.setattr(carrier, "contact", f"Contact: <sip:a?b@{carrier.address}>")
    invite = phone.send_request("INVITE", f"sip:+15550100@{DOMAIN}")
    end_call(phone, carrier, answer_call(phone, carrier, invite, carrier.receive_request(invite)))


def test_request_too_large_for_the_selector_gets_513(start_phone):
    sender, receiver = start_phone(), start_phone()
    message = sender.send_request("MESSAGE", receiver.uri, body=b"x" * 65_000)
    assert sender.receive_response(message).status_code == 513


def test_response_that_is_too_large_becomes_500(start_phone):
    sender, receiver = start_phone(), start_phone()
    message = sender.send_request("MESSAGE", receiver.uri)
    response = receiver.receive_request(message).make_response(body=b"x" * 65_300)
    receiver.send_message(response, receiver.last_source)
    assert get_status_code(sender, message) == 500


def test_call_reaches_voicemail_while_the_other_node_is_silent(network):
    carrier, voicemail = network.carrier, network.voicemail
    with pause_processes(network.cores[1]):
        invite = carrier.send_request("INVITE", f"sip:+15550199@{DOMAIN}")
        received_invite = voicemail.receive_request(invite)
    end_call(carrier, voicemail, answer_call(carrier, voicemail, invite, received_invite))


def test_peers_avoid_a_node_that_is_about_to_stop(network):
    network.cores[1].run_rpc("cfg.set", "sigedge", "maintenance", 2)
    try:
        wait_for_live_destinations(network.cores[0], 2)
    finally:
        network.cores[1].run_rpc("cfg.set", "sigedge", "maintenance", 0)


def test_node_without_gateways_sends_a_carrier_to_another(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    with pause_processes(*network.cluster.gateways, network.cores[1]):
        # The first call precedes the timeout of the probes.
        for method, uri in [("INVITE", phone.uri)] * 2 + [("OPTIONS", f"sip:{DOMAIN}")]:
            assert carrier.receive_response(carrier.send_request(method, uri)).status_code == 503


def test_node_declines_a_call_while_its_peer_has_more_gateways(network):
    carrier, core = network.carrier, network.cores[0]
    wait_until(
        lambda: re.search(r"gateway_count\s+value: 2", core.run_rpc("htable.dump", "peers")),
        "core:1 has reported 2 gateways",
    )
    core.run_rpc("dispatcher.set_state", "d", 1, "all")
    try:
        invite = carrier.send_request("INVITE", f"sip:+15550199@{DOMAIN}")
        assert carrier.receive_response(invite).status_code == 503
    finally:
        core.run_rpc("dispatcher.set_state", "ap", 1, "all")


def test_call_reaches_voicemail_while_no_node_has_a_gateway(network, start_phone):
    phone, carrier, voicemail = start_phone(), network.carrier, network.voicemail
    with pause_processes(*network.cluster.gateways):
        for _ in range(2):  # The first call precedes the timeout of the probes.
            invite = carrier.send_request("INVITE", phone.uri)
            answer = answer_call(carrier, voicemail, invite, voicemail.receive_request(invite))
            end_call(carrier, voicemail, answer)


def test_restarted_node_relays_only_answers_to_its_own_invites(network, start_phone):
    phone, carrier, voicemail = start_phone(), network.carrier, network.voicemail
    calls = []
    for caller, user in [(carrier, "+15550199"), (phone, "unknown")]:
        invite = caller.send_request("INVITE", f"sip:{user}@{DOMAIN}")
        calls.append((caller, invite, voicemail.receive_request(invite), voicemail.last_source))
        voicemail.send_response(calls[-1][2], 180)
        caller.receive_response(invite, 180)
    for index, core in enumerate(network.cores):
        core.stop()
        network.cores[index] = network.start_core(index)
    for caller, invite, received_invite, node in reversed(calls):
        answer = received_invite.make_response(200, [voicemail.contact])
        voicemail.send_message(answer.replace_text("CSeq: 1 ", "CSeq: 2 "), node)
        voicemail.send_message(answer, node)
        response = caller.receive_message(invite)
        assert (response.status_code, response.get_value("CSeq")) == (200, "1 INVITE")
        caller.send_in_dialog("ACK", response)
        end_call(caller, voicemail, response)


PINNED_INVITE = pytest.mark.xfail(
    raises=TimeoutError, strict=True, reason="A gateway keeps an INVITE on the node that has it."
)


@pytest.mark.parametrize(
    "uri",
    ["urn:service:sos", pytest.param("tel:+15550100", marks=[PINNED_INVITE, pytest.mark.slow])],
)
def test_call_in_the_first_second_of_a_nodes_pause_reaches_the_carrier(network, start_phone, uri):
    phones = [start_phone() for _ in range(4)]
    for paused_core in network.cores:
        with pause_processes(paused_core):
            invites = [phone.send_request("INVITE", uri) for phone in phones * 4]
            call_ids = {invite.get_value("Call-ID") for invite in invites}
            while call_ids:
                request = network.carrier.receive_message(timeout_s=10)
                call_ids.discard(request.get_value("Call-ID"))
                if request.start_line.startswith("INVITE"):
                    network.carrier.send_response(request, 180)


def wait_for_gateways(network, expected_count):
    for core in network.cores:
        wait_until(
            lambda: core.run_rpc("dispatcher.list").count("FLAGS: AP") == expected_count + 1,
            f"{expected_count} gateways and the other core node answer probes",
        )


def test_provisional_response_avoids_the_paused_gateway_of_its_invite(
    new_network, start_new_phone
):
    """Which gateway carries a provisional response of the shipped Kamailio configuration."""
    def count_forwarded_messages(gateway):
        return gateway.get_metric("sigedge_sip_messages_total", direction="uplink")

    phone, carrier = start_new_phone(), new_network.carrier
    gateways = new_network.cluster.gateways
    counts = {gateway: count_forwarded_messages(gateway) for gateway in gateways}
    invite = phone.send_request("INVITE", f"sip:+15550100@{DOMAIN}")
    received_invite = carrier.receive_request(invite)
    carrier.send_response(received_invite, 100)
    assert phone.receive_response(invite, 100).status_code == 100
    (used_gateway,) = wait_until(
        lambda: [node for node in gateways if count_forwarded_messages(node) > counts[node]],
        "a gateway has counted the INVITE",
    )
    used_gateway.pause()
    try:
        wait_for_gateways(new_network, 1)
        carrier.send_response(received_invite, 183)
        assert phone.receive_response(invite, 101).status_code == 183
    finally:
        used_gateway.resume()


# A gateway that gets no CPU time for 1.5 s hides the response.
@pytest.mark.slow
@pytest.mark.parametrize("uri", ["urn:service:sos", "tel:911"])
def test_carriers_482_reaches_the_emergency_caller(new_network, start_new_phone, uri):
    """A carrier's own 482 reaches the caller of an emergency call that has not changed its node."""
    phone, carrier = start_new_phone(), new_network.carrier
    invite = phone.send_request("INVITE", uri)
    carrier.send_response(carrier.receive_request(invite), 482)
    assert get_status_code(phone, invite) == 482
