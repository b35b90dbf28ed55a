"""A slow registrar gets REGISTERs at its own pace, and an emergency call passes their backlog."""

import collections
import time

from harness.library_phone import LibraryPhone
from harness.sip_socket import Peer, SipSocket

REGISTER_COUNT = 1000
REGISTER_TIME_S = 0.01


def test_emergency_call_passes_registrations(start_cluster):
    cluster = start_cluster(core_transport="tcp")
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp")) as core,
        LibraryPhone(cluster) as phone,
    ):
        phone.find_serving_proxy()
        method_counts = collections.Counter()

        def serve_request():
            request = core.receive_message()
            method_counts[request.start_line.split()[0]] += 1
            time.sleep(REGISTER_TIME_S)
            core.send_message(request.make_response(), core.last_source)

        for index in range(REGISTER_COUNT):
            phone.send_message(phone.make_request("REGISTER"))
            if index % 20 == 19:
                serve_request()
        phone.send_message(phone.make_request("INVITE", "sip:112@sigedge.test"))
        while not method_counts["INVITE"]:
            serve_request()
        assert method_counts["REGISTER"] < 150
