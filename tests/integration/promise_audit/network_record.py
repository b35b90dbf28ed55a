"""What the audit observes of calls that cross an access network."""

import math
from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import NamedTuple

from promise_audit.call_record import CallRecord

ORDINARY_UPLINK_TYPE = 0x10
REQUEST_LABELS = range(0x40, 0x80)
PATH_CHECK_TYPE = 0x14
CLOSE_SIZE = 56
MTU_PROBE_SIZE = 1200


class Packet(NamedTuple):
    """A datagram, when it entered the access network."""

    time: float
    proxy_ip: str
    is_downlink: bool
    is_tcp: bool
    size: int
    flow_id: str
    is_dropped: bool  # TCP retransmits, so this is false for it.
    type: int = ORDINARY_UPLINK_TYPE
    epoch: str = ""

    @property
    def is_ordinary(self) -> bool:
        return self.type == ORDINARY_UPLINK_TYPE or self.type in REQUEST_LABELS


@dataclass
class Connection:
    """A TCP connection attempt of a phone, however often the kernel repeats its SYN."""

    start_time: float
    proxy_ip: str
    carries_datagrams: bool = False
    end_time: float = math.inf


class AccessChange(StrEnum):
    REBINDING = auto()  # The NAT gives the phone a new address, which the phone cannot observe.
    NETWORK = auto()  # The phone's own address changes.
    TRANSPORT = auto()  # UDP starts or stops carrying full-size datagrams.


@dataclass
class AccessRecord:
    """The link of one phone."""

    rtt_s: float
    nat_timeout_s: float
    packets: list[Packet] = field(default_factory=list)
    connections: list[Connection] = field(default_factory=list)
    gaps: list[tuple[float, float]] = field(default_factory=list)  # Start and end times.
    changes: list[tuple[float, AccessChange]] = field(default_factory=list)


@dataclass
class NetworkRecord(CallRecord):
    links: dict[str, AccessRecord] = field(default_factory=dict)  # By the phone's URI.
    proxy_zones: dict[str, int] = field(default_factory=dict)  # By IP address.
    end_time: float = 0  # Of the observation, before the phones close.
    idle_phones: list[str] = field(default_factory=list)
    released_phones: list[str] = field(default_factory=list)  # They run an earlier release.
    has_released_proxies: bool = False  # For part of the run or all of it.
    # Values of the Audit-Id header, which library phones put in every message.
    acknowledged_ids: list[str] = field(default_factory=list)
    core_received_ids: list[str] = field(default_factory=list)
