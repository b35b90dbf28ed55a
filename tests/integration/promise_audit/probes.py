"""Handshakes and numbered keepalives.

A gateway suppresses duplicates, so SIP traffic cannot show that a proxy accepted a replay. A
keepalive can: the proxy answers it once for each time that it accepts it.
"""

import asyncio
import contextlib
import itertools
import random
import resource
import socket
import ssl
import struct
import time
from collections.abc import Sequence
from pathlib import Path

import sigedge
from harness.ports import Address
from promise_audit.capture import INJECTION_HOST, choose_recent_index, flip_random_bit
from promise_audit.record import (
    MAX_DELAY_S, Handshake, Probe, ProbeKind, ProbeReply, Record, Verdict,
)
from promise_audit.store_files import contains_flow_id, read_store_files
from wire_client import datagram, frames, handshake

HANDSHAKE_INTERVAL_S = 0.2
HANDSHAKE_TIMEOUT_S = 10
PROBE_INTERVAL_S = 0.02
BUSY_FLOW_COUNT = 4
# Exceeds the default handshake.source_burst.
FLOOD_CONNECTION_COUNT = 6000


class Prober:
    def __init__(
        self, record: Record, config: sigedge.Config, store_directories: Sequence[Path]
    ) -> None:
        self._record = record
        self._config = config
        self._store_directories = store_directories
        self._proxies = [Address(*address) for address in config.proxy_addresses]
        assert config.certificate_path is not None and config.key_path is not None
        self._tls_context = handshake.create_tls_context(
            Path(config.certificate_path), Path(config.key_path), Path(config.authority_path)
        )
        self._random = random.Random(3)
        self._probe_numbers = itertools.count()
        self._ciphers: dict[bytes, datagram.FlowCipher] = {}
        self._epochs = {address: bytes(12) for address in self._proxies}
        self._history: list[tuple[int, bytes, Address]] = []
        self._answered_flow_ids: set[bytes] = set()
        # Replays come from another source port than the originals (I5).
        self._sockets = {kind: socket.socket(type=socket.SOCK_DGRAM) for kind in ProbeKind}
        for udp_socket in self._sockets.values():
            udp_socket.bind((INJECTION_HOST, 0))
            asyncio.get_running_loop().add_reader(udp_socket, self._receive_replies, udp_socket)

    def close(self) -> None:
        for udp_socket in self._sockets.values():
            asyncio.get_running_loop().remove_reader(udp_socket)
            udp_socket.close()

    async def run_handshakes(self, tasks: asyncio.TaskGroup) -> None:
        for address in itertools.cycle(self._proxies):
            tasks.create_task(self._request_flow(address))
            await asyncio.sleep(HANDSHAKE_INTERVAL_S)

    async def send_probes(self) -> None:
        while not self._ciphers:
            await asyncio.sleep(PROBE_INTERVAL_S)
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            flow_count = self._random.choice([BUSY_FLOW_COUNT, len(self._ciphers)])
            cipher = self._random.choice(list(self._ciphers.values())[:flow_count])
            address = self._random.choice(self._proxies)
            kind = ProbeKind.ALTERED if self._random.random() < 0.3 else ProbeKind.ORIGINAL
            self._send_keepalive(cipher, address, kind)
            if self._random.random() < 0.2:
                # A close evicts the flow, so that later replays test the reloaded one (I4).
                close_frame = frames.encode_frame(frames.FrameType.CLOSE)
                self._sockets[kind].sendto(self._seal_frame(cipher, address, close_frame), address)
            if self._history:
                index = choose_recent_index(len(self._history), self._random)
                number, data, address = self._history[index]
                address = self._random.choice([address, self._random.choice(self._proxies)])
                self._send_probe(number, data, address, ProbeKind.REPLAYED)

    async def record_surviving_flows(self, address: Address) -> None:
        """Record the flows for which the proxy at `address` can seal a reply."""
        self._answered_flow_ids.clear()
        deadline = time.monotonic() + MAX_DELAY_S
        while time.monotonic() < deadline and (
            flow_ids := self._ciphers.keys() - self._answered_flow_ids
        ):
            for flow_id in flow_ids:
                self._send_keepalive(self._ciphers[flow_id], address, ProbeKind.ORIGINAL)
                await asyncio.sleep(0)
            await asyncio.sleep(0.25)
        self._record.surviving_flow_ids = [flow_id.hex() for flow_id in self._answered_flow_ids]

    async def _request_flow(self, address: Address) -> None:
        result = Handshake(time.monotonic(), 0, address.port)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                grant, cipher = await handshake.request_flow(
                    self._tls_context, address, self._config.service_name, self._config.instance_id
                )
        except handshake.RetryAfterError as error:
            result = result._replace(retry_after_ms=error.retry_after_ms)
        except OSError:
            pass  # The checker decides whether a fault explains it.
        else:
            flow_id = grant.flow_id.hex()
            replica_count = sum(
                contains_flow_id(read_store_files(directory), flow_id)
                for directory in self._store_directories
            )
            result = result._replace(flow_id=flow_id, replica_count=replica_count)
            self._ciphers[grant.flow_id] = cipher
        self._record.handshakes.append(result._replace(end_time=time.monotonic()))

    def _seal_frame(self, cipher: datagram.FlowCipher, address: Address, frame: bytes) -> bytes:
        return cipher.seal_datagram(self._epochs[address], frame)

    def _send_keepalive(
        self, cipher: datagram.FlowCipher, address: Address, kind: ProbeKind
    ) -> None:
        number = next(self._probe_numbers)
        data = self._seal_frame(cipher, address, frames.encode_keepalive(number, 0))
        if kind is ProbeKind.ALTERED:
            data = flip_random_bit(data, self._random)
        else:
            self._history.append((number, data, address))
        self._send_probe(number, data, address, kind)

    def _send_probe(self, number: int, data: bytes, address: Address, kind: ProbeKind) -> None:
        self._record.probes.append(Probe(time.monotonic(), number, kind, address.port, len(data)))
        self._sockets[kind].sendto(data, address)

    def _receive_replies(self, udp_socket: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                self._record_reply(*udp_socket.recvfrom(65536, socket.MSG_DONTWAIT))

    def _record_reply(self, data: bytes, source: tuple[str, int]) -> None:
        reply = datagram.parse_downlink_datagram(data)
        plaintext = self._ciphers[reply.flow_id].open_datagram(reply)
        accepted_numbers = (
            frame.timestamp
            for frame in frames.decode_downlink_plaintext(plaintext)[1]
            if isinstance(frame, frames.KeepaliveReply)
        )
        self._record.probe_replies.append(ProbeReply(next(accepted_numbers, None), len(data)))
        self._epochs[Address(*source)] = reply.epoch
        self._answered_flow_ids.add(reply.flow_id)


def flood_handshakes(address: Address) -> list[Verdict]:
    """Send FLOOD_CONNECTION_COUNT ClientHellos at once, and return the proxy's verdicts."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols([handshake.ALPN_PROTOCOL.decode()])
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="audit.test").do_handshake()
    first_flight = handshake.NEW_FLOW_PREAMBLE + output.read()

    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    source_address = (INJECTION_HOST, 0)
    with contextlib.ExitStack() as cleanup:
        connections = [
            cleanup.enter_context(socket.create_connection(address, MAX_DELAY_S, source_address))
            for _ in range(FLOOD_CONNECTION_COUNT)
        ]
        for connection in connections:
            connection.sendall(first_flight)
        verdicts = [_read_verdict(connection) for connection in connections]
    return verdicts


def _read_verdict(connection: socket.socket) -> Verdict:
    try:
        return Verdict(*struct.unpack("!5x?I", connection.recv(handshake.VERDICT_SIZE)))
    except (OSError, struct.error):
        return Verdict(is_admitted=False, retry_after_ms=0)
