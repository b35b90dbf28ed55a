"""Each check yields the violations of one promise about resumed flows, tokens or listeners."""

import collections
import math
from collections.abc import Callable, Iterator

from promise_audit.checks import (
    MAX_SEND_LAG_S, check_acknowledgements, check_epochs, check_exits, check_integrity,
    check_nonces, overlaps_fault,
)
from promise_audit.client_record import ClientProcess, ClientRecord, StateKind
from promise_audit.record import (
    MAX_DELAY_S, SECOND_ROUTE_S, TIMESTAMP_ERROR_S, UNKNOWN_GATEWAY_PORT, Effect, SentMessage,
)

ClientCheck = Callable[[ClientRecord], Iterator[str]]

MESSAGE_LIFETIME_S = 10
MIN_RETRANSMISSION_TIMEOUT_S = 0.075
# A handshake can meet the failed proxies of two zones, and waits 3 s for each.
MAX_HANDSHAKE_S = 7
# A node that is ready again may still be connecting its trunks.
TRUNK_RECOVERY_S = 5
# Every other response of the product says that the request was not sent.
UNCERTAIN_REASONS = ("timeout", "phone-silent", "504")
RESUMABLE_STATES = (StateKind.LATEST, StateKind.BACKUP)


def is_request(message_id: str) -> bool:
    return not message_id.endswith("/response")


def group_processes(record: ClientRecord) -> dict[str, list[ClientProcess]]:
    processes = collections.defaultdict(list)
    for process in record.processes:
        processes[process.phone].append(process)
    return processes


def list_delivery_times(record: ClientRecord) -> dict[str, list[float]]:
    times = collections.defaultdict(list)
    for delivery in record.deliveries:
        times[delivery.message_id].append(delivery.time)
    return times


def is_process_available(
    record: ClientRecord, process: ClientProcess, message: SentMessage
) -> bool:
    """Return whether it runs, awake and with a flow or a working listener, for the next 5 s."""
    time, end_time = message.time, message.time + MAX_DELAY_S
    if message.gateway_port:  # The core's request must not overtake the first datagram.
        time -= TIMESTAMP_ERROR_S
    needs_handshake = not process.listener_port and not process.first_flow_id
    return (
        process.ready_time + needs_handshake * MAX_HANDSHAKE_S <= time
        and end_time <= process.end_time
        and not any(start <= end_time and time < end for start, end in process.sleeps)
        and not any(
            process.listener_port in fault.ports
            and overlaps_fault(fault, time - TRUNK_RECOVERY_S, end_time)
            for fault in record.faults
        )
    )


def compute_bounded_delays(record: ClientRecord) -> dict[SentMessage, float]:
    """Return the delay of each message that must arrive in 5 s; infinity if it did not arrive."""
    processes, delivery_times = group_processes(record), list_delivery_times(record)
    outages = record.get_faults(Effect.NO_ROUTE)
    gateway_faults = record.get_faults(Effect.GATEWAY_FAILURE)

    def is_held_by_gateway(message: SentMessage) -> bool:
        # P2 needs a core that resends these. This one does not, and does not know which gateway
        # has a response.
        return any(
            overlaps_fault(fault, message.time - TRUNK_RECOVERY_S, message.time + MAX_DELAY_S)
            for fault in gateway_faults
            if message.gateway_port in (*fault.ports, UNKNOWN_GATEWAY_PORT)
        )

    def is_covered(message: SentMessage) -> bool:
        time, own_processes = message.time, processes[message.phone]
        # Only one of two running processes receives. The other can again from its next keepalive.
        is_cloned = any(
            item.state_kind == StateKind.CLONE
            and item.start_time - MAX_DELAY_S <= time <= item.end_time + SECOND_ROUTE_S
            for item in own_processes
        )
        senders = [item for item in own_processes if item.start_time <= time <= item.end_time]
        return (
            time + MAX_DELAY_S < record.revocations.get(message.phone, (math.inf,))[0]
            and not any(overlaps_fault(fault, time, time + MAX_DELAY_S) for fault in outages)
            and bool(senders)
            and all(is_process_available(record, item, message) for item in senders)
            and (message.gateway_port is None or not (is_cloned or is_held_by_gateway(message)))
        )

    return {
        message: min(delivery_times[message.message_id], default=math.inf) - message.time
        for message in record.sent_messages
        if is_covered(message)
    }


def check_delay(record: ClientRecord) -> Iterator[str]:
    """P2, from a resumed process's first message; and P6 for a listener's clients."""
    for message, delay_s in compute_bounded_delays(record).items():
        if delay_s > MAX_DELAY_S:
            yield f"{message} has delay_s={delay_s:.2f}, expected at most {MAX_DELAY_S}"


def check_resumptions(record: ClientRecord) -> Iterator[str]:
    """P2: a process with usable state makes no handshake, unless another uses its flow."""
    processes = group_processes(record)
    for process in record.processes:
        is_exempt = (
            record.revocations.get(process.phone, (math.inf,))[0] < process.end_time
            or any(
                overlaps_fault(fault, process.start_time, process.end_time)
                for fault in record.get_faults(Effect.NO_ROUTE)
            )
            or any(
                other.state_kind == StateKind.CLONE
                and other.start_time < process.end_time
                # Two processes raise the flow's numbers above those of the next few seconds.
                and process.start_time < other.end_time + MAX_DELAY_S
                for other in processes[process.phone]
            )
        )
        is_resumed = process.last_flow_id in ("", process.first_flow_id)
        if process.state_kind in RESUMABLE_STATES and not is_resumed and not is_exempt:
            yield f"{process.phone} handshook in the process from {process.start_time:.2f}"


def check_replays(record: ClientRecord) -> Iterator[str]:
    """P4: a proxy answers a keepalive once, also after the flow was resumed or reloaded."""
    sent_counts = collections.Counter(record.keepalives)
    for keepalive, count in collections.Counter(record.keepalive_replies).items():
        if count > max(sent_counts[keepalive], 1):
            yield f"{keepalive} was sent {sent_counts[keepalive]} times, and answered {count} times"


def check_expiry(record: ClientRecord) -> Iterator[str]:
    """P4: a request expires. Only a failed gateway or listener can hold it for longer."""
    delivery_times = list_delivery_times(record)
    listener_ports = {process.listener_port for process in record.processes}
    faults = [
        fault for fault in record.faults
        if Effect.GATEWAY_FAILURE in fault.effects or listener_ports.intersection(fault.ports)
    ]
    for message in record.sent_messages:
        for time in delivery_times[message.message_id] if is_request(message.message_id) else []:
            held_s = sum(
                max(0, min(fault.end_time, time) - max(fault.start_time, message.time))
                for fault in faults
            )
            if time - message.time - held_s > MESSAGE_LIFETIME_S + TIMESTAMP_ERROR_S:
                yield f"{message} was delivered at {time:.2f}"


def check_refusals(record: ClientRecord) -> Iterator[str]:
    """P5: a response that says "not sent" is true of a request that has one copy."""
    delivered_ids = {item.message_id for item in record.deliveries} - set(record.copied_ids)
    for refusal in record.refusals:
        if refusal.reason not in UNCERTAIN_REASONS and refusal.message_id in delivered_ids:
            yield f"{refusal} was delivered"


def check_process_duplicates(record: ClientRecord) -> Iterator[str]:
    """P5: a process gets a request at most once."""
    for process in record.processes:
        for request_id, count in collections.Counter(process.request_ids).items():
            if count > 1:
                yield f"a process of {process.phone} got request {request_id} {count} times"


def check_core_duplicates(record: ClientRecord) -> Iterator[str]:
    """P5: only a retransmission after a timeout reaches the core twice."""
    delivery_times = list_delivery_times(record)
    for message in record.sent_messages:
        if message.gateway_port is None and is_request(message.message_id):
            for time in delivery_times[message.message_id][1:]:
                if time - message.time < MIN_RETRANSMISSION_TIMEOUT_S:
                    yield f"{message} was delivered again at {time:.3f}"


def check_revocations(record: ClientRecord) -> Iterator[str]:
    """Nothing that is sent after `flow revoke` has succeeded is delivered, whatever is resumed."""
    delivered_ids = {delivery.message_id for delivery in record.deliveries}
    for message in list_revoked_messages(record):
        if message.message_id in delivered_ids:
            yield f"{message} was delivered despite {record.revocations[message.phone]}"


def list_revoked_messages(record: ClientRecord) -> list[SentMessage]:
    return [
        message for message in record.sent_messages
        if message.time > record.revocations.get(message.phone, (0, math.inf))[1]
    ]


def check_store_writes(record: ClientRecord) -> Iterator[str]:
    """P7. A process that ends, or a fault, can interrupt a handshake after its write."""
    flow_count = len({datagram.flow_id for datagram in record.datagrams})
    flow_count += sum(
        not process.listener_port and not process.first_flow_id and not process.last_flow_id
        for process in record.processes
    )
    if record.store_write_count > flow_count + len(record.get_faults(Effect.PROXY_FAILURE)):
        yield f"a store made {record.store_write_count} writes for {flow_count} flows"


def count_observations(record: ClientRecord) -> list[tuple[str, int, int]]:
    """Return the name, count and required count of each kind of observation."""
    kinds = {process.phone: process.kind for process in record.processes}
    delays = compute_bounded_delays(record)
    bounded_counts = collections.Counter(kinds[message.phone] for message in delays)
    state_counts = collections.Counter(process.state_kind for process in record.processes)
    return [
        ("messages", len(record.sent_messages), 10_000),
        ("messages with a bound", bounded_counts.total(), 300),
        *((f"of which {kind}", count, 0) for kind, count in sorted(bounded_counts.items())),
        *((f"starts with state {kind}", state_counts[kind], 1) for kind in StateKind),
        ("sleeps", sum(len(process.sleeps) for process in record.processes), 10),
        ("faults", len(record.faults), 15),
        ("datagrams", len(record.datagrams), len(record.deliveries)),
        ("keepalive replies", len(record.keepalive_replies), 500),
        ("replays", record.replay_count, 2000),
        ("acknowledgements", len(record.acknowledged_message_ids), 500),
        ("requests that the core sent twice", len(record.copied_ids), 200),
        ("refusals", len(record.refusals), 100),
        ("messages of revoked phones", len(list_revoked_messages(record)), 50),
    ]


def check_coverage(record: ClientRecord) -> Iterator[str]:
    """The recorder had enough CPU time, and the other checks have observations to judge."""
    if record.max_send_lag_s > MAX_SEND_LAG_S:
        yield f"invalid run: max_send_lag_s={record.max_send_lag_s:.1f} exceeds {MAX_SEND_LAG_S}"
    for name, count, min_count in count_observations(record):
        if count < min_count:
            yield f"the record has {count} {name}, expected at least {min_count}"


CLIENT_CHECKS: list[ClientCheck] = [
    check_delay, check_resumptions, check_nonces, check_epochs, check_integrity, check_replays,
    check_expiry, check_acknowledgements, check_refusals, check_process_duplicates,
    check_core_duplicates, check_store_writes, check_revocations, check_exits, check_coverage,
]
