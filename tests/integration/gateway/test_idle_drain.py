"""A drain does not wait for requests whose responses another worker has forwarded."""

import signal
import time

from harness.core_node import CoreNode
from harness.sip_socket import Peer, SipSocket

TRANSACTION_TIMEOUT_S = 32


def test_gateway_with_a_udp_core_exits_before_the_transaction_timeout(start_cluster, ports):
    cluster = start_cluster(proxies=1, core_transport="udp", gateway_workers=4)
    (gateway,) = cluster.gateways
    with CoreNode(cluster.core_address):
        for _ in range(4):
            with SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address)) as phone:
                phone.send_message(request := phone.make_request())
                assert phone.receive_message(like=request).status_code == 200
        start_time = time.monotonic()
        gateway.send_signal(signal.SIGTERM)
        gateway.wait_for_exit()
        assert time.monotonic() - start_time < TRANSACTION_TIMEOUT_S * 2 / 3
