"""Calls of real softphones through Kamailio. The other party is scripted, and sees each message."""

import pytest

from harness.call_setup import run_core
from harness.network_namespace import run_in_network_namespace
from harness.sip_dialog import Dialog, run_scripted_phone
from harness.sip_message import SipMessage
from harness.sip_socket import Peer
from harness.sip_softphones import Linphone, SofiaEndpoint, Twinkle


def add_sdp(message, media_address):
    body = (
        f"v=0\r\no=- 1 1 IN IP4 {media_address.host}\r\ns=-\r\nc=IN IP4 {media_address.host}\r\n"
        f"t=0 0\r\nm=audio {media_address.port} RTP/AVP 0\r\na=inactive\r\n"
    )
    lines = [line for name, line in message.get_header_lines() if name != "content-length"]
    return SipMessage.build(
        message.start_line, [*lines, "Content-Type: application/sdp"], body.encode()
    )


def receive_request(peer, method):
    while not (message := peer.receive_message()).start_line.startswith(method):
        pass
    return message


def end_call_at_softphone(softphone, peer):
    softphone.send_command(softphone.hangup_command)
    bye = receive_request(peer, "BYE")
    peer.send_message(bye.make_response())
    softphone.wait_for_event("ended")
    return bye


def check_outgoing_call(softphone, peer, media_address):
    softphone.send_command(f"call {peer.uri}")
    invite = receive_request(peer, "INVITE")
    peer.send_message(add_sdp(invite.make_response(200, [peer.contact]), media_address))
    ack = receive_request(peer, "ACK")
    softphone.wait_for_event("established")
    response = peer.request_response(Dialog.from_request(peer, invite).make_request("OPTIONS"))
    expected_identities = [] if softphone.calls_anonymously else [f"<{softphone.uri}>"]
    for message in (invite, ack, response, end_call_at_softphone(softphone, peer)):
        assert message.get_values("P-Asserted-Identity") == expected_identities


def answer_call(softphone, peer, media_address, headers=()):
    invite = add_sdp(peer.make_own_request("INVITE", softphone.uri, headers), media_address)
    peer.send_message(invite)
    softphone.wait_for_event("incoming")
    softphone.send_command("answer")
    response = peer.receive_final_message(invite)
    assert response.status_code == 200
    dialog = Dialog.from_response(peer, response)
    peer.send_message(dialog.make_request("ACK"))
    softphone.wait_for_event("established")
    return dialog


def check_incoming_calls(softphone, peer, media_address):
    dialog = answer_call(softphone, peer, media_address)
    assert peer.request_response(dialog.make_request("BYE")).status_code == 200
    softphone.wait_for_event("ended")

    # The softphone has to reproduce the caller's private tokens in Route and Request-URI.
    answer_call(softphone, peer, media_address, ["Privacy: id"])
    end_call_at_softphone(softphone, peer)


# The softphones listen on all interfaces, and may look up names.
@pytest.mark.parametrize("phone_class", [Twinkle, Linphone, SofiaEndpoint])
@run_in_network_namespace
def test_softphone_places_and_answers_calls(start_cluster, ports, tmp_path, phone_class):
    cluster = start_cluster(core_transport="tcp")
    media_address = ports.allocate_address()
    with run_core(cluster), run_scripted_phone(cluster, ports) as peer:
        for transport in ("udp", "tcp"):
            directory = tmp_path / transport
            directory.mkdir()
            agent = cluster.start_agent(f"sip:{transport}@sigedge.test")
            proxy = Peer(agent.address, transport)
            with phone_class(directory, transport, ports.allocate_address(), proxy) as softphone:
                softphone.wait_for_event("registered")
                check_outgoing_call(softphone, peer, media_address)
                check_incoming_calls(softphone, peer, media_address)
