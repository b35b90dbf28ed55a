"""Judges a record, and shows with edits of it that each check can fail."""

import collections
import copy
import dataclasses
from collections.abc import Callable, Iterator
from typing import Any

from promise_audit.call_checks import check_parties
from promise_audit.checks import check_exits
from promise_audit.network_checks import check_acknowledgements
from region_audit import call_checks, cell_checks
from region_audit.record import (
    OPERATOR_REGION, Arrival, Condition, Diagnosis, GatewayRefusal, LagSample, Outage, RegionRecord,
    Revocation, get_region_ip,
)
from region_audit.recorder import format_uri

Check = Callable[[Any], Iterator[str]]
Mutations = Iterator[tuple[Check, RegionRecord]]

REGION_CHECKS: list[Check] = [
    check_parties, check_acknowledgements, check_exits,
    call_checks.check_responses, call_checks.check_delay, call_checks.check_refusals,
    call_checks.check_offline_answers, call_checks.check_executions, call_checks.check_replays,
    cell_checks.check_homes, cell_checks.check_returns, cell_checks.check_handshakes,
    cell_checks.check_replacements, cell_checks.check_registrations, cell_checks.check_nonces,
    cell_checks.check_revocation_reports, cell_checks.check_revocations,
    cell_checks.check_diagnoses, cell_checks.check_lag, cell_checks.check_crossings,
    cell_checks.check_coverage,
]
# A C library phone of the region that never fails.
REMOTE_URI = format_uri("busy", 14)


def add_entries(record: RegionRecord, **entries: object) -> RegionRecord:
    mutated = copy.copy(record)
    for name, entry in entries.items():
        setattr(mutated, name, [*getattr(record, name), entry])
    return mutated


def generate_mutations(record: RegionRecord) -> Mutations:
    yield from _mutate_requests(record)
    yield from _mutate_flows(record)
    yield from _mutate_commands(record)


def _mutate_requests(record: RegionRecord) -> Mutations:
    index, outage = call_checks.CallIndex(record), record.outages[0]

    def has_flows_in(call_id: str, region: int) -> bool:
        call = index.calls[call_id]
        phones = [record.phones.get(uri) for uri in (call.caller, call.callee)]
        return all(phone and phone.has_flow and phone.region == region for phone in phones)

    # Both parties are phones of the failing region, and the outage has lasted for a while.
    request = next(
        entry for entry in call_checks.compute_delays(record)
        if entry.start_time > outage.start_time + 10 and entry.cseq.startswith("1 ")
        and has_flows_in(entry.call_id, outage.region)
    )
    key = request.call_id, request.cseq
    execution = next(entry for entry in record.executions if (entry.call_id, entry.cseq) == key)
    failure = request._replace(status_code=480)
    refusal = GatewayRefusal(request.end_time, *key, "no-flow", OPERATOR_REGION)
    late_arrival = Arrival(request.end_time + 2, " ".join([*key, "request digest"]), 0)
    executions = [entry for entry in record.executions if entry != execution]
    executions.append(execution._replace(time=request.start_time + 11))
    yield call_checks.check_delay, dataclasses.replace(record, executions=executions)
    additions: list[tuple[Check, dict[str, object]]] = [
        (call_checks.check_responses, {"transactions": failure}),
        (call_checks.check_refusals, {"transactions": failure, "gateway_refusals": refusal}),
        (call_checks.check_offline_answers, {"gateway_refusals": refusal}),
        (call_checks.check_executions, {"executions": execution}),
        (call_checks.check_replays, {"arrivals": late_arrival}),
        (check_parties, {"executions": execution._replace(receiver=REMOTE_URI)}),
        (check_acknowledgements, {"acknowledged_ids": "unknown"}),
        (check_exits, {"exited_nodes": "proxy:0"}),
    ]
    for check, entries in additions:
        yield check, add_entries(record, **entries)


def _mutate_flows(record: RegionRecord) -> Mutations:
    def add_packet(**fields: Any) -> RegionRecord:
        link = copy.copy(record.links[REMOTE_URI])
        link.packets = [*link.packets, last_packet._replace(**fields)]
        return dataclasses.replace(record, links={**record.links, REMOTE_URI: link})

    last_packet = cell_checks.list_serving_packets(record, REMOTE_URI)[-1]
    yield cell_checks.check_homes, add_packet(proxy_ip=get_region_ip(0))
    yield cell_checks.check_returns, add_packet(proxy_ip=get_region_ip(1))
    yield cell_checks.check_handshakes, add_packet(flow_id="another")
    late_outage = Outage(0, Condition.LOST, record.end_time + 1, record.end_time + 100)
    yield cell_checks.check_returns, add_entries(record, outages=late_outage._replace(region=2))
    young_flow = add_packet(flow_id="another", time=record.end_time + 0.5)
    yield cell_checks.check_replacements, add_entries(young_flow, outages=late_outage)
    register = record.end_time, REMOTE_URI
    yield cell_checks.check_registrations, add_entries(record, register_arrivals=register)
    first_nonce = add_entries(record, nonces=("header", True, "tag"))
    yield cell_checks.check_nonces, add_entries(first_nonce, nonces=("header", True, "another"))
    for ports in ({record.allowed_crossing_ports[0]: True}, {2379: False}):
        yield cell_checks.check_crossings, dataclasses.replace(record, crossing_ports=ports)
    yield cell_checks.check_coverage, dataclasses.replace(record, max_relay_lag_s=1)


def _mutate_commands(record: RegionRecord) -> Mutations:
    time = record.calls[0].start_time
    states = dict.fromkeys(range(3), "confirmed")
    revocation = Revocation(REMOTE_URI, time, time + 1, 0, states)
    cut = Outage(0, Condition.NO_REGIONS, time - 5, time + 5)
    long_cut = cut._replace(start_time=0)
    counts = dict.fromkeys(range(3), cell_checks.NODES_PER_CELL)
    diagnosis = Diagnosis(time, time + 10, REMOTE_URI, 0, counts, [2])
    additions: list[tuple[Check, dict[str, object]]] = [
        (cell_checks.check_revocations, {"revocations": revocation}),
        (cell_checks.check_revocation_reports, {"revocations": revocation, "outages": cut}),
        (cell_checks.check_diagnoses, {"diagnoses": diagnosis, "outages": cut}),
        (cell_checks.check_diagnoses, {"diagnoses": diagnosis._replace(flow_regions=[])}),
        (cell_checks.check_lag, {"lag_samples": LagSample(time, 0, 0.2), "outages": long_cut}),
        (cell_checks.check_lag, {"lag_samples": LagSample(time, 0, 2)}),
    ]
    for check, entries in additions:
        yield check, add_entries(record, **entries)


def format_summary(record: RegionRecord) -> str:
    index = call_checks.CallIndex(record)
    delays_s = sorted(call_checks.compute_delays(record).values())
    totals, failures = collections.Counter[object](), collections.Counter[object]()
    for entry in record.transactions:
        exemption = index.find_exemption(entry) or "promised"
        totals[exemption] += 1
        failures[exemption] += entry.status_code != entry.expected_status_code
    figures = {
        "calls": len(record.calls),
        **{f"transactions, {name}": f"{n}, {failures[name]} failed" for name, n in totals.items()},
        "median delay in ms": round(1000 * delays_s[len(delays_s) // 2]),
        "maximum delay in ms": f"{1000 * delays_s[-1]:.0f}",
        "executed twice": sum(len(times) > 1 for times in index.execution_times.values()),
        "refusals of gateways": len(record.gateway_refusals),
        "acknowledgements": len(record.acknowledged_ids),
        "datagrams": len(record.nonces),
        "replayed datagrams": record.replay_count,
        "relay's maximum lag in ms": round(1000 * record.max_relay_lag_s),
    }
    return "\n".join(f"{name}: {value}" for name, value in figures.items())
