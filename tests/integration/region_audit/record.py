"""What the audit observes of three regions. Region i has cell i, whose partner is cell i + 1."""

import math
from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import NamedTuple

from promise_audit.network_record import NetworkRecord

REGION_COUNT = 3
# It has the administrator and the carrier, and never fails.
OPERATOR_REGION = 2
FIRST_CORE_PORT = 5100
MAX_COPY_LAG_S = 1


def get_partner(region: int) -> int:
    return (region + 1) % REGION_COUNT


def get_region_ip(region: int) -> str:
    return f"10.0.{region + 1}.10"


def get_core_port(region: int) -> int:
    """Distinct ports let a Via header identify the core node."""
    return FIRST_CORE_PORT + 10 * region


class Condition(StrEnum):
    LOST = auto()  # Killed, paused, or cut off from everything.
    NO_PHONES = auto()  # No phone reaches it.
    NO_REGIONS = auto()  # It reaches no other region. Phones reach it.
    SLOW = auto()
    DRAINED = auto()


class Outage(NamedTuple):
    region: int
    condition: Condition
    start_time: float
    end_time: float


@dataclass
class Phone:
    region: int
    has_flow: bool  # False for a listener's client.
    was_resumed: bool = False
    start_time: float = math.inf  # Of the process that takes part in calls.
    # When the core accepted each of the phone's own REGISTER requests.
    registration_times: list[float] = field(default_factory=list)


class Revocation(NamedTuple):
    uri: str
    start_time: float
    end_time: float
    exit_status: int
    cell_states: dict[int, str]


class Diagnosis(NamedTuple):
    """The output of `status` and `flow show`."""

    start_time: float
    end_time: float
    uri: str
    status_exit_status: int
    ready_node_counts: dict[int, int]  # By cell.
    flow_regions: list[int]  # Of the proxies that `flow show` lists.


class LagSample(NamedTuple):
    time: float
    region: int
    lag_s: float


class Arrival(NamedTuple):
    """A gateway has given a library phone's message to its core node."""

    time: float
    audit_id: str
    region: int


class GatewayRefusal(NamedTuple):
    """A final response that a gateway or an agent has made for the core."""

    time: float
    call_id: str
    cseq: str
    reason: str
    region: int


@dataclass
class RegionRecord(NetworkRecord):
    keepalive_interval_s: float = 0
    phones: dict[str, Phone] = field(default_factory=dict)
    outages: list[Outage] = field(default_factory=list)
    # Intervals in which an operator's command asks every phone for one new flow.
    renewal_intervals: list[tuple[float, float]] = field(default_factory=list)
    revocations: list[Revocation] = field(default_factory=list)
    diagnoses: list[Diagnosis] = field(default_factory=list)
    lag_samples: list[LagSample] = field(default_factory=list)
    arrivals: list[Arrival] = field(default_factory=list)
    gateway_refusals: list[GatewayRefusal] = field(default_factory=list)
    # The time and the To URI of each REGISTER that a gateway has sent.
    register_arrivals: list[tuple[float, str]] = field(default_factory=list)
    # Each phone datagram's header without its type, its direction, and its tag.
    nonces: list[tuple[str, bool, str]] = field(default_factory=list)
    replay_count: int = 0
    # The listening ports of the connections between regions, and whether they carried cleartext.
    crossing_ports: dict[int, bool] = field(default_factory=dict)
    allowed_crossing_ports: list[int] = field(default_factory=list)
    max_relay_lag_s: float = 0

    def get_outages(self, *conditions: Condition) -> list[Outage]:
        return [outage for outage in self.outages if outage.condition in conditions]

    def list_outages_at(self, start_time: float, end_time: float) -> list[Outage]:
        return [
            outage for outage in self.outages
            if outage.start_time <= end_time and start_time <= outage.end_time
        ]

    def list_isolated_regions(self, start_time: float, end_time: float) -> set[int]:
        """Return the regions that the others cannot reach in part of the interval."""
        return {
            outage.region for outage in self.list_outages_at(start_time, end_time)
            if outage.condition in (Condition.LOST, Condition.NO_REGIONS)
        }

    def list_flow_times(self, uri: str) -> list[float]:
        """Return the time of the first datagram of each of the phone's flows."""
        times = {packet.flow_id: packet.time for packet in reversed(self.links[uri].packets)}
        return sorted(times.values())

    def may_lack_copy(self, uri: str, loss: Outage) -> bool:
        """Return whether the phone got a flow that its home had no time or link to copy."""
        cut_times = [
            outage.start_time for outage in self.get_outages(Condition.NO_REGIONS)
            if outage.start_time < loss.start_time < outage.end_time
        ]
        copied_until = min([loss.start_time, *cut_times]) - MAX_COPY_LAG_S
        return any(copied_until < time < loss.start_time for time in self.list_flow_times(uri))
