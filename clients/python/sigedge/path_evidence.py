"""Turns received frames and timeouts into evidence. It sends nothing; times are in seconds."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from sigedge.budget import NEW_NETWORK_TOKENS
from sigedge.frames import (
    Ack,
    AlternateRoutes,
    Busy,
    DownlinkFrame,
    GatewayOffer,
    KeepalivePolicy,
    KeepaliveReply,
    PathChallenge,
    Refusal,
    RouteAlert,
    Unavailable,
    find_frame,
)
from sigedge.path_schedule import MIN_OUTAGE_SPAN_S, PathSchedule
from sigedge.route import FAILURE_TIMEOUT_COUNT, Route
from sigedge.route_table import RouteTable
from sigedge.wire import RouteList, is_ipv6_address

# Other frames can be unprompted, so they do not show that the client's datagrams arrive.
REPLY_FRAMES = (Ack, KeepaliveReply, PathChallenge, Refusal, Unavailable)
OUTAGE_TIMEOUT_COUNT = 9
MIN_OUTAGE_DURATION_S = 60


@dataclass
class Outage:
    """The timeouts since the latest reply."""

    first_time: float
    last_time: float = 0.0
    timeout_count: int = 0

    def needs_handshake(self, now: float) -> bool:
        return (
            self.timeout_count >= OUTAGE_TIMEOUT_COUNT
            and self.last_time - self.first_time >= MIN_OUTAGE_SPAN_S
            and now - self.first_time >= MIN_OUTAGE_DURATION_S
        )


class EvidenceRecorder:
    def __init__(self, table: RouteTable, schedule: PathSchedule) -> None:
        self.outage: Outage | None = None
        self.has_changed_paths = False  # Overdue messages should be resent. The caller clears it.
        self._table = table
        self._schedule = schedule
        self._idle_start_time: float | None = None  # None after a timeout or a network change.
        self._other_carrier_challenge: tuple[Route, bytes] | None = None
        # Of each proxy's latest route list. They outlive the routes, which another list can remove.
        self._membership_digests: dict[int, int] = {}

    def get_next_deadline(self) -> float:
        search = self._schedule.search
        deadlines = [search.deadline if search else math.inf]
        for route in self._table.routes:
            deadlines += route.evidence.keepalive_deadline, route.evidence.fragment_deadline
        return min(deadlines)

    def record_network_change(self, now: float) -> None:
        schedule = self._schedule
        schedule.budget.record_change(now, NEW_NETWORK_TOKENS)
        schedule.restart_rounds(now)
        schedule.is_new_network = True
        # An unused route without a timeout would keep the flow from becoming silent.
        for route in self._table.get_open_routes():
            route.evidence.is_prompted = True
        self._restart_validation()

    def record_fragment(self, now: float, route: Route) -> None:
        timeout_s = max(route.keepalive_timeout_s, 2 * route.message_timeout_s)
        route.evidence.is_open = True
        route.evidence.fragment_deadline = min(route.evidence.fragment_deadline, now + timeout_s)

    def record_timeouts(self, now: float) -> None:
        search = self._schedule.search
        if search and now >= search.deadline:
            search.deadline = math.inf
            self._count_timeout(now)
        timed_out_routes = []
        for route in self._table.routes:
            evidence = route.evidence
            if now >= min(evidence.keepalive_deadline, evidence.fragment_deadline):
                evidence.keepalive_deadline = evidence.fragment_deadline = math.inf
                evidence.timeout_count += 1
                evidence.last_timeout_time = now
                timed_out_routes.append(route)
                self._count_timeout(now)
        if timed_out_routes and not self._table.is_silent():
            for route in timed_out_routes:
                evidence = route.evidence
                # Loss on every route suggests congestion, to which a new route would add.
                if not (self._schedule.was_silent_in_round and evidence.is_validated):
                    evidence.has_failed |= evidence.timeout_count >= FAILURE_TIMEOUT_COUNT
        if self._other_carrier_challenge:
            route, token = self._other_carrier_challenge
            if route in timed_out_routes and not route.evidence.is_prompted:
                self._change_carrier(route, token)

    def record_prompt(
        self, route: Route | None, echo: int, frames: Sequence[DownlinkFrame]
    ) -> None:
        """Take an authentic datagram that may be a replay. `route` has its epoch, if any does."""
        if route is not None:
            routes = [] if route.validated_epoch is route.epoch else [route]
        elif echo == 0 and (alert := find_frame(frames, RouteAlert)):
            routes = [other for other in self._table.routes if other.proxy_id == alert.proxy_id]
        else:
            routes = self._table.get_open_routes()
        for candidate in routes:
            candidate.evidence.is_prompted |= echo == 0 or candidate.highest_echo <= echo

    def record_resync(self, now: float, route: Route, is_ipv6: bool, is_new_epoch: bool) -> None:
        if is_new_epoch:
            self._schedule.budget.record_epoch(now, route.epoch.value)
            self.has_changed_paths = True
        if self._is_current_carrier(route, is_ipv6):
            self._record_reply(route)
            route.evidence.keepalive_deadline = math.inf
        route.evidence.is_prompted = True

    def record_resync_of_unknown_proxy(self, epoch: bytes) -> None:
        """It answers a replayed or obsolete datagram, so `epoch` never adds to the budget."""
        self._schedule.budget.known_epochs.add(epoch)

    def record_frames(
        self, now: float, route: Route, frames: Sequence[DownlinkFrame], is_ipv6: bool
    ) -> None:
        self._schedule.budget.known_epochs.add(route.epoch.value)
        challenge = find_frame(frames, PathChallenge)
        if not self._is_current_carrier(route, is_ipv6):
            if challenge:
                self._record_other_carrier(route, challenge.token)
            return
        is_lone_offer = len(frames) == 1 and isinstance(frames[0], GatewayOffer)
        if is_lone_offer or any(isinstance(frame, REPLY_FRAMES) for frame in frames):
            self._record_availability(now, route, frames)
        if challenge:
            self._record_challenge(now, route, challenge)
        if policy := find_frame(frames, KeepalivePolicy):
            route.evidence.has_policy = True
            self._schedule.interval.set_min_interval(policy.min_interval_ms / 1000)
        if offer := find_frame(frames, GatewayOffer):
            if offer.is_minority != route.evidence.is_minority:
                self._record_route_change(now)
            route.evidence.offer = offer
        self._record_membership(now, route, frames)
        self._idle_start_time = now

    def _record_route_change(self, now: float) -> None:
        self._schedule.budget.record_route_change(now)
        # Lost proxies explain timeouts better than congestion does.
        for route in self._table.routes:
            route.evidence.needs_validation |= route.evidence.timeout_count > 0

    def _is_current_carrier(self, route: Route, is_ipv6: bool) -> bool:
        return is_ipv6 == is_ipv6_address(route.get_address(self._schedule.is_ipv6))

    def _has_answering_route(self) -> bool:
        return any(route.evidence.is_answering for route in self._table.routes)

    def _count_timeout(self, now: float) -> None:
        self._idle_start_time = None
        self.outage = self.outage or Outage(now)
        self.outage.last_time = now
        self.outage.timeout_count += 1
        if self._schedule.search:
            self._schedule.search.last_timeout_time = now

    def _record_reply(self, route: Route) -> None:
        self.outage = self._other_carrier_challenge = None
        was_silent = self._schedule.search is not None
        self._schedule.was_silent_in_round |= was_silent
        evidence = route.evidence
        evidence.is_open = evidence.has_replied = True
        evidence.is_suspect = evidence.has_failed = False
        evidence.timeout_count = 0
        evidence.fragment_deadline = math.inf
        for other in (other.evidence for other in self._table.routes):
            if not other.timeout_count:
                continue
            if was_silent and not (other.is_suspect and other.has_failed):
                other.keepalive_count = 1
                other.timeout_count = other.timeout_count if other.is_suspect else 1
            other.is_suspect = True

    def _record_availability(
        self, now: float, route: Route, frames: Sequence[DownlinkFrame]
    ) -> None:
        evidence = route.evidence
        had_answering_route, was_unavailable = self._has_answering_route(), evidence.is_unavailable
        self._record_reply(route)
        reply = find_frame(frames, KeepaliveReply)
        evidence.has_replied_to_keepalive |= reply is not None
        if (busy := find_frame(frames, Busy)) or reply:
            evidence.busy_end_time = now + (busy.duration_ms / 1000 if busy else 0)
        if not find_frame(frames, PathChallenge):
            evidence.keepalive_deadline = math.inf
            if reply:
                evidence.answered_token = None
        is_valid = find_frame(frames, Ack) is not None or bool(reply and reply.path_validated)
        # A reply that no keepalive has asked for may have crossed a CLOSE.
        if is_valid and (evidence.is_validated or evidence.keepalive_count):
            self._record_validation(route)
        if find_frame(frames, Unavailable):
            evidence.is_unavailable = True
            evidence.unavailable_reply_count += reply is not None
            self.has_changed_paths |= not was_unavailable
        elif evidence.is_answering:
            evidence.unavailable_reply_count = 0
            self.has_changed_paths |= not had_answering_route

    def _record_validation(self, route: Route) -> None:
        evidence = route.evidence
        self._schedule.is_new_network = False
        route.validated_epoch = route.epoch
        evidence.is_validated = True
        evidence.needs_validation = evidence.has_new_address = False
        evidence.is_unavailable = False
        evidence.keepalive_count = 0

    def _record_challenge(self, now: float, route: Route, challenge: PathChallenge) -> None:
        evidence = route.evidence
        if evidence.is_keepalive_in_flight and evidence.answered_token == challenge.token:
            return
        evidence.keepalive_deadline = math.inf
        evidence.challenge_token = challenge.token
        # A new token's answer is free. Behind a NAT that rebinds for each datagram, every answer
        # causes new tokens, so only those for one datagram of each round count.
        is_new_token = evidence.answered_token not in (None, challenge.token)
        if is_new_token and evidence.rebinding_echo in (None, route.highest_echo):
            evidence.rebinding_echo = route.highest_echo
            evidence.answered_token = None
        evidence.needs_validation = True
        # Without keepalives, the NAT mapping of an unused route expires, but no other.
        is_unused = all(
            other is not route and other.evidence.is_answering
            for other in self._table.get_used_routes()
        )
        if challenge.address_changed and not is_unused:
            for other in self._table.routes:
                other.evidence.needs_validation = True
            if self._idle_start_time is not None and not evidence.has_new_address:
                self._schedule.interval.handle_address_change(now - self._idle_start_time)
            evidence.has_new_address = True

    def _record_membership(self, now: float, route: Route, frames: Sequence[DownlinkFrame]) -> None:
        route_list, alert = find_frame(frames, RouteList), find_frame(frames, RouteAlert)
        is_trusted = bool(route_list or alert) and self._table.is_trusted(route)
        if route_list and is_trusted:
            # Two proxies whose views differ can alternate their lists, which is no change.
            digest = route_list.membership_digest
            is_new_view = self._membership_digests.get(route.proxy_id) != digest
            self._membership_digests[route.proxy_id] = digest
            # Nor does a list that keeps the active routes call for a datagram, if those answer.
            active_routes = self._table.get_active_routes()
            is_settled = all(other.evidence.is_answering for other in active_routes)
            if self._table.apply_route_list(route_list) and is_new_view:
                if not is_settled or active_routes != self._table.get_active_routes():
                    self._record_route_change(now)
        if alternates := find_frame(frames, AlternateRoutes):
            for entry in alternates.route_list.entries:
                if listed_route := self._table.find_route(entry.proxy_id):
                    listed_route.set_address(entry.address)
        if alert and not route.evidence.is_responsive:
            route.evidence.is_prompted = True
        lost_route = self._table.find_route(alert.proxy_id) if alert else None
        if lost_route and lost_route.evidence.is_open:
            lost_route.evidence.has_failed |= is_trusted and not (
                route_list and lost_route.is_listed
            )
            # Two proxies that report each other in their replies must not cause endless keepalives.
            lost_route.evidence.needs_validation |= not find_frame(frames, KeepaliveReply)

    def _record_other_carrier(self, route: Route, token: bytes) -> None:
        evidence = route.evidence
        if self._has_answering_route() or (evidence.is_unavailable and evidence.is_responsive):
            return
        if self._schedule.is_new_network:
            self._change_carrier(route, token)
        else:
            self._other_carrier_challenge = route, token
            route.evidence.is_prompted = True

    def _change_carrier(self, route: Route, token: bytes) -> None:
        self._schedule.is_ipv6 = not self._schedule.is_ipv6
        self.has_changed_paths = True
        self._record_reply(route)
        self._restart_validation()
        route.evidence.challenge_token = token

    def _restart_validation(self) -> None:
        self._schedule.search = self._idle_start_time = self._other_carrier_challenge = None
        for route in self._table.routes:
            route.evidence.needs_validation = True
            route.evidence.keepalive_count = 0
            route.evidence.keepalive_deadline = route.evidence.fragment_deadline = math.inf
