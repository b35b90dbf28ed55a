"""The shipped Kamailio configuration refuses what an overloaded gateway asks it to."""

import collections
import contextlib
import socket
import time

from harness.kamailio import DOMAIN
from harness.waiting import wait_until

URI = f"sip:caller@{DOMAIN}"
IDENTITY_HEADERS = [f"P-Asserted-Identity: <{URI}>"]
REQUEST_COUNT = 100


def run_transactions(pool, overloaded_gateway):
    """Return the top Via of each request that a gateway got, by gateway, and the status counts."""
    vias_by_gateway = collections.defaultdict(list)
    status_counts = collections.Counter()
    for _ in range(REQUEST_COUNT):
        request = pool.gateway.make_request("MESSAGE", URI, IDENTITY_HEADERS)
        pool.gateway.send_message(request)
        deadline = time.monotonic() + 10
        status_code = None
        while status_code is None:
            assert time.monotonic() < deadline
            for gateway in (pool.gateway, pool.other_gateway):
                with contextlib.suppress(TimeoutError):
                    message = gateway.receive_message(request, timeout_s=0.001)
                    if message.status_code:
                        status_code = message.status_code
                        continue
                    vias_by_gateway[gateway].append(message.get_values("Via")[0])
                    response = message.make_response(200, IDENTITY_HEADERS)
                    if gateway is overloaded_gateway:
                        headers = ["Sigedge-Reason: overload", "Sigedge-Admitted: 20"]
                        response = message.make_response(480, headers)
                    gateway.send_message(response, gateway.last_source)
        status_counts[status_code] += 1
    return vias_by_gateway, status_counts


def test_core_answers_the_pings_that_measure_its_send_queue(pool):
    with socket.create_connection(pool.gateway.default_peer.address, 30) as connection:
        for _ in range(2):
            connection.sendall(b"\r\n\r")  # A gateway sends its last byte separately.
            time.sleep(0.05)
            connection.sendall(b"\n")
            assert connection.recv(16) == b"\r\n"


def test_core_limits_only_the_requests_for_the_overloaded_gateway(pool):
    pool.register_contact(0, "caller", "phone")
    wait_until(lambda: len(run_transactions(pool, None)[0]) == 2, "both gateways get requests")
    vias_by_gateway, status_counts = run_transactions(pool, pool.other_gateway)
    assert status_counts.keys() == {200, 480}
    limited_vias = vias_by_gateway[pool.other_gateway]
    assert len(limited_vias) < status_counts[480]
    assert not any("admitted" in via for via in vias_by_gateway[pool.gateway])
    assert any(";admitted=" in via for via in limited_vias[1:])

    time.sleep(1)
    assert run_transactions(pool, None)[1] == {200: REQUEST_COUNT}
