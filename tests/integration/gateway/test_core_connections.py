"""What a gateway's sockets deliver after an outage, a pause or a kill."""

import contextlib
import socket
import time

import pytest

from harness.core_node import CoreNode
from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until

# Exceeds the time after which a gateway avoids a connection that TCP is retransmitting on.
STALL_DURATION_S = 3
TCP_REPAIR = 19  # A socket with this option closes without sending a segment.


@contextlib.contextmanager
def connect_phone_and_core(start_cluster, ports, transport="tcp"):
    cluster = start_cluster(proxies=1, gateway_workers=1, core_transport=transport)
    (gateway,) = cluster.gateways
    with (
        SipSocket(cluster.core_address, Peer(gateway.address, transport)) as core,
        SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address, "tcp")) as phone,
    ):
        if transport == "tcp":
            wait_until(
                lambda: gateway.get_metric("sigedge_gateway_core_connections") == 12,
                "the gateway has opened all connections to the core",
            )
        yield gateway, phone, core


def make_next_request(request, cseq_number):
    return request.replace_text("CSeq: 1 ", f"CSeq: {cseq_number} ").replace_text(
        "z9hG4bK", f"z9hG4bK{cseq_number}"
    )


@run_in_network_namespace
def test_request_avoids_a_connection_in_retransmission_backoff(start_cluster, ports):
    with connect_phone_and_core(start_cluster, ports) as (_, phone, core):
        complete_transaction(phone, core, request := phone.make_request())
        drop_packets(f"tcp sport {core.last_source.address.port}")
        phone.send_message(make_next_request(request, 2))
        time.sleep(STALL_DURATION_S)
        phone.send_message(make_next_request(request, 3))
        assert core.receive_message(like=request, timeout_s=5).get_value("CSeq") == "3 MESSAGE"


@run_in_network_namespace
def test_response_avoids_a_connection_in_retransmission_backoff(start_cluster, ports):
    with connect_phone_and_core(start_cluster, ports) as (gateway, phone, core):
        binding, responses = register_phone(phone, core), []
        for _ in range(2):
            core.send_message(request := binding.make_request(core))
            responses.append(phone.receive_message(like=request).make_response())
        drop_packets(f"tcp sport {gateway.address.port}")
        phone.send_message(responses[0], phone.last_source)
        time.sleep(STALL_DURATION_S)
        phone.send_message(responses[1], phone.last_source)
        assert core.receive_message(like=request, timeout_s=5).status_code == 200


@pytest.mark.slow  # The gateway's probes would also find every connection, in about 25 s.
def test_gateway_replaces_connections_that_the_core_has_closed_silently(start_cluster, ports):
    with connect_phone_and_core(start_cluster, ports) as (_, _, core):
        with pytest.raises(TimeoutError):
            core.receive_message(timeout_s=1)
        for connection in core._connections.values():
            connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        core.close_connections()
        with pytest.raises(TimeoutError):
            core.receive_message(timeout_s=6)
        assert len(core._connections) == 12


@pytest.mark.parametrize("fault, outage_s, wait_s", [("kill", 0, 7), ("pause", 13, 14)])
@run_in_network_namespace
def test_kernel_of_a_failed_gateway_delivers_nothing_after_an_outage(
    start_cluster, ports, fault, outage_s, wait_s
):
    """`wait_s` includes TCP's next retransmission."""
    with connect_phone_and_core(start_cluster, ports) as (gateway, phone, core):
        complete_transaction(phone, core, phone.make_request())
        drop_packets(f"tcp dport {core.address.port}")
        phone.send_message(request := phone.make_request())
        time.sleep(1)
        getattr(gateway, fault)()
        time.sleep(outage_s)
        drop_packets()
        with pytest.raises(TimeoutError):
            core.receive_message(like=request, timeout_s=wait_s)
        if fault == "pause":
            gateway.resume()


@pytest.mark.parametrize("transport, request_count", [("udp", 1500), ("tcp", 30)])
def test_resumed_gateway_discards_the_requests_of_a_long_pause(
    start_cluster, ports, transport, request_count
):
    """The datagrams exceed what a worker reads at once. The connections wait to be accepted."""
    with connect_phone_and_core(start_cluster, ports, transport) as (gateway, phone, core):
        binding = register_phone(phone, core)
        gateway.pause()
        for _ in range(request_count):
            core.send_message(binding.make_request(core, body=b"old"))
            core.close_connections()
        time.sleep(11)
        gateway.resume()
        with pytest.raises(TimeoutError):
            phone.receive_message(timeout_s=5)
        complete_transaction(core, phone, binding.make_request(core))


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only the earlier process knew the request"
)
def test_restarted_agent_gets_no_answered_request_from_a_resumed_gateway(start_cluster, ports):
    cluster = start_cluster(proxies=1, gateways=2)
    agent, (gateway, paused_gateway) = cluster.start_agent(), cluster.gateways
    with (
        SipSocket(cluster.core_address, Peer(gateway.address)) as core,
        SipSocket(ports.allocate_address(), Peer(agent.address)) as phone,
    ):
        request = register_phone(phone, core).make_request(core)
        paused_gateway.pause()
        core.send_message(request, Peer(paused_gateway.address))
        complete_transaction(core, phone, request)
        agent.restart()
        complete_transaction(phone, core, phone.make_request())
        paused_gateway.resume()
        with pytest.raises(TimeoutError):
            phone.receive_message(like=request, timeout_s=5)


def test_resumed_agent_serves_a_connection_that_waited_to_be_accepted(cluster, ports):
    agent = cluster.start_agent()
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(ports.allocate_address(), Peer(agent.address, "tcp")) as phone,
    ):
        agent.pause()
        phone.get_connection(agent.address)
        time.sleep(11)
        phone.send_message(request := phone.make_request())
        agent.resume()
        assert core.receive_message(like=request).get_value("CSeq") == "1 MESSAGE"


@run_in_network_namespace
def test_failed_connection_does_not_reject_the_request(start_cluster, ports):
    cluster = start_cluster(core_transport="udp")
    (gateway,) = cluster.gateways
    agent = Peer(cluster.start_agent().address, "tcp")
    with CoreNode(cluster.core_address), SipSocket(ports.allocate_address(), agent) as phone:
        drop_packets(f"tcp dport {cluster.core_address.port}")
        phone.send_message(request := phone.make_request().pad_to_size(65_400))
        wait_until(
            lambda: gateway.get_metric("sigedge_sip_deliveries_total", result="unreachable"),
            "the first attempt to connect has failed",
        )
        drop_packets()
        assert phone.receive_message(like=request).status_code == 200


def test_unanswered_request_is_forwarded_again_after_its_connection_is_lost(start_cluster, ports):
    cluster = start_cluster(core_transport="udp")
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address, "tcp")) as phone,
    ):
        phone.send_message(request := phone.make_request().pad_to_size(65_400))
        first_copy = core.receive_message(like=request)
        assert core.last_source.transport == "tcp"
        core.close_connections()
        assert core.receive_message(like=request) == first_copy
