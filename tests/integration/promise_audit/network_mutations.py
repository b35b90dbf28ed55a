"""Edits of a passing network record, each of which one check must report."""

import dataclasses
from collections.abc import Iterator

from promise_audit import network_checks as checks
from promise_audit import route_checks
from promise_audit.call_checks import check_handshakes, check_parties
from promise_audit.call_record import CARRIER_URI, INITIAL_CSEQ, Outcome, Transaction
from promise_audit.checks import check_exits
from promise_audit.deployment import get_host_ip
from promise_audit.mutations import append_entry
from promise_audit.network_record import (
    CLOSE_SIZE, MTU_PROBE_SIZE, PATH_CHECK_TYPE, AccessRecord, Connection, NetworkRecord, Packet,
)
from promise_audit.record import MAX_DELAY_S, SECOND_ROUTE_S, THIRD_ROUTE_S, Effect, Fault

Mutations = Iterator[tuple[checks.NetworkCheck, NetworkRecord]]


def generate_network_mutations(record: NetworkRecord) -> Mutations:
    yield from _mutate_calls(record)
    yield from _mutate_packets(record)
    yield from generate_route_mutations()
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
    mtu_probe = keepalive._replace(size=MTU_PROBE_SIZE, type=PATH_CHECK_TYPE)
    notice = keepalive._replace(is_downlink=True, size=200)
    for check, packets in (
        (checks.check_control_rate, [keepalive] * 14),
        (checks.check_control_rate, [mtu_probe] * 14),
        (checks.check_control_rate, [keepalive._replace(size=80, type=0x12)] * 14),
        (checks.check_control_rate, [  # Four in each interval.
            keepalive._replace(time=keepalive.time + 7.5 * index) for index in range(84)
        ]),
        (checks.check_notice_count, [notice] * (10 * len(record.faults) + 1)),
        (checks.check_notice_count, [  # The fragment explains only the last notice.
            *[notice._replace(size=checks.LOSS_NOTICE_SIZE)] * (10 * len(record.faults) + 2),
            notice._replace(size=checks.MIN_FULL_FRAGMENT_SIZE),
        ]),
    ):
        mutated_link = dataclasses.replace(link, packets=link.packets + packets)
        yield check, dataclasses.replace(record, links={**record.links, uri: mutated_link})
    attempts = [Connection(keepalive.time, "proxy")] * 14
    mutated_link = dataclasses.replace(link, connections=link.connections + attempts)
    yield checks.check_control_rate, dataclasses.replace(record, links={uri: mutated_link})


def generate_route_mutations() -> Mutations:
    """Records of one phone that has too few routes."""
    start_time = 0
    ips = [get_host_ip(f"proxy:{index}") for index in range(4)]

    def make_record(route_ips: list[str], duration_s: float) -> NetworkRecord:
        packets = [
            Packet(start_time, ip, is_downlink, False, 72, "", False, epoch=ip)
            for ip in route_ips
            for is_downlink in (False, True, False, True)
        ]
        return NetworkRecord(
            links={"sip:phone": AccessRecord(0.1, 1000, packets)},
            proxy_zones={ip: index % 3 for index, ip in enumerate(ips)},
            end_time=start_time + duration_s,
        )

    yield route_checks.check_second_route, make_record(ips[:1], SECOND_ROUTE_S + 1)
    yield route_checks.check_third_route, make_record(ips[:2], THIRD_ROUTE_S + 1)
    closed = make_record(ips[:2], SECOND_ROUTE_S + 2)
    closed.links["sip:phone"].packets.append(
        Packet(start_time + 1, ips[0], False, False, CLOSE_SIZE, "", False, epoch=ips[0])
    )
    yield route_checks.check_second_route, closed
    challenged = make_record(ips[:2], SECOND_ROUTE_S + 1)
    packets = challenged.links["sip:phone"].packets
    packets[-2:] = [packets[-2]._replace(time=start_time + 0.06, size=83, is_dropped=True)]
    yield route_checks.check_second_route, challenged
    expired = make_record(ips[:3], SECOND_ROUTE_S + 2)
    expired.links["sip:phone"].nat_timeout_s = 1
    yield route_checks.check_second_route, expired
    zone_cut = Fault(
        "cut", start_time + 1, start_time + 2, (Effect.ZONE_CUT,), (), ("proxy:0", "proxy:3")
    )
    same_zone = make_record([ips[0], ips[1], ips[3]], 3)
    yield route_checks.check_surviving_routes, append_entry(same_zone, "faults", zone_cut)
