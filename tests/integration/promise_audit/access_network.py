"""The phones' links, with delay, loss, radio gaps, a NAT and a firewall.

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
from promise_audit.network_record import (
    AccessChange, AccessRecord, Connection, NetworkRecord, Packet,
)

RTT_RANGE_S = (0.02, 0.3)
NAT_TIMEOUT_RANGE_S = (35, 120)
DEFAULT_MTU = 1500
GAP_RANGE_S = (1, 4)
GAP_SPACING_RANGE_S = (2, 25)

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
# An IPv4 header without options, and the ports that follow it.
HEADERS = struct.Struct("!9xB2x4s4sHH")
IP_HEADER_SIZE = 20
UDP_HEADER_SIZE = 8
TCP_FIN, TCP_SYN, TCP_RST = 0x01, 0x02, 0x04
STREAM_PREAMBLE_START = b"SGED\x01\x02"
PREAMBLE_SIZE = 46


def shift_address(ip: bytes, offset: int) -> bytes:
    """The sum of the two 16-bit words stays the same, and with it every checksum."""
    high, low = struct.unpack("!HH", ip)
    return struct.pack("!HH", high + offset, low - offset)


class StreamParser:
    """Finds the datagrams in one direction's TCP segments, which it gets before any is lost."""

    def __init__(self, preamble_size: int) -> None:
        self.data = bytearray()
        self._first_sequence_number = 0
        self._offset = preamble_size

    def add_segment(self, segment: bytes) -> None:
        sequence_number = int.from_bytes(segment[4:8], "big")
        if segment[13] & TCP_SYN:
            self._first_sequence_number = sequence_number + 1
        position = (sequence_number - self._first_sequence_number) % 2**32
        self.data += segment[4 * (segment[12] >> 4):][len(self.data) - position:]

    def take_datagrams(self) -> Iterator[bytes]:
        while True:
            start = self._offset + 2
            end = start + int.from_bytes(self.data[self._offset:start], "big")
            if end > len(self.data):
                return
            self._offset = end
            yield bytes(self.data[start:end])


@dataclass
class Stream:
    connection: Connection
    syn_sequence_number: bytes
    uplink: StreamParser = field(default_factory=lambda: StreamParser(PREAMBLE_SIZE))
    downlink: StreamParser = field(default_factory=lambda: StreamParser(0))


@dataclass
class AccessLink:
    namespace: NetworkNamespace
    ip: bytes
    public_ip: bytes
    descriptor: int
    record: AccessRecord
    # When the phone last sent, by its port, the proxy's IP address and the proxy's port.
    mapping_times: dict[tuple[int, bytes, int], float] = field(default_factory=dict)
    streams: dict[tuple[int, bytes], Stream] = field(default_factory=dict)

    def parse_segment(
        self, now: float, key: tuple[int, bytes], segment: bytes, is_downlink: bool
    ) -> list[bytes]:
        """`key` is the phone's port and the proxy's IP address. Return the completed datagrams."""
        stream = self.streams.get(key)
        if segment[13] & TCP_SYN and not is_downlink:
            if stream is None or stream.syn_sequence_number != segment[4:8]:
                connection = Connection(now, socket.inet_ntoa(key[1]))
                stream = self.streams[key] = Stream(connection, segment[4:8])
                self.record.connections.append(connection)
        if stream is None:
            return []
        if segment[13] & (TCP_FIN | TCP_RST):
            stream.connection.end_time = min(stream.connection.end_time, now)
        parser = stream.downlink if is_downlink else stream.uplink
        parser.add_segment(segment)
        stream.connection.carries_datagrams = stream.uplink.data.startswith(STREAM_PREAMBLE_START)
        return list(parser.take_datagrams()) if stream.connection.carries_datagrams else []


class AccessNetwork(contextlib.ExitStack):
    """Create it on the router, in a running event loop."""

    def __init__(self, record: NetworkRecord, loss_probability: float) -> None:
        super().__init__()
        self.loss_probability = loss_probability
        self._blocks_udp = False
        self._mtu = DEFAULT_MTU
        self._record = record
        self._link_random = random.Random(5)
        self._loss_random = random.Random(6)
        self._loop = asyncio.get_running_loop()
        self._links: dict[bytes, AccessLink] = {}  # By public IP address.
        self._open_descriptors: set[int] = set()
        self._router_descriptor = self._open_device(self._relay_downlink)
        run_command("ip", "route", "add", "10.0.0.0/8", "dev", "access")

    def add_link(self, uri: str) -> AccessLink:
        namespace = self.enter_context(contextlib.closing(NetworkNamespace()))
        ip = f"10.1.0.{len(self._links) + 100}"
        with namespace.enter_thread():
            descriptor = self._open_device(lambda data: self._relay_packet(link, data, False))
        namespace.run_commands(f"ip address add {ip} dev access", "ip route add default dev access")
        self._record.links[uri] = AccessRecord(
            self._link_random.uniform(*RTT_RANGE_S), self._link_random.uniform(*NAT_TIMEOUT_RANGE_S)
        )
        packed_ip = socket.inet_aton(ip)
        link = AccessLink(namespace, packed_ip, packed_ip, descriptor, self._record.links[uri])
        self._links[packed_ip] = link
        return link

    def set_filter(self, blocks_udp: bool = False, mtu: int = DEFAULT_MTU) -> None:
        """Larger packets than `mtu` are dropped with no ICMP error."""
        self._blocks_udp, self._mtu = blocks_udp, mtu
        for link in self._links.values():
            link.record.changes.append((time.monotonic(), AccessChange.TRANSPORT))

    def rebind_mappings(self) -> None:
        for link in list(self._links.values()):
            self._replace_public_ip(link, AccessChange.REBINDING)

    async def change_networks(self) -> None:
        for link in list(self._links.values()):
            old_ip = socket.inet_ntoa(link.ip)
            self._replace_public_ip(link, AccessChange.NETWORK)
            link.ip = link.public_ip
            await asyncio.to_thread(
                link.namespace.run_commands,
                f"ip address add {socket.inet_ntoa(link.ip)} dev access",
                f"ip address delete {old_ip}/32 dev access",
            )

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

    def _replace_public_ip(self, link: AccessLink, change: AccessChange) -> None:
        del self._links[link.public_ip]
        link.public_ip = shift_address(link.public_ip, 1)
        self._links[link.public_ip] = link
        link.mapping_times.clear()
        link.record.changes.append((time.monotonic(), change))

    def _relay_downlink(self, data: bytes) -> None:
        if link := self._links.get(data[16:20]):
            self._relay_packet(link, data, True)

    def _relay_packet(self, link: AccessLink, data: bytes, is_downlink: bool) -> None:
        protocol, source_ip, destination_ip, source_port, destination_port = (
            HEADERS.unpack_from(data)
        )
        # The kernel's IPv6 router solicitations, and packets from a removed address.
        if data[0] != 0x45 or not (is_downlink or source_ip == link.ip):
            return
        now = time.monotonic()
        phone_port, proxy_ip, proxy_port = (
            (destination_port, source_ip, source_port) if is_downlink
            else (source_port, destination_ip, destination_port)
        )
        is_dropped = self._loss_random.random() < self.loss_probability or any(
            start_time <= now < end_time for start_time, end_time in link.record.gaps
        )
        is_dropped |= len(data) > self._mtu
        if protocol == socket.IPPROTO_UDP:
            datagrams = [data[IP_HEADER_SIZE + UDP_HEADER_SIZE:]]
            is_dropped |= self._blocks_udp
            if is_downlink:
                send_time = link.mapping_times.get((phone_port, proxy_ip, proxy_port))
                is_dropped |= send_time is None or now - send_time > link.record.nat_timeout_s
            elif not is_dropped:
                link.mapping_times[phone_port, proxy_ip, proxy_port] = now
        elif protocol == socket.IPPROTO_TCP:
            segment = data[IP_HEADER_SIZE:]
            datagrams = link.parse_segment(now, (phone_port, proxy_ip), segment, is_downlink)
        else:  # Like many NATs, this one passes no ICMP.
            return
        is_tcp = protocol == socket.IPPROTO_TCP
        for datagram in datagrams:
            link.record.packets.append(Packet(
                now, sys.intern(socket.inet_ntoa(proxy_ip)), is_downlink, is_tcp, len(datagram),
                sys.intern(datagram[1:17].hex()), is_dropped and not is_tcp, datagram[0],
                sys.intern(datagram[17:29].hex()),
            ))
        if is_dropped:
            return
        if is_downlink:
            descriptor, data = link.descriptor, data[:16] + link.ip + data[20:]
        else:
            descriptor, data = self._router_descriptor, data[:12] + link.public_ip + data[16:]
        self._loop.call_at(now + link.record.rtt_s / 2, self._write_packet, descriptor, data)

    def _write_packet(self, descriptor: int, data: bytes) -> None:
        if descriptor in self._open_descriptors:
            os.write(descriptor, data)
