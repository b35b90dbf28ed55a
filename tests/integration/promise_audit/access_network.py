"""The phones' links, with delay, loss, radio gaps and a NAT's filter.

It relays IP packets between TUN devices, so it needs no netem and also affects TCP.
"""

import asyncio
import contextlib
import fcntl
import os
import random
import socket
import struct
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from harness.network_namespace import NetworkNamespace
from harness.processes import run_command
from promise_audit.network_record import AccessRecord, NetworkRecord, Packet

RTT_RANGE_S = (0.02, 0.3)
NAT_TIMEOUT_RANGE_S = (35, 120)
LOSS_PROBABILITY = 0.01
GAP_RANGE_S = (1, 4)
GAP_SPACING_RANGE_S = (2, 25)

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
# An IPv4 header without options, and the ports that follow it.
HEADERS = struct.Struct("!9xB2x4s4sHH")
IP_HEADER_SIZE = 20
UDP_HEADER_SIZE = 8
TCP_SYN = 0x02
STREAM_PREAMBLE_START = b"SGED\x01\x02"
PREAMBLE_SIZE = 46


class StreamParser:
    """Finds the datagrams in a phone's TCP segments, which it gets before any is lost."""

    def __init__(self) -> None:
        self._first_sequence_number = 0
        self._data = bytearray()
        self._offset = PREAMBLE_SIZE

    def parse_segment(self, segment: bytes) -> Iterator[bytes]:
        sequence_number = int.from_bytes(segment[4:8], "big")
        if segment[13] & TCP_SYN:
            self._first_sequence_number = sequence_number + 1
        position = (sequence_number - self._first_sequence_number) % 2**32
        self._data += segment[4 * (segment[12] >> 4):][len(self._data) - position:]
        while self._data.startswith(STREAM_PREAMBLE_START):
            start = self._offset + 2
            end = start + int.from_bytes(self._data[self._offset:start], "big")
            if end > len(self._data):
                return
            self._offset = end
            yield bytes(self._data[start:end])


@dataclass
class AccessLink:
    namespace: NetworkNamespace
    ip: str
    descriptor: int
    record: AccessRecord
    # When the phone last sent, by its port, the proxy's IP address and the proxy's port.
    mapping_times: dict[tuple[int, bytes, int], float] = field(default_factory=dict)
    streams: dict[tuple[int, bytes], StreamParser] = field(default_factory=dict)


class AccessNetwork(contextlib.ExitStack):
    """Create it on the router, in a running event loop."""

    def __init__(self, record: NetworkRecord) -> None:
        super().__init__()
        self._record = record
        self._link_random = random.Random(5)
        self._loss_random = random.Random(6)
        self._loop = asyncio.get_running_loop()
        self._links: dict[bytes, AccessLink] = {}
        self._open_descriptors: set[int] = set()
        self._router_descriptor = self._open_device(lambda data: self._relay_packet(data, True))
        run_command("ip", "route", "add", "10.1.0.0/24", "dev", "access")

    def add_link(self, uri: str) -> AccessLink:
        namespace = self.enter_context(contextlib.closing(NetworkNamespace()))
        ip = f"10.1.0.{len(self._links) + 1}"
        with namespace.enter_thread():
            descriptor = self._open_device(lambda data: self._relay_packet(data, False))
        namespace.run_commands(f"ip address add {ip} dev access", "ip route add default dev access")
        self._record.links[uri] = AccessRecord(
            self._link_random.uniform(*RTT_RANGE_S), self._link_random.uniform(*NAT_TIMEOUT_RANGE_S)
        )
        link = AccessLink(namespace, ip, descriptor, self._record.links[uri])
        self._links[socket.inet_aton(ip)] = link
        return link

    def schedule_gaps(self, start_time: float, end_time: float) -> None:
        for link in self._record.links.values():
            gap_end = start_time
            while (start := gap_end + self._link_random.uniform(*GAP_SPACING_RANGE_S)) < end_time:
                gap_end = start + self._link_random.uniform(*GAP_RANGE_S)
                link.gaps.append((start, gap_end))

    def _open_device(self, handle_packet: Callable[[bytes], None]) -> int:
        def read_packets() -> None:
            with contextlib.suppress(BlockingIOError):
                while True:
                    handle_packet(os.read(descriptor, 2048))

        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        self.callback(os.close, descriptor)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"access", IFF_TUN | IFF_NO_PI))
        run_command("ip", "link", "set", "dev", "access", "up", "txqueuelen", 10_000)
        self._loop.add_reader(descriptor, read_packets)
        self.callback(self._loop.remove_reader, descriptor)
        self._open_descriptors.add(descriptor)
        self.callback(self._open_descriptors.remove, descriptor)
        return descriptor

    def _relay_packet(self, data: bytes, is_downlink: bool) -> None:
        protocol, source_ip, destination_ip, source_port, destination_port = (
            HEADERS.unpack_from(data)
        )
        if data[0] != 0x45:  # The kernel's IPv6 router solicitations.
            return
        now = time.monotonic()
        link = self._links[destination_ip if is_downlink else source_ip]
        is_dropped = self._loss_random.random() < LOSS_PROBABILITY or any(
            start_time <= now < end_time for start_time, end_time in link.record.gaps
        )
        if protocol == socket.IPPROTO_UDP:
            datagrams = [data[IP_HEADER_SIZE + UDP_HEADER_SIZE:]]
            if is_downlink:
                send_time = link.mapping_times.get((destination_port, source_ip, source_port))
                is_dropped |= send_time is None or now - send_time > link.record.nat_timeout_s
            elif not is_dropped:
                link.mapping_times[source_port, destination_ip, destination_port] = now
        elif protocol == socket.IPPROTO_TCP:
            stream = link.streams.setdefault((source_port, destination_ip), StreamParser())
            datagrams = [] if is_downlink else list(stream.parse_segment(data[IP_HEADER_SIZE:]))
        else:  # Like many NATs, this one passes no ICMP.
            return
        proxy_ip = sys.intern(socket.inet_ntoa(source_ip if is_downlink else destination_ip))
        is_tcp = protocol == socket.IPPROTO_TCP
        for datagram in datagrams:
            flow_id = sys.intern(datagram[1:17].hex())
            link.record.packets.append(
                Packet(now, proxy_ip, is_downlink, is_tcp, len(datagram), flow_id, is_dropped)
            )
        if not is_dropped:
            descriptor = link.descriptor if is_downlink else self._router_descriptor
            self._loop.call_at(now + link.record.rtt_s / 2, self._write_packet, descriptor, data)

    def _write_packet(self, descriptor: int, data: bytes) -> None:
        if descriptor in self._open_descriptors:
            os.write(descriptor, data)
