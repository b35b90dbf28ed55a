"""How gateways use the nodes of the core, and share them among phones."""

import contextlib
import functools
import re
import select
import signal
import socket
import time

import pytest

from harness.core_node import CoreNode
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.ports import Address
from harness.sip_socket import Peer, SipSocket, register_phone
from harness.waiting import wait_until


def open_phone(cluster, ports, identity=None):
    return SipSocket(ports.allocate_address(), Peer(cluster.start_agent(identity).address))


def wait_for_nodes(gateway, **expected_counts):
    wait_until(
        lambda: all(
            gateway.get_metric("sigedge_gateway_core_nodes", state=state) == count
            for state, count in expected_counts.items()
        ),
        f"the node counts of {gateway} are {expected_counts}",
        timeout_s=20,
    )


def find_serving_node(phone, nodes, request=None):
    request = request or phone.make_request()
    phone.send_message(request)
    phone.receive_message(like=request, timeout_s=8)
    (node,) = (node for node in nodes if node.count_copies(request))
    return node


def make_bye(phone, node):
    request = phone.make_request("BYE", headers=[f"Route: <sip:{node.address};transport=tcp;lr>"])
    return request.replace_text("@sigedge.test>\r\n", "@sigedge.test>;tag=callee\r\n")


@pytest.mark.parametrize("transport", ["tcp", "udp"])
def test_phone_keeps_its_node_until_it_answers_503_hangs_or_exits(start_cluster, ports, transport):
    with contextlib.ExitStack() as cleanup:
        nodes = [cleanup.enter_context(CoreNode(ports.allocate_address())) for _ in range(2)]
        cluster = start_cluster(
            proxies=1, gateway_workers=2, core_transport=transport,
            overrides={"gateway.core.address": [str(node.address) for node in nodes]},
        )
        (gateway,) = cluster.gateways
        phone = cleanup.enter_context(open_phone(cluster, ports))
        find_node = functools.partial(find_serving_node, phone, nodes)
        wait_for_nodes(gateway, available=2)
        (own_node,) = {find_node() for _ in range(10)}
        (other_node,) = set(nodes) - {own_node}
        assert [find_node(make_bye(phone, node)) for node in nodes] == nodes

        invite = phone.make_request("INVITE")
        assert find_node(invite) is own_node
        own_node.status_code = 503
        wait_until(lambda: find_node() is other_node, "the phone leaves its node", timeout_s=3)
        assert find_node(invite.replace_text("INVITE", "CANCEL")) is own_node
        assert find_node(make_bye(phone, own_node)) is own_node
        own_node.status_code = 200
        wait_for_nodes(gateway, available=2)
        assert find_node() is own_node

        own_node.is_hung = True
        time.sleep(3)
        assert find_node() is find_node(make_bye(phone, own_node)) is other_node
        own_node.is_hung = False
        wait_for_nodes(gateway, available=2)
        assert find_node() is other_node
        other_node.close()
        time.sleep(3)
        assert find_node() is find_node(make_bye(phone, other_node)) is own_node
        assert gateway.get_metric("sigedge_gateway_core_reachable") == 1


@run_in_network_namespace
def test_pool_follows_the_addresses_of_a_name(start_cluster, ports, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.2 core.test\n")
    configure_network(f"mount --bind {hosts_path} /etc/hosts")
    port = ports.allocate_address().port
    cluster = start_cluster(
        proxies=1, core_transport="tcp", overrides={"gateway.core.address": f"core.test:{port}"}
    )
    with (
        CoreNode(Address("127.0.0.2", port)) as old_node,
        CoreNode(Address("127.0.0.3", port)) as new_node,
        open_phone(cluster, ports) as phone,
    ):
        nodes = [old_node, new_node]
        for _ in range(60):
            assert find_serving_node(phone, nodes) is old_node
        assert len({arrival.source for arrival in old_node.arrivals}) >= 6

        hosts_path.write_text("127.0.0.3 core.test\n")
        wait_until(lambda: find_serving_node(phone, nodes) is new_node, "the phone moves", 20)
        assert find_serving_node(phone, nodes, make_bye(phone, old_node)) is old_node


def test_reload_changes_the_pool(cluster, ports):
    with (
        CoreNode(cluster.core_address) as old_node,
        CoreNode(new_address := ports.allocate_address()) as new_node,
        open_phone(cluster, ports) as phone,
    ):
        nodes, gateway = [old_node, new_node], cluster.gateways[0]
        wait_until(
            lambda: gateway.get_metric("sigedge_gateway_core_nodes", state="available"),
            "the old node answers probes",
        )
        text = gateway.config_path.read_text()
        gateway.config_path.write_text(text.replace(str(cluster.core_address), str(new_address)))
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: find_serving_node(phone, nodes) is new_node, "the phone moves", 5)
        assert find_serving_node(phone, nodes, make_bye(phone, old_node)) is old_node


@run_in_network_namespace
def test_requests_leave_a_gateway_that_is_cut_off_from_a_udp_core(start_cluster, ports):
    with CoreNode(ports.allocate_address()) as node:
        cluster = start_cluster(proxies=1, gateways=2, core=node.address, core_transport="udp")
        phone = node.enter_context(
            SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address, "tcp"))
        )

        def find_gateway_port(request=None):
            find_serving_node(phone, [node], request)
            return node.arrivals[-1].source.address.port

        time.sleep(3)  # The choice of a gateway is stable once both have joined.
        find_gateway_port()  # Replaces an offer from before that.
        cut_port = find_gateway_port()
        drop_packets(f"udp sport {cut_port}")
        request = phone.make_request()
        assert find_gateway_port(request) != cut_port
        copy_count = node.count_copies(request)
        drop_packets()
        wait_until(lambda: find_gateway_port() == cut_port, "the phone returns")
        time.sleep(4)
        assert node.count_copies(request) == copy_count


@run_in_network_namespace
def test_requests_leave_a_gateway_that_is_cut_off_from_the_core(start_cluster, ports):
    addresses = [ports.allocate_address() for _ in range(2)]
    with contextlib.ExitStack() as cleanup:
        nodes = [cleanup.enter_context(CoreNode(address)) for address in addresses]
        cluster = start_cluster(
            proxies=1, gateways=2, core=addresses[0], core_transport="tcp",
            overrides={"gateway:1.core.address": str(addresses[1])},
        )
        agent = Peer(cluster.start_agent().address, "tcp")
        phone = cleanup.enter_context(SipSocket(ports.allocate_address(), agent))
        time.sleep(3)  # The choice of a gateway is stable once both have joined.
        find_serving_node(phone, nodes)  # Replaces an offer from before that.
        drop_packets(f"tcp dport {find_serving_node(phone, nodes).address.port}")
        request = phone.make_request()
        other_node = find_serving_node(phone, nodes, request)
        drop_packets()
        wait_until(lambda: find_serving_node(phone, nodes) is not other_node, "the phone returns")
        time.sleep(4)  # Exceeds the time until TCP's next retransmission.
        assert [node for node in nodes if node.count_copies(request)] == [other_node]


@pytest.mark.slow
def test_retransmission_does_not_follow_the_phone_to_a_returning_gateway(start_cluster, ports):
    addresses = [ports.allocate_address() for _ in range(2)]
    with contextlib.ExitStack() as cleanup:
        nodes = [cleanup.enter_context(CoreNode(address)) for address in addresses]
        cluster = start_cluster(
            proxies=1, gateways=2, core=addresses[0], core_transport="tcp",
            overrides={"gateway:1.core.address": str(addresses[1])},
        )
        cluster.gateways[1].kill()
        phones = [cleanup.enter_context(open_phone(cluster, ports)) for _ in range(20)]
        nodes[0].is_hung = True
        invites = {phone: phone.make_request("INVITE") for phone in phones}
        for phone, invite in invites.items():
            phone.send_message(invite)
        cluster.gateways[1].restart()

        def find_moved_phone():
            for phone in phones:
                phone.send_message(request := phone.make_request())
                with contextlib.suppress(TimeoutError):
                    phone.receive_message(like=request, timeout_s=0.05)
                    return phone

        phone = wait_until(find_moved_phone, "a phone prefers gateway:1", timeout_s=20)
        phone.send_message(invites[phone])
        assert find_serving_node(phone, nodes) is nodes[1]
        time.sleep(0.2)  # The two requests can take different connections.
        assert nodes[1].count_copies(invites[phone]) == 0


@pytest.fixture(scope="module")
def tcp_cluster(start_module_cluster):
    return start_module_cluster(proxies=1, core_transport="tcp")


def test_request_for_an_absent_core_gets_504_and_never_arrives(tcp_cluster, ports):
    wait_for_nodes(tcp_cluster.gateways[0], unreachable=1)
    with open_phone(tcp_cluster, ports) as phone:
        request = phone.make_request()
        phone.send_message(request)
        response = phone.receive_message(like=request, timeout_s=40)
        assert (response.status_code, response.get_value("Sigedge-Reason")) == (504, "timeout")
        time.sleep(2)  # The last copy on the flow expires within 32 s of the request.
        with CoreNode(tcp_cluster.core_address) as node:
            find_serving_node(phone, [node])
            assert node.count_copies(request) == 0


def test_one_phones_backlog_does_not_delay_another_phones_requests(tcp_cluster, ports):
    """The core reads 0.4 MB/s, and one phone sends 3 MB/s."""
    with (
        open_phone(tcp_cluster, ports, "busy") as busy_phone,
        open_phone(tcp_cluster, ports, "caller") as caller,
        socket.create_server(tcp_cluster.core_address) as listener,
        contextlib.ExitStack() as cleanup,
    ):
        streams = {}
        send_times, delays_s = {}, {}
        for step in range(1500):
            if step < 500:
                busy_phone.send_message(busy_phone.make_request(body=b"x" * 30_000))
            if step in range(400, 500, 5):
                invite = caller.make_request("INVITE")
                send_times[invite.get_value("Call-ID").encode()] = step
                caller.send_message(invite)
            readable = select.select([listener, *streams], [], [], 0)[0]
            if listener in readable:
                streams[cleanup.enter_context(listener.accept()[0])] = b""
            elif readable:
                connection = readable[step % len(readable)]
                try:
                    streams[connection] = streams[connection][-64:] + connection.recv(4000)
                except ConnectionResetError:  # The gateway withdrew an expired backlog.
                    del streams[connection]
                    continue
                for call_id in re.findall(rb"Call-ID: (\w+)\r", streams[connection]):
                    if call_id in send_times:
                        delays_s.setdefault(call_id, (step - send_times[call_id]) * 0.01)
            if len(delays_s) == 20:
                break
            time.sleep(0.01)
        print(f"delays_s={sorted(delays_s.values())}")
        assert len(delays_s) == 20
        assert max(delays_s.values()) < 3


def test_one_phones_responses_leave_a_connection_that_they_have_filled(tcp_cluster, ports):
    gateway = Peer(tcp_cluster.gateways[0].address, "tcp")
    with (
        SipSocket(tcp_cluster.core_address, gateway) as core,
        open_phone(tcp_cluster, ports, "responder") as phone,
        socket.create_connection(gateway.address) as unread_connection,
    ):
        invite = register_phone(phone, core).make_request(core, "INVITE")
        unread_connection.sendall(invite.data)
        received_invite = phone.receive_message(like=invite)
        for index in range(40):
            phone.send_message(received_invite.make_response(183, body=bytes(30_000 + index)))
            time.sleep(0.01)
        assert core.receive_message(like=invite, timeout_s=8).status_code == 183
