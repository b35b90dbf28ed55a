"""Records the headers of the phone protocol, and sends replayed and altered copies."""

import asyncio
import collections
import random
import socket
import struct
import time
from collections.abc import Callable, Sequence

from harness.network_namespace import CapturedDatagram, DatagramCapture
from harness.ports import Address
from promise_audit.record import Datagram, Record

HEADER = struct.Struct("!B16s12sQ")
DOWNLINK_TYPE = 0x11
TAG_SIZE = 16
POLL_INTERVAL_S = 0.02
HISTORY_SIZE = 8000
# The source of the datagrams that the audit makes itself.
INJECTION_HOST = "127.0.0.2"


def flip_random_bit(data: bytes, generator: random.Random) -> bytes:
    altered = bytearray(data)
    altered[generator.randrange(len(data))] ^= 1 << generator.randrange(8)
    return bytes(altered)


def choose_recent_index(count: int, generator: random.Random) -> int:
    """Return an index whose distance from `count` is log-uniform."""
    return count - int(count ** generator.random())


async def run_capture(
    record: Record,
    proxy_addresses: Sequence[Address],
    on_datagram: Callable[[CapturedDatagram], None] = lambda _datagram: None,
) -> None:
    """Requires a private network namespace."""
    generator = random.Random(2)
    history: collections.deque[CapturedDatagram] = collections.deque(maxlen=HISTORY_SIZE)
    with DatagramCapture() as capture, socket.socket(type=socket.SOCK_DGRAM) as replay_socket:
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        replay_socket.bind((INJECTION_HOST, 0))
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            for captured in capture.read_datagrams():
                source, destination, payload = captured
                is_phone_protocol = source in proxy_addresses or destination in proxy_addresses
                if is_phone_protocol and source.host != INJECTION_HOST:
                    record.datagrams.append(_parse_header(source, payload))
                    on_datagram(captured)
                    if destination.host != INJECTION_HOST:
                        history.append(captured)
            if history:
                _, destination, payload = history[choose_recent_index(len(history), generator)]
                if destination in proxy_addresses and generator.random() < 0.5:
                    destination = generator.choice(proxy_addresses)
                truncated_payload = payload[:generator.randrange(len(payload))]
                for copy in (flip_random_bit(payload, generator), truncated_payload, payload):
                    replay_socket.sendto(copy, destination)


def _parse_header(source: Address, payload: bytes) -> Datagram:
    datagram_type, flow_id, epoch, sequence_number = HEADER.unpack_from(payload)
    return Datagram(
        time.monotonic(), source.port, datagram_type == DOWNLINK_TYPE,
        flow_id.hex(), epoch.hex(), sequence_number, payload[-TAG_SIZE:].hex(),
    )
