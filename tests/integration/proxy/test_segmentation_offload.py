"""A wildcard-bound proxy with several workers, with and without worker.segmentation_offload."""

import collections
import contextlib
import socket

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.network_namespace import DatagramCapture, run_in_network_namespace
from harness.sip_socket import complete_transaction, register_phone
from harness.waiting import wait_until

pytestmark = pytest.mark.slow

PROXY_ADDRESS = ("127.9.0.1", 7400)
PHONE_COUNT = 8
MAX_DATAGRAM_SIZE = 1200
UDP_SEGMENT = 103


def check_drops(proxy, payload, segment_size, expected_counts):
    """Send `payload` as datagrams of `segment_size` bytes, or as one datagram if that is 0."""

    def read_drop_counts():
        return collections.Counter({
            reason: proxy.get_metric("sigedge_datagrams_dropped_total", reason=reason)
            for reason in ("malformed", "replay", "authentication", "wrong_worker")
        })

    expected_totals = read_drop_counts() + collections.Counter(expected_counts)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, segment_size)
        sender.sendto(payload, PROXY_ADDRESS)
    wait_until(lambda: read_drop_counts() == expected_totals, f"drops are {expected_totals}")


@pytest.mark.parametrize("has_offload", [False, True])
@pytest.mark.parametrize("listen_host", ["0.0.0.0", "[::]"], ids=["ipv4", "dual_stack"])
@run_in_network_namespace
def test_deliveries_and_drops_do_not_depend_on_offload(start_cluster, listen_host, has_offload):
    host, port = PROXY_ADDRESS
    overrides = {
        "proxy.listen_address": f"{listen_host}:{port}",
        "proxy.advertised_addresses": f"{host}:{port}",
        "proxy.worker.segmentation_offload": has_offload,
    }
    cluster = start_cluster(proxies=1, proxy_workers=4, core_transport="tcp", overrides=overrides)
    (proxy,) = cluster.proxies
    packets = []
    phones = contextlib.ExitStack()
    with DatagramCapture() as capture, open_tcp_core(cluster) as core, phones:
        for _ in range(PHONE_COUNT):
            phone = LibraryPhone(cluster, proxies=f"127.9.0.2:{port}", disable_tcp_fallback=True)
            binding = register_phone(phones.enter_context(phone), core)
            for size in (1000, 3000, 65536):
                for client, server, request in (
                    (phone, core, phone.make_request().pad_to_size(size)),
                    (core, phone, binding.make_request(core).pad_to_size(size)),
                ):
                    assert complete_transaction(client, server, request).body == request.body
                    packets += capture.read_datagrams()
            assert phone.get_status().handshake_count == 1

        # On loopback, the capture receives a packet before the kernel splits it into datagrams.
        downlink = [packet for packet in packets if packet.source.port == port]
        assert {packet.source.host for packet in downlink} == {host}
        assert any(len(packet.payload) > MAX_DATAGRAM_SIZE for packet in downlink) == has_offload

        datagram = max((item.payload for item in packets if item.destination.port == port), key=len)
        for payload, segment_size, expected_counts in (
            (b"", 0, {"malformed": 1}),
            (datagram.ljust(MAX_DATAGRAM_SIZE + 1), 0, {"malformed": 1}),
            (datagram.ljust(65_507), 0, {"malformed": 1}),
            (datagram * 50 + b"\0", len(datagram), {"replay": 50, "malformed": 1}),
            (datagram.ljust(9000) * 3, 9000, {"malformed": 3}),
            (bytes(64), 1, {"malformed": 64}),
        ):
            check_drops(proxy, payload, segment_size, expected_counts)
        complete_transaction(core, phone, binding.make_request(core))
