"""Edits of a passing record of clients, each of which one check must report."""

import dataclasses
from collections.abc import Iterator

from promise_audit import checks, client_checks
from promise_audit.client_record import ClientRecord, StateKind
from promise_audit.mutations import append_entry
from promise_audit.record import Refusal


def generate_client_mutations(
    record: ClientRecord,
) -> Iterator[tuple[client_checks.ClientCheck, ClientRecord]]:
    bounded_messages = client_checks.compute_bounded_delays(record)
    for is_uplink in (False, True):
        message = next(
            item for item in reversed(bounded_messages)
            if (item.gateway_port is None) == is_uplink
            and client_checks.is_request(item.message_id)
        )
        deliveries = [item for item in record.deliveries if item.message_id != message.message_id]
        yield client_checks.check_delay, dataclasses.replace(record, deliveries=deliveries)

    delivery = next(item for item in record.deliveries if item.message_id == message.message_id)
    revoked_id = client_checks.list_revoked_messages(record)[0].message_id
    process = dataclasses.replace(
        record.processes[0], phone="sip:other", state_kind=StateKind.BACKUP, end_time=0
    )
    datagram = next(item for item in record.datagrams if item.is_downlink)
    sent_count = record.keepalives.count(record.keepalive_replies[-1])
    replies = record.keepalive_replies + record.keepalive_replies[-1:] * max(sent_count, 1)
    yield client_checks.check_replays, dataclasses.replace(record, keepalive_replies=replies)
    entries: list[tuple[client_checks.ClientCheck, str, object]] = [
        (checks.check_integrity, "deliveries", delivery._replace(phone="sip:other")),
        (client_checks.check_expiry, "deliveries", delivery._replace(time=message.time + 1000)),
        (client_checks.check_core_duplicates, "deliveries", delivery._replace(time=message.time)),
        (client_checks.check_revocations, "deliveries", delivery._replace(message_id=revoked_id)),
        (client_checks.check_refusals, "refusals", Refusal(message.message_id, "no-flow")),
        (checks.check_acknowledgements, "acknowledged_message_ids", "unsent"),
        (checks.check_nonces, "datagrams", datagram._replace(tag="different")),
        (checks.check_epochs, "datagrams", datagram._replace(source_port=1)),
        (checks.check_exits, "exited_nodes", "proxy:0"),
        (
            client_checks.check_resumptions, "processes",
            dataclasses.replace(process, first_flow_id="00", last_flow_id="01"),
        ),
        (
            client_checks.check_process_duplicates, "processes",
            dataclasses.replace(process, request_ids=["1", "1"]),
        ),
    ]
    for check, field_name, entry in entries:
        yield check, append_entry(record, field_name, entry)
    count = record.store_write_count + len(record.processes)
    yield client_checks.check_store_writes, dataclasses.replace(record, store_write_count=count)
    yield client_checks.check_coverage, dataclasses.replace(record, max_send_lag_s=2)
    yield client_checks.check_coverage, dataclasses.replace(record, keepalive_replies=[])
