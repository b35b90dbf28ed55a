"""Each check yields the violations of one promise about the calls of clients that restart."""

import collections
import dataclasses
from collections.abc import Callable, Iterator

from promise_audit.call_checks import MAX_SEND_LAG_S, check_parties
from promise_audit.call_record import INITIAL_CSEQ, Execution, Transaction
from promise_audit.checks import check_exits, overlaps_fault
from promise_audit.client_calls import ClientCallRecord
from promise_audit.client_checks import TRUNK_RECOVERY_S
from promise_audit.mutations import append_entry
from promise_audit.network_checks import UNCERTAIN_REASONS
from promise_audit.record import TIMESTAMP_ERROR_S, Effect

ClientCallCheck = Callable[[ClientCallRecord], Iterator[str]]

MAX_TRANSACTION_S = 10


def list_covered_transactions(record: ClientCallRecord) -> list[Transaction]:
    """Return those during which each party had one process, or one working connection, and
    those of pushed calls."""
    calls = {call.call_id: call for call in record.calls}
    failed_call_ids = {
        entry.call_id for entry in record.transactions
        if entry.cseq == INITIAL_CSEQ and entry.status_code != entry.expected_status_code
    }

    def is_covered(entry: Transaction) -> bool:
        call = calls[entry.call_id]
        if entry.call_id in record.pushed_call_ids:
            return True
        if entry.call_id in failed_call_ids and entry.cseq != INITIAL_CSEQ:
            return False
        start_time = call.start_time if entry.cseq.startswith("1 ") else entry.start_time
        start_time -= TIMESTAMP_ERROR_S
        # A transaction that still waits after this long has failed, whatever happens later.
        end_time = min(entry.end_time, entry.start_time + MAX_TRANSACTION_S + call.ring_s)
        return {call.caller, call.callee} <= {
            process.phone for process in record.processes
            if process.ready_time <= start_time and end_time <= process.end_time
            and not any(
                process.listener_port in fault.ports
                and overlaps_fault(fault, start_time - TRUNK_RECOVERY_S, end_time)
                for fault in record.faults
            )
        }

    return list(filter(is_covered, record.transactions))


def check_calls(record: ClientCallRecord) -> Iterator[str]:
    """Registrations and dialogs survive restarts, and calls the faults of proxies and gateways."""
    for entry in list_covered_transactions(record):
        if entry.status_code != entry.expected_status_code:
            yield f"{entry} failed"


def list_late_copies(record: ClientCallRecord) -> list[Execution]:
    """A known issue: after a gateway's fault, an app's next process can get a pushed call again."""
    invites = {
        entry.call_id: entry for entry in record.transactions
        if entry.call_id in record.pushed_call_ids and any(
            overlaps_fault(fault, entry.start_time, entry.end_time)
            for fault in record.get_faults(Effect.GATEWAY_FAILURE)
        )
    }
    return [
        entry for entry in record.executions
        if entry.call_id in invites and any(
            process.phone == entry.receiver
            and invites[entry.call_id].end_time < process.start_time < entry.time
            for process in record.processes
        )
    ]


def check_executions(record: ClientCallRecord) -> Iterator[str]:
    """P5: a request executes once, and not at all if its response says "not sent"."""
    covered = {(entry.call_id, entry.cseq) for entry in list_covered_transactions(record)}
    counts = collections.Counter((entry.call_id, entry.cseq) for entry in record.executions)
    late_counts = collections.Counter(
        (entry.call_id, entry.cseq) for entry in list_late_copies(record)
    )
    for entry in record.transactions:
        key = entry.call_id, entry.cseq
        if key in covered and counts[key] > 1 + min(late_counts[key], 1):
            yield f"{entry} was executed {counts[key]} times"
        elif entry.reason not in UNCERTAIN_REASONS and counts[key]:
            yield f"{entry} was executed"


def check_privacy(record: ClientCallRecord) -> Iterator[str]:
    """A request for privacy holds for the party's later messages, also after its restart."""
    for message in record.private_messages:
        if message.asserted_identity:
            yield f"{message} has an identity"


def count_call_observations(record: ClientCallRecord) -> list[tuple[str, int, int]]:
    """Return the name, count and required count of each kind of observation."""
    calls = {call.call_id: call for call in record.calls}
    covered = list_covered_transactions(record)
    survivor_count = sum(
        any(
            process.phone in (call.caller, call.callee)
            and call.start_time < process.start_time < entry.start_time
            for process in record.processes
        )
        for entry in covered
        if entry.cseq.endswith("BYE") and (call := calls[entry.call_id])
    )
    return [
        ("calls", len(record.calls), 700),
        ("transactions", len(record.transactions), 2000),
        ("transactions that must succeed", len(covered), 1500),
        ("BYEs after a party's restart", survivor_count, 100),
        ("messages of private parties", len(record.private_messages), 500),
        ("phones that renewed their flow", len(record.renewed_phones), 15),
        ("pushed calls", len(record.pushed_call_ids), 30),
        ("of which a later process got again", len(list_late_copies(record)), 0),
        ("softphone calls", record.softphone_call_count, 20),
        ("faults", len(record.faults), 15),
    ]


def check_coverage(record: ClientCallRecord) -> Iterator[str]:
    """The recorder had enough CPU time, and the other checks have observations to judge."""
    if (lag_s := max(call.lag_s for call in record.calls)) > MAX_SEND_LAG_S:
        yield f"invalid run: a call has lag_s={lag_s:.2f}, expected at most {MAX_SEND_LAG_S}"
    for name, count, min_count in count_call_observations(record):
        if count < min_count:
            yield f"the record has {count} {name}, expected at least {min_count}"


CLIENT_CALL_CHECKS: list[ClientCallCheck] = [
    check_calls, check_executions, check_parties, check_privacy, check_exits, check_coverage
]


def generate_client_call_mutations(
    record: ClientCallRecord,
) -> Iterator[tuple[ClientCallCheck, ClientCallRecord]]:
    bye = next(entry for entry in list_covered_transactions(record) if entry.cseq.endswith("BYE"))
    execution = next(entry for entry in record.executions if entry[:2] == bye[:2])
    yield check_calls, append_entry(record, "transactions", bye._replace(status_code=480))
    yield check_executions, append_entry(record, "transactions", bye._replace(reason="no-flow"))
    yield check_executions, append_entry(record, "executions", execution)
    yield check_parties, append_entry(record, "executions", execution._replace(receiver="other"))
    yield check_parties, append_entry(record, "executions", execution._replace(call_id="other"))
    named_message = record.private_messages[0]._replace(asserted_identity="<sip:a@b>")
    yield check_privacy, append_entry(record, "private_messages", named_message)
    pushed = next(item for item in record.transactions if item.call_id in record.pushed_call_ids)
    yield check_calls, append_entry(record, "transactions", pushed._replace(status_code=480))
    first_ring = next(item for item in record.executions if item.call_id == pushed.call_id)
    yield check_executions, append_entry(record, "executions", first_ring)
    yield check_exits, append_entry(record, "exited_nodes", "listener:0")
    yield check_coverage, dataclasses.replace(record, softphone_call_count=0)
