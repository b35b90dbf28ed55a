"""Each check yields the violations of one promise of docs/core.md and docs/kamailio.md."""

import collections
import math
from collections.abc import Callable, Iterator

from promise_audit.call_record import CARRIER_URI, INITIAL_CSEQ, Call, CallRecord, Transaction
from promise_audit.checks import check_exits, overlaps_fault
from promise_audit.record import TIMESTAMP_ERROR_S, Effect, Fault
from promise_audit.user_agent import TIMER_T1_S

CallCheck = Callable[[CallRecord], Iterator[str]]

MAX_RING_DELAY_S = 1
MAX_ANSWER_DELAY_S = 10
# New calls work this long after a gateway has fallen silent or a core node has failed.
RECOVERY_S = 3
MAX_SEND_LAG_S = 0.25


def is_in_recovery(fault: Fault, send_time: float) -> bool:
    return -TIMESTAMP_ERROR_S <= send_time - fault.start_time <= RECOVERY_S


def list_calls_of_failed_cores(record: CallRecord) -> set[str]:
    """Return the Call-IDs whose unfinished INVITE transaction was on a core node that failed."""
    calls = {call.call_id: call for call in record.calls}
    return {
        ringing.call_id
        for fault in record.get_faults(Effect.CORE_FAILURE)
        for ringing in record.ringings
        if fault.ports[0] == ringing.core_port
        and calls[ringing.call_id].start_time - TIMESTAMP_ERROR_S <= fault.start_time
        and fault.start_time <= ringing.start_time + calls[ringing.call_id].ring_s
        + TIMESTAMP_ERROR_S
    }


def list_calls_during_recovery(record: CallRecord) -> set[str]:
    faults = record.get_faults(Effect.SILENT_GATEWAY, Effect.CORE_FAILURE)
    outages = record.get_faults(Effect.NO_ROUTE)
    return {
        call.call_id
        for call in record.calls
        if any(is_in_recovery(fault, call.start_time) for fault in faults)
        or any(fault.affects_send(call.start_time) for fault in outages)
    }


def list_transactions_of_live_cores(record: CallRecord) -> list[Transaction]:
    """Omit those that a core node may have held when it failed, or before it was avoided."""
    lost_call_ids = list_calls_of_failed_cores(record)
    core_ports = {ringing.call_id: ringing.core_port for ringing in record.ringings}
    start_times = {call.call_id: call.start_time for call in record.calls}

    def is_lost(transaction: Transaction, fault: Fault) -> bool:
        call_id, is_setup = transaction.call_id, transaction.cseq.startswith("1 ")
        send_time = start_times[call_id] if is_setup else transaction.start_time
        uses_node = core_ports.get(call_id) in (fault.ports[0], None)
        return (is_setup and call_id in lost_call_ids) or (
            uses_node and is_in_recovery(fault, send_time)
        )

    faults = record.get_faults(Effect.CORE_FAILURE)
    return [
        transaction
        for transaction in record.transactions
        if not any(is_lost(transaction, fault) for fault in faults)
    ]


def compute_ring_delays(record: CallRecord) -> dict[Call, float]:
    ring_times = {ringing.call_id: ringing.start_time for ringing in reversed(record.ringings)}
    return {call: ring_times.get(call.call_id, math.inf) - call.start_time for call in record.calls}


def check_responses(record: CallRecord) -> Iterator[str]:
    """No established or ringing call fails: each request gets the response of the other party."""
    recovery_call_ids = list_calls_during_recovery(record)
    outages = record.get_faults(Effect.NO_ROUTE)
    for entry in list_transactions_of_live_cores(record):
        is_exempt = (entry.cseq.startswith("1 ") and entry.call_id in recovery_call_ids) or any(
            overlaps_fault(fault, entry.start_time, entry.end_time) for fault in outages
        )
        if entry.status_code != entry.expected_status_code and not is_exempt:
            yield f"{entry} failed"


def check_final_responses(record: CallRecord) -> Iterator[str]:
    """Each transaction ends with a final response, even across an outage of the access network."""
    for transaction in list_transactions_of_live_cores(record):
        if transaction.status_code is None:
            yield f"{transaction} did not end"


def check_answer_delay(record: CallRecord) -> Iterator[str]:
    """A 200 and its ACK do not wait for a gateway that hangs."""
    outages = record.get_faults(Effect.NO_ROUTE)
    for entry in list_transactions_of_live_cores(record):
        if (
            entry.cseq.endswith("ACK")
            and entry.end_time - entry.start_time > MAX_ANSWER_DELAY_S
            and not any(overlaps_fault(item, entry.start_time, entry.end_time) for item in outages)
        ):
            yield f"{entry} took over {MAX_ANSWER_DELAY_S} s"


def check_ring_delay(record: CallRecord) -> Iterator[str]:
    exempt_call_ids = list_calls_during_recovery(record)
    for call, delay_s in compute_ring_delays(record).items():
        if delay_s > MAX_RING_DELAY_S and call.call_id not in exempt_call_ids:
            yield f"{call} rang after {delay_s:.2f} s, expected at most {MAX_RING_DELAY_S}"


def check_ringing_ends(record: CallRecord) -> Iterator[str]:
    """No phone is left ringing."""
    exempt_call_ids = list_calls_of_failed_cores(record) | record.ringing_end_times.keys()
    for ringing in record.ringings:
        if ringing.call_id not in exempt_call_ids:
            yield f"{ringing} got no CANCEL"


def check_executions(record: CallRecord) -> Iterator[str]:
    """Nothing executes twice, except a BYE that timed out on a failed core node (P5)."""
    timeout_times = {
        (entry.call_id, entry.cseq): entry.start_time + TIMER_T1_S
        for entry in set(record.transactions) - set(list_transactions_of_live_cores(record))
        if entry.cseq.endswith("BYE") and entry.end_time >= entry.start_time + TIMER_T1_S
    }
    counts: collections.Counter[tuple[str, str]] = collections.Counter()
    for entry in record.executions:
        key = entry.call_id, entry.cseq
        counts[key] += 1
        is_retransmission = entry.time >= timeout_times.get(key, math.inf)
        if counts[key] > 1 + (entry.receiver == CARRIER_URI and is_retransmission):
            yield f"{entry} is execution number {counts[key]}"


def check_parties(record: CallRecord) -> Iterator[str]:
    """A call reaches only its callee, with its caller's identity. The carrier asserts none."""
    calls = {call.call_id: call for call in record.calls}
    for entry in record.executions:
        if not (call := calls.get(entry.call_id)):
            yield f"{entry} belongs to no call"
            continue
        expected = call.caller, call.callee
        unnamed_caller = call.caller if call.private_party == call.caller else CARRIER_URI
        is_misrouted = entry.cseq == INITIAL_CSEQ and (
            (entry.asserted_identity or unnamed_caller, entry.receiver) != expected
        )
        if is_misrouted or entry.receiver not in expected:
            yield f"{entry} belongs to a call of {expected}"


def check_handshakes(record: CallRecord) -> Iterator[str]:
    if record.extra_handshake_count:
        yield f"extra_handshake_count={record.extra_handshake_count}, expected 0"


def check_call_coverage(record: CallRecord) -> Iterator[str]:
    """The recorder had enough CPU time, and each fault met ringing calls."""
    for call in record.calls:
        if call.lag_s > MAX_SEND_LAG_S:
            yield f"invalid run: {call} was placed late"
    for fault in record.faults:
        ringing_count = sum(
            entry.start_time < fault.start_time < record.ringing_end_times.get(entry.call_id, 0)
            for entry in record.ringings
        )
        if ringing_count < 100:
            yield f"{fault} met {ringing_count} ringing calls, expected at least 100"


def format_call_summary(record: CallRecord) -> str:
    """Each row counts, without exemptions, the calls placed from its fault until the next."""
    failed_call_ids = {
        entry.call_id
        for entry in record.transactions
        if entry.status_code != entry.expected_status_code
    }
    delays = compute_ring_delays(record)
    end_times = [fault.start_time for fault in record.faults[1:]] + [math.inf]
    lines = ["start_time duration_s  calls not_rung rung_late max_ring_delay_ms  fault"]
    for fault, end_time in zip(record.faults, end_times):
        fault_delays = [
            delay_s
            for call, delay_s in delays.items()
            if fault.start_time <= call.start_time + TIMESTAMP_ERROR_S < end_time
        ]
        finite_delays = [delay_s for delay_s in fault_delays if delay_s != math.inf]
        lines.append(
            f"{fault.start_time:10.1f} {fault.end_time - fault.start_time:10.1f} "
            f"{len(fault_delays):6} {len(fault_delays) - len(finite_delays):8} "
            f"{sum(delay_s > MAX_RING_DELAY_S for delay_s in finite_delays):9} "
            f"{1000 * max(finite_delays, default=0):17.0f}  {fault.description}"
        )
    figures = {
        "recorder's maximum lag in ms": round(1000 * max(call.lag_s for call in record.calls)),
        "calls": len(record.calls),
        "placed during a recovery or outage": len(list_calls_during_recovery(record)),
        "ringing on a core node that failed": len(list_calls_of_failed_cores(record)),
        "failed, including exempt ones": len(failed_call_ids),
        "left ringing, including exempt ones": len(record.ringings) - len(record.ringing_end_times),
        "transactions": len(record.transactions),
        "executed requests": len(record.executions),
    }
    return "\n".join([*lines, *(f"{name}: {value}" for name, value in figures.items())])


CALL_CHECKS: list[CallCheck] = [
    check_responses, check_final_responses, check_ring_delay, check_ringing_ends, check_executions,
    check_answer_delay, check_parties, check_handshakes, check_exits, check_call_coverage,
]
