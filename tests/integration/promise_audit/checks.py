"""Each check yields the violations of one promise in a record."""

import base64
import collections
import math
import re
from collections.abc import Callable, Iterator

from promise_audit.record import (
    MAX_DELAY_S, TIMESTAMP_ERROR_S, UNKNOWN_GATEWAY_PORT, Effect, Fault, FaultRecord, ProbeKind,
    Record, SentMessage,
)

Check = Callable[[Record], Iterator[str]]

MAX_RECORD_SIZE = 255
# A record, its digest update and the framing of the write-ahead log.
MAX_LOG_BYTES_PER_FLOW = 384
MAX_AMPLIFICATION = 3
# After this long (timer T1), an agent repeats a request, which the record shows as a duplicate.
MAX_SEND_LAG_S = 0.5
# Proxies keep sending to a paused gateway for at least this long.
MIN_TRUNK_TIMEOUT_S = 2


def overlaps_fault(fault: Fault, start_time: float, end_time: float) -> bool:
    return start_time <= fault.end_time and fault.start_time <= end_time


def is_held_by_failed_gateway(message: SentMessage, fault: Fault) -> bool:
    if message.gateway_port == UNKNOWN_GATEWAY_PORT:  # It has just delivered the request.
        return abs(message.time - fault.start_time) <= TIMESTAMP_ERROR_S
    return message.gateway_port in fault.ports and fault.affects_send(message.time)


def compute_bounded_delays(record: Record) -> dict[SentMessage, float]:
    """Return the delay of each message to which P2 applies; infinity if it was not delivered."""
    outages = record.get_faults(Effect.NO_ROUTE)
    gateway_failures = record.get_faults(Effect.GATEWAY_FAILURE)

    def is_exempt(message: SentMessage) -> bool:
        return any(fault.affects_send(message.time) for fault in outages) or any(
            is_held_by_failed_gateway(message, fault) for fault in gateway_failures
        )

    delivery_times = {entry.message_id: entry.time for entry in reversed(record.deliveries)}
    return {
        message: delivery_times.get(message.message_id, math.inf) - message.time
        for message in record.sent_messages
        if not is_exempt(message)
    }


def count_acceptances(record: Record) -> collections.Counter[int]:
    numbers = (reply.accepted_number for reply in record.probe_replies)
    return collections.Counter(number for number in numbers if number is not None)


def check_replication(record: Record) -> Iterator[str]:
    """P1: two stores' files have the record when the grant arrives."""
    disk_losses = record.get_faults(Effect.DISK_LOSS)
    for entry in record.handshakes:
        has_lost_disk = any(
            overlaps_fault(fault, entry.start_time, entry.end_time) for fault in disk_losses
        )
        min_count = 1 if has_lost_disk else 2
        if entry.flow_id and entry.replica_count < min_count:
            yield f"{entry} has too few replicas, expected at least {min_count}"


def check_quorum(record: Record) -> Iterator[str]:
    """P1: no flow is granted while two stores are paused."""
    for fault in record.get_faults(Effect.NO_QUORUM):
        for entry in record.handshakes:
            is_inside = fault.start_time < entry.start_time and entry.end_time < fault.end_time
            if entry.flow_id and is_inside:
                yield f"{entry} was granted during {fault}"


def check_record_size(record: Record) -> Iterator[str]:
    """P1."""
    for size in record.record_sizes:
        if size > MAX_RECORD_SIZE:
            yield f"a record has {size} bytes, expected at most {MAX_RECORD_SIZE}"


def check_durability(record: Record) -> Iterator[str]:
    """P1, I12: every granted flow works after all faults."""
    surviving_flow_ids = set(record.surviving_flow_ids)
    for handshake in record.handshakes:
        if handshake.flow_id and handshake.flow_id not in surviving_flow_ids:
            yield f"{handshake} gets no reply after the last restart"


def check_delay(record: Record) -> Iterator[str]:
    """P2, I9, and the established flows of P6."""
    for message, delay_s in compute_bounded_delays(record).items():
        if delay_s > MAX_DELAY_S:
            yield f"{message} has delay_s={delay_s:.2f}, expected at most {MAX_DELAY_S}"


def check_flow_count(record: Record) -> Iterator[str]:
    """P2: no phone handshakes again."""
    probe_flow_ids = {handshake.flow_id for handshake in record.handshakes}
    flow_count = len({datagram.flow_id for datagram in record.datagrams} - probe_flow_ids)
    if flow_count != len(record.phones):
        yield f"phones used {flow_count} flows, expected {len(record.phones)}"


def check_nonces(record: Record) -> Iterator[str]:
    """P3, I2. Direction, flow ID and epoch select the key, and the sequence number the nonce."""
    tags: dict[tuple[bool, str, str, int], str] = {}
    for datagram in record.datagrams:
        key = datagram.is_downlink, datagram.flow_id, datagram.epoch, datagram.sequence_number
        if tags.setdefault(key, datagram.tag) != datagram.tag:
            yield f"{datagram} reuses a key and nonce"


def check_epochs(record: Record) -> Iterator[str]:
    """I1: an epoch comes from one port, and does not outlive a restart."""
    times = collections.defaultdict(list)
    for datagram in record.datagrams:
        if datagram.is_downlink:
            times[datagram.epoch, datagram.source_port].append(datagram.time)
    ports: dict[str, int] = {}
    for (epoch, port), epoch_times in times.items():
        if ports.setdefault(epoch, port) != port:
            yield f"epoch {epoch} came from ports {ports[epoch]} and {port}"
        for fault in record.get_faults(Effect.NEW_EPOCH):
            is_used_after = max(epoch_times) > fault.end_time + TIMESTAMP_ERROR_S
            if port in fault.ports and min(epoch_times) < fault.start_time and is_used_after:
                yield f"epoch {epoch} outlived {fault}"


def check_proxy_fencing(record: Record) -> Iterator[str]:
    """A proxy accepts no datagram that was queued during a long pause."""
    acceptance_counts = count_acceptances(record)
    for fault in record.get_faults(Effect.FENCING):
        for probe in record.probes:
            if (
                probe.kind == ProbeKind.ORIGINAL
                and probe.proxy_port in fault.ports
                and fault.start_time + TIMESTAMP_ERROR_S < probe.time < fault.end_time
                and acceptance_counts[probe.number]
            ):
                yield f"{probe} was accepted after {fault}"


def check_gateway_fencing(record: Record) -> Iterator[str]:
    """I8: after a long pause, a gateway does not repeat the messages queued on its trunks."""
    delivery_counts = collections.Counter(delivery.message_id for delivery in record.deliveries)
    for fault in record.get_faults(Effect.FENCING):
        for message in record.sent_messages:
            is_queued = TIMESTAMP_ERROR_S < message.time - fault.start_time < MIN_TRUNK_TIMEOUT_S
            if is_queued and delivery_counts[message.message_id] > 1:
                yield f"{message} was delivered again after {fault}"


def check_integrity(record: Record) -> Iterator[str]:
    """P4: a delivered message was sent, with that content, by or to that phone."""
    sent = {(entry.message_id, entry.phone, entry.digest) for entry in record.sent_messages}
    for delivery in record.deliveries:
        if (delivery.message_id, delivery.phone, delivery.digest) not in sent:
            yield f"{delivery} was not sent"


def check_forgeries(record: Record) -> Iterator[str]:
    """P4: a proxy accepts only keepalives that were sent unaltered."""
    sent_numbers = {probe.number for probe in record.probes if probe.kind == ProbeKind.ORIGINAL}
    for number in count_acceptances(record).keys() - sent_numbers:
        yield f"altered keepalive {number} was accepted"


def check_replays(record: Record) -> Iterator[str]:
    """P4, I3, I4, I5."""
    for number, count in count_acceptances(record).items():
        if count > 1:
            yield f"keepalive {number} was accepted {count} times"


def check_acknowledgements(record: Record) -> Iterator[str]:
    """P5."""
    delivered_ids = {delivery.message_id for delivery in record.deliveries}
    for message_id in set(record.acknowledged_message_ids) - delivered_ids:
        yield f"message {message_id} was acknowledged, but not delivered"


def check_refusals(record: Record) -> Iterator[str]:
    """A request that a gateway has reported as not sent is never delivered."""
    delivered_ids = {delivery.message_id for delivery in record.deliveries}
    for refusal in record.refusals:
        if refusal.reason != "timeout" and refusal.message_id in delivered_ids:
            yield f"{refusal} was delivered"


def check_duplicates(record: Record) -> Iterator[str]:
    """I6, I8: only a gateway's failure duplicates a message, once, and only towards the core."""
    delivery_counts = collections.Counter(delivery.message_id for delivery in record.deliveries)
    failures = record.get_faults(Effect.GATEWAY_FAILURE)
    for message in record.sent_messages:
        may_repeat = message.gateway_port is None and any(
            fault.affects_send(message.time) for fault in failures
        )
        if (count := delivery_counts[message.message_id]) > 1 + may_repeat:
            yield f"{message} was delivered {count} times"


def check_retry_hints(record: Record) -> Iterator[str]:
    """P6: each connection of a flood is admitted, or refused with a hint."""
    for verdict in record.flood_verdicts:
        if not verdict.is_admitted and verdict.retry_after_ms == 0:
            yield f"{verdict} has no retry hint"


def check_store_writes(record: Record) -> Iterator[str]:
    """P7: during traffic, closes and takeovers, a store writes only for handshakes."""
    for growth in record.store_growths:
        flow_count = sum(
            entry.start_time < growth.end_time and growth.start_time < entry.end_time
            for entry in record.handshakes
            if entry.flow_id
        )
        # A fault can interrupt a handshake between its write and its grant.
        flow_count += sum(
            overlaps_fault(fault, growth.start_time, growth.end_time) for fault in record.faults
        )
        if max(growth.write_count, growth.byte_count / MAX_LOG_BYTES_PER_FLOW) > flow_count:
            yield f"{growth} exceeds flow_count={flow_count}"


def check_amplification(record: Record) -> Iterator[str]:
    """I7. Probes answer no challenge, so their addresses are never validated."""
    max_size = MAX_AMPLIFICATION * min(probe.size for probe in record.probes)
    for reply in record.probe_replies:
        if reply.size > max_size:
            yield f"{reply} exceeds max_size={max_size}"
    if len(record.probe_replies) > len(record.probes):
        yield f"{len(record.probes)} probes got {len(record.probe_replies)} replies"


def check_routing_headers(record: Record) -> Iterator[str]:
    """I10: no header has a proxy's port, or a flow ID or epoch in hexadecimal or base64."""
    text = "\n".join(delivery.routing_headers for delivery in record.deliveries)
    words = set(re.findall(r"[\w-]{16,}", text))
    decoded_words = (base64.urlsafe_b64decode(word + "A" * (-len(word) % 4)) for word in words)
    searched_text = " ".join([*words, *(word.hex() for word in decoded_words)])
    downlink = [datagram for datagram in record.datagrams if datagram.is_downlink]
    identifiers = {value for entry in downlink for value in (entry.flow_id, entry.epoch)}
    for identifier in identifiers - {handshake.flow_id for handshake in record.handshakes}:
        if identifier in searched_text:
            yield f"a header contains the flow ID or epoch {identifier}"
    named_ports = set(map(int, re.findall(r":(\d+)\b(?![\w-]*@)", text)))
    for port in named_ports & {datagram.source_port for datagram in downlink}:
        yield f"a header contains the proxy port {port}"


def check_catch_up(record: Record) -> Iterator[str]:
    """I11."""
    for catch_up in record.catch_ups:
        if catch_up.was_ready_without_peers or catch_up.missing_record_count:
            yield f"{catch_up} was ready before it had caught up"


def check_exits(record: FaultRecord) -> Iterator[str]:
    yield from (f"{name} exited without a signal from the audit" for name in record.exited_nodes)


def check_coverage(record: Record) -> Iterator[str]:
    """The recorder had enough CPU time, and the other checks have observations to judge."""
    if record.max_send_lag_s > MAX_SEND_LAG_S:
        yield f"invalid run: max_send_lag_s={record.max_send_lag_s:.1f} exceeds {MAX_SEND_LAG_S}"
    probe_counts = collections.Counter(probe.kind for probe in record.probes)
    delays = compute_bounded_delays(record)
    idle_phones = set(record.idle_phones)
    for name, count, min_count in (
        ("messages to which P2 applies", len(delays), 20_000),
        ("such messages of idle phones", sum(entry.phone in idle_phones for entry in delays), 1000),
        ("acknowledgements", len(record.acknowledged_message_ids), 1000),
        ("datagrams", len(record.datagrams), 2 * len(record.deliveries)),
        ("grants", sum(bool(entry.flow_id) for entry in record.handshakes), 100),
        ("record sizes", len(record.record_sizes), 20),
        ("flood refusals", sum(not entry.is_admitted for entry in record.flood_verdicts), 1),
        ("accepted keepalives", len(count_acceptances(record)), 500),
        ("replayed keepalives", probe_counts[ProbeKind.REPLAYED], 1000),
        ("altered keepalives", probe_counts[ProbeKind.ALTERED], 300),
    ):
        if count < min_count:
            yield f"the record has {count} {name}, expected at least {min_count}"


CHECKS: list[Check] = [
    check_replication, check_quorum, check_record_size, check_durability, check_delay,
    check_flow_count, check_nonces, check_epochs, check_proxy_fencing, check_gateway_fencing,
    check_integrity, check_forgeries, check_replays, check_acknowledgements, check_duplicates,
    check_retry_hints, check_store_writes, check_amplification, check_routing_headers,
    check_refusals, check_catch_up, check_exits, check_coverage,
]
