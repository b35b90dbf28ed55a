"""What the parties of the audit's calls observe."""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from harness.kamailio import DOMAIN
from promise_audit.record import FaultRecord

INITIAL_CSEQ = "1 INVITE"
# An agent would hide a request that the core has executed twice. The carrier has none.
CARRIER_URI = f"sip:+15550100@{DOMAIN}"


class Outcome(IntEnum):
    """The status that a call's first request is meant to get."""

    ANSWERED = 200
    ACCEPTED = 202  # The call is one MESSAGE.
    BUSY = 486
    CANCELLED = 487


class Call(NamedTuple):
    call_id: str
    start_time: float
    caller: str
    callee: str
    outcome: Outcome
    ring_s: float
    talk_s: float
    lag_s: float  # Of `start_time` behind the schedule.
    private_party: str = ""  # The caller or the callee, if it requests privacy.


class Transaction(NamedTuple):
    call_id: str
    cseq: str  # The two parties of a call use different numbers.
    start_time: float
    end_time: float
    status_code: int | None  # None without a final response.
    expected_status_code: int
    reason: str = ""  # The final response's Sigedge-Reason.


class Execution(NamedTuple):
    """A request that its receiver did not recognize as a retransmission."""

    call_id: str
    cseq: str
    time: float
    receiver: str
    asserted_identity: str


class PrivateMessage(NamedTuple):
    """One that the other party has received from a call's private party."""

    call_id: str
    cseq: str
    time: float
    asserted_identity: str


class Ringing(NamedTuple):
    call_id: str
    start_time: float
    core_port: int  # Of the core node to which the caller's gateway sent the INVITE.


@dataclass
class CallRecord(FaultRecord):
    calls: list[Call] = field(default_factory=list)
    transactions: list[Transaction] = field(default_factory=list)
    executions: list[Execution] = field(default_factory=list)
    private_messages: list[PrivateMessage] = field(default_factory=list)
    ringings: list[Ringing] = field(default_factory=list)
    ringing_end_times: dict[str, float] = field(default_factory=dict)  # By Call-ID.
    extra_handshake_count: int = 0
