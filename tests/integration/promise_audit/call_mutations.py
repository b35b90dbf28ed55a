"""Edits of a passing record of calls, each of which one check must report."""

import dataclasses
from collections.abc import Iterator

from promise_audit import call_checks, checks
from promise_audit.call_record import CARRIER_URI, CallRecord
from promise_audit.mutations import append_entry
from promise_audit.record import Effect


def generate_call_mutations(
    record: CallRecord,
) -> Iterator[tuple[call_checks.CallCheck, CallRecord]]:
    bye = next(entry for entry in record.transactions if entry.cseq.endswith("BYE"))
    for check, effect, status_code in (
        (call_checks.check_responses, Effect.SILENT_GATEWAY, 480),
        (call_checks.check_responses, Effect.CORE_FAILURE, 480),
        (call_checks.check_final_responses, Effect.NO_ROUTE, None),
    ):
        end_time = record.get_faults(effect)[0].end_time
        failure = bye._replace(start_time=end_time, end_time=end_time, status_code=status_code)
        yield check, append_entry(record, "transactions", failure)
    late_ack = bye._replace(cseq="3 ACK", end_time=bye.end_time + call_checks.MAX_ANSWER_DELAY_S)
    yield call_checks.check_answer_delay, append_entry(record, "transactions", late_ack)

    ringing, *other_ringings = record.ringings
    late_ringing = ringing._replace(start_time=ringing.start_time + call_checks.MAX_RING_DELAY_S)
    for ringings in (other_ringings, [late_ringing, *other_ringings]):
        yield call_checks.check_ring_delay, dataclasses.replace(record, ringings=ringings)
    end_times = dict(record.ringing_end_times)
    del end_times[ringing.call_id]
    yield call_checks.check_ringing_ends, dataclasses.replace(record, ringing_end_times=end_times)

    execution = record.executions[0]
    carrier_bye = next(
        item for item in record.executions if (item.receiver, item.cseq) == (CARRIER_URI, bye.cseq)
    )
    for check, extra_execution in (
        (call_checks.check_executions, execution),
        (call_checks.check_executions, carrier_bye),
        (call_checks.check_parties, execution._replace(asserted_identity=execution.receiver)),
        (call_checks.check_parties, execution._replace(cseq="4 BYE", receiver="other")),
    ):
        yield check, append_entry(record, "executions", extra_execution)

    yield call_checks.check_handshakes, dataclasses.replace(record, extra_handshake_count=1)
    yield checks.check_exits, append_entry(record, "exited_nodes", "core:0")
    late_call = record.calls[0]._replace(lag_s=0.3)
    yield call_checks.check_call_coverage, append_entry(record, "calls", late_call)
    yield call_checks.check_call_coverage, dataclasses.replace(record, ringings=[ringing])
