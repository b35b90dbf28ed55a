"""A request that exceeds a datagram reaches a core on UDP over TCP."""

from harness.core_node import CoreNode
from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until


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
