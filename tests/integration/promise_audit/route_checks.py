"""P2's table of routes, from the datagrams on each phone's link."""

import collections
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from promise_audit.deployment import get_host_ip
from promise_audit.network_record import (
    CLOSE_SIZE, MTU_PROBE_SIZE, AccessChange, AccessRecord, NetworkRecord, Packet,
)
from promise_audit.record import SECOND_ROUTE_S, THIRD_ROUTE_S, Effect

Interval = tuple[float, float]

ADDRESS_TOKEN_LIFETIME_S = 600
# A keepalive with a PATH_RESPONSE is larger than an ACK and smaller than a SIP message.
PATH_RESPONSE_SIZES = range(83, 200)
MAX_RESPONSE_DELAY_S = 0.25


class RouteSample(NamedTuple):
    """It holds until the next sample."""

    time: float
    routes: frozenset[str]  # The IP addresses of the proxies that can reach the phone.
    failed_proxies: frozenset[str]


def is_answered(link: AccessRecord, downlink: Packet) -> bool:
    """Return whether the phone treated `downlink` as a challenge, even if its answer was lost."""
    arrival_time = downlink.time + link.rtt_s / 2
    return any(
        arrival_time <= packet.time <= arrival_time + MAX_RESPONSE_DELAY_S
        and (packet.proxy_ip, packet.is_downlink) == (downlink.proxy_ip, False)
        and packet.size in PATH_RESPONSE_SIZES
        for packet in link.packets
    )


@dataclass
class _Path:
    """One proxy on one transport. It validates the phone's address in three datagrams of one epoch:
    its own, the phone's answer, and its reply. Until `token_end_time`, the grant's address token
    replaces the first two for a phone that has the proxy's epoch. The proxy's first datagram is
    then no challenge, so the phone does not answer it."""

    token_end_time: float
    epoch: str = ""
    uplink_epoch: str = ""
    step_count: int = 0
    # The epoch at the proxy's latest failure, until the recovered proxy has sent a datagram.
    failed_epoch: str | None = None
    mapping_end_time: float = 0

    def record_packet(self, packet: Packet, link: AccessRecord, has_failed: bool) -> None:
        if not packet.is_downlink:
            self.uplink_epoch = packet.epoch
            self.mapping_end_time = math.inf if packet.is_tcp else packet.time + link.nat_timeout_s
        if packet.size == MTU_PROBE_SIZE:
            return
        if packet.is_downlink:
            has_answer = (
                self.step_count >= 2 if packet.epoch == self.epoch
                else packet.epoch == self.uplink_epoch and packet.time < self.token_end_time
                and not is_answered(link, packet)
            )
            self.epoch, self.step_count = packet.epoch, 3 if has_answer else 1
            if not has_failed or packet.epoch != self.failed_epoch:
                self.failed_epoch = None
        elif packet.epoch == self.epoch and self.step_count == 1:
            self.step_count = 2
        elif self.failed_epoch is not None and self.step_count == 3:
            self.epoch = packet.epoch  # From a route list. A proxy that was fenced keeps addresses.

    def is_working(self, time: float) -> bool:
        return self.step_count == 3 and self.failed_epoch is None and time < self.mapping_end_time


def list_proxy_outages(record: NetworkRecord) -> list[tuple[Interval, frozenset[str]]]:
    return [
        (
            (fault.start_time, fault.end_time),
            frozenset(map(get_host_ip, fault.node_names)).intersection(record.proxy_zones),
        )
        for fault in record.get_faults(Effect.ZONE_CUT, Effect.PROXY_FAILURE)
    ]


def compute_route_history(record: NetworkRecord, link: AccessRecord) -> list[RouteSample]:
    outages = list_proxy_outages(record)
    packets = collections.defaultdict(list)
    for packet in link.packets:
        if not packet.is_dropped:
            packets[packet.time].append(packet)
    move_times = {time for time, change in link.changes if change != AccessChange.TRANSPORT}
    stream_ends = {
        item.end_time: item for item in link.connections if item.carries_datagrams
    }
    times = {
        *packets, *move_times, *stream_ends,
        *(time + link.nat_timeout_s for time in packets),
        *(time for interval, _ in outages for time in interval),
    }
    token_end_time = 0.0
    if not record.has_released_proxies and all(
        link is not record.links[uri] for uri in record.released_phones
    ):
        token_end_time = min([link.packets[0].time + ADDRESS_TOKEN_LIFETIME_S, *move_times])
    # By IP and is_tcp.
    paths: dict[tuple[str, bool], _Path] = collections.defaultdict(lambda: _Path(token_end_time))
    history = [RouteSample(link.packets[0].time, frozenset(), frozenset())]
    for time in sorted(time for time in times if history[0].time <= time < record.end_time):
        if time in move_times:
            paths.clear()
        if stream := stream_ends.get(time):
            if not any(
                item.proxy_ip == stream.proxy_ip and item.start_time < time < item.end_time
                for item in stream_ends.values()
            ):
                paths.pop((stream.proxy_ip, True), None)
        failed_ips = frozenset(
            ip for (start, end), ips in outages if start <= time < end for ip in ips
        )
        for (ip, _), path in paths.items():
            if ip in failed_ips - history[-1].failed_proxies:
                path.failed_epoch = path.epoch
        for packet in packets.get(time, []):
            path = paths[packet.proxy_ip, packet.is_tcp]
            path.record_packet(packet, link, packet.proxy_ip in failed_ips)
            if packet.size == CLOSE_SIZE and not packet.is_downlink:
                for is_tcp in (False, True):
                    paths.pop((packet.proxy_ip, is_tcp), None)
        routes = frozenset(ip for (ip, _), path in paths.items() if path.is_working(time))
        routes -= failed_ips
        if (routes, failed_ips) != history[-1][1:]:
            history.append(RouteSample(time, routes, failed_ips))
    return history


def get_expected_route_count(record: NetworkRecord, uri: str) -> int:
    return 2 if record.has_released_proxies or uri in record.released_phones else 3


def list_shortages(record: NetworkRecord, uri: str, route_count: int) -> Iterator[Interval]:
    """Yield the periods with fewer than `route_count` routes while the proxies allow as many."""

    def is_short(sample: RouteSample) -> bool:
        live_ips = record.proxy_zones.keys() - sample.failed_proxies
        live_zones = {record.proxy_zones[ip] for ip in live_ips}
        possible_count = len(live_zones) if route_count == 3 else len(live_ips)
        return len(sample.routes) < route_count <= possible_count

    history = compute_route_history(record, record.links[uri])
    runs = [(key, next(samples).time) for key, samples in itertools.groupby(history, is_short)]
    for (is_shortage, start), (_, end) in itertools.pairwise([*runs, (False, record.end_time)]):
        if is_shortage:
            yield start, end


def check_surviving_routes(record: NetworkRecord) -> Iterator[str]:
    """P2: three routes are in three zones, so that a failure leaves one in each other zone."""
    for uri, link in record.links.items():
        for before, after in itertools.pairwise(compute_route_history(record, link)):
            failed_zones = {record.proxy_zones[ip] for ip in after.failed_proxies}
            if len(before.routes) >= 3 and not before.failed_proxies and failed_zones:
                if len(after.routes) < (expected_count := 3 - len(failed_zones)):
                    yield f"{uri} went from {before} to {after}, expected {expected_count} routes"


def _check_shortages(record: NetworkRecord, route_count: int, max_s: float) -> Iterator[str]:
    for uri in record.links:
        if route_count <= get_expected_route_count(record, uri):
            for start, end in list_shortages(record, uri, route_count):
                if end - start > max_s:
                    yield (
                        f"{uri} had fewer than {route_count} routes for {end - start:.1f} s "
                        f"from {start:.2f}, expected at most {max_s}"
                    )


def check_second_route(record: NetworkRecord) -> Iterator[str]:
    """P2."""
    return _check_shortages(record, 2, SECOND_ROUTE_S)


def check_third_route(record: NetworkRecord) -> Iterator[str]:
    """P2."""
    return _check_shortages(record, 3, THIRD_ROUTE_S)


def count_routes(record: NetworkRecord, time: float) -> dict[str, int]:
    """Return each phone's number of routes just before `time`."""
    return {
        uri: next(
            len(sample.routes)
            for sample in reversed(compute_route_history(record, link))
            if sample.time < time
        )
        for uri, link in record.links.items()
    }


def compute_longest_shortage(record: NetworkRecord, route_count: int) -> float:
    return max(
        (
            end - start
            for uri in record.links
            if route_count <= get_expected_route_count(record, uri)
            for start, end in list_shortages(record, uri, route_count)
        ),
        default=0,
    )
