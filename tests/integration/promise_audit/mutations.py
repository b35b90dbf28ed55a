"""Edits of a passing record, each of which one check must report."""

import base64
import copy
import dataclasses
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

from promise_audit import checks
from promise_audit.record import (
    MAX_DELAY_S, CatchUp, Effect, FaultRecord, ProbeKind, ProbeReply, Record, Refusal, SentMessage,
    Verdict,
)

Mutations = Iterator[tuple[checks.Check, Record]]
RecordType = TypeVar("RecordType", bound=FaultRecord)


def assert_checks_pass_and_can_fail(
    record: RecordType,
    record_checks: Sequence[Callable[[RecordType], Iterator[str]]],
    mutations: Iterable[tuple[Callable[[RecordType], Iterator[str]], RecordType]],
) -> None:
    failures = [
        "\n  ".join([f"{check.__name__}: {len(violations)} violations", *violations[:5]])
        for check in record_checks
        if (violations := list(check(record)))
    ]
    assert not failures, "\n".join(failures)

    mutations = list(mutations)
    assert {check for check, _ in mutations} == set(record_checks)
    for index, (check, mutated_record) in enumerate(mutations):
        assert any(check(mutated_record)), f"{check.__name__} accepts mutation {index}"
    print(f"{len(record_checks)} checks passed, and rejected {len(mutations)} mutated records")


def generate_mutations(record: Record) -> Mutations:
    yield from _mutate_stores(record)
    yield from _mutate_messages(record)
    yield from _mutate_datagrams(record)
    yield checks.check_retry_hints, append_entry(record, "flood_verdicts", Verdict(False, 0))
    yield checks.check_exits, append_entry(record, "exited_nodes", "proxy:0")
    yield checks.check_coverage, dataclasses.replace(record, max_send_lag_s=2)
    yield checks.check_coverage, dataclasses.replace(record, datagrams=record.datagrams[:1000])


def append_entry(record: RecordType, field_name: str, entry: object) -> RecordType:
    mutated_record = copy.copy(record)
    setattr(mutated_record, field_name, [*getattr(record, field_name), entry])
    return mutated_record


def _mutate_stores(record: Record) -> Mutations:
    grant = next(handshake for handshake in record.handshakes if handshake.flow_id)
    outage_time = record.get_faults(Effect.NO_QUORUM)[0].start_time + 1
    for check, handshake in (
        (checks.check_replication, grant._replace(replica_count=1)),
        (checks.check_quorum, grant._replace(start_time=outage_time, end_time=outage_time)),
        (checks.check_durability, grant._replace(flow_id="00" * 16)),
    ):
        yield check, append_entry(record, "handshakes", handshake)
    yield checks.check_record_size, append_entry(record, "record_sizes", 256)

    growth = record.store_growths[0]
    for excess in (
        growth._replace(write_count=growth.write_count + len(record.phones)),
        growth._replace(byte_count=3 * growth.byte_count),
    ):
        yield checks.check_store_writes, append_entry(record, "store_growths", excess)
    for catch_up in (CatchUp("store:0", True, 0), CatchUp("store:0", False, 1)):
        yield checks.check_catch_up, append_entry(record, "catch_ups", catch_up)


def _mutate_messages(record: Record) -> Mutations:
    message_id = record.acknowledged_message_ids[0]
    (delivery,) = (entry for entry in record.deliveries if entry.message_id == message_id)
    other_deliveries = [entry for entry in record.deliveries if entry is not delivery]
    undelivered = dataclasses.replace(record, deliveries=other_deliveries)
    yield checks.check_acknowledgements, undelivered
    yield checks.check_delay, undelivered
    late_delivery = delivery._replace(time=delivery.time + MAX_DELAY_S)
    yield checks.check_delay, append_entry(undelivered, "deliveries", late_delivery)
    yield checks.check_refusals, append_entry(record, "refusals", Refusal(message_id, "no-trunk"))
    # Nothing is exempt once the proxies are back with their address hints.
    ready_time = record.get_faults(Effect.NO_ROUTE)[0].end_time + 0.001
    lost_message = SentMessage(ready_time, "lost", record.idle_phones[0], "", gateway_port=1)
    yield checks.check_delay, append_entry(record, "sent_messages", lost_message)

    datagram = next(datagram for datagram in record.datagrams if datagram.is_downlink)
    token = base64.urlsafe_b64encode(b"\1" + bytes.fromhex(datagram.flow_id)).decode()
    via = f"Via: SIP/2.0/UDP 127.0.0.1:{datagram.source_port}"
    pause_time = record.get_faults(Effect.FENCING)[-1].start_time
    queued_id = next(sent.message_id for sent in record.sent_messages
                     if sent.time > pause_time + 1 and sent.gateway_port is None)
    for check, extra_delivery in (
        (checks.check_gateway_fencing, delivery._replace(message_id=queued_id)),
        (checks.check_duplicates, delivery),
        (checks.check_integrity, delivery._replace(digest="altered")),
        (checks.check_integrity, delivery._replace(phone=record.phones[0])),
        (checks.check_integrity, delivery._replace(message_id="unsent")),
        (checks.check_routing_headers, delivery._replace(routing_headers=f"Path: <sip:{token}@a>")),
        (checks.check_routing_headers, delivery._replace(routing_headers=via)),
    ):
        yield check, append_entry(record, "deliveries", extra_delivery)


def _mutate_datagrams(record: Record) -> Mutations:
    restart = record.get_faults(Effect.NEW_EPOCH)[0]
    datagram = next(entry for entry in record.datagrams if entry.source_port in restart.ports)
    for check, extra_datagram in (
        (checks.check_nonces, datagram._replace(tag="different")),
        (checks.check_epochs, datagram._replace(source_port=1)),
        (checks.check_epochs, datagram._replace(time=restart.end_time + 1)),
        (checks.check_flow_count, datagram._replace(flow_id="00" * 16)),
    ):
        yield check, append_entry(record, "datagrams", extra_datagram)

    pause = record.get_faults(Effect.FENCING)[0]
    queued_probe = next(
        probe
        for probe in record.probes
        if probe.kind == ProbeKind.ORIGINAL
        and probe.proxy_port in pause.ports
        and probe.time > pause.start_time + 1
    )
    altered_probe = next(probe for probe in record.probes if probe.kind == ProbeKind.ALTERED)
    reply = next(reply for reply in record.probe_replies if reply.accepted_number is not None)
    for check, extra_reply in (
        (checks.check_replays, reply),
        (checks.check_forgeries, reply._replace(accepted_number=altered_probe.number)),
        (checks.check_proxy_fencing, reply._replace(accepted_number=queued_probe.number)),
        (checks.check_amplification, ProbeReply(None, 3 * altered_probe.size + 1)),
    ):
        yield check, append_entry(record, "probe_replies", extra_reply)
