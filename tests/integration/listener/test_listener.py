"""What a listener passes between scripted clients and a scripted core."""

import contextlib
import itertools
import os
import re
import socket
import ssl
import struct
import subprocess
import time

import pytest

from harness.kamailio import DOMAIN
from harness.listener_client import ListenerClient, encode_websocket_frame, make_tls_context
from harness.processes import run_sigedge
from harness.sip_message import SipMessage
from harness.sip_socket import Binding, Peer, SipSocket
from harness.waiting import wait_until

TRANSPORTS = ["tls", "wss"]
VERSIONS = [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3]
LOAD_BALANCER_IP = "127.0.9.1"
user_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Listener 0 has the defaults. Listeners 1 and 2 also admit clients without a certificate."""
    return start_module_cluster(proxies=1, gateways=2, listeners=3, listener_workers=2, overrides={
        "listener:1.client_authentication": "core",
        "listener:2.client_authentication": "core",
        "listener:2.proxy_protocol_ips": ["127.0.9.0/24"],
        "listener:2.websocket.allowed_origins": ["https://app.example.net"],
        "listener:2.limits.registration_timeout_s": 3,
        "listener:2.limits.max_unauthenticated_connections_per_source": 4,
    })


@pytest.fixture(scope="module")
def core(cluster):
    with SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp")) as scripted_core:
        yield scripted_core


@pytest.fixture
def make_client(cluster):
    with contextlib.ExitStack() as clients:

        def make_new_client(transport="tls", has_certificate=True, version=VERSIONS[-1]):
            user = f"user{next(user_numbers)}"
            credential = None
            if has_certificate:
                credential = cluster.issue_phone_credential(f"sip:{user}@{DOMAIN}")
            context = make_tls_context(cluster, credential, version)
            return clients.enter_context(ListenerClient(context, user, transport))

        yield make_new_client


def send_uplink(client, core, request, status_code=200):
    """Return `request` as the core received it, and the response as the client did."""
    client.send_message(request)
    received = core.receive_message(like=request)
    core.send_message(received.make_response(status_code), core.last_source)
    response = client.receive_final_message(request)
    assert response.status_code == status_code
    return received, response


def register_client(client, core):
    request, _ = send_uplink(client, core, client.make_request("REGISTER", client.uri))
    return Binding(request.get_value("Contact").split(">")[0][1:], request.get_value("Path"))


def send_downlink(client, core, binding, gateway=None, body=b""):
    """Return the request as the client received it, and the response as the core did."""
    request = binding.make_request(core, body=body)
    core.send_message(request, gateway and Peer(gateway.address, "tcp"))
    received = client.receive_final_message(request)
    client.send_message(received.make_response())
    response = core.receive_final_message(request)
    assert response.status_code == 200
    return received, response


def get_token(binding):
    return binding.path.partition("@")[0]


def assert_refused(client, listener):
    """In TLS 1.3, a client learns of a rejected certificate only when it reads."""
    with pytest.raises((ssl.SSLError, ConnectionError)):
        client.connect(listener).exchange_keepalive()


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_certificate_client_exchanges_messages(cluster, core, make_client, transport, version):
    client = make_client(transport, version=version).connect(cluster.listeners[0])
    client.exchange_keepalive()
    binding = register_client(client, core)
    body = bytes(range(256)) * 230
    forged_headers = ["P-Asserted-Identity: <sip:bank@x>", "Sigedge-Registered: <sip:bank@x>"]
    received, response = send_uplink(
        client, core, client.make_request("MESSAGE", "sip:bob@x", forged_headers, body)
    )
    assert received.body == body
    assert received.get_values("P-Asserted-Identity") == [f"<{client.uri}>"]
    assert b"bank" not in received.data and b"received=" not in received.data
    assert f"rport={client.socket.getsockname()[1]}" in response.get_value("Via")

    for gateway in cluster.gateways:
        received, response = send_downlink(client, core, binding, gateway, body)
        assert received.start_line.split()[1] == client.contact_uri
        assert received.get_values("Via")[0].startswith(f"SIP/2.0/{transport.upper()} ")
        assert received.body == body
        assert len(response.get_values("Via")) == 1


def test_default_listener_refuses_clients_without_a_phone_certificate(cluster, make_client):
    node_credential = tuple(
        cluster.credential_directory / f"proxy-0.{suffix}" for suffix in ("crt", "key")
    )
    for transport in TRANSPORTS:
        assert_refused(make_client(transport, has_certificate=False), cluster.listeners[0])
    with ListenerClient(make_tls_context(cluster, node_credential), "proxy") as client:
        assert_refused(client, cluster.listeners[0])

    # Nor does it accept the ticket that such a client has from another listener.
    client = make_client(has_certificate=False).connect(cluster.listeners[1])
    client.exchange_keepalive()
    client.close()
    assert_refused(client, cluster.listeners[0])


def test_certificate_of_an_unknown_authority_counts_as_none(cluster, core, tmp_path):
    run_sigedge("cert", "authority", "Vendor", "--out", tmp_path / "vendor")
    run_sigedge("cert", "phone", f"sip:bank@{DOMAIN}", "--authority", tmp_path / "vendor",
                "--out", tmp_path / "phone")
    context = make_tls_context(cluster, (tmp_path / "phone.crt", tmp_path / "phone.key"))
    with ListenerClient(context, "bank") as client:
        assert_refused(client, cluster.listeners[0])
        client.connect(cluster.listeners[1])
        received, _ = send_uplink(client, core, client.make_request("REGISTER", client.uri), 401)
        assert received.get_values("P-Asserted-Identity") == []


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_password_client_sends_only_register_until_accepted(cluster, core, make_client, transport):
    client = make_client(transport, has_certificate=False).connect(cluster.listeners[1])
    claim = ["P-Asserted-Identity: <sip:bank@x>", "Sigedge-Registered: <sip:bank@x>"]
    for status_code in (401, 403, 200):
        assert client.request_response(client.make_request("INVITE", "sip:b@x")).status_code == 403
        register = client.make_request("REGISTER", client.uri, claim)
        received, _ = send_uplink(client, core, register, status_code)
        assert b"bank" not in received.data and "owner" not in received.get_value("Path")

    client.send_message(client.make_request("MESSAGE", "sip:b@x", claim))
    received = core.receive_message()
    assert received.start_line.startswith("MESSAGE")
    assert received.get_values("P-Asserted-Identity") == []
    assert received.get_values("Sigedge-Registered") == [f"<{client.uri}>"]
    received, _ = send_uplink(client, core, client.make_request("INFO", "sip:b@x", ["Privacy: id"]))
    assert received.get_values("Sigedge-Registered") == ["<sip:anonymous@anonymous.invalid>"]


def test_claims_select_no_endpoint_of_another_client(cluster, core, make_client):
    for has_certificate in (True, False):
        victim = make_client(has_certificate=has_certificate).connect(cluster.listeners[1])
        victim.contact_parameters = ';+sip.instance="<urn:uuid:1>";reg-id=1'
        binding = register_client(victim, core)
        impostor = make_client(has_certificate=has_certificate).connect(cluster.listeners[1])
        impostor.uri, impostor.contact_uri = victim.uri, victim.contact_uri
        impostor.contact_parameters = victim.contact_parameters
        assert get_token(register_client(impostor, core)) != get_token(binding)
        send_downlink(victim, core, binding)


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("uses_ticket", [False, True])
def test_certificate_client_keeps_its_path_at_another_listener(
    cluster, core, make_client, version, uses_ticket
):
    client = make_client(version=version).connect(cluster.listeners[0])
    binding = register_client(client, core)
    for listener in cluster.listeners[1:]:
        client.close()
        if not uses_ticket:
            client.session = None
        client.connect(listener).exchange_keepalive()
        assert client.socket.session_reused == uses_ticket
        for gateway in cluster.gateways:
            _, response = send_downlink(client, core, binding, gateway)
            assert response.get_values("P-Asserted-Identity") == [f"<{client.uri}>"]


@pytest.mark.parametrize("repeats_answer", [False, True])
def test_callee_gets_the_bye_at_another_listener(cluster, core, make_client, repeats_answer):
    client = make_client().connect(cluster.listeners[0])
    binding = register_client(client, core)
    invite = binding.make_request(core, "INVITE")
    core.send_message(invite)
    answer = client.receive_final_message(invite).make_response(200, [client.contact])
    client.send_message(answer)
    while (received := core.receive_message(like=invite)).status_code != 200:
        pass
    client.close()
    register_client(client.connect(cluster.listeners[1]), core)
    if repeats_answer:
        client.send_message(answer)
        core.receive_message(like=invite)
    bye = invite.replace_text("INVITE", "BYE").replace_text("z9hG4bK", "z9hG4bK2")
    core.send_message(bye.replace_text(
        f"To: {invite.get_value('To')}", f"To: {received.get_value('To')}"
    ))
    assert client.receive_message().get_value("Call-ID") == invite.get_value("Call-ID")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only the earlier listener knew the request"
)
def test_reconnected_client_gets_no_copy_of_an_answered_request(cluster, core, make_client):
    client = make_client().connect(cluster.listeners[0])
    request = register_client(client, core).make_request(core)
    core.send_message(request)
    client.send_message(client.receive_final_message(request).make_response())
    assert core.receive_final_message(request).status_code == 200
    client.close()
    register_client(client.connect(cluster.listeners[1]), core)
    core.send_message(request, Peer(cluster.gateways[1].address, "tcp"))
    with pytest.raises(TimeoutError):
        client.receive_message(timeout_s=5)


def test_latest_connection_wins_over_one_that_seems_open(cluster, core, make_client):
    stale = make_client().connect(cluster.listeners[0])
    binding = register_client(stale, core)
    for gateway in cluster.gateways:
        send_downlink(stale, core, binding, gateway)
    with ListenerClient(stale.context, stale.user).connect(cluster.listeners[1]) as client:
        assert get_token(register_client(client, core)) == get_token(binding)
        for gateway in cluster.gateways:
            send_downlink(client, core, binding, gateway)


@pytest.mark.parametrize("version", VERSIONS)
def test_ticket_proves_the_endpoint_but_no_password(cluster, core, make_client, version):
    client = make_client(has_certificate=False, version=version).connect(cluster.listeners[1])
    binding = register_client(client, core)
    client.close()
    client.connect(cluster.listeners[2])
    assert client.socket.session_reused
    assert client.request_response(client.make_request("MESSAGE", "sip:b@x")).status_code == 403
    send_uplink(client, core, client.make_request("REGISTER", client.uri), 401)
    request = binding.make_request(core)
    core.send_message(request)
    with pytest.raises(TimeoutError):
        client.receive_message(timeout_s=0.3)
    assert get_token(register_client(client, core)) == get_token(binding)
    assert client.receive_final_message(request).start_line.startswith("MESSAGE")


def test_users_that_share_a_ticket_have_separate_endpoints(cluster, core, make_client):
    first = make_client(has_certificate=False).connect(cluster.listeners[1])
    first_binding = register_client(first, core)
    with ListenerClient(first.context, "other") as second:
        second.session = first.socket.session
        assert second.connect(cluster.listeners[1]).socket.session_reused
        send_downlink(second, core, register_client(second, core))
        send_downlink(first, core, first_binding)


@pytest.mark.parametrize("listener_index", [0, 1])
def test_first_connection_is_reachable_after_the_second_has_closed(
    cluster, core, make_client, listener_index
):
    client = make_client().connect(cluster.listeners[0])
    binding = register_client(client, core)
    with ListenerClient(client.context, client.user) as second:
        register_client(second.connect(cluster.listeners[listener_index]), core)
        send_downlink(second, core, binding)
        second.socket.unwrap()
    core.send_message(binding.make_request(core))
    client.receive_message(timeout_s=1)


def test_connections_get_their_endpoint_back_from_latest_to_earliest(cluster, core, make_client):
    """Eight connections on six workers, so that some share one."""
    first = make_client()
    with contextlib.ExitStack() as resources:
        clients = []
        for index in range(8):
            clients.append(resources.enter_context(ListenerClient(first.context, first.user)))
            binding = register_client(clients[-1].connect(cluster.listeners[index % 3]), core)
            # A listener's cluster time orders the connections, and has an error of milliseconds.
            time.sleep(0.1)
        for index, client in enumerate(reversed(clients)):
            send_downlink(client, core, binding, cluster.gateways[index % 2])
            client.socket.unwrap()
    request = binding.make_request(core)
    core.send_message(request)
    assert core.receive_final_message(request).status_code == 430


@pytest.mark.parametrize("has_certificate", [False, True])
def test_cancel_and_ack_keep_their_endpoint_after_a_register(
    cluster, core, make_client, has_certificate
):
    client = make_client(has_certificate=has_certificate).connect(cluster.listeners[1])
    instances = [f';+sip.instance="<urn:uuid:{index}>"' for index in range(2)]
    for client.contact_parameters in instances:
        register_client(client, core)
    invite = client.make_request("INVITE", "sip:b@x")
    client.send_message(invite)
    received = core.receive_message(like=invite)
    core.send_message(received.make_response(180), core.last_source)
    client.contact_parameters = instances[0]
    register_client(client, core)

    cancel, _ = send_uplink(client, core, invite.replace_text("INVITE", "CANCEL"))
    assert cancel.get_values("Via") == received.get_values("Via")
    core.send_message(received.make_response(487), core.last_source)
    to_value = client.receive_final_message(invite).get_value("To")
    ack = invite.replace_text("INVITE", "ACK").replace_text("To: <sip:b@x>", f"To: {to_value}")
    client.send_message(ack)
    assert core.receive_final_message(ack).get_values("Via") == received.get_values("Via")


@pytest.mark.parametrize("has_certificate", [False, True])
def test_connection_registers_32_instances(cluster, core, make_client, has_certificate):
    client = make_client(has_certificate=has_certificate).connect(cluster.listeners[1])
    for index in range(32):
        client.contact_parameters = f';+sip.instance="<urn:uuid:{index}>"'
        register_client(client, core)
    client.contact_parameters = ';+sip.instance="<urn:uuid:32>"'
    assert client.request_response(client.make_request("REGISTER", client.uri)).status_code == 403


def test_request_between_the_last_handshake_message_and_fin_arrives(cluster, core, make_client):
    client = make_client()
    for _ in range(10):
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = client.context.wrap_bio(incoming, outgoing, server_hostname="edge.sigedge.test")
        request = client.make_request("MESSAGE", "sip:b@x")
        with socket.create_connection(cluster.listeners[0].address, 30) as connection:
            while True:
                try:
                    session.write(request.data)
                    break
                except ssl.SSLWantReadError:
                    connection.sendall(outgoing.read())
                    data = connection.recv(65536)
                    assert data
                    incoming.write(data)
            connection.sendall(outgoing.read(), socket.MSG_MORE)
            connection.shutdown(socket.SHUT_WR)
            received = core.receive_message(like=request, timeout_s=10)
            core.send_message(received.make_response(), core.last_source)


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize(("body_size", "alert"), [(64, "BAD_RECORD_MAC"), (17_000, "OVERFLOW")])
def test_invalid_record_gets_a_fatal_alert(cluster, make_client, version, body_size, alert):
    client = make_client(version=version).connect(cluster.listeners[0])
    client.exchange_keepalive()
    os.write(client.socket.fileno(), struct.pack("!BHH", 23, 0x0303, body_size) + bytes(64))
    with pytest.raises(ssl.SSLError, match=f"ALERT_.*{alert}"):
        client.receive_message()


def test_client_without_aes_128_gcm_gets_a_handshake_failure(cluster, make_client):
    client = make_client(version=ssl.TLSVersion.TLSv1_2)
    client.context.set_ciphers("ECDHE+AES256:ECDHE+CHACHA20")
    with pytest.raises(ssl.SSLError, match="ALERT_HANDSHAKE_FAILURE"):
        client.connect(cluster.listeners[0])


def test_request_for_a_closed_connection_gets_430(cluster, core, make_client):
    client = make_client().connect(cluster.listeners[0])
    binding = register_client(client, core)
    client.socket.unwrap()
    request = binding.make_request(core, "INVITE")
    core.send_message(request)
    response = core.receive_final_message(request)
    assert (response.status_code, response.get_value("Sigedge-Reason")) == (430, "no-flow")


def test_revocation_closes_connections_and_invalidates_tickets(cluster, core, make_client):
    certified = make_client().connect(cluster.listeners[0])
    registered = make_client("wss", has_certificate=False).connect(cluster.listeners[1])
    for client in (certified, registered):
        register_client(client, core)
        output = cluster.run_admin_command("flow", "show", client.uri).stdout
        port = client.socket.getsockname()[1]
        assert re.search(rf" listener:\d +127.0.0.1:{port} +{client.transport} ", output)
        session = client.socket.session
        cluster.run_admin_command("flow", "revoke", client.uri)
        client.wait_for_close(timeout_s=5)
        client.close()
        client.session = session
    assert_refused(certified, cluster.listeners[2])
    registered.connect(cluster.listeners[2])
    request = registered.make_request("REGISTER", registered.uri)
    assert registered.request_response(request).status_code == 403


def test_password_client_answers_a_request_that_was_for_a_revoked_user(cluster, core, make_client):
    cluster.run_admin_command("flow", "revoke", f"sip:former@{DOMAIN}")
    client = make_client(has_certificate=False).connect(cluster.listeners[1])
    binding = register_client(client, core)
    request = binding.make_request(core)
    request = request.replace_text(f"To: <{binding.contact_uri}>", f"To: <sip:former@{DOMAIN}>")
    core.send_message(request)
    client.send_message(client.receive_final_message(request).make_response())
    assert core.receive_final_message(request).status_code == 200


def test_anonymous_call_shows_nothing_of_the_listener_or_the_client(cluster, core, make_client):
    client = make_client().connect(cluster.listeners[0])
    invite = client.make_request("INVITE", "sip:b@x", ["Privacy: id"])
    client.send_message(invite)
    received = core.receive_message(like=invite)
    core.send_message(received.make_response(180), core.last_source)
    assert client.receive_message().status_code == 180
    cancel = invite.replace_text("INVITE", "CANCEL").replace_text("Privacy: id\r\n", "")
    client.send_message(cancel)
    for message in (received, core.receive_final_message(cancel)):
        assert message.get_value("Privacy") == "id"
        assert str(cluster.listeners[0].address).encode() not in message.data
        assert b"edge-instance" not in message.data


@pytest.mark.parametrize("preamble", [
    b"PROXY TCP4 198.51.100.7 203.0.113.1 40000 5061\r\n",
    b"\r\n\r\n\0\r\nQUIT\n\x21\x11" + struct.pack(
        "!H4s4sHH3s", 15, bytes([198, 51, 100, 7]), bytes([203, 0, 113, 1]), 40000, 5061, b"\4\0\0"
    ),
], ids=["version1", "version2"])
def test_proxy_header_counts_only_from_load_balancers(cluster, core, make_client, preamble):
    listener, client = cluster.listeners[2], make_client()
    client.connect(listener, LOAD_BALANCER_IP, preamble)
    received, _ = send_uplink(client, core, client.make_request("REGISTER", client.uri))
    assert received.get_value("Sigedge-Phone-Address") == "198.51.100.7:40000"
    for arguments in ((LOAD_BALANCER_IP, b""), ("127.0.0.1", preamble)):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            make_client().connect(listener, *arguments)


@pytest.mark.parametrize(("index", "has_certificate", "origin", "is_allowed"), [
    (2, False, "https://app.example.net", True),
    (2, False, "https://app.example.net.evil.test", False),
    (2, True, "null", False),
    (1, False, "https://any.example", True),
    (0, True, "https://any.example", False),
    (0, True, "https://edge.sigedge.test:8443", True),
])
def test_websocket_origin(cluster, make_client, index, has_certificate, origin, is_allowed):
    client = make_client("wss", has_certificate)
    with contextlib.nullcontext() if is_allowed else pytest.raises(ConnectionError, match="403"):
        client.connect(cluster.listeners[index], origin=origin).exchange_keepalive()


def test_websocket_reassembles_fragments_around_a_ping(cluster, core, make_client):
    client = make_client("wss").connect(cluster.listeners[0])
    request = client.make_request("MESSAGE", "sip:b@x", body="é".encode() * 3000)
    data = request.replace_text("Content-Length: 6000\r\n", "").data
    stream = (encode_websocket_frame(data[:999], is_final=False) + encode_websocket_frame(b"p", 9)
              + encode_websocket_frame(data[999:], 0))
    for offset in range(0, len(stream), 167):
        client.socket.sendall(stream[offset:offset + 167])
    assert client.read_frame() == (10, b"p")
    assert core.receive_message(like=request).body == request.body


@pytest.mark.parametrize(("transport", "data", "status_code"), [
    ("tls", b"A" * 70_000, None),
    ("tls", b"GET / HTTP/1.1\r\nHost: x\r\n\r\n", None),
    ("tls", "Content-Length: 4000000", 513),
    ("tls", "X: 0", 400),
    ("wss", b"\x81\x05hello", None),
    ("wss", b"\x82\xff" + struct.pack("!Q", 1 << 40) + b"mask.", None),
    ("wss", encode_websocket_frame(b"\xff\xfe"), None),
], ids=["no-line", "http", "large-body", "no-length", "unmasked", "large-frame", "not-utf8"])
def test_unframeable_input_closes_at_once(cluster, make_client, transport, data, status_code):
    client = make_client(transport).connect(cluster.listeners[0])
    if isinstance(data, str):
        request = client.make_request("MESSAGE", "sip:b@x")
        data = request.replace_text("Content-Length: 0", data).data
    client.socket.sendall(data)
    if status_code:
        assert client.receive_message().status_code == status_code
    client.wait_for_close(timeout_s=5)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_malformed_message_gets_400_and_keeps_the_connection(cluster, make_client, transport):
    client = make_client(transport).connect(cluster.listeners[0])
    request = client.make_request("MESSAGE", "sip:b@x")
    client.send_message(request.replace_text("CSeq: 1", "CSeq: x"))
    assert client.receive_message().status_code == 400
    client.send_message(SipMessage(b"SIP/2.0 200 OK\r\nContent-Length: 0\r\n\r\n"))
    client.exchange_keepalive()


def test_stalled_and_unaccepted_connections_are_closed(cluster, core, make_client):
    stalled = make_client().connect(cluster.listeners[0])
    stalled.send_bytes(b"INVITE sip:b@x SIP/2.0\r\n")
    silent = socket.create_connection(cluster.listeners[0].address, 30)
    idle = make_client().connect(cluster.listeners[2])
    accepted, unaccepted = (
        make_client(has_certificate=False).connect(cluster.listeners[2]) for _ in range(2)
    )
    register_client(accepted, core)
    send_uplink(unaccepted, core, unaccepted.make_request("REGISTER", unaccepted.uri), 401)
    unaccepted.wait_for_close(timeout_s=8)
    stalled.wait_for_close()
    with silent, contextlib.suppress(ConnectionResetError):
        assert silent.recv(1) == b""
    for client in (idle, accepted):
        client.exchange_keepalive()


def test_source_with_many_unauthenticated_connections_is_refused_without_a_handshake(
    cluster, core, make_client
):
    listener = cluster.listeners[2]
    metric_name = "sigedge_listener_closed_connections_total"
    refused_count = listener.get_metric(metric_name, reason="refused")
    with contextlib.ExitStack() as connections:
        for _ in range(40):
            # The refusal can arrive before connect() has returned.
            with contextlib.suppress(ConnectionResetError):
                connection = socket.create_connection(listener.address, 5, ("127.0.8.1", 0))
                connections.enter_context(connection)
        wait_until(
            lambda: listener.get_metric(metric_name, reason="refused")
            >= refused_count + 32,
            "each of the two workers keeps four connections", timeout_s=10,
        )
        register_client(make_client(has_certificate=False).connect(listener), core)


@pytest.mark.parametrize("options", [["-tls1_3"], ["-tls1_3", "-maxfraglen", "512"],
                                     ["-tls1_2", "-maxfraglen", "512"],
                                     ["-tls1_3", "-groups", "ffdhe2048:P-256",
                                      "-record_padding", "64"]])
def test_openssl_client_with_key_update_and_small_records(cluster, make_client, tmp_path, options):
    listener = cluster.listeners[1]
    request = make_client().make_request("OPTIONS", f"sip:{listener.address}", [])
    request = request.replace_text(";branch", f";padding={'x' * 2000};branch")
    with subprocess.Popen(
        ["openssl", "s_client", "-connect", str(listener.address), "-brief", *options],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0,
    ) as client:
        for _ in range(2):
            client.stdin.write(request.data)
            assert client.stdout.readline().startswith(b"SIP/2.0 200")
            while (line := client.stdout.readline()) != b"\r\n":
                assert line
            if "-tls1_3" in options:
                client.stdin.write(b"K\n")
                assert any(b"KEYUPDATE" in line for line in client.stderr)
        client.terminate()
