"""Decides which control datagrams a flow sends. It reads no clock; times are in seconds."""

import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from sigedge.budget import Budget
from sigedge.frames import (
    FrameType,
    encode_frame,
    encode_keepalive,
    encode_phone_status,
    encode_policy_request,
)
from sigedge.interval import AdaptiveInterval
from sigedge.route import FAILURE_TIMEOUT_COUNT, MIN_KEEPALIVE_TIMEOUT_S, Evidence, Rank, Route
from sigedge.route_table import RouteTable
from sigedge.wire import Address

ROUND_PERIOD_FACTOR = 0.98
IMMEDIATE_KEEPALIVE_COUNT = 3
IMMEDIATE_ATTEMPT_COUNT = 4
NEW_NETWORK_ATTEMPT_COUNT = 8
MIN_OUTAGE_SPAN_S = 52

# The budget that each kind of datagram requires, so that the last tokens go to the most useful.
RESPONSE_BUDGET = 1
VALIDATION_BUDGET = 2
REPAIR_BUDGET = 3
PENDING_MESSAGE_BUDGET = 4
RETRY_BUDGET = 5
IMPROVEMENT_BUDGET = 7


class PathOutput(Protocol):
    def send_frames(self, route: Route, address: Address, frames: bytes) -> None: ...
    def send_discovery(self, address: Address, frames: bytes) -> None: ...


@dataclass
class Search:
    """The attempts of a silent flow."""

    start_time: float
    attempt_count: int = 0
    deadline: float = math.inf  # Of a discovery, or of a keepalive on the other carrier.
    last_timeout_time: float = 0.0
    scan_count: int = 0
    has_seen_round: bool = False
    is_admitted: bool = False  # A proxy would admit a handshake, so the network works.


def get_timestamp_ms(now: float) -> int:
    return int(now * 1000) % 2**32


def _get_backoff_s(sent_count: int, immediate_count: int) -> float:
    return 0 if sent_count < immediate_count else 2 << min(sent_count - immediate_count, 4)


class PathSchedule:
    def __init__(
        self, table: RouteTable, interval_s: float, is_ipv6: bool, output: PathOutput
    ) -> None:
        self.interval = AdaptiveInterval(interval_s)
        self.budget = Budget(interval_s)
        self.is_ipv6 = is_ipv6  # The carrier.
        self.is_new_network = True  # No route has answered on it yet.
        self.was_silent_in_round = False
        self.search: Search | None = None
        self._table = table
        self._output = output
        self._round_time = math.inf
        self._wakeup_time = math.inf
        self._has_retried = False  # In this round.
        self._discovery_counter = itertools.count()

    @property
    def period_s(self) -> float:
        return ROUND_PERIOD_FACTOR * self.interval.interval_s

    def restart_rounds(self, now: float) -> None:
        self._round_time = now + random.random() * self.period_s

    def send_due_datagrams(self, now: float, has_pending_message: bool) -> float:
        """Return when to call it again, unless the evidence changes earlier."""
        self.budget.expire_excess(now)
        self.search = (self.search or Search(now)) if self._table.is_silent() else None
        attempt_budget = PENDING_MESSAGE_BUDGET if has_pending_message else RETRY_BUDGET
        if self.is_new_network:
            attempt_budget = REPAIR_BUDGET
        if self.search and self.search.is_admitted:
            attempt_budget = VALIDATION_BUDGET
        if now >= self._round_time:
            self._round_time = math.inf
            self._start_round(now, attempt_budget)
        self._wakeup_time = self._round_time = min(self._round_time, now + self.period_s)

        active_routes = self._table.get_active_routes()
        maintained_routes = active_routes + self._table.get_used_routes()
        for route in self._table.routes:
            # Without keepalives and alerts, its proxy can restart unnoticed.
            route.evidence.needs_validation |= route not in maintained_routes
            if route.evidence.challenge_token and not route.evidence.answered_token:
                self._send_keepalive(now, route)  # It shows a real change, so the answer is free.
            min_token_count = self._get_required_budget(now, route, route in active_routes)
            if min_token_count and self._spend_on_retry(min_token_count):
                self._send_keepalive(now, route)
        for route in self._table.get_used_routes():
            if self._needs_report(route) and self.budget.spend_token(REPAIR_BUDGET):
                self._send_frames(route, self._encode_keepalive(now, route, is_quiet=True))
        if self.search:
            self._continue_search(now, self.search, attempt_budget)
        return self._wakeup_time

    def send_discovery(self, now: float, address: Address) -> None:
        self._output.send_discovery(address, encode_keepalive(get_timestamp_ms(now), 0))
        if self.search:
            self.search.deadline = now + MIN_KEEPALIVE_TIMEOUT_S

    def record_verdict(self, now: float, address: Address) -> None:
        """The proxy at `address` is running, so a silent flow may send it a discovery."""
        used_addresses = [
            route.get_address(self.is_ipv6) for route in self._table.get_used_routes()
        ]
        is_useful = self.search is not None and address not in used_addresses
        if is_useful and self.budget.spend_token(VALIDATION_BUDGET):
            self.send_discovery(now, address)

    def record_admission(self) -> None:
        if self.search:
            self.search = Search(
                self.search.start_time, scan_count=self.search.scan_count, is_admitted=True
            )

    def list_unlisted_addresses(self) -> list[Address]:
        """Return the configured addresses that are not a route's."""
        table = self._table
        known_addresses = {value for route in table.routes for value in route.addresses.values()}
        return [address for address in table.configured_addresses if address not in known_addresses]

    def close_route(self, route: Route) -> None:
        self._send_frames(route, encode_frame(FrameType.CLOSE))
        route.evidence = Evidence()

    def _get_required_budget(self, now: float, route: Route, is_active: bool) -> int | None:
        """Return None unless a keepalive to `route` is due."""
        evidence = route.evidence
        if evidence.challenge_token:
            return RESPONSE_BUDGET
        if not _accepts_keepalive(route):
            return None
        if evidence.is_prompted:
            return RESPONSE_BUDGET
        if is_active and evidence.needs_validation:
            return VALIDATION_BUDGET
        if self.search or not is_active:
            return None
        if route.rank is Rank.DOUBTFUL and evidence.is_unavailable and not self._table.has_standby:
            return RETRY_BUDGET
        if evidence.has_failed:
            backoff_s = _get_backoff_s(evidence.keepalive_count, IMMEDIATE_KEEPALIVE_COUNT)
            is_due = self._check_time(now, evidence.last_timeout_time + backoff_s)
            return REPAIR_BUDGET if is_due else None
        # Its reply predates two timeouts of another route, and the NAT may since have rebound.
        if evidence.is_answering and any(
            other.timeout_count == 2 and not (other.is_suspect or other.has_failed)
            for other in (other.evidence for other in self._table.routes)
        ):
            return RETRY_BUDGET
        return RETRY_BUDGET if evidence.timeout_count and evidence.keepalive_count < 2 else None

    def _spend_on_retry(self, min_token_count: int) -> bool:
        """The first retry of each round may use the low budget that an outage leaves."""
        if min_token_count == RETRY_BUDGET and not self._has_retried:
            min_token_count = REPAIR_BUDGET
        is_paid = self.budget.spend_token(min_token_count)
        self._has_retried |= is_paid
        return is_paid

    def _check_time(self, now: float, due_time: float) -> bool:
        """Return whether `due_time` has come. Otherwise, ask to be called then."""
        if now < due_time:
            self._wakeup_time = min(self._wakeup_time, due_time)
        return now >= due_time

    def _start_round(self, now: float, attempt_budget: int) -> None:
        self.interval.handle_periodic_round()
        self._has_retried = self.was_silent_in_round = False
        table, search = self._table, self.search
        table.routes = [
            route for route in table.routes if route.is_listed or route.evidence.is_open
        ]
        for route in table.routes:
            route.evidence.rebinding_echo = None
        routes = list(filter(_accepts_keepalive, table.get_used_routes()))
        includes_attempt = False
        # An idle client keeps both keepalives. At the end of a mass outage, its attempt would
        # cost a store read, and so cause more loss.
        is_urgent = attempt_budget < RETRY_BUDGET
        if search and is_urgent and now >= search.start_time + 2.5 * self.period_s:
            includes_attempt = self.budget.token_count < attempt_budget
            routes = routes[:1] if includes_attempt else routes
        for route in routes:
            self._send_keepalive(now, route)
        self.budget.record_round(len(routes) + includes_attempt)
        if search is None:
            self._review_unused_routes(now)
        else:
            search.has_seen_round = True
            # From now on, admission checks find other proxies. The budget goes to plain keepalives.
            if not is_urgent and now >= search.start_time + MIN_OUTAGE_SPAN_S:
                search.attempt_count = 0
            if includes_attempt:
                self._make_attempt(now, search)

    def _review_unused_routes(self, now: float) -> None:
        routes, used_routes = self._table.routes, self._table.get_used_routes()
        last_index = max(map(routes.index, used_routes + self._table.get_active_routes()))
        may_close = all(route.evidence.is_answering for route in used_routes)
        for index, route in enumerate(routes):
            if index > last_index:
                if may_close and route.evidence.is_open and self.budget.spend_token(RETRY_BUDGET):
                    self.close_route(route)
            elif _accepts_keepalive(route) and self.budget.spend_token(IMPROVEMENT_BUDGET):
                self._send_keepalive(now, route)

    def _continue_search(self, now: float, search: Search, attempt_budget: int) -> None:
        routes = self._table.routes
        is_in_flight = any(route.evidence.is_keepalive_in_flight for route in routes)
        is_urgent = attempt_budget < RETRY_BUDGET
        may_continue = is_urgent or search.has_seen_round or search.attempt_count < len(routes[:3])
        # A repair that the silence has interrupted continues, because no further alert may come.
        repair_routes = [] if may_continue else [
            route
            for route in self._table.get_active_routes()
            if route.validated_epoch is not route.epoch
            or not route.evidence.is_validated
            or route.evidence.answered_token
        ]
        # A long silence leaves enough budget for the repair at its end. Only the keepalive before
        # the first admission check may still use a retry's lower minimum.
        silence_s = now - search.start_time
        is_retry = silence_s < self.period_s + (0 if search.attempt_count else MIN_OUTAGE_SPAN_S)
        spend_token = self._spend_on_retry if is_retry else self.budget.spend_token
        backoff_s = _get_backoff_s(
            search.attempt_count,
            NEW_NETWORK_ATTEMPT_COUNT if self.is_new_network else IMMEDIATE_ATTEMPT_COUNT,
        )
        if (
            (may_continue or repair_routes)
            and not is_in_flight
            and search.deadline == math.inf
            and self._check_time(now, search.last_timeout_time + backoff_s)
            and spend_token(REPAIR_BUDGET if repair_routes else attempt_budget)
        ):
            if repair_routes:
                self._send_keepalive(now, repair_routes[search.attempt_count % len(repair_routes)])
                search.attempt_count += 1
            else:
                self._make_attempt(now, search)

    def _make_attempt(self, now: float, search: Search) -> None:
        def try_other_carrier(route: Route) -> None:
            search.deadline = now + route.keepalive_timeout_s
            frames = self._encode_keepalive(now, route)
            self._output.send_frames(route, route.addresses[not self.is_ipv6], frames)

        def list_other_carriers(routes: list[Route]) -> list[Callable[[], None]]:
            dual_stack_routes = (route for route in routes if len(route.addresses) == 2)
            return [partial(try_other_carrier, route) for route in dual_stack_routes]

        routes = self._table.rank_routes()
        keepalives = [partial(self._send_keepalive, now, route) for route in routes]
        leading_count = 1 if self.is_new_network else 3
        attempts: list[Callable[[], None]] = [
            *keepalives[:leading_count],
            # A new network may lack the current IP version, and also lose a datagram.
            *list_other_carriers(routes[:2] + routes[:1] if self.is_new_network else routes[:1]),
            *keepalives[leading_count:3],
            lambda: self.send_discovery(now, self._select_discovery_address()),
            *keepalives[3:],
            *list_other_carriers(routes[1:2]),
        ]
        attempts[search.attempt_count % len(attempts)]()
        search.attempt_count += 1

    def _select_discovery_address(self) -> Address:
        addresses = self.list_unlisted_addresses() or self._table.configured_addresses
        return addresses[next(self._discovery_counter) % len(addresses)]

    def _get_other_proxy_id(self, route: Route) -> int:
        routes = (other for other in self._table.get_used_routes() if other is not route)
        # If the cluster has yet to notice a failure, only its report causes an alert with a list.
        reported = self._table.find_route(route.evidence.reported_proxy_id)
        default_id = 0
        if reported and reported.is_listed and reported.evidence.has_failed:
            has_timed_out = reported.evidence.timeout_count >= FAILURE_TIMEOUT_COUNT
            default_id = reported.proxy_id if has_timed_out else 0
        return next(
            (other.proxy_id for other in routes if not other.evidence.has_failed), default_id
        )

    def _needs_report(self, route: Route) -> bool:
        evidence = route.evidence
        return (
            evidence.offer is not None
            and evidence.is_answering
            and not any(other.evidence.is_keepalive_in_flight for other in self._table.routes)
            and evidence.reported_proxy_id != self._get_other_proxy_id(route)
        )

    def _send_keepalive(self, now: float, route: Route) -> None:
        evidence = route.evidence
        token = evidence.answered_token = evidence.challenge_token or evidence.answered_token
        evidence.challenge_token = None
        evidence.needs_validation = evidence.is_prompted = False
        evidence.is_open = True
        evidence.keepalive_count += 1
        evidence.keepalive_deadline = now + route.keepalive_timeout_s
        response = encode_frame(FrameType.PATH_RESPONSE, token) if token else b""
        self._send_frames(route, response + self._encode_keepalive(now, route))

    def _encode_keepalive(self, now: float, route: Route, is_quiet: bool = False) -> bytes:
        best_route = self._table.rank_routes()[0]
        has_digest = route is best_route or not best_route.evidence.is_answering
        digest = self._table.membership_digest if has_digest else 0
        route.evidence.reported_proxy_id = self._get_other_proxy_id(route)
        frames = encode_keepalive(get_timestamp_ms(now), digest)
        frames += encode_phone_status(route.evidence.reported_proxy_id, is_quiet)
        if not route.evidence.has_policy:
            frames += encode_policy_request(math.ceil(self.interval.interval_s * 1000))
        return frames

    def _send_frames(self, route: Route, frames: bytes) -> None:
        self._output.send_frames(route, route.get_address(self.is_ipv6), frames)


def _accepts_keepalive(route: Route) -> bool:
    evidence = route.evidence
    return not evidence.is_keepalive_in_flight and (route.is_listed or not evidence.has_failed)
