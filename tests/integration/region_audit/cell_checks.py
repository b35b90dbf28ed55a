"""Each check yields the violations of one promise about flows and commands in docs/regions.md."""

import itertools
from collections.abc import Iterator

from promise_audit.network_record import Packet
from promise_audit.record import MAX_DELAY_S
from region_audit.call_checks import RECONNECTION_S, TRANSIT_S, list_promised_transactions
from region_audit.record import (
    MAX_COPY_LAG_S, REGION_COUNT, Condition, RegionRecord, get_core_port, get_partner,
    get_region_ip,
)

NODES_PER_CELL = 10
# Only a datagram with a SIP message or a route plan is larger.
MAX_PROBE_ANSWER_SIZE = 120
MAX_RECORDER_LAG_S = 0.5
TCP_RETRANSMISSION_TIMEOUT_S = 1
RETURN_ATTEMPT_COUNT = 2


def list_serving_packets(record: RegionRecord, uri: str) -> list[Packet]:
    packets = record.links[uri].packets
    return [entry for entry in packets if entry.is_downlink and entry.size > MAX_PROBE_ANSWER_SIZE]


def check_homes(record: RegionRecord) -> Iterator[str]:
    """A phone is served in its nearest region, unless that has failed or been drained."""
    for uri, phone in record.phones.items():
        outages = [outage for outage in record.outages if outage.region == phone.region]
        moves = [entry.start_time for entry in outages if entry.condition != Condition.NO_REGIONS]
        for packet in list_serving_packets(record, uri):
            is_allowed = any(time < packet.time for time in moves)
            if packet.proxy_ip != get_region_ip(phone.region) and not is_allowed:
                yield f"{uri} of region {phone.region} got {packet}"
                break


def check_returns(record: RegionRecord) -> Iterator[str]:
    """A flow is used only in its home and partner, and goes home unless both attempts fail."""
    revoked_uris = {revocation.uri for revocation in record.revocations}
    for uri in record.phones.keys() - revoked_uris:
        packets = list_serving_packets(record, uri)
        if not packets or not record.phones[uri].registration_times:
            continue
        last_flow = [packet for packet in packets if packet.flow_id == packets[-1].flow_id]
        home_ip, regions = last_flow[0].proxy_ip, range(REGION_COUNT)
        (home,) = (region for region in regions if get_region_ip(region) == home_ip)
        if {packet.proxy_ip for packet in last_flow} - {home_ip, get_region_ip(get_partner(home))}:
            yield f"{uri} was served by a cell that is not the partner of cell {home}"
        outage_end_time = max(
            (outage.end_time for outage in record.outages if outage.region == home), default=0
        )
        home_packets = [
            packet for packet in record.links[uri].packets
            if packet.proxy_ip == home_ip and packet.time > outage_end_time
        ]
        has_returned = any(
            packet.proxy_ip == home_ip and packet.time > outage_end_time for packet in last_flow
        )
        # On TCP, a loss shows as a probe that waits for its connection.
        loss_count = sum(packet.is_dropped for packet in home_packets) + sum(
            home_packets[0].time - entry.start_time > TCP_RETRANSMISSION_TIMEOUT_S
            for entry in record.links[uri].connections
            if home_packets and entry.proxy_ip == home_ip and outage_end_time < entry.start_time
        )
        if not has_returned and loss_count < RETURN_ATTEMPT_COUNT:
            yield f"{uri} has not returned to cell {home}"


def check_handshakes(record: RegionRecord) -> Iterator[str]:
    """Only a renewal, or a record that had not been copied, causes a second flow."""
    losses = record.get_outages(Condition.LOST)
    for uri in record.phones:
        new_flow_times = record.list_flow_times(uri)[1:]
        intervals = record.renewal_intervals + [
            (outage.start_time, outage.end_time)
            for outage in losses if record.may_lack_copy(uri, outage)
        ]
        for start_time, end_time in intervals:
            if times := [time for time in new_flow_times if start_time < time < end_time]:
                new_flow_times.remove(times[0])
        if new_flow_times:
            yield f"{uri} got new flows at {new_flow_times}"


def check_replacements(record: RegionRecord) -> Iterator[str]:
    """A phone whose flow had not been copied is served again, with a new flow if necessary."""
    max_delay_s = record.keepalive_interval_s + MAX_DELAY_S + TRANSIT_S
    for outage, uri in itertools.product(record.get_outages(Condition.LOST), record.phones):
        deadline = outage.start_time + max_delay_s
        if record.may_lack_copy(uri, outage) and deadline < outage.end_time and not any(
            outage.start_time < packet.time < deadline
            and packet.proxy_ip != get_region_ip(outage.region)
            for packet in list_serving_packets(record, uri)
        ):
            yield f"{uri} was not served in the {max_delay_s} s after {outage}"


def check_registrations(record: RegionRecord) -> Iterator[str]:
    """No move causes a REGISTER. Only a new process or flow does."""
    for time, uri in record.register_arrivals:
        if (phone := record.phones.get(uri)) and phone.has_flow:
            causes = [*record.list_flow_times(uri), *phone.registration_times, phone.start_time]
            if all(abs(time - cause) > RECONNECTION_S for cause in causes):
                yield f"{uri} registered at {time:.2f}"


def check_nonces(record: RegionRecord) -> Iterator[str]:
    """P3, also for a flow that two cells serve."""
    tags: dict[tuple[str, bool], str] = {}
    for header, is_downlink, tag in record.nonces:
        if tags.setdefault((header, is_downlink), tag) != tag:
            yield f"two datagrams have the flow ID, epoch and sequence number {header}"


def check_revocation_reports(record: RegionRecord) -> Iterator[str]:
    """`flow revoke` confirms exactly the cells that it reaches together with their partners."""
    for revocation in record.revocations:
        unreachable = record.list_isolated_regions(revocation.start_time, revocation.end_time)
        for region, state in revocation.cell_states.items():
            expected = "applied" if get_partner(region) in unreachable else "confirmed"
            if not state.startswith("not confirmed" if region in unreachable else expected):
                yield f"{revocation} has a wrong state for cell {region}"
        if revocation.exit_status != bool(unreachable):
            yield f"{revocation} has a wrong exit status"


def check_revocations(record: RegionRecord) -> Iterator[str]:
    """No cell that has reported a revocation serves the phone, nor any other once it is back."""
    for revocation in record.revocations:
        outages = record.list_outages_at(revocation.start_time, revocation.end_time)
        missing = {i for i, state in revocation.cell_states.items() if state == "not confirmed"}
        spread_times = [outage.end_time + RECONNECTION_S for outage in outages if missing]
        start_times = {
            call.call_id: call.start_time for call in record.calls if call.caller == revocation.uri
        }
        for entry in record.executions:
            if start_times.get(entry.call_id, 0) > max([revocation.end_time, *spread_times]):
                yield f"{entry} followed {revocation}"
        for arrival in record.arrivals:
            start_time = start_times.get(arrival.audit_id.split()[0], 0)
            if start_time > revocation.end_time and arrival.region not in missing:
                yield f"{arrival} followed {revocation}"


def check_diagnoses(record: RegionRecord) -> Iterator[str]:
    """`status` and `flow show` report what is running, in every cell that answers."""
    for entry in record.diagnoses:
        unreachable = record.list_isolated_regions(entry.start_time, entry.end_time)
        counts = {i: NODES_PER_CELL * (i not in unreachable) for i in range(REGION_COUNT)}
        if (entry.ready_node_counts, entry.status_exit_status) != (counts, bool(unreachable)):
            yield f"{entry} does not report the loss of exactly {unreachable}"
        serving_ips = {
            packet.proxy_ip for packet in list_serving_packets(record, entry.uri)
            if entry.start_time < packet.time < entry.end_time
        }
        for region in set(range(REGION_COUNT)) - unreachable - set(entry.flow_regions):
            if serving_ips == {get_region_ip(region)}:
                yield f"{entry} omits region {region}"


def check_lag(record: RegionRecord) -> Iterator[str]:
    """The lag is short while the partner is reachable, and otherwise covers each new flow."""
    for sample in record.lag_samples:
        cuts = [
            outage for outage in record.list_outages_at(sample.time, sample.time)
            if outage.condition == Condition.NO_REGIONS
        ]
        for cut, (uri, phone) in itertools.product(cuts, record.phones.items()):
            times = record.list_flow_times(uri) if phone.region == sample.region else []
            if any(cut.start_time + TRANSIT_S < t < sample.time - sample.lag_s for t in times):
                yield f"{sample} does not cover the flow that {uri} got during {cut}"
        if not cuts and sample.lag_s > MAX_COPY_LAG_S:
            yield f"{sample} exceeds {MAX_COPY_LAG_S} s"


def check_crossings(record: RegionRecord) -> Iterator[str]:
    """Nodes reach other cells only at stores' and gateways' link ports, and send no cleartext."""
    core_ports = set(map(get_core_port, range(REGION_COUNT)))
    for port, has_cleartext in record.crossing_ports.items():
        if port not in core_ports and (has_cleartext or port not in record.allowed_crossing_ports):
            yield f"port {port} was used between regions, with has_cleartext={has_cleartext}"


def check_coverage(record: RegionRecord) -> Iterator[str]:
    """The recorder had enough CPU time, and the other checks have observations to judge."""
    lag_s = max(record.max_relay_lag_s, *(call.lag_s for call in record.calls))
    if lag_s > MAX_RECORDER_LAG_S:
        yield f"invalid run: the recorder has lag_s={lag_s:.2f}, expected {MAX_RECORDER_LAG_S}"
    transactions = list_promised_transactions(record)
    during_count = sum(bool(record.list_outages_at(e.start_time, e.end_time)) for e in transactions)
    for name, count, min_count in (
        ("promised transactions", len(transactions), 1000),
        ("promised transactions in an outage", during_count, 200),
        ("acknowledgements", len(record.acknowledged_ids), 300),
        ("datagrams", sum(len(link.packets) for link in record.links.values()), 10_000),
        ("ports between regions", len(record.crossing_ports), len(record.allowed_crossing_ports)),
    ):
        if count < min_count:
            yield f"the record has {count} {name}, expected at least {min_count}"
