"""Each message travels on two routes, and arrives once."""

import time

import pytest

from harness.node import restart_together
from harness.preload import build_clock_prefix
from harness.takeover import count_handshakes, find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

SEND_TIMEOUT_S = 10


def count_frames(proxy, direction):
    proxy.wait_for_worker_metrics()
    return proxy.get_metric("sigedge_relayed_frames_total", direction=direction)


def test_both_proxies_relay_every_message(start_cluster):
    cluster = start_cluster(proxies=2)
    agent = cluster.start_agent()
    find_serving_proxy(cluster, agent)
    with RegisteredPhone(cluster, agent) as phone:
        for _ in range(20):
            phone.exchange_messages()
        message_count = 1 + 2 * 20  # In each direction, with the registration.
        for proxy in cluster.proxies:
            assert count_frames(proxy, "uplink") >= message_count
            assert count_frames(proxy, "downlink") >= message_count
        wait_until(
            lambda: message_count <= cluster.gateways[0].get_metric(
                "sigedge_gateway_frames_dropped_total", reason="duplicate"
            ),
            "the gateway has discarded a copy of every message",
        )


@pytest.mark.parametrize(
    "restarts_gateway", [True, pytest.param(False, marks=pytest.mark.slow)]
)
def test_running_phone_works_after_a_restart_has_set_cluster_time_back(
    start_cluster, tmp_path, restarts_gateway
):
    cluster = start_cluster(proxies=2, keepalive_interval_s=1)
    restart_together(
        cluster.stores + cluster.proxies + cluster.gateways, build_clock_prefix(tmp_path, 240)
    )
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        time.sleep(SEND_TIMEOUT_S + 1)
        phone.exchange_messages()  # Both receivers have now forgotten the registration.
        gateways = cluster.gateways if restarts_gateway else []
        restart_together(cluster.stores + cluster.proxies + gateways)

        def try_delivery(sender, receiver, request):
            sender.send_message(request)
            try:
                return receiver.receive_message(like=request, timeout_s=2)
            except TimeoutError:
                return None

        wait_until(
            lambda: try_delivery(phone.socket, phone.core, phone.socket.make_request()),
            "the core has received a request", timeout_s=60,
        )
        wait_until(
            lambda: try_delivery(phone.core, phone.socket, phone.binding.make_request(phone.core)),
            "the phone has received a request", timeout_s=45,
        )
    assert count_handshakes(cluster) == 1
