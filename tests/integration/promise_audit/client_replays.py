"""Replays the keepalives of real clients, and reads the proxies' replies with the saved secrets."""

import asyncio
import collections
import contextlib
import random
import socket
import struct
from collections.abc import Iterable, Iterator, Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from harness.network_namespace import CapturedDatagram
from harness.ports import Address
from promise_audit.capture import INJECTION_HOST, choose_recent_index
from promise_audit.client_record import ClientRecord, Keepalive
from wire_client import datagram
from wire_client.frames import FrameType

REPLAY_INTERVAL_S = 0.01
ACK_SIZES = (80, 84)  # Without and with a client epoch. Some keepalives have these too.
MAX_KEEPALIVE_SIZE = 200
MAX_REPLY_SIZE = 400
ECHO_SIZE = 8
# After the prefix, the version and the owner's digest.
GRANT_SIZE_OFFSET = len("sigedge flow") + 1 + 32


def parse_saved_state(state: bytes) -> tuple[bytes, bytes]:
    """Return the flow's ID and secret."""
    (grant_size,) = struct.unpack_from("!H", state, GRANT_SIZE_OFFSET)
    grant_offset = GRANT_SIZE_OFFSET + 2
    return state[grant_offset + 1:][:16], state[grant_offset + grant_size:][:32]


def list_timestamps(frames: bytes, frame_type: int) -> Iterator[int]:
    while frames:
        if frames[0] == frame_type:
            yield int.from_bytes(frames[3:7], "big")
        frames = frames[3 + int.from_bytes(frames[1:3], "big"):]


class KeepaliveReplayer:
    def __init__(self, record: ClientRecord, proxy_addresses: Sequence[Address]) -> None:
        self._record = record
        self._proxy_addresses = proxy_addresses
        self._uplink: list[CapturedDatagram] = []
        self._replayable: list[CapturedDatagram] = []
        self._downlink: list[CapturedDatagram] = []
        self._secrets: dict[bytes, bytes] = {}
        self._keys: dict[tuple[bytes, bytes, bytes], tuple[AESGCM, int]] = {}

    def add_datagram(self, captured: CapturedDatagram) -> None:
        size = len(captured.payload)
        if captured.source in self._proxy_addresses:
            if size <= MAX_REPLY_SIZE:
                self._downlink.append(captured)
        elif size <= MAX_KEEPALIVE_SIZE:
            self._uplink.append(captured)
            if size not in ACK_SIZES:
                self._replayable.append(captured)

    async def send_replays(self) -> None:
        generator = random.Random(7)
        with socket.socket(type=socket.SOCK_DGRAM) as replay_socket:
            replay_socket.bind((INJECTION_HOST, 0))
            while True:
                await asyncio.sleep(REPLAY_INTERVAL_S)
                if count := len(self._replayable):
                    captured = self._replayable[choose_recent_index(count, generator)]
                    replay_socket.sendto(captured.payload, captured.destination)
                    self._record.replay_count += 1

    def record_keepalives(self, saved_states: Iterable[bytes]) -> None:
        """Omits the flows that no process has saved."""
        self._secrets = dict(map(parse_saved_state, saved_states))
        client_epochs: dict[bytes, list[bytes]] = collections.defaultdict(lambda: [b""])
        for _, proxy, data in dict.fromkeys(self._uplink):
            is_resumed = data[0] & datagram.RESUMED_TYPE_BIT
            client_epoch = data[29:33] + data[37:41] if is_resumed else b""
            if client_epoch not in client_epochs[data[1:17]]:
                client_epochs[data[1:17]].append(client_epoch)
            frames = self._open_datagram(data, datagram.UPLINK_LABEL, client_epoch)
            self._record.keepalives += (
                Keepalive(data[1:17].hex(), client_epoch.hex(), proxy.port, timestamp)
                for timestamp in list_timestamps(frames, FrameType.KEEPALIVE)
            )
        for proxy, _, data in self._downlink:
            candidates = client_epochs[data[1:17]]
            for client_epoch in candidates:
                if plaintext := self._open_datagram(data, datagram.DOWNLINK_LABEL, client_epoch):
                    candidates.insert(0, candidates.pop(candidates.index(client_epoch)))
                    frames = plaintext[ECHO_SIZE:]
                    self._record.keepalive_replies += (
                        Keepalive(data[1:17].hex(), client_epoch.hex(), proxy.port, timestamp)
                        for timestamp in list_timestamps(frames, FrameType.KEEPALIVE_REPLY)
                    )
                    break

    def _open_datagram(self, data: bytes, label: bytes, client_epoch: bytes) -> bytes:
        """Return b"" unless `data` is authentic."""
        _, flow_id, epoch, sequence_number = datagram.HEADER.unpack_from(data)
        if flow_id not in self._secrets:
            return b""
        if (context := (label, flow_id + epoch, client_epoch)) not in self._keys:
            cipher = datagram.FlowCipher(flow_id, self._secrets[flow_id], client_epoch)
            key = cipher.derive_key(label, epoch)
            iv = int.from_bytes(key[datagram.KEY_SIZE:], "big")
            self._keys[context] = AESGCM(key[:datagram.KEY_SIZE]), iv
        aead, iv = self._keys[context]
        nonce = (iv ^ sequence_number).to_bytes(datagram.IV_SIZE, "big")
        header_size = datagram.HEADER.size + (4 if data[0] & datagram.RESUMED_TYPE_BIT else 0)
        with contextlib.suppress(InvalidTag):
            return aead.decrypt(nonce, data[header_size:], data[:header_size])
        return b""
