"""One flow's state for one proxy: its epoch, liveness and keepalive retransmission."""

import asyncio
from enum import Enum, auto
from typing import Protocol

from sigedge.clock import get_local_time
from sigedge.datagram import FlowCipher, OpenEpoch
from sigedge.frames import FrameType, encode_frame, encode_keepalive, encode_policy_request
from sigedge.wire import Address, RouteEntry, is_ipv6_address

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
    def get_keepalive_interval_ms(self) -> int: ...
    def get_routes(self, state: RouteState) -> list["Route"]: ...
    def update_active_routes(self) -> None: ...


def _get_timestamp_ms() -> int:
    return get_local_time() // 1000 % 2**32


class Route:
    def __init__(self, entry: RouteEntry, cipher: FlowCipher, owner: RouteOwner) -> None:
        self.proxy_id = entry.proxy_id
        self.address = entry.address
        self.alternate_address: Address | None = None  # In the other IP version.
        self.epoch = OpenEpoch(cipher, entry.epoch)
        self.state = RouteState.UNTRIED
        self.timeout_s = INITIAL_TIMEOUT_S
        self.has_accepted_datagram = False
        self.needs_close = False
        self.has_policy = False
        self.busy_end_time = 0
        self.is_unresponsive = False  # A keepalive timed out, and nothing has arrived since.
        self._latest_round_trip_s = 0.0
        self._cipher = cipher
        self._owner = owner
        self._retransmission_timer: asyncio.TimerHandle | None = None
        self._ack_timer: asyncio.TimerHandle | None = None

    @property
    def is_probing(self) -> bool:
        return self._retransmission_timer is not None

    @property
    def is_busy(self) -> bool:
        return get_local_time() < self.busy_end_time

    def set_address(self, address: Address) -> None:
        if is_ipv6_address(address) != is_ipv6_address(self.address):
            self.alternate_address = address
        else:
            self.address = address

    def select_ip_version(self, is_ipv6: bool) -> None:
        if self.alternate_address and is_ipv6_address(self.alternate_address) == is_ipv6:
            self.address, self.alternate_address = self.alternate_address, self.address

    def send_frames(self, plaintext: bytes, address: Address | None = None) -> None:
        datagram = self._cipher.seal_datagram(self.epoch.value, self.epoch.uplink_key, plaintext)
        if datagram is not None:
            self._owner.send_datagram(datagram, address or self.address)

    def send_keepalive(self, preceding_frames: bytes = b"", address: Address | None = None) -> None:
        digest = self._owner.get_keepalive_digest(self)
        frames = preceding_frames + encode_keepalive(_get_timestamp_ms(), digest)
        if not self.has_policy:
            frames += encode_policy_request(self._owner.get_keepalive_interval_ms())
        self.send_frames(frames, address)

    def expect_ack(self) -> None:
        """Probe the route unless it replies soon, even if another copy completes the message."""
        if self._ack_timer is None and not self.is_unresponsive:
            timeout_s = max(2 * self.timeout_s, ROUTINE_KEEPALIVE_TIMEOUT_S)
            self._ack_timer = asyncio.get_running_loop().call_later(timeout_s, self.start_probe)

    def cancel_ack_timer(self) -> None:
        if self._ack_timer is not None:
            self._ack_timer.cancel()
            self._ack_timer = None

    def start_probe(self) -> None:
        """Send keepalives until the route answers or is silent, unless that is in progress."""
        if not self.is_probing:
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
        if not self.is_probing:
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
        self.cancel_ack_timer()
        if self.needs_close:
            self.send_frames(encode_frame(FrameType.CLOSE))
            self.needs_close = False
        self.state = RouteState.UNTRIED

    def _continue_probe(self, transmission_count: int) -> None:
        if transmission_count > 0:
            self.is_unresponsive = True
            self.mark_suspect()
        if transmission_count < MAX_KEEPALIVE_TRANSMISSIONS:
            if self.is_unresponsive and self.alternate_address:
                if not self._owner.get_routes(RouteState.ANSWERING):
                    self.send_keepalive(address=self.alternate_address)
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
