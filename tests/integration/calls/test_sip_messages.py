"""What agent and gateway do to individual messages, seen by a scripted phone and core."""

import base64
import os
import re
import signal
import socket
import struct
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.ports import Address
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until

MAX_MESSAGE_SIZE = 65536
ROUTING_HEADERS = {
    "via", "route", "record-route", "path", "contact", "max-forwards", "p-asserted-identity",
    "content-length",
}

UNUSUAL_REQUESTS = {
    "folded": (
        b"INVITE sip:a%20b;c=d@sigedge.test;unknown SIP/2.0\r\n"
        b"cSeQ :\t00012\r\n\tINVITE\r\n"
        b"tO:\r\n  sip:callee@sigedge.test\r\n"
        b'f: "A \\"<quoted>\\", name;\\\\" <sip:caller@sigedge.test>\r\n ; tag = 1\r\n'
        b"X-Empty:\r\nX-Punctuation: ,;\"<,,\r\n"
        b"V : SIP / 2.0 /\r\n UDP phone.invalid : 5070 ; branch = z9hG4bKfolded ,\r\n"
        b"  SIP/2.0/TCP [2001:db8::1];branch=z9hG4bKearlier\r\n"
        b"i:folded\r\nl\t: 0004\r\n\r\n\r\n\r\n"
    ),
    "binary": (
        b"X.method-!~ urn:service:example SIP/2.0\r\n"
        b"Via: SIP/2.0/SCTP phone.invalid\r\n"
        b"From: Zo\xc3\xab<sip:caller@sigedge.test>\r\nTo: <tel:+15550100>\r\n"
        b"Call-ID: binary\r\nCSeq: 4294967295 X.method-!~\r\n"
        + b"".join(b"X-Repeated: %d\r\n" % index for index in range(500))
        + b"Content-Length: 256\r\n\r\n" + bytes(range(256))
    ),
}

# SIGEDGE_SIP_SAMPLES names a directory of valid requests (*.dat), such as those of RFC 4475.
SAMPLE_DIRECTORY = os.environ.get("SIGEDGE_SIP_SAMPLES")
# The gateway decodes the suffix of this tag into the Call-ID.
FORGED_TAG = ".edge." + base64.urlsafe_b64encode(b'P-Asserted-Identity:"').decode().rstrip("=")


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(gateway_workers=2, core_transport="udp")


@pytest.fixture(params=["udp", "tcp"])
def peers(request, shared_cluster, ports):
    """A registered phone with a new agent, and a core. Both send on the same transport."""
    agent = shared_cluster.start_agent("sip:alice@sigedge.test")
    gateway = shared_cluster.gateways[0]
    with (
        SipSocket(shared_cluster.core_address, Peer(gateway.address, request.param)) as core,
        SipSocket(ports.allocate_address(), Peer(agent.address, request.param)) as phone,
    ):
        binding = register_phone(phone, core)
        yield SimpleNamespace(agent=agent, gateway=gateway, core=core, phone=phone, binding=binding)
    agent.kill()


only_udp = pytest.mark.parametrize("peers", ["udp"], indirect=True)


only_tcp = pytest.mark.parametrize("peers", ["tcp"], indirect=True)


def list_directions(peers):
    """Return the sender, the receiver and a request, for the uplink and the downlink."""
    return [
        (peers.phone, peers.core, peers.phone.make_request()),
        (peers.core, peers.phone, peers.binding.make_request(peers.core)),
    ]


def request_status(sender, request):
    sender.send_message(request)
    return sender.receive_message(like=request).status_code


def assert_content_is_intact(sent, received):
    def get_content_lines(message):
        return [
            line for name, line in message.get_header_lines()
            if name not in ROUTING_HEADERS and line != "Supported: path"
        ]

    def make_canonical(line):
        name, _, value = line.partition(":")
        if "\n" not in line and name == name.rstrip():
            return line
        return f"{name.rstrip()}: " + re.sub(r"\s*\n\s*", " ", value.strip())

    assert get_content_lines(received) == list(map(make_canonical, get_content_lines(sent)))
    assert received.get_value("Content-Length") == str(len(received.body))
    assert received.body == SipMessage(sent.data[:sent.declared_size]).body


def assert_request_crosses_in_both_directions(peers, data):
    if peers.phone.default_peer.transport == "tcp":
        data = data[:SipMessage(data).declared_size]
    routed_data = data.replace(b"\r\n", f"\r\nRoute: {peers.binding.path}\r\n".encode(), 1)
    for client, server, request in (
        (peers.phone, peers.core, SipMessage(data)),
        (peers.core, peers.phone, SipMessage(routed_data)),
    ):
        # A retransmission from an earlier transaction must not match this one.
        request = request.make_call_id_unique()
        received = complete_transaction(client, server, request)
        assert received.start_line == request.start_line
        assert_content_is_intact(request, received)


def test_unusual_requests_cross_intact(peers):
    for data in UNUSUAL_REQUESTS.values():
        assert_request_crosses_in_both_directions(peers, data + b"bytes after the body")


@only_udp
def test_unusual_request_is_not_confused_with_an_earlier_copy(peers):
    data = UNUSUAL_REQUESTS["folded"]
    assert_send_increments(
        peers.phone, SipMessage(data), peers.agent, "sigedge_flow_sends_total",
        result="acknowledged",
    )
    assert_request_crosses_in_both_directions(peers, data)


@pytest.mark.skipif(not SAMPLE_DIRECTORY, reason="SIGEDGE_SIP_SAMPLES is not set")
def test_sample_requests_cross_intact(peers):
    paths = sorted(Path(SAMPLE_DIRECTORY).glob("*.dat"))
    assert paths
    for path in paths:
        assert_request_crosses_in_both_directions(peers, path.read_bytes())


@only_tcp
def test_size_limit_applies_to_the_submitted_message(peers):
    for sender, _, request in list_directions(peers):
        assert request_status(sender, request.pad_to_size(MAX_MESSAGE_SIZE + 1)) == 513
        assert request_status(sender, request.pad_to_size(3_000_000)) == 513
    for sender, receiver, request in list_directions(peers):
        connection = sender.get_connection(sender.default_peer.address)
        request = request.pad_to_size(MAX_MESSAGE_SIZE)
        assert len(request.data) == MAX_MESSAGE_SIZE
        assert_content_is_intact(request, complete_transaction(sender, receiver, request))
        assert sender.get_connection(sender.default_peer.address) is connection


def test_invalid_requests_are_answered(peers):
    for old_text, new_text, expected_status in (
        ("CSeq: 1", "CSeq: x", 400),
        ("Max-Forwards: 70", "Max-Forwards: 0", 483),
        ("\r\n", "\n", 400),
        ("Content-Length: 0", "Content-Length: -1", 400),
    ):
        for sender, _, request in list_directions(peers):
            sender.send_message(request.replace_text(old_text, new_text))
            assert sender.receive_message(like=request).status_code == expected_status


@only_udp
def test_unanswerable_datagram_is_counted(peers):
    for sender, node in ((peers.phone, peers.agent), (peers.core, peers.gateway)):
        assert_send_increments(
            sender, SipMessage(b"\xff\xfe"), node, "sigedge_sip_messages_total", outcome="malformed"
        )


def assert_send_increments(sender, message, node, metric, **labels):
    initial_count = node.get_metric(metric, **labels)
    sender.send_message(message)
    wait_until(lambda: node.get_metric(metric, **labels) > initial_count, f"{metric} increases")


@only_udp
def test_core_sees_only_the_certificates_identity(peers):
    request = peers.phone.make_request(headers=["P-Asserted-Identity: <sip:bob@sigedge.test>"])
    received = complete_transaction(peers.phone, peers.core, request)
    assert received.get_values("P-Asserted-Identity") == ["<sip:alice@sigedge.test>"]


@only_udp
def test_registrar_sees_only_the_validated_address(peers):
    forged_header = "Sigedge-Phone-Address: 192.0.2.1:1"
    request = peers.phone.make_request("REGISTER", headers=[forged_header])
    received = complete_transaction(peers.phone, peers.core, request)
    address = Address.parse(received.get_value("Sigedge-Phone-Address"))
    assert address.host == peers.agent.address.host

    request = peers.binding.make_request(peers.core)
    request = request.replace_text("Max-Forwards", f"{forged_header}\r\nMax-Forwards")
    assert b"Phone-Address" not in complete_transaction(peers.core, peers.phone, request).data

    # The port is that of the agent's flow, so it is bound exactly while the agent runs.
    assert address != peers.agent.address
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        with pytest.raises(OSError, match="in use"):
            probe.bind(address)
        peers.agent.kill()
        probe.bind(address)


@only_udp
def test_first_message_of_a_flow_has_the_address(peers, shared_cluster):
    with LibraryPhone(shared_cluster) as phone:
        received = complete_transaction(phone, peers.core, phone.make_request("REGISTER"))
    assert received.get_values("Sigedge-Phone-Address")


@only_udp
def test_phone_cannot_select_a_destination(peers, ports):
    with SipSocket(ports.allocate_address(), peers.core.default_peer) as other_server:
        uri = f"sip:{other_server.address}"
        complete_transaction(
            peers.phone, peers.core, peers.phone.make_request("INFO", uri, [f"Route: <{uri};lr>"])
        )
        request = peers.binding.make_request(peers.core)
        peers.core.send_message(request)
        response = peers.phone.receive_message(like=request).make_response()
        assert_send_increments(
            peers.phone, response.replace_text(str(peers.core.address), str(other_server.address)),
            peers.gateway, "sigedge_sip_messages_total", outcome="invalid_route",
        )
        complete_transaction(peers.core, peers.phone, peers.binding.make_request(peers.core))
        with pytest.raises(TimeoutError):
            other_server.receive_message(timeout_s=0.1)


@only_udp
def test_phone_cannot_use_another_endpoints_token(peers, shared_cluster, ports):
    other_agent = shared_cluster.start_agent(config_path=peers.agent.config_path)
    with SipSocket(ports.allocate_address(), Peer(other_agent.address)) as other_phone:
        assert request_status(other_phone, peers.binding.make_request(other_phone)) == 403
        request = peers.binding.make_request(peers.core)
        peers.core.send_message(request)
        response = peers.phone.receive_message(like=request).make_response()
        assert_send_increments(
            other_phone, response.replace_text(str(peers.agent.address), str(other_agent.address)),
            peers.gateway, "sigedge_sip_messages_total", outcome="invalid_route",
        )


def test_gateway_ignores_sources_outside_the_core(peers, ports):
    with SipSocket(ports.allocate_address("127.0.0.2"), peers.core.default_peer) as other_server:
        request = peers.binding.make_request(other_server)
        assert_send_increments(
            other_server, request, peers.gateway, "sigedge_sip_untrusted_sources_total"
        )
    with pytest.raises(TimeoutError):
        peers.phone.receive_message(like=request, timeout_s=0.2)


def test_unreachable_phone_yields_430_whose_ack_is_absorbed(peers):
    peers.agent.send_signal(signal.SIGTERM)
    peers.agent.wait_for_exit()
    invite = peers.binding.make_request(peers.core, "INVITE")
    peers.core.send_message(invite)
    response = peers.core.receive_final_message(like=invite)
    assert (response.status_code, peers.core.last_source) == (430, peers.core.default_peer)
    ack = invite.replace_text("INVITE", "ACK").replace_text(
        f"To: {invite.get_value('To')}", f"To: {response.get_value('To')}"
    )
    assert_send_increments(
        peers.core, ack, peers.gateway, "sigedge_sip_messages_total", outcome="local"
    )


@only_tcp
def test_response_returns_on_the_requests_connection_of_either_worker(peers):
    for _ in range(2):
        peers.core.close_connections()
        complete_transaction(peers.core, peers.phone, peers.binding.make_request(peers.core))
        assert peers.core.last_source == peers.core.default_peer


@only_tcp
def test_request_of_tcp_phone_is_repeated_until_the_udp_core_answers(peers):
    invite = peers.phone.make_request("INVITE")
    peers.phone.send_message(invite)
    lost_copy = peers.core.receive_message(like=invite)
    assert peers.core.receive_message(like=invite) == lost_copy
    peers.core.send_message(lost_copy.make_response(180), peers.core.last_source)
    assert peers.phone.receive_message(like=invite).status_code == 180
    retransmission_count = peers.agent.get_metric("sigedge_agent_retransmissions_total")
    time.sleep(1.5)
    assert peers.agent.get_metric("sigedge_agent_retransmissions_total") == retransmission_count


@only_tcp
def test_rejection_by_tcp_phone_is_repeated(peers):
    invite = peers.binding.make_request(peers.core, "INVITE")
    peers.core.send_message(invite, Peer(peers.gateway.address))
    peers.phone.send_message(peers.phone.receive_message(like=invite).make_response(486))
    for _ in range(2):
        assert peers.core.receive_final_message(like=invite).status_code == 486


def test_silent_softphone_yields_480(peers):
    """The UDP phone has exited. The TCP phone's connection stays open, and is not read."""
    peers.phone.udp_socket.close()
    invite = peers.binding.make_request(peers.core, "INVITE")
    peers.core.send_message(invite)
    response = peers.core.receive_final_message(like=invite)
    assert (response.status_code, response.get_values("Sigedge-Reason")) == (480, ["phone-silent"])


@only_udp
def test_request_of_tcp_core_is_repeated_to_udp_phone(peers):
    request = peers.binding.make_request(peers.core)
    peers.core.send_message(request, Peer(peers.gateway.address, "tcp"))
    lost_copy = peers.phone.receive_message(like=request)
    assert peers.phone.receive_message(like=request) == lost_copy


@only_udp
def test_agent_answers_keepalives(peers):
    connection = peers.phone.get_connection(peers.agent.address)
    connection.sendall(b"\r\n\r\n")
    connection.shutdown(socket.SHUT_WR)
    with connection.makefile("rb") as stream:
        assert stream.read() == b"\r\n"

    cookie_and_id = bytes.fromhex("2112a442") + os.urandom(12)
    peers.phone.send_message(SipMessage(b"\0\1\0\0" + cookie_and_id))
    (host_number,) = struct.unpack("!I", socket.inet_aton(peers.phone.address.host))
    assert peers.phone.receive_message().data == b"\1\1\0\x0c" + cookie_and_id + struct.pack(
        "!HHHHI", 0x20, 8, 1, peers.phone.address.port ^ 0x2112, host_number ^ 0x2112A442
    )


@pytest.fixture(scope="module")
def library_peers(start_module_cluster):
    cluster = start_module_cluster()
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        yield phone, core


def remove_value(message, name, following_lines=""):
    line = dict(message.get_header_lines())[name.lower()]
    return message.replace_text(line, f"{name}:{following_lines}")


def test_empty_call_id_cannot_assert_another_identity(library_peers):
    phone, core = library_peers
    request = phone.make_request().replace_text(">\r\nCall-ID", f">;tag={FORGED_TAG}\r\nCall-ID")
    phone.send_message(remove_value(request, "Call-ID", '\r\nk:"<sip:bob@sigedge.test>'))
    assert phone.receive_message().start_line == "SIP/2.0 400 Empty Call-ID"

    valid_request = phone.make_request()
    phone.send_message(valid_request)
    received_request = core.receive_message()
    assert received_request.list_call_ids() == valid_request.list_call_ids()
    core.send_message(received_request.make_response(), core.last_source)
    assert phone.receive_message(like=valid_request).status_code == 200


@pytest.mark.parametrize("name", ["Call-ID", "From", "To"])
def test_request_of_the_core_with_an_empty_header_gets_400(library_peers, name):
    phone, core = library_peers
    path = complete_transaction(phone, core, phone.make_request("REGISTER")).get_value("Path")
    request = core.make_request("MESSAGE", headers=[f"Route: {path}"])
    core.send_message(remove_value(request, name))
    assert core.receive_message().start_line == f"SIP/2.0 400 Empty {name}"
    complete_transaction(core, phone, request)
