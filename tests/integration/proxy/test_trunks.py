"""A proxy that loses its connection to the only gateway, or reaches it through a long queue."""

import re
import socket
import time

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.processes import run_command
from harness.sip_socket import complete_transaction
from harness.waiting import wait_until

REQUEST_SIZE = 60_000


def find_busiest_connection(node):
    """Return the local and the remote port of the connection on which `node` has sent most."""
    connections = re.findall(
        rf":(\d+) +\S+:(\d+) .*pid={node.pid},.* bytes_sent:(\d+)",
        run_command("ss", "-HOtnpi", "state", "established").stdout,
    )
    return max(connections, key=lambda connection: int(connection[2]))[:2]


@run_in_network_namespace
def test_idle_phone_leaves_a_proxy_that_has_lost_its_trunks(start_cluster):
    cluster = start_cluster(core_transport="tcp", gateway_workers=2, keepalive_interval_s=2)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:

        def count_uplink_frames(proxy):
            return proxy.get_metric("sigedge_relayed_frames_total", direction="uplink")

        # Three requests make the phone's trunk the busiest connection of some proxy.
        for _ in range(3):
            complete_transaction(phone, core, phone.make_request().pad_to_size(REQUEST_SIZE))
        wait_until(lambda: max(map(count_uplink_frames, cluster.proxies)) > 50, "they are counted")
        proxy = max(cluster.proxies, key=count_uplink_frames)
        wait_until(lambda: cluster.sum_metric("proxy", "sigedge_trunks") == 6, "6 trunks are live")
        local_port, trunk_port = find_busiest_connection(proxy)
        drop_packets(
            f"tcp sport {local_port} tcp dport {trunk_port}",
            f"tcp dport {trunk_port} tcp flags syn",
        )
        wait_until(lambda: proxy.get_metric("sigedge_trunks") == 0, f"{proxy} has lost its trunks")

        wait_until(lambda: phone.find_serving_proxy() is not proxy, f"the phone has left {proxy}")
        complete_transaction(phone, core, phone.make_request())

        drop_packets()
        wait_until(lambda: proxy.get_metric("sigedge_trunks") == 2, f"{proxy} has both trunks")
        complete_transaction(phone, core, phone.make_request())
        assert phone.get_status().handshake_count == 1


@pytest.mark.slow
@run_in_network_namespace
def test_trunks_outlast_a_full_queue_of_3_s_and_reconnect_through_it(start_cluster):
    cluster = start_cluster(proxies=1, gateway_workers=2)
    (proxy,), (gateway,) = cluster.proxies, cluster.gateways

    def count_opened_trunks():
        return proxy.read_log().count("trunk opened")

    def fill_queue(packets_per_s, duration_s, is_done=lambda: False):
        with socket.socket(type=socket.SOCK_DGRAM) as sink:
            sink.bind(("127.0.0.1", 0))
            for _ in range(duration_s * 10):
                for _ in range(packets_per_s // 10):
                    sink.sendto(b"", sink.getsockname())
                time.sleep(0.1)
                if is_done():
                    return

    # The link carries 500 packets a second, and both directions wait in its queue.
    configure_network("ip link set lo mtu 1500")
    configure_network(
        "tc qdisc add dev lo root handle 1: tbf rate 1000000bps mpu 2000 burst 20000 limit 1"
    )
    configure_network("tc qdisc add dev lo parent 1:1 pfifo limit 1500")
    fill_queue(600, 30)
    assert count_opened_trunks() == 1
    assert "closed a silent" not in proxy.read_log() + gateway.read_log()

    gateway.restart(wait=False)
    fill_queue(500, 60, lambda: count_opened_trunks() == 2)
    assert count_opened_trunks() == 2
