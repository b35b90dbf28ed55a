"""The links between regions, and between phones and regions, with delay, loss and cuts.

Each region's host, and the router with the phones behind it, has a TUN device.
"""

import asyncio
import contextlib
import fcntl
import os
import random
import socket
import struct
import time

from harness.network_namespace import NetworkNamespace
from harness.ports import Address
from promise_audit.access_network import (
    HEADERS, IFF_NO_PI, IFF_TUN, IP_HEADER_SIZE, TCP_SYN, TUNSETIFF, UDP_HEADER_SIZE,
)
from promise_audit.capture import HEADER, TAG_SIZE
from promise_audit.deployment import ROUTER_IP
from region_audit.record import OPERATOR_REGION, RegionRecord, get_region_ip

REGION_DELAY_S = 0.04
SLOW_DELAY_S = 0.15
SLOW_LOSS_PROBABILITY = 0.02
# A replay arrives before the deadline of its message, and after the end of most transactions.
REPLAY_DELAY_RANGE_S = (3, 8)
REPLAY_PROBABILITY = 0.2
TCP_ACK = 0x10


def redirect_datagram(packet: bytes, destination: Address) -> bytes:
    """The UDP checksum becomes 0, which means none."""
    header = packet[:10] + bytes(2) + packet[12:16] + socket.inet_aton(destination.host)
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    udp_header = packet[20:22] + struct.pack("!H2sH", destination.port, packet[24:26], 0)
    return header[:10] + struct.pack("!H", checksum) + header[12:] + udp_header + packet[28:]


class WideAreaNetwork(contextlib.ExitStack):
    """Create it in a running event loop. Other threads may assign its public attributes."""

    def __init__(
        self, record: RegionRecord, router: NetworkNamespace, hosts: list[NetworkNamespace]
    ) -> None:
        super().__init__()
        self.phone_regions: dict[bytes, int] = {}  # By IP address.
        self.isolated_region: int | None = None
        self.region_without_phones: int | None = None
        self.region_without_replies: int | None = None  # It still hears its phones.
        self.slow_region: int | None = None
        self.replay_addresses: list[Address] = []  # Proxies that get old datagrams.
        self.max_lag_s = 0.0
        self._record = record
        self._loop = asyncio.get_running_loop()
        self._random = random.Random(7)
        self._is_open = True
        self._host_regions = {socket.inet_aton(get_region_ip(i)): i for i in range(len(hosts))}
        self._router_descriptor = self._open_device(router, ROUTER_IP, "10.0.0.0/16")
        self._host_descriptors = {
            ip: self._open_device(hosts[region], get_region_ip(region), "default")
            for ip, region in self._host_regions.items()
        }
        self.callback(setattr, self, "_is_open", False)

    def _open_device(self, namespace: NetworkNamespace, ip: str, route: str) -> int:
        def read_packets() -> None:
            with contextlib.suppress(BlockingIOError):
                while True:
                    self._relay_packet(os.read(descriptor, 2048))

        with namespace.enter_thread():
            descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        self.callback(os.close, descriptor)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI))
        namespace.run_commands(
            "ip link set dev wan up txqueuelen 10000",
            f"ip address add {ip}/32 dev wan",
            f"ip route add {route} dev wan",
        )
        self._loop.add_reader(descriptor, read_packets)
        self.callback(self._loop.remove_reader, descriptor)
        return descriptor

    def _relay_packet(self, data: bytes) -> None:
        if data[0] != 0x45:  # The kernel's IPv6 router solicitations.
            return
        protocol, source_ip, destination_ip, _, _ = HEADERS.unpack_from(data)
        ips = source_ip, destination_ip
        source, destination = (
            self._host_regions.get(ip, self.phone_regions.get(ip, OPERATOR_REGION)) for ip in ips
        )
        is_uplink, is_downlink = (ip in self.phone_regions for ip in ips)
        if is_uplink or is_downlink:
            payload = data[IP_HEADER_SIZE + UDP_HEADER_SIZE:]
            if protocol == socket.IPPROTO_UDP:
                header, tag = payload[1:HEADER.size].hex(), payload[-TAG_SIZE:].hex()
                self._record.nonces.append((header, is_downlink, tag))
            cell = destination if is_uplink else source
            if cell == self.region_without_phones:
                return
            if is_downlink and cell == self.region_without_replies:
                return
            if protocol == socket.IPPROTO_UDP and self.replay_addresses:
                self._schedule_replay(data, is_uplink)
            is_slow = cell == self.slow_region
        else:
            if all(ip in self._host_regions for ip in ips):
                self._observe_crossing(data)
            if source != destination and self.isolated_region in (source, destination):
                return
            is_slow = source != destination and self.slow_region in (source, destination)
        if is_slow and self._random.random() < SLOW_LOSS_PROBABILITY:
            return
        delay_s = REGION_DELAY_S * (source != destination) + SLOW_DELAY_S * is_slow
        self._loop.call_later(delay_s, self._write_packet, data, time.monotonic() + delay_s)

    def _write_packet(self, data: bytes, due_time: float) -> None:
        self.max_lag_s = max(self.max_lag_s, time.monotonic() - due_time)
        if self._is_open:
            os.write(self._host_descriptors.get(data[16:20], self._router_descriptor), data)

    def _schedule_replay(self, data: bytes, is_uplink: bool) -> None:
        if self._random.random() >= REPLAY_PROBABILITY:
            return
        if is_uplink:
            data = redirect_datagram(data, self._random.choice(self.replay_addresses))
        delay_s = self._random.uniform(*REPLAY_DELAY_RANGE_S)
        self._loop.call_later(delay_s, self._write_packet, data, time.monotonic() + delay_s)
        self._record.replay_count += 1

    def _observe_crossing(self, data: bytes) -> None:
        protocol, _, _, source_port, destination_port = HEADERS.unpack_from(data)
        ports = self._record.crossing_ports
        is_syn = protocol == socket.IPPROTO_TCP and data[33] & (TCP_SYN | TCP_ACK) == TCP_SYN
        if is_syn or protocol == socket.IPPROTO_UDP:
            ports.setdefault(destination_port, False)
        if b"sip:" in data and b"SIP/2.0" in data:
            ports |= dict.fromkeys(ports.keys() & {source_port, destination_port}, True)
