"""Edits of a passing network record, each of which one check must report."""

import dataclasses
from collections.abc import Iterator

from promise_audit import network_checks as checks
from promise_audit.call_checks import check_handshakes, check_parties
from promise_audit.call_record import CARRIER_URI, INITIAL_CSEQ, Outcome, Transaction
from promise_audit.checks import check_exits
from promise_audit.mutations import append_entry
from promise_audit.network_record import NetworkRecord, Packet
from promise_audit.record import MAX_DELAY_S

Mutations = Iterator[tuple[checks.NetworkCheck, NetworkRecord]]


def generate_network_mutations(record: NetworkRecord) -> Mutations:
    yield from _mutate_calls(record)
    yield from _mutate_packets(record)
    received_ids = list(set(record.core_received_ids) - {record.acknowledged_ids[-1]})
    yield checks.check_acknowledgements, dataclasses.replace(record, core_received_ids=received_ids)
    yield check_handshakes, dataclasses.replace(record, extra_handshake_count=1)
    yield check_exits, append_entry(record, "exited_nodes", "core:0")
    late_call = record.calls[0]._replace(lag_s=0.3)
    yield checks.check_network_coverage, append_entry(record, "calls", late_call)
    yield checks.check_network_coverage, dataclasses.replace(record, acknowledged_ids=[])


def _mutate_calls(record: NetworkRecord) -> Mutations:
    # The first call after the recovery shows that the exemptions end there.
    call = next(
        call
        for call in record.calls
        if call.start_time >= record.faults[-1].start_time + checks.RECOVERY_S
        and (call.callee, call.outcome) == (CARRIER_URI, Outcome.ANSWERED)
        and not checks.overlaps_gap(record, call, call.start_time, call.start_time + MAX_DELAY_S)
    )
    failure = Transaction(call.call_id, INITIAL_CSEQ, call.start_time, call.start_time, 503, 200)
    for check, transaction in (
        (checks.check_calls, failure),
        (checks.check_calls, failure._replace(cseq="4 BYE", status_code=None)),
        (checks.check_refusals, failure._replace(reason="no-core")),
    ):
        yield check, append_entry(record, "transactions", transaction)
    ringings = [entry for entry in record.ringings if entry.call_id != call.call_id]
    yield checks.check_ring_delay, dataclasses.replace(record, ringings=ringings)

    execution = next(entry for entry in record.executions if entry.call_id == call.call_id)
    phone = min(record.links.keys() - set(record.released_phones))
    for check, receiver in (
        (checks.check_carrier_executions, CARRIER_URI),
        (checks.check_phone_executions, phone),
        (check_parties, phone),
    ):
        yield check, append_entry(record, "executions", execution._replace(receiver=receiver))


def _mutate_packets(record: NetworkRecord) -> Mutations:
    uri = min(set(record.idle_phones) - set(record.released_phones))
    link = record.links[uri]
    keepalive = Packet(link.packets[-1].time + 300, "proxy", False, False, 72, "", False)
    notice = keepalive._replace(is_downlink=True, size=200)
    for check, packets in (
        (checks.check_control_rate, [keepalive] * 13),
        (checks.check_control_rate, [keepalive._replace(size=checks.MTU_PROBE_SIZE)] * 13),
        (checks.check_control_rate, [  # Four in each interval.
            keepalive._replace(time=keepalive.time + 7.5 * index) for index in range(28)
        ]),
        (checks.check_notice_count, [notice] * (10 * len(record.faults) + 1)),
        (checks.check_notice_count, [  # The fragment explains only the last notice.
            *[notice._replace(size=checks.LOSS_NOTICE_SIZE)] * (10 * len(record.faults) + 2),
            notice._replace(size=checks.MIN_FULL_FRAGMENT_SIZE),
        ]),
    ):
        mutated_link = dataclasses.replace(link, packets=link.packets + packets)
        yield check, dataclasses.replace(record, links={**record.links, uri: mutated_link})
