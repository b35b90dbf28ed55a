"""Replayed, altered, truncated and made-up datagrams are counted by reason and never delivered."""

import collections
import contextlib
import os
import re
import socket

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.network_namespace import DatagramCapture, drop_packets, run_in_network_namespace
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.takeover import count_handshakes, find_serving_proxy
from harness.waiting import wait_until

FLOW_ID_END = 17
SEQUENCE_UPPER_HALF = range(29, 33)  # A proxy's kernel drops an uplink datagram unless it is 0.
DOWNLINK_TYPE = 0x11
MIN_DATAGRAM_SIZE = 37 + 16  # The header and the tag.
BATCH_SIZE = 50  # Fits a default socket buffer.


def read_drop_counts(node):
    series = re.findall(
        r'datagrams_dropped_total\{reason="(\w+)"\} (\d+)', node.fetch_page("/metrics")[1]
    )
    return collections.Counter({reason: int(count) for reason, count in series})


def make_invalid_variants(datagram):
    """Return pairs of a corrupted copy of `datagram` and its expected drop reason."""

    def flip_bit(index):
        return datagram[:index] + bytes([datagram[index] ^ 1]) + datagram[index + 1:]

    def randomize_from(index):
        return bytes(
            byte if offset < index or offset in SEQUENCE_UPPER_HALF else os.urandom(1)[0]
            for offset, byte in enumerate(datagram)
        )

    def get_flip_reason(index):
        is_malformed = datagram[0] != DOWNLINK_TYPE and index in SEQUENCE_UPPER_HALF
        return "malformed" if is_malformed else "authentication"

    return [
        (flip_bit(0), "authentication" if datagram[0] & 0x40 else "malformed"),  # Another label.
        (b"\x20" + datagram[1:], "malformed"),
        *((flip_bit(index), "invalid_flow_id") for index in range(1, FLOW_ID_END)),
        *((flip_bit(index), get_flip_reason(index)) for index in range(FLOW_ID_END, len(datagram))),
        *((datagram[:size], "malformed") for size in range(MIN_DATAGRAM_SIZE)),
        *((datagram[:size], "authentication") for size in (MIN_DATAGRAM_SIZE + 1, 200, -1)),
        (datagram + b"\0", "authentication"),
        (datagram.ljust(1201), "malformed"),
        (datagram.ljust(9000), "malformed"),
        (randomize_from(1), "invalid_flow_id"),
        (randomize_from(FLOW_ID_END), "authentication"),
    ]


def check_drops(node, address, datagram, replay_reason):
    """Send `datagram` and its variants to `address`, and compare the drop counters of `node`."""
    cases = [(datagram, replay_reason), *make_invalid_variants(datagram), (datagram, replay_reason)]
    if node.role == "proxy":
        node.wait_for_worker_metrics()
    expected = read_drop_counts(node)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for start_index in range(0, len(cases), BATCH_SIZE):
            for payload, reason in cases[start_index:start_index + BATCH_SIZE]:
                sender.sendto(payload, address)
                expected[reason] += 1
            wait_until(
                lambda: read_drop_counts(node).total() >= expected.total(),
                f"{node} has counted {expected}",
            )
    assert read_drop_counts(node) == expected


@run_in_network_namespace
def test_invalid_datagrams_are_dropped_at_every_proxy_and_at_the_phone(start_cluster, ports):
    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=600)
    agent = cluster.start_agent()
    phone = SipSocket(ports.allocate_address(), Peer(agent.address))
    with DatagramCapture() as capture, open_tcp_core(cluster) as core, phone:
        find_serving_proxy(cluster, agent)
        binding = register_phone(phone, core)
        complete_transaction(core, phone, binding.make_request(core))
        # Keepalives and acknowledgements are smaller, and MTU probes are larger.
        fragments = [item for item in capture.read_datagrams() if 300 < len(item.payload) < 1200]
        downlink = next(item for item in fragments if item.payload[0] == DOWNLINK_TYPE)
        uplink = next(item for item in fragments if item.destination == downlink.source)
        (accepting_proxy,) = (
            proxy for proxy in cluster.proxies if proxy.address == uplink.destination
        )

        # One of the other proxies is the standby, and one has never loaded the flow.
        for proxy in cluster.proxies:
            reason = "replay" if proxy is accepting_proxy else "stale_epoch"
            check_drops(proxy, proxy.address, uplink.payload, reason)
        check_drops(agent, downlink.destination, downlink.payload, "replay")

        for proxy in cluster.proxies:
            proxy.kill()
        accepting_proxy.restart()
        check_drops(accepting_proxy, accepting_proxy.address, uplink.payload, "stale_epoch")
        assert accepting_proxy.get_metric("sigedge_relayed_frames_total") == 0

        # The flow still works, and these are the first messages to arrive since the captured ones.
        request = phone.make_request()
        phone.send_message(request)
        received = core.receive_message()
        assert received.get_value("Call-ID") == request.get_value("Call-ID")
        check_drops(agent, downlink.destination, downlink.payload, "stale_epoch")
        core.send_message(received.make_response(), core.last_source)
        assert phone.receive_message().get_value("Call-ID") == request.get_value("Call-ID")
        assert count_handshakes(cluster) == 1


@run_in_network_namespace
def test_replayed_datagram_holds_no_tcp_stream_against_a_phone(start_cluster):
    stream_count = 4
    cluster = start_cluster(
        proxies=1, core_transport="tcp", overrides={"proxy.worker.max_tcp_streams": stream_count}
    )
    (proxy,) = cluster.proxies
    with DatagramCapture() as capture:
        cluster.start_agent().kill()
        datagram = next(
            item.payload for item in capture.read_datagrams() if item.destination == proxy.address
        )
    proxy.restart()  # It now answers each copy of the datagram with a resync.
    preamble = (b"SGED\x01\x02" + datagram[1:FLOW_ID_END]).ljust(46, b"\0")
    drop_packets(f"udp dport {proxy.address.port}")

    with contextlib.ExitStack() as connections:
        for _ in range(stream_count):
            connection = connections.enter_context(socket.create_connection(proxy.address, 30))
            connection.sendall(preamble + len(datagram).to_bytes(2, "big") + datagram)
            assert connection.recv(1)
        with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
            complete_transaction(phone, core, phone.make_request())
            assert phone.get_status().transport == "tcp"
