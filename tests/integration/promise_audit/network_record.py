"""What the audit observes of calls that cross an access network."""

from dataclasses import dataclass, field
from typing import NamedTuple

from promise_audit.call_record import CallRecord


class Packet(NamedTuple):
    """A datagram, when it entered the access network. Those on TCP are recorded only uplink."""

    time: float
    proxy_ip: str
    is_downlink: bool
    is_tcp: bool
    size: int
    flow_id: str
    is_dropped: bool


@dataclass
class AccessRecord:
    """The link of one phone."""

    rtt_s: float
    nat_timeout_s: float
    packets: list[Packet] = field(default_factory=list)
    gaps: list[tuple[float, float]] = field(default_factory=list)  # Start and end times.


@dataclass
class NetworkRecord(CallRecord):
    links: dict[str, AccessRecord] = field(default_factory=dict)  # By the phone's URI.
    idle_phones: list[str] = field(default_factory=list)
    released_phones: list[str] = field(default_factory=list)  # They run an earlier release.
    released_libraries: list[str] = field(default_factory=list)  # Of those, all but agents.
    # Values of the Audit-Id header, which library phones put in every message.
    acknowledged_ids: list[str] = field(default_factory=list)
    core_received_ids: list[str] = field(default_factory=list)
