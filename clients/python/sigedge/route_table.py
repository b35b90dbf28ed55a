"""A flow's routes in list order, and what follows from their evidence."""

from collections.abc import Sequence

from sigedge.datagram import FlowCipher, OpenEpoch
from sigedge.nat64 import embed_address, infer_prefix
from sigedge.route import Evidence, Rank, Route
from sigedge.wire import Address, RouteEntry, RouteList, is_ipv6_address

USABLE_RANKS = (Rank.ANSWERING, Rank.TIMED_OUT, Rank.DOUBTFUL, Rank.UNVALIDATED)


class RouteTable:
    def __init__(
        self, cipher: FlowCipher, configured_addresses: Sequence[Address], has_standby: bool
    ) -> None:
        self.routes: list[Route] = []  # Unlisted ones are last.
        self.configured_addresses = configured_addresses
        self.membership_digest = 0
        self.has_standby = has_standby
        self._cipher = cipher
        self._used_route_count = 2 if has_standby else 1
        self._nat64_prefix: bytes | None = None

    def find_route(self, proxy_id: int) -> Route | None:
        return next((route for route in self.routes if route.proxy_id == proxy_id), None)

    def apply_route_list(self, route_list: RouteList) -> bool:
        """Return whether the listed proxies have changed."""
        self.membership_digest = route_list.membership_digest
        if not route_list.entries:
            return False
        addresses = [entry.address for entry in route_list.entries]
        if prefix := infer_prefix(self.configured_addresses, addresses):
            self._nat64_prefix = prefix
        previous_routes = [route for route in self.routes if route.is_listed]
        listed_routes = [self._apply_entry(entry) for entry in route_list.entries]
        self.routes = listed_routes + [
            route
            for route in self.routes
            if route not in listed_routes and route.evidence.has_replied
        ]
        for route in self.routes:
            route.is_listed = route in listed_routes
        return listed_routes != previous_routes

    def rank_routes(self) -> list[Route]:
        def get_order(route: Route) -> tuple[Rank, float]:
            rank, evidence = route.rank, route.evidence
            if rank is Rank.FAILED:
                return rank, evidence.last_timeout_time if route.is_listed else float("inf")
            return rank, rank is Rank.TIMED_OUT and evidence.is_suspect

        return sorted(self.routes, key=get_order)

    def get_used_routes(self) -> list[Route]:
        """Return the routes that carry the messages and the periodic keepalives."""
        return self.rank_routes()[:self._used_route_count]

    def get_active_routes(self) -> list[Route]:
        """Return the routes that will be in use once they answer."""
        routes = [route for route in self.routes if route.rank in USABLE_RANKS]
        routes += [route for route in self.rank_routes() if route not in routes]
        return routes[:self._used_route_count]

    def get_open_routes(self) -> list[Route]:
        return [route for route in self.routes if route.evidence.is_open]

    def is_silent(self) -> bool:
        routes = self.get_open_routes() + self.get_active_routes()
        return not any(route.evidence.is_responsive for route in routes)

    def is_trusted(self, route: Route) -> bool:
        """Return whether to believe the lists and alerts of `route`, which may be partitioned."""
        evidence = route.evidence
        if evidence.is_minority:
            return not any(
                other.is_responsive and not other.is_minority and not other.is_unavailable
                for other in (other_route.evidence for other_route in self.routes)
            )
        is_member = route.is_listed or evidence.is_unavailable
        return (is_member and not evidence.has_failed) or route is self.rank_routes()[0]

    def select_first_routes(self) -> list[Route]:
        """Return the best route, and the other one in use if it can take a second copy."""
        routes = self.get_used_routes()
        allows_second_copy = not self.is_silent() and all(
            route.evidence.has_replied_to_keepalive and route.rank < Rank.UNAVAILABLE
            for route in routes
        )
        return routes if allows_second_copy else routes[:1]

    def select_retransmission_routes(self, timeout_count: int) -> list[Route]:
        """Return the routes that a message tries in turn after its `timeout_count` timeouts."""
        routes = self.select_first_routes()
        if len(routes) == 2 and routes[0].evidence.is_answering:
            return routes
        routes, is_silent = self.rank_routes(), self.is_silent()

        def is_unlikely_to_work(evidence: Evidence) -> bool:
            if is_silent:
                return evidence.is_suspect or evidence.has_failed
            return not (evidence.is_open and evidence.is_responsive)

        if timeout_count > 2 and not all(is_unlikely_to_work(route.evidence) for route in routes):
            while is_unlikely_to_work(routes[-1].evidence):
                routes.pop()
        if is_silent:
            routes[1:3] = reversed(routes[1:3])
        return routes

    def may_divert_retransmission(self, route: Route, gateway_id: int) -> bool:
        evidence = route.evidence
        if gateway_id in evidence.gateway_ids or (evidence.offer and not evidence.is_minority):
            return True
        return not any(
            gateway_id in other.evidence.gateway_ids
            and other.evidence.timeout_count < 2
            and not (other.evidence.has_failed or other.evidence.is_unavailable)
            for other in self.routes
        )

    def _apply_entry(self, entry: RouteEntry) -> Route:
        route = self.find_route(entry.proxy_id)
        if route is None:
            route = Route(entry.proxy_id, OpenEpoch(self._cipher, entry.epoch))
        has_other_epoch = route.epoch.value != entry.epoch
        evidence = route.evidence
        # An outdated list may still have a proxy that is draining.
        has_returned = (
            has_other_epoch
            or entry.address not in route.addresses.values()
            or (evidence.has_failed and not route.is_listed)
        )
        if has_returned and (evidence.has_failed or evidence.is_unavailable):
            route.evidence = Evidence()
        elif evidence.is_unavailable and not route.is_listed:
            evidence.unavailable_reply_count = 2
        # A list can be older than what the proxy itself said. An epoch starts with its generation.
        is_newer = evidence.has_failed and entry.epoch > route.epoch.value
        if is_newer or (has_other_epoch and not route.has_accepted_datagram):
            route.epoch = OpenEpoch(self._cipher, entry.epoch)
        route.set_address(entry.address)
        if self._nat64_prefix and not is_ipv6_address(entry.address):
            host, port = entry.address
            route.set_address((str(embed_address(self._nat64_prefix, host)), port))
        return route
