"""One flow's state for one proxy: its epoch, liveness and keepalive retransmission."""

import asyncio
from enum import Enum, auto
from typing import Protocol

from sigedge.clock import get_local_time
from sigedge.datagram import FlowCipher, OpenEpoch
from sigedge.frames import FrameType, encode_frame, encode_keepalive
from sigedge.wire import Address, RouteEntry

MAX_KEEPALIVE_TRANSMISSIONS = 3
ROUTINE_KEEPALIVE_TIMEOUT_S = 0.75
MAX_ROUND_TRIP_S = 4.0
INITIAL_TIMEOUT_S = 0.25
MAX_TIMEOUT_S = 1.0


class RouteState(Enum):
    """In order of preference."""

    ANSWERING = auto()
    UNTRIED = auto()
    SUSPECT = auto()
    SILENT = auto()


class RouteOwner(Protocol):
    def send_datagram(self, datagram: bytes, address: Address) -> None: ...
    def get_keepalive_digest(self, route: "Route") -> int: ...
    def get_routes(self, state: RouteState) -> list["Route"]: ...
    def update_active_routes(self) -> None: ...


def _get_timestamp_ms() -> int:
    return get_local_time() // 1000 % 2**32


class Route:
    def __init__(self, entry: RouteEntry, cipher: FlowCipher, owner: RouteOwner) -> None:
        self.proxy_id = entry.proxy_id
        self.address = entry.address
        self.epoch = OpenEpoch(cipher, entry.epoch)
        self.state = RouteState.UNTRIED
        self.timeout_s = INITIAL_TIMEOUT_S
        self.has_accepted_datagram = False
        self.needs_close = False
        self._latest_round_trip_s = 0.0
        self._cipher = cipher
        self._owner = owner
        self._retransmission_timer: asyncio.TimerHandle | None = None

    def send_frames(self, plaintext: bytes) -> None:
        datagram = self._cipher.seal_datagram(self.epoch.value, self.epoch.uplink_key, plaintext)
        if datagram is not None:
            self._owner.send_datagram(datagram, self.address)

    def send_keepalive(self, preceding_frames: bytes = b"") -> None:
        digest = self._owner.get_keepalive_digest(self)
        self.send_frames(preceding_frames + encode_keepalive(_get_timestamp_ms(), digest))

    def start_probe(self) -> None:
        """Send keepalives until the route answers or is silent, unless that is in progress."""
        if self._retransmission_timer is None:
            self._continue_probe(0)

    def stop_probe(self) -> None:
        if self._retransmission_timer is not None:
            self._retransmission_timer.cancel()
            self._retransmission_timer = None

    def mark_suspect(self) -> None:
        if self.state is not RouteState.SILENT:
            self.state = RouteState.SUSPECT

    def answer_challenge(self, token: bytes) -> None:
        self.send_keepalive(encode_frame(FrameType.PATH_RESPONSE, token))
        if self._retransmission_timer is None:
            self._schedule_retransmission(1)

    def measure_round_trip(self, timestamp_ms: int) -> float:
        """Update `timeout_s` from an echoed timestamp; return the round-trip time in seconds."""
        round_trip_s = (_get_timestamp_ms() - timestamp_ms) % 2**32 / 1000
        self.timeout_s = min(1.5 * round_trip_s + 0.08, MAX_TIMEOUT_S)
        self._latest_round_trip_s = min(round_trip_s, MAX_ROUND_TRIP_S)
        return round_trip_s

    def close(self) -> None:
        """Release the proxy's state. The route can be used again."""
        self.stop_probe()
        if self.needs_close:
            self.send_frames(encode_frame(FrameType.CLOSE))
            self.needs_close = False
        self.state = RouteState.UNTRIED

    def _continue_probe(self, transmission_count: int) -> None:
        if transmission_count < MAX_KEEPALIVE_TRANSMISSIONS:
            if transmission_count > 0:
                self.mark_suspect()
            self.send_keepalive()
            self._schedule_retransmission(transmission_count + 1)
        else:
            self.stop_probe()
            self.state = RouteState.SILENT
            self._owner.update_active_routes()

    def _schedule_retransmission(self, transmission_count: int) -> None:
        timeout_s = min(self.timeout_s * 2 ** transmission_count, MAX_TIMEOUT_S)
        if self._owner.get_routes(RouteState.ANSWERING):
            timeout_s = ROUTINE_KEEPALIVE_TIMEOUT_S
        timeout_s = max(timeout_s, 1.25 * self._latest_round_trip_s)
        self._retransmission_timer = asyncio.get_running_loop().call_later(
            timeout_s, self._continue_probe, transmission_count
        )
