"""Each check yields the violations of one promise about cut links, radio gaps or congestion."""

import bisect
import collections
import itertools
import math
from collections.abc import Callable, Iterator

from promise_audit.call_checks import (
    MAX_SEND_LAG_S, check_handshakes, check_parties, compute_ring_delays,
)
from promise_audit.call_record import (
    CARRIER_URI, INITIAL_CSEQ, Call, Execution, Outcome, Transaction,
)
from promise_audit.checks import check_exits
from promise_audit.network_record import (
    MTU_PROBE_SIZE, AccessChange, AccessRecord, NetworkRecord,
)
from promise_audit.record import KEEPALIVE_INTERVAL_S, MAX_DELAY_S, Effect
from promise_audit.route_checks import (
    check_second_route, check_surviving_routes, check_third_route, compute_longest_shortage,
    compute_route_history, count_routes, get_expected_route_count, list_proxy_outages,
)

NetworkCheck = Callable[[NetworkRecord], Iterator[str]]

# A call that is placed this long after a link or a gateway has fallen silent must succeed.
RECOVERY_S = 5
SILENT_FAULTS = (Effect.ZONE_CUT, Effect.LINK_CUT, Effect.SILENT_GATEWAY)
# Every other Sigedge-Reason says that the request was not sent.
UNCERTAIN_REASONS = ("", "timeout", "phone-silent")

# P8, and the constants that docs/guarantees.md states for each real change.
CONTROL_PACKETS_PER_INTERVAL = 3.5
CONTROL_BURST = 10
NEW_FLOW_CREDIT = 16
ROUTE_LIST_CREDIT = 2
NEW_EPOCH_CREDIT = 3
CHALLENGE_CREDIT = 3
CONNECTION_CREDIT = 3
ROUTE_COUNT = 3
ACCESS_CHANGE_CREDITS = {
    AccessChange.REBINDING: ROUTE_COUNT * CHALLENGE_CREDIT,
    AccessChange.NETWORK: NEW_FLOW_CREDIT,
    AccessChange.TRANSPORT: ROUTE_COUNT * (CHALLENGE_CREDIT + CONNECTION_CREDIT),
}
MAX_NOTICES_PER_CAUSE = 5
# Datagram sizes that follow from the frames of docs/protocol.md.
UPLINK_ACK_SIZE = 80
MIN_SIP_FRAGMENT_SIZE = 200  # Of a message's only fragment.
MIN_FULL_FRAGMENT_SIZE = 1186
MAX_NOTICE_SIZE = 300
LOSS_NOTICE_SIZE = 64
MAX_REPLY_DELAY_S = 0.5


def overlaps_recovery(
    record: NetworkRecord, start_time: float, end_time: float, *effects: Effect
) -> bool:
    return any(
        start_time < fault.start_time + RECOVERY_S and fault.start_time <= end_time
        for fault in record.get_faults(*effects)
    )


def is_party_rebound(record: NetworkRecord, call: Call, start_time: float, end_time: float) -> bool:
    """P2: a rebound phone is unreachable until it sends, at the latest with its next keepalive."""
    return any(
        change == AccessChange.REBINDING
        and start_time < time + KEEPALIVE_INTERVAL_S
        and time <= end_time
        and not any(
            time < packet.time < start_time and not (packet.is_downlink or packet.is_dropped)
            for packet in record.links[uri].packets
        )
        for uri in {call.caller, call.callee} - {CARRIER_URI}
        for time, change in record.links[uri].changes
    )


def is_callee_without_route(record: NetworkRecord, call: Call) -> bool:
    """P2: a phone that lacked its third route can lose both others, until its next keepalive."""
    if call.callee == CARRIER_URI:
        return False
    history = compute_route_history(record, record.links[call.callee])
    return any(
        len(before.routes) == 2 and before.routes <= loss.failed_proxies and not loss.routes
        and loss.time <= call.start_time < min(after.time, loss.time + KEEPALIVE_INTERVAL_S)
        for before, loss, after in zip(history, history[1:], history[2:])
    )


def overlaps_gap(record: NetworkRecord, call: Call, start_time: float, end_time: float) -> bool:
    return any(
        start_time < gap_end and gap_start <= end_time
        for uri in {call.caller, call.callee} - {CARRIER_URI}
        for gap_start, gap_end in record.links[uri].gaps
    )


def list_unexcused_failures(record: NetworkRecord) -> list[Transaction]:
    calls = {call.call_id: call for call in record.calls}

    def is_exempt(entry: Transaction) -> bool:
        call = calls[entry.call_id]
        if is_party_rebound(record, call, entry.start_time, entry.end_time):
            return True
        if not entry.cseq.startswith("1 "):  # The call is established.
            # A transaction in progress on a core node fails with that node or its zone.
            return overlaps_recovery(
                record, entry.start_time, entry.end_time, Effect.ZONE_CUT, Effect.CORE_FAILURE
            )
        if is_callee_without_route(record, call):
            return True
        interval = call.start_time, entry.end_time
        return overlaps_recovery(record, *interval, *SILENT_FAULTS) or overlaps_gap(
            record, call, *interval
        )

    return [entry for entry in list_failures(record) if not is_exempt(entry)]


def list_failures(record: NetworkRecord) -> list[Transaction]:
    return [item for item in record.transactions if item.status_code != item.expected_status_code]


def list_repeated_executions(record: NetworkRecord) -> list[Execution]:
    first = {(entry.call_id, entry.cseq): entry for entry in reversed(record.executions)}
    return [entry for entry in record.executions if first[entry.call_id, entry.cseq] is not entry]


def list_control_times(link: AccessRecord) -> list[float]:
    """Return when the phone sent a packet that P8 counts."""
    times = [connection.start_time for connection in link.connections]
    previous_sizes: dict[str, int] = collections.defaultdict(int)
    for packet in link.packets:
        size = packet.size
        if packet.is_downlink:
            continue
        # The last fragment of a message can have any size.
        is_fragment = previous_sizes[packet.proxy_ip] >= MIN_FULL_FRAGMENT_SIZE
        is_fragment &= size > UPLINK_ACK_SIZE
        is_fragment |= size >= MIN_SIP_FRAGMENT_SIZE
        # A full fragment has the size of an MTU probe, but not its traffic class.
        previous_sizes[packet.proxy_ip] = size if packet.is_ordinary else 0
        if not packet.is_ordinary or not (is_fragment or size == UPLINK_ACK_SIZE):
            times.append(packet.time)
    return sorted(times)


def list_credits(record: NetworkRecord, link: AccessRecord) -> list[tuple[float, int]]:
    """Return the time and constant of each change that the audit has caused. Loss adds none."""
    credits = [(link.packets[0].time, NEW_FLOW_CREDIT)]
    uplink_packets = [packet for packet in link.packets if not packet.is_downlink]
    # An idle phone changes its transport only once it has a reason to probe.
    path_packets = [packet for packet in uplink_packets if packet.size != MTU_PROBE_SIZE]
    switch_times = [
        after.time
        for before, after in itertools.pairwise(path_packets)
        if before.is_tcp != after.is_tcp
    ]
    for time, change in link.changes:
        if change == AccessChange.TRANSPORT:
            time = next((item for item in switch_times if item > time), time)
        credits.append((time, ACCESS_CHANGE_CREDITS[change]))
    for (start_time, end_time), failed_ips in list_proxy_outages(record):
        for ip in failed_ips:
            packets = [packet for packet in uplink_packets if packet.proxy_ip == ip]
            route_credit = ROUTE_LIST_CREDIT + CHALLENGE_CREDIT
            route_credit += CONNECTION_CREDIT * any(packet.is_tcp for packet in packets)
            if packets and packets[0].time < start_time:
                credits.append((start_time, route_credit))
            # A proxy that has returned admits phones over several intervals.
            if packet := next((packet for packet in packets if packet.time > end_time), None):
                credits.append((packet.time, route_credit + NEW_EPOCH_CREDIT))
    return credits


def compute_control_excess(record: NetworkRecord, link: AccessRecord) -> tuple[float, float, float]:
    """Return the largest excess over P8's bound in any period, and that period's start and end."""
    credits = list_credits(record, link)
    times = list_control_times(link)
    periods = []
    for index, start_time in enumerate(times):
        for count in range(1, 2 + int((times[-1] - start_time) / KEEPALIVE_INTERVAL_S)):
            end_time = start_time + count * KEEPALIVE_INTERVAL_S
            # An idle phone can learn of a change one interval late.
            limit = CONTROL_PACKETS_PER_INTERVAL * count + CONTROL_BURST + sum(
                credit
                for change_time, credit in credits
                if start_time - KEEPALIVE_INTERVAL_S <= change_time < end_time
            )
            excess = bisect.bisect_left(times, end_time) - index - limit
            periods.append((excess, start_time, end_time))
    return max(periods)


def precedes_large_fragment(link: AccessRecord, index: int) -> bool:
    """Return whether the proxy of the LOSS_NOTICE at `index` sends one before its next notice."""
    notice = link.packets[index]
    for packet in link.packets[index + 1:]:
        if packet.is_downlink and packet.proxy_ip == notice.proxy_ip:
            if packet.size == LOSS_NOTICE_SIZE or packet.time > notice.time + MAX_REPLY_DELAY_S:
                return False
            if packet.size > MAX_NOTICE_SIZE:
                return True
    return False


def count_notices(record: NetworkRecord) -> collections.Counter[tuple[str, str]]:
    """Count the unprompted datagrams by idle phone and proxy.

    A LOSS_NOTICE is part of a message's retransmission, so it counts unless a large fragment
    follows it. Any other small datagram counts outside the phone's transactions.
    """
    counts: collections.Counter[tuple[str, str]] = collections.Counter()
    for uri in record.idle_phones:
        call_ids = {call.call_id for call in record.calls if uri in (call.caller, call.callee)}
        transactions = [entry for entry in record.transactions if entry.call_id in call_ids]
        link = record.links[uri]
        reply_deadlines: dict[str, float] = collections.defaultdict(float)
        for index, packet in enumerate(link.packets):
            if not packet.is_downlink:
                reply_deadlines[packet.proxy_ip] = packet.time + link.rtt_s + MAX_REPLY_DELAY_S
            elif packet.is_tcp:  # A retransmitted segment delays its reply.
                continue
            elif packet.size > MAX_NOTICE_SIZE or packet.time <= reply_deadlines[packet.proxy_ip]:
                continue
            elif packet.size == LOSS_NOTICE_SIZE:
                counts[uri, packet.proxy_ip] += not precedes_large_fragment(link, index)
            elif not any(item.start_time <= packet.time < item.end_time for item in transactions):
                counts[uri, packet.proxy_ip] += 1
    return counts


def check_calls(record: NetworkRecord) -> Iterator[str]:
    """No call that is placed from RECOVERY_S after a fault fails, and no established one does."""
    calls = {call.call_id: call for call in record.calls}
    for entry in list_unexcused_failures(record):
        yield f"{entry} of {calls[entry.call_id].caller} to {calls[entry.call_id].callee} failed"


def check_ring_delay(record: NetworkRecord) -> Iterator[str]:
    """P2. A call whose INVITE has failed is left to check_calls."""
    failed_ids = {entry.call_id for entry in list_failures(record) if entry.cseq == INITIAL_CSEQ}
    for call, delay_s in compute_ring_delays(record).items():
        interval = call.start_time, call.start_time + MAX_DELAY_S
        if (
            delay_s > MAX_DELAY_S
            and call.outcome != Outcome.ACCEPTED
            and call.call_id not in failed_ids
            and not overlaps_recovery(record, *interval, *SILENT_FAULTS)
            and not overlaps_gap(record, call, *interval)
            and not is_party_rebound(record, call, *interval)
        ):
            yield f"{call} rang after {delay_s:.2f} s, expected at most {MAX_DELAY_S}"


def check_phone_executions(record: NetworkRecord) -> Iterator[str]:
    """P5: an application gets a request at most once."""
    for entry in list_repeated_executions(record):
        if entry.receiver != CARRIER_URI:
            yield f"{entry} repeats a request"


def check_carrier_executions(record: NetworkRecord) -> Iterator[str]:
    """P5: only a request that a zone's cut has interrupted executes twice behind the core."""
    start_times = {(entry.call_id, entry.cseq): entry.start_time for entry in record.transactions}
    for entry in list_repeated_executions(record):
        if entry.receiver == CARRIER_URI and not any(
            start_times[entry.call_id, entry.cseq] <= fault.start_time <= entry.time
            for fault in record.get_faults(Effect.ZONE_CUT)
        ):
            yield f"{entry} repeats a request of {start_times[entry.call_id, entry.cseq]}"


def check_refusals(record: NetworkRecord) -> Iterator[str]:
    """P5: a response that says "not sent" is true."""
    executed = {(entry.call_id, entry.cseq) for entry in record.executions}
    for entry in record.transactions:
        if entry.reason not in UNCERTAIN_REASONS and (entry.call_id, entry.cseq) in executed:
            yield f"{entry} was executed"


def check_acknowledgements(record: NetworkRecord) -> Iterator[str]:
    """P5: an acknowledged message has reached a core node's TCP."""
    for audit_id in sorted(set(record.acknowledged_ids) - set(record.core_received_ids)):
        yield f"message {audit_id!r} was acknowledged, but reached no core node"


def check_control_rate(record: NetworkRecord) -> Iterator[str]:
    """P8, for phones."""
    for uri in record.links.keys() - set(record.released_phones):
        excess, start_time, end_time = compute_control_excess(record, record.links[uri])
        if excess > 0:
            yield f"{uri} exceeded the bound by {excess} from {start_time:.2f} to {end_time:.2f}"


def check_notice_count(record: NetworkRecord) -> Iterator[str]:
    """P8, for proxies. The start and the end of a fault that affects routes are one cause each."""
    cause_count = 2 * len(record.get_faults(Effect.ZONE_CUT, Effect.PROXY_FAILURE))
    for (uri, proxy_ip), count in count_notices(record).items():
        if count > MAX_NOTICES_PER_CAUSE * cause_count:
            yield f"{proxy_ip} sent {uri} {count} unprompted datagrams for {cause_count} causes"


def check_network_coverage(record: NetworkRecord) -> Iterator[str]:
    """The recorder had enough CPU time, and the other checks have observations to judge."""
    if (lag_s := max(call.lag_s for call in record.calls)) > MAX_SEND_LAG_S:
        yield f"invalid run: a call has lag_s={lag_s:.2f}, expected at most {MAX_SEND_LAG_S}"
    packets = [packet for link in record.links.values() for packet in link.packets]
    receivers = collections.Counter(entry.receiver for entry in record.executions)
    complete_count = sum(
        count >= get_expected_route_count(record, uri)
        for uri, count in count_routes(record, record.faults[0].start_time).items()
    )
    udp_count = sum(not packet.is_tcp for packet in packets)
    for name, count, min_count in (
        ("phones with all routes before the fault", complete_count, len(record.links) * 3 // 4),
        ("calls", len(record.calls), 1000),
        ("executions at the carrier", receivers[CARRIER_URI], 500),
        ("acknowledgements", len(record.acknowledged_ids), 2000),
        ("dropped packets", sum(packet.is_dropped for packet in packets), udp_count // 125),
    ):
        if count < min_count:
            yield f"the record has {count} {name}, expected at least {min_count}"


def format_network_summary(record: NetworkRecord) -> str:
    failed_ids = {entry.call_id for entry in list_failures(record)}
    fault_time = record.faults[0].start_time
    repeats = [entry.receiver == CARRIER_URI for entry in list_repeated_executions(record)]
    delays = [
        delay_s
        for call, delay_s in compute_ring_delays(record).items()
        if delay_s < math.inf and not overlaps_recovery(
            record, call.start_time, call.start_time + delay_s, *SILENT_FAULTS
        )
    ]
    figures = {
        "fault": f"{record.faults[0].description} at {fault_time:.2f}",
        "recorder's maximum lag in ms": round(1000 * max(call.lag_s for call in record.calls)),
        "calls": len(record.calls),
        "failed, including exempt ones": len(failed_ids),
        "failed without exemption": len({item.call_id for item in list_unexcused_failures(record)}),
        "longest delay until ringing in ms, outside the recovery": round(1000 * max(delays)),
        "executed requests": len(record.executions),
        "repeated at the carrier": repeats.count(True),
        "repeated at a phone": repeats.count(False),
        "refused as not sent": sum(
            entry.reason not in UNCERTAIN_REASONS for entry in record.transactions
        ),
        "acknowledgements": len(record.acknowledged_ids),
        "radio gaps": sum(len(link.gaps) for link in record.links.values()),
        "phones that used TCP": sum(
            any(packet.is_tcp for packet in link.packets) for link in record.links.values()
        ),
        "phones by route count, before the fault and at the end": [
            dict(collections.Counter(count_routes(record, time).values()))
            for time in (fault_time, record.end_time)
        ],
        "longest time in s with fewer than 2 routes, and than 3": [
            round(compute_longest_shortage(record, route_count), 1) for route_count in (2, 3)
        ],
        "smallest margin to P8's bound": -max(
            compute_control_excess(record, link)[0]
            for uri, link in record.links.items()
            if uri not in record.released_phones
        ),
        "most unprompted datagrams": max(count_notices(record).values(), default=0),
    }
    return "\n".join(f"{name}: {value}" for name, value in figures.items())


NETWORK_CHECKS: list[NetworkCheck] = [
    check_calls, check_ring_delay, check_phone_executions, check_carrier_executions,
    check_refusals, check_acknowledgements, check_control_rate, check_notice_count,
    check_surviving_routes, check_second_route, check_third_route, check_parties, check_handshakes,
    check_exits, check_network_coverage,
]
