"""The agent and its phone reach each other after either has lost its sockets."""

import socket
import struct

import pytest

from harness.library_phone import open_tcp_core
from harness.ports import Address
from harness.sip_socket import Binding, Peer, SipSocket, complete_transaction
from harness.waiting import wait_until

KEEPALIVES = {"crlf": b"\r\n\r\n", "stun": b"\x00\x01\x00\x00\x21\x12\xa4\x42" + bytes(12)}
UNVERIFIED_PORT = pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="nothing authenticates the port of an .invalid host"
)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


@pytest.fixture
def core(cluster):
    with open_tcp_core(cluster) as core:
        yield core


@pytest.fixture
def agent_with_sockets(cluster, ports):
    agent = cluster.start_agent()
    with (
        SipSocket(ports.allocate_address(), Peer(agent.address)) as first_socket,
        SipSocket(ports.allocate_address(), Peer(agent.address)) as second_socket,
    ):
        yield agent, first_socket, second_socket


@pytest.mark.parametrize(
    ("host", "keepalive"),
    [
        ("localhost", None),
        ("192.168.1.5", None),
        ("desk.example.test", "crlf"),
        ("desk.example.test", "stun"),
        ("df7jal23ls0d.invalid", "options"),
        ("desk.example.test", None),
        pytest.param("df7jal23ls0d.invalid", None, marks=[UNVERIFIED_PORT, pytest.mark.slow]),
    ],
)
def test_udp_phone_gets_requests_after_an_agent_restart(cluster, core, ports, host, keepalive):
    agent = cluster.start_agent()
    with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
        uri = f"sip:phone@{host}:{phone.address.port}"
        register = phone.make_request("REGISTER", headers=[f"Contact: <{uri}>"])
        register = complete_transaction(phone, core, register)
        agent.restart()
        if keepalive == "options":
            phone.send_message(phone.make_request("OPTIONS", f"sip:{agent.address}"))
        elif keepalive:
            phone.udp_socket.sendto(KEEPALIVES[keepalive], agent.address)
        assert agent.is_ready()  # Its event loop has then read the keepalive.
        binding = Binding(register.get_value("Contact").strip("<>"), register.get_value("Path"))
        request = binding.make_request(core)
        core.send_message(request)
        assert phone.receive_message(like=request, timeout_s=10).start_line.split()[1] == uri


@pytest.mark.parametrize("method, header", [("REGISTER", "Path"), ("SUBSCRIBE", "Record-Route")])
def test_restarted_agent_uses_only_the_port_that_its_phone_named(
    agent_with_sockets, core, method, header
):
    agent, phone, other_service = agent_with_sockets
    uri = f"sip:phone@desk.example.test:{phone.address.port}"
    sent_request = phone.make_request(method, headers=[f"Contact: <{uri}>"])
    received_request = complete_transaction(phone, core, sent_request)
    agent.restart()
    target = received_request.get_value("Contact").strip("<>")
    route = ", ".join(received_request.get_elements(header))
    for port in (other_service.address.port, phone.address.port):
        binding = Binding(target.replace(f":{phone.address.port}", f":{port}"), route)
        request = binding.make_request(core)
        core.send_message(request)
    assert phone.receive_message(like=request, timeout_s=10).start_line.split()[1] == uri
    with pytest.raises(TimeoutError):
        other_service.receive_message(timeout_s=0.2)


def test_tcp_phone_connects_from_the_port_to_which_the_agent_is_connected(cluster, core, ports):
    agent, address = cluster.start_agent(), ports.allocate_address()

    def register_contact():
        with socket.socket() as stream:
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stream.settimeout(30)
            stream.bind(address)
            stream.connect(agent.address)
            contact = f"Contact: <sip:phone@{address};transport=tcp>"
            request = core.make_request("REGISTER", headers=[contact])
            stream.sendall(request.data)
            received = core.receive_message(like=request)
            core.send_message(received.make_response(), core.last_source)
            assert stream.recv(65536).startswith(b"SIP/2.0 200")
        assert agent.is_ready()  # Its event loop has then seen the reset.
        return Binding(received.get_value("Contact").strip("<>"), received.get_value("Path"))

    with socket.create_server(address, reuse_port=True) as listener:
        listener.settimeout(30)
        core.send_message(register_contact().make_request(core))
        with listener.accept()[0] as agent_stream:
            assert agent_stream.recv(65536).startswith(b"MESSAGE")
            register_contact()


@pytest.mark.parametrize("host", ["127.0.0.1", "df7jal23ls0d.invalid"])
def test_tcp_phone_gets_requests_on_a_new_connection_before_it_sends(cluster, core, ports, host):
    agent = cluster.start_agent()
    peer = Peer(agent.address, "tcp")
    with SipSocket(ports.allocate_address(), peer, accepts_tcp=False) as phone:
        contact = f"Contact: <sip:phone@{host}:{phone.address.port};transport=tcp>"
        register = phone.make_request("REGISTER", headers=[contact])
        register = complete_transaction(phone, core, register)
        phone.close_connections()
        phone.get_connection(agent.address)
        for _ in range(2):
            assert agent.is_ready()  # Its event loop has then seen the close and the connection.
        binding = Binding(register.get_value("Contact").strip("<>"), register.get_value("Path"))
        complete_transaction(core, phone, binding.make_request(core))


def test_idle_connection_gets_no_request_for_a_listening_phone(cluster, core, ports):
    agent = cluster.start_agent()
    with SipSocket(ports.allocate_address(), Peer(agent.address, "tcp")) as phone:
        contact = f"Contact: <sip:phone@{phone.address};transport=tcp>"
        register = phone.make_request("REGISTER", headers=[contact])
        register = complete_transaction(phone, core, register)
        phone.close_connections()
        agent.restart()
        with socket.create_connection(agent.address):
            assert agent.is_ready()  # Its event loop has then seen the connection.
            binding = Binding(register.get_value("Contact").strip("<>"), register.get_value("Path"))
            complete_transaction(core, phone, binding.make_request(core))


def register_uri(phone, core, uri):
    register = phone.make_request("REGISTER", headers=[f"Contact: <{uri}>"])
    register = complete_transaction(phone, core, register)
    return Binding(register.get_value("Contact").strip("<>"), register.get_value("Path"))


def register_tcp_app(app, core, host):
    return register_uri(app, core, f"sip:app@{host}:{app.address.port};transport=tcp;pn-prid=1")


@pytest.mark.parametrize("host", ["127.0.0.1", "df7jal23ls0d.invalid"])
def test_pushed_call_waits_for_an_app_that_has_closed_its_sockets(cluster, core, ports, host):
    agent = cluster.start_agent()
    peer = Peer(agent.address, "tcp")
    with SipSocket(ports.allocate_address(), peer) as app:
        binding = register_tcp_app(app, core, host)
    invite = binding.make_request(core, "INVITE")
    metric = "sigedge_agent_retransmissions_total"
    initial_count = agent.get_metric(metric)
    core.send_message(invite)
    wait_until(lambda: agent.get_metric(metric) > initial_count, "the agent has tried again", 15)
    with SipSocket(ports.allocate_address(), peer) as app:
        app.get_connection(agent.address)
        app.send_message(app.receive_message(like=invite).make_response())
        assert core.receive_final_message(invite).status_code == 200


def test_pushed_call_reaches_an_app_that_discards_its_old_connection(cluster, core, ports):
    agent = cluster.start_agent()
    with SipSocket(ports.allocate_address(), Peer(agent.address, "tcp"), accepts_tcp=False) as app:
        invite = register_tcp_app(app, core, app.address.host).make_request(core, "INVITE")
        core.send_message(invite)
        assert app.get_connection(agent.address).recv(6, socket.MSG_PEEK) == b"INVITE"
        app.close_connections()
        app.get_connection(agent.address)
        app.send_message(app.receive_message(like=invite).make_response())
        assert core.receive_final_message(invite).status_code == 200


def test_unrelated_connection_does_not_repeat_a_pushed_call(cluster, core, ports):
    agent = cluster.start_agent()
    with SipSocket(ports.allocate_address(), Peer(agent.address, "tcp")) as app:
        invite = register_tcp_app(app, core, app.address.host).make_request(core, "INVITE")
        core.send_message(invite)
        received_invite = app.receive_message(like=invite)
        socket.create_connection(agent.address).close()
        with pytest.raises(TimeoutError):
            app.receive_message(like=invite, timeout_s=1.5)
        app.send_message(received_invite.make_response())
        assert core.receive_final_message(invite).status_code == 200


def test_pushed_call_reaches_a_udp_app_that_wakes_on_another_port(cluster, core, ports):
    def register_app(app):
        contact = f"Contact: <sip:app@{app.address};pn-prid=1>"
        return complete_transaction(app, core, app.make_request("REGISTER", headers=[contact]))

    peer = Peer(cluster.start_agent().address)
    with SipSocket(ports.allocate_address(), peer) as app:
        register = register_app(app)
    binding = Binding(register.get_value("Contact").strip("<>"), register.get_value("Path"))
    invite = binding.make_request(core, "INVITE")
    core.send_message(invite)
    with SipSocket(ports.allocate_address(), peer) as app:
        register_app(app)
        app.send_message(app.receive_message(like=invite).make_response())
        assert core.receive_final_message(invite).status_code == 200


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="no header names the listening port")
def test_restarted_agent_reaches_a_tcp_phone_whose_contact_has_a_source_port(cluster, core, ports):
    agent = cluster.start_agent()
    with SipSocket(ports.allocate_address(), Peer(agent.address, "tcp")) as phone:
        phone.address = Address(*phone.get_connection(agent.address).getsockname())
        binding = register_uri(phone, core, f"sip:phone@{phone.address};transport=tcp")
        agent.restart()
        core.send_message(request := binding.make_request(core))
        assert phone.receive_message(like=request, timeout_s=3).start_line.startswith("MESSAGE")


@pytest.mark.parametrize("host", ["127.0.0.1", "192.168.1.5", "desk.example.test"])
@pytest.mark.parametrize("methods", ["OPTIONS", "OPTIONS OPTIONS", "REGISTER", "INFO"])
def test_only_a_probe_leaves_the_contact_in_use_after_a_restart(
    agent_with_sockets, core, methods, host
):
    agent, phone, sender = agent_with_sockets
    binding = register_uri(phone, core, f"sip:phone@{host}:{phone.address.port}")
    agent.restart()
    for method in methods.split():
        complete_transaction(sender, core, sender.make_request(method))
    receiver = phone if methods == "OPTIONS" else sender
    complete_transaction(core, receiver, binding.make_request(core))


@pytest.mark.parametrize("host", ["127.0.0.1", "203.0.113.5"])
@pytest.mark.parametrize("method", ["INVITE", "MESSAGE"])
def test_one_options_locates_a_phone_with_a_translated_port_after_a_restart(
    cluster, core, ports, host, method
):
    agent = cluster.start_agent()
    with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
        binding = register_uri(phone, core, f"sip:phone@{host}:{ports.allocate_address().port}")
        agent.restart()
        complete_transaction(phone, core, phone.make_request("OPTIONS"))
        complete_transaction(core, phone, binding.make_request(core, method))


@pytest.mark.parametrize(
    "method, tool_status_code, expected_status_code",
    [("INVITE", 405, 202), ("MESSAGE", 405, 202), ("MESSAGE", 200, 200)],
)
def test_tool_that_answers_a_retransmission_does_not_replace_the_phone(
    agent_with_sockets, core, method, tool_status_code, expected_status_code
):
    agent, phone, tool = agent_with_sockets
    binding = register_uri(phone, core, f"sip:phone@{phone.address}")
    agent.restart()
    complete_transaction(tool, core, tool.make_request("OPTIONS"))
    core.send_message(request := binding.make_request(core, method))
    tool.send_message(tool.receive_message(like=request).make_response(tool_status_code))
    if tool_status_code >= 300:
        phone.send_message(phone.receive_message(like=request).make_response(202))
    assert core.receive_final_message(request).status_code == expected_status_code
    complete_transaction(core, phone, binding.make_request(core))


@pytest.mark.parametrize("status_code", [200, 486])
def test_phone_with_a_translated_port_is_confirmed_by_ringing(
    agent_with_sockets, core, status_code
):
    agent, phone, unused_socket = agent_with_sockets
    binding = register_uri(phone, core, f"sip:phone@{unused_socket.address}")
    agent.restart()
    complete_transaction(phone, core, phone.make_request("OPTIONS"))
    core.send_message(invite := binding.make_request(core, "INVITE"))
    received_invite = phone.receive_message(like=invite)
    for code in (180, status_code):
        phone.send_message(received_invite.make_response(code))
    assert core.receive_final_message(invite).status_code == status_code
    core.send_message(ack := binding.make_request(core, "ACK"))
    phone.receive_message(like=ack)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a GRUU names no port")
def test_restarted_agent_reaches_a_dialog_whose_contact_is_a_gruu(cluster, core, ports):
    agent, gruu = cluster.start_agent(), "sip:phone@example.test;gr=1"
    with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
        subscribe = phone.make_request("SUBSCRIBE", headers=[f"Contact: <{gruu}>"])
        route = ", ".join(complete_transaction(phone, core, subscribe).get_elements("Record-Route"))
        agent.restart()
        core.send_message(request := Binding(gruu, route).make_request(core))
        assert phone.receive_message(like=request, timeout_s=3).start_line.startswith("MESSAGE")
