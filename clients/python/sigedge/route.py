"""One flow's state for one proxy: its addresses, its epoch and the evidence about it."""

import math
from dataclasses import dataclass
from enum import IntEnum, auto

from sigedge.datagram import OpenEpoch
from sigedge.frames import GatewayOffer
from sigedge.wire import Address, is_ipv6_address

INITIAL_MESSAGE_TIMEOUT_S = 0.25
MAX_MESSAGE_TIMEOUT_S = 1.0
MIN_KEEPALIVE_TIMEOUT_S = 0.75
MAX_ROUND_TRIP_S = 4.0
FAILURE_TIMEOUT_COUNT = 3


class Rank(IntEnum):
    ANSWERING = auto()
    TIMED_OUT = auto()
    MINORITY = auto()
    DOUBTFUL = auto()
    UNVALIDATED = auto()
    UNAVAILABLE = auto()
    FAILED = auto()


@dataclass
class Evidence:
    """What a CLOSE forgets. Times are in seconds."""

    is_open: bool = False  # It has been contacted.
    has_replied: bool = False
    has_replied_to_keepalive: bool = False
    is_validated: bool = False
    has_new_address: bool = False  # Its proxy has reported a change, and not yet validated it.
    timeout_count: int = 0
    is_suspect: bool = False  # Another route has replied since its timeout.
    has_failed: bool = False
    is_unavailable: bool = False
    unavailable_reply_count: int = 0
    offer: GatewayOffer | None = None
    has_policy: bool = False
    busy_end_time: float = 0.0  # Until then, the proxy may drop keepalives.

    # What is due.
    needs_validation: bool = True
    is_prompted: bool = False
    challenge_token: bytes | None = None

    # What has been sent.
    keepalive_count: int = 0  # Since it answered.
    keepalive_deadline: float = math.inf
    fragment_deadline: float = math.inf
    last_timeout_time: float = 0.0
    answered_token: bytes | None = None  # Each keepalive repeats it, until a reply.
    # Of this round's first challenge that replaced `answered_token`.
    rebinding_echo: int | None = None
    reported_proxy_id: int = 0

    @property
    def is_keepalive_in_flight(self) -> bool:
        return self.keepalive_deadline != math.inf

    @property
    def is_responsive(self) -> bool:
        return self.timeout_count == 0 and not self.has_failed

    @property
    def is_answering(self) -> bool:
        return self.is_validated and self.is_responsive and not self.is_unavailable

    @property
    def is_minority(self) -> bool:
        return self.offer is not None and self.offer.is_minority

    @property
    def gateway_ids(self) -> tuple[int, ...]:
        return self.offer.gateway_ids if self.offer else ()


class Route:
    def __init__(self, proxy_id: int, epoch: OpenEpoch) -> None:
        self.proxy_id = proxy_id
        self.epoch = epoch
        self.validated_epoch: OpenEpoch | None = None
        self.addresses: dict[bool, Address] = {}  # The key is whether it is an IPv6 address.
        self.is_listed = False
        self.has_accepted_datagram = False
        self.highest_echo = 0
        self.round_trip_s: float | None = None
        self.evidence = Evidence()

    def set_address(self, address: Address) -> None:
        self.addresses[is_ipv6_address(address)] = address

    def get_address(self, prefers_ipv6: bool) -> Address:
        return self.addresses.get(prefers_ipv6) or self.addresses[not prefers_ipv6]

    @property
    def rank(self) -> Rank:
        evidence = self.evidence
        if evidence.has_failed:
            return Rank.FAILED
        if evidence.is_unavailable:
            is_confirmed = not self.is_listed or evidence.unavailable_reply_count >= 2
            return Rank.UNAVAILABLE if is_confirmed else Rank.DOUBTFUL
        if not evidence.is_validated:
            return Rank.UNVALIDATED
        if evidence.is_suspect and evidence.timeout_count >= 2:
            return Rank.DOUBTFUL
        if evidence.is_minority:
            return Rank.MINORITY
        return Rank.TIMED_OUT if evidence.timeout_count else Rank.ANSWERING

    @property
    def message_timeout_s(self) -> float:
        if self.round_trip_s is None:
            return INITIAL_MESSAGE_TIMEOUT_S
        return min(1.5 * self.round_trip_s + 0.08, MAX_MESSAGE_TIMEOUT_S)

    @property
    def keepalive_timeout_s(self) -> float:
        return max(MIN_KEEPALIVE_TIMEOUT_S, 1.25 * min(self.round_trip_s or 0, MAX_ROUND_TRIP_S))
