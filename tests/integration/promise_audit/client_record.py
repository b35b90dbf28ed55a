"""What the audit observes of clients that restart, sleep, share state and are revoked."""

import math
from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import NamedTuple

from promise_audit.record import Record


class DeviceKind(StrEnum):
    AGENT = auto()
    PYTHON = auto()
    NATIVE = auto()  # This and the next are platforms of the session bridge.
    JAVA = auto()
    TLS = auto()  # This and the next are clients of a listener.
    WSS = auto()


class StateKind(StrEnum):
    NONE = auto()
    LATEST = auto()
    BACKUP = auto()
    DAMAGED = auto()
    CLONE = auto()  # Another process of the device is running.


@dataclass
class ClientProcess:
    """One process of a device, or one connection to a listener."""

    phone: str
    kind: DeviceKind
    state_kind: StateKind
    start_time: float
    ready_time: float = math.inf  # From then, it accepts messages from its SIP stack.
    end_time: float = math.inf
    listener_port: int = 0
    first_flow_id: str = ""  # This and the next are from its saved state.
    last_flow_id: str = ""
    sleeps: list[tuple[float, float]] = field(default_factory=list)
    request_ids: list[str] = field(default_factory=list)  # Of the requests that it delivered.


class Keepalive(NamedTuple):
    flow_id: str
    client_epoch: str
    proxy_port: int
    timestamp: int


@dataclass
class ClientRecord(Record):
    processes: list[ClientProcess] = field(default_factory=list)
    # By phone: the start of the first `flow revoke`, and the end of the first that succeeded.
    revocations: dict[str, tuple[float, float]] = field(default_factory=dict)
    keepalives: list[Keepalive] = field(default_factory=list)  # One for each distinct datagram.
    keepalive_replies: list[Keepalive] = field(default_factory=list)
    copied_ids: list[str] = field(default_factory=list)  # The core sent them to each gateway.
    replay_count: int = 0
    store_write_count: int = 0  # The highest of the stores' counters at the end.
