"""What the audit observes. Times are from time.monotonic(), and binary values are hexadecimal."""

import json
from dataclasses import dataclass, field
from enum import StrEnum, auto
from pathlib import Path
from typing import NamedTuple

KEEPALIVE_INTERVAL_S = 30  # The product's default.
# The bounds of P2.
MAX_DELAY_S = 5
SECOND_ROUTE_S = KEEPALIVE_INTERVAL_S + 5
THIRD_ROUTE_S = 5 * KEEPALIVE_INTERVAL_S
# Bounds the delay between an event and the time that the recorder gives it.
TIMESTAMP_ERROR_S = 0.5
# For a response of the core. Gateways share their advertised address, so no header names one.
UNKNOWN_GATEWAY_PORT = 0


class Effect(StrEnum):
    NO_ROUTE = auto()
    NO_QUORUM = auto()
    DISK_LOSS = auto()
    GATEWAY_FAILURE = auto()
    FENCING = auto()
    NEW_EPOCH = auto()
    SILENT_GATEWAY = auto()
    CORE_FAILURE = auto()  # Of the first affected node.
    CORE_REFUSAL = auto()
    LINK_CUT = auto()
    ZONE_CUT = auto()
    PROXY_FAILURE = auto()


class Fault(NamedTuple):
    description: str
    start_time: float
    end_time: float
    effects: tuple[Effect, ...]
    ports: tuple[int, ...]  # Of the affected nodes.
    node_names: tuple[str, ...] = ()

    def affects_send(self, send_time: float) -> bool:
        """Return whether a message was in flight when the fault started, or was sent during it."""
        return self.start_time - TIMESTAMP_ERROR_S <= send_time <= self.end_time


class SentMessage(NamedTuple):
    time: float
    message_id: str
    phone: str
    digest: str
    gateway_port: int | None  # None for an uplink message.


class Delivery(NamedTuple):
    time: float
    message_id: str
    phone: str  # The receiving phone, or the identity asserted to the core.
    digest: str
    routing_headers: str


class Refusal(NamedTuple):
    message_id: str
    reason: str  # The Sigedge-Reason of a gateway's or agent's own response.


class Datagram(NamedTuple):
    time: float
    source_port: int
    is_downlink: bool
    flow_id: str
    epoch: str
    sequence_number: int
    tag: str


class Handshake(NamedTuple):
    start_time: float
    end_time: float
    proxy_port: int
    flow_id: str | None = None
    replica_count: int = 0  # Stores whose files contained `flow_id` at `end_time`.
    retry_after_ms: int | None = None


class Verdict(NamedTuple):
    is_admitted: bool
    retry_after_ms: int  # 0 also if no verdict arrived.


class ProbeKind(StrEnum):
    ORIGINAL = auto()
    REPLAYED = auto()
    ALTERED = auto()  # Its unaltered form is never sent.


class Probe(NamedTuple):
    time: float
    number: int
    kind: ProbeKind
    proxy_port: int
    size: int


class ProbeReply(NamedTuple):
    accepted_number: int | None  # None for a resync.
    size: int


class StoreGrowth(NamedTuple):
    store: str
    start_time: float
    end_time: float
    write_count: int
    byte_count: int


class CatchUp(NamedTuple):
    store: str
    was_ready_without_peers: bool
    missing_record_count: int  # Of those that all its peers had, when it became ready.


@dataclass
class FaultRecord:
    faults: list[Fault] = field(default_factory=list)
    exited_nodes: list[str] = field(default_factory=list)

    def get_faults(self, *effects: Effect) -> list[Fault]:
        return [fault for fault in self.faults if set(effects) & set(fault.effects)]

    def write_json(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))


@dataclass
class Record(FaultRecord):
    phones: list[str] = field(default_factory=list)
    idle_phones: list[str] = field(default_factory=list)  # Of `phones`. Only faults call them.
    max_send_lag_s: float = 0
    sent_messages: list[SentMessage] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    refusals: list[Refusal] = field(default_factory=list)
    acknowledged_message_ids: list[str] = field(default_factory=list)
    datagrams: list[Datagram] = field(default_factory=list)
    handshakes: list[Handshake] = field(default_factory=list)
    flood_verdicts: list[Verdict] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    probe_replies: list[ProbeReply] = field(default_factory=list)
    store_growths: list[StoreGrowth] = field(default_factory=list)
    catch_ups: list[CatchUp] = field(default_factory=list)
    record_sizes: list[int] = field(default_factory=list)
    surviving_flow_ids: list[str] = field(default_factory=list)
