"""One flow: its route list, the receive rules, resync and discovery."""

import asyncio
import contextlib
import itertools
import logging
import math
import random
from collections import deque
from collections.abc import Sequence
from typing import Protocol

from sigedge.clock import SECOND, ClusterClock, get_local_time
from sigedge.datagram import DownlinkDatagram, FlowCipher, OpenEpoch
from sigedge.frames import (
    Ack,
    AlternateRoutes,
    Busy,
    DownlinkFrame,
    Fragment,
    KeepalivePolicy,
    KeepaliveReply,
    PathChallenge,
    Resync,
    RouteAlert,
    Unavailable,
    decode_downlink_plaintext,
    encode_ack,
)
from sigedge.handshake import Grant
from sigedge.interval import AdaptiveInterval
from sigedge.messages import MessageReceiver, MessageSender
from sigedge.nat64 import embed_address, infer_prefix
from sigedge.route import Route, RouteState
from sigedge.wire import EPOCH_SIZE, Address, RouteEntry, RouteList, is_ipv6_address

logger = logging.getLogger(__name__)

RENEWAL_DATAGRAM_COUNT = 2**23
MAX_CLOCK_SAMPLE_ROUND_TRIP_S = 2
MAX_DISCOVERY_PROBE_COUNT = 8
INITIAL_RECOVERY_BACKOFF_S = 1.0
MAX_FULL_RECOVERY_BACKOFF_S = 2.0
SILENCE_TIMEOUT_S = 60
KEEPALIVE_PERIOD_FACTOR = 0.98
# Other frames can be unprompted, so they do not show that the client's datagrams arrive.
REPLY_FRAMES = (Ack, KeepaliveReply, PathChallenge, Unavailable)
# These override or refer to a KEEPALIVE_REPLY or ROUTES in the same datagram.
OVERRIDING_FRAMES = (Unavailable, RouteAlert, AlternateRoutes, Busy)


class Transport(Protocol):
    def send_datagram(self, datagram: bytes, address: Address) -> None: ...


class Flow:
    def __init__(
        self,
        grant: Grant,
        cipher: FlowCipher,
        configured_addresses: Sequence[Address],
        clock: ClusterClock,
        transport: Transport,
        sender: MessageSender,
        receiver: MessageReceiver,
        is_ipv6: bool = False,
    ) -> None:
        """`is_ipv6` is the IP version of the handshake."""
        self.grant = grant
        self.interval = AdaptiveInterval(grant.keepalive_interval_ms / 1000)
        self._idle_start_time: int | None = None  # None after a timeout or a network change.
        self._is_ipv6 = is_ipv6
        self._nat64_prefix: bytes | None = None
        self.first_answer_time: int | None = None
        self._cipher = cipher
        self._clock = clock
        self._transport = transport
        self._sender = sender
        self._receiver = receiver
        self._routes: list[Route] = []
        self._active_routes: list[Route] = []
        self._active_route_limit = 2 if grant.standby else 1
        self._discovery_addresses = deque(configured_addresses)
        self._discovery_probes = deque[tuple[int, Address]](maxlen=MAX_DISCOVERY_PROBE_COUNT)
        self._has_answered_since_loss = False
        self._active_routes_lost = asyncio.Event()
        self._next_stale_probe_time = 0
        self._silence_deadline: int | None = None
        lifetime = grant.expiry_time - grant.issue_time
        self._renewal_time = grant.issue_time + int(lifetime * random.uniform(0.5, 0.75))
        self._apply_route_list(grant.route_list)
        self.update_active_routes()
        self._keepalive_task = asyncio.create_task(self._run_keepalives())
        self._recovery_task = asyncio.create_task(self._run_recovery())

    def stop_keepalives(self) -> None:
        self._keepalive_task.cancel()
        self._recovery_task.cancel()

    def close(self) -> None:
        self.stop_keepalives()
        for route in self._routes:
            route.close()

    def is_expired(self) -> bool:
        return self._clock.get_time() >= self.grant.expiry_time

    def needs_handshake(self) -> bool:
        return (
            self._clock.get_time() >= self._renewal_time
            or self._cipher.next_sequence_number > RENEWAL_DATAGRAM_COUNT
            or self.is_silent()
        )

    def is_silent(self) -> bool:
        return self._silence_deadline is not None and get_local_time() >= self._silence_deadline

    def get_routes(self, state: RouteState) -> list[Route]:
        return [route for route in self._routes if route.state is state]

    def rank_routes(self) -> list[Route]:
        return sorted(
            self._routes,
            key=lambda route: (route.is_unresponsive, route.state.value, route.is_busy),
        )

    def handle_network_change(self) -> None:
        self._idle_start_time = self._silence_deadline = None
        self.probe_active_routes()

    def retry_routes(self, reachable_address: Address) -> None:
        self.probe_active_routes()
        self._send_discovery_probe(reachable_address)

    def probe_active_routes(self) -> None:
        for route in self._active_routes or self._routes:
            route.start_probe()

    def send_datagram(self, datagram: bytes, address: Address) -> None:
        self._transport.send_datagram(datagram, address)

    def get_keepalive_digest(self, route: Route) -> int:
        return self._membership_digest if route in self.rank_routes()[:1] else 0

    def get_keepalive_interval_ms(self) -> int:
        return math.ceil(self.interval.interval_s * 1000)

    def update_active_routes(self) -> None:
        answering_routes = self.get_routes(RouteState.ANSWERING)
        if answering_routes and self.first_answer_time is None:
            self.first_answer_time = get_local_time()
        if not answering_routes and self._silence_deadline is None:
            timeout_s = SILENCE_TIMEOUT_S * random.uniform(1, 1.5)
            self._silence_deadline = get_local_time() + int(timeout_s * SECOND)

        for route in self.get_routes(RouteState.SILENT):
            if route.proxy_id not in self._listed_proxy_ids:
                self._close_route(route)

        previous_routes = self._active_routes
        usable_routes = [route for route in self._routes if route.state is not RouteState.SILENT]
        self._active_routes = usable_routes[:self._active_route_limit]
        if previous_routes and not self._active_routes and self._has_answered_since_loss:
            self._has_answered_since_loss = False
            self._active_routes_lost.set()
        for route in self._active_routes:
            if route not in previous_routes:
                route.start_probe()

    def handle_datagram(self, datagram: DownlinkDatagram, is_ipv6: bool = False) -> bool:
        """Return False if `datagram` may be a replay. Raise ProtocolError if it is invalid."""
        route = next((route for route in self._routes if route.epoch.value == datagram.epoch), None)
        epoch = route.epoch if route else OpenEpoch(self._cipher, datagram.epoch)
        echo, frames = decode_downlink_plaintext(epoch.downlink_key.decrypt_payload(datagram))
        for frame in frames:
            if isinstance(frame, Resync):
                return self._handle_resync(frame.proxy_id, datagram.epoch, echo, is_ipv6)
        if route is None or echo < epoch.min_echo:
            if get_local_time() >= self._next_stale_probe_time:
                self._next_stale_probe_time = get_local_time() + SECOND
                self._contact_known_proxies()
            return False
        if not epoch.window.accept_sequence_number(datagram.sequence_number):
            return False
        route.has_accepted_datagram = route.needs_close = True
        self._record_arrival(route, is_ipv6)
        if any(isinstance(frame, REPLY_FRAMES) for frame in frames):
            self._silence_deadline = None
            route.cancel_ack_timer()
        if is_ipv6 != is_ipv6_address(route.address):
            frames = [frame for frame in frames if not isinstance(frame, PathChallenge)]
        for frame in sorted(frames, key=lambda frame: isinstance(frame, OVERRIDING_FRAMES)):
            self._handle_frame(route, frame)
        self._idle_start_time = get_local_time()
        self.update_active_routes()
        return True

    def _record_arrival(self, route: Route, is_ipv6: bool) -> None:
        if any(other.state is not RouteState.ANSWERING for other in [route, *self._active_routes]):
            self._idle_start_time = None
        route.is_unresponsive = False
        if route.state is not RouteState.ANSWERING:
            self._is_ipv6 = is_ipv6
            self._select_ip_version()

    def _select_ip_version(self) -> None:
        for route in self._routes:
            if route.state is not RouteState.ANSWERING:
                route.select_ip_version(self._is_ipv6)

    def _contact_known_proxies(self) -> None:
        for route in self._routes:
            if route.is_probing:
                route.send_keepalive()
            elif route.state is not RouteState.UNTRIED or route.needs_close:
                route.start_probe()

    def _handle_frame(self, route: Route, frame: DownlinkFrame) -> None:
        match frame:
            case Fragment():
                if ack := self._receiver.handle_fragment(frame):
                    route.send_frames(encode_ack(ack))
            case Ack():
                self._sender.handle_ack(frame, route)
            case KeepaliveReply():
                self._handle_keepalive_reply(route, frame)
            case RouteList():
                self._apply_route_list(frame)
            case Unavailable():
                route.stop_probe()
                # Resending only on the transition avoids a busy loop if no route is available.
                if route.state is not RouteState.SILENT:
                    route.state = RouteState.SILENT
                    self._sender.resend_messages(route)
            case PathChallenge():
                route.answer_challenge(frame.token)
                if frame.address_changed:
                    self._handle_address_change()
            case RouteAlert():
                self._handle_route_alert(frame.proxy_id)
            case Busy():
                route.busy_end_time = get_local_time() + frame.duration_ms * 1000
            case KeepalivePolicy():
                route.has_policy = True
                self.interval.set_min_interval(frame.min_interval_ms / 1000)
            case AlternateRoutes():
                for entry in frame.route_list.entries:
                    if listed_route := self._find_route(entry.proxy_id):
                        listed_route.set_address(entry.address)

    def _find_route(self, proxy_id: int) -> Route | None:
        return next((route for route in self._routes if route.proxy_id == proxy_id), None)

    def _handle_address_change(self) -> None:
        self.probe_active_routes()
        if self._idle_start_time is not None and not self._keepalive_task.done():
            self.interval.handle_address_change((get_local_time() - self._idle_start_time) / SECOND)
            self._keepalive_task.cancel()
            self._keepalive_task = asyncio.create_task(self._run_keepalives())

    def _handle_route_alert(self, proxy_id: int) -> None:
        route = self._find_route(proxy_id)
        if route is not None and (route.state is not RouteState.UNTRIED or route.is_probing):
            route.state = RouteState.SILENT
            route.is_unresponsive = True
            route.start_probe()

    def _handle_keepalive_reply(self, route: Route, reply: KeepaliveReply) -> None:
        if route.measure_round_trip(reply.timestamp) <= MAX_CLOCK_SAMPLE_ROUND_TRIP_S:
            self._clock.set_time(reply.cluster_time)
        route.busy_end_time = 0
        if reply.path_validated:
            route.stop_probe()
            route.state = RouteState.ANSWERING
            self._has_answered_since_loss = True

    def _handle_resync(self, proxy_id: int, epoch: bytes, echo: int, is_ipv6: bool) -> bool:
        route = self._find_route(proxy_id)
        discovered_address = dict(self._discovery_probes).get(echo)
        if route is not None and echo >= route.epoch.min_echo:
            if route.epoch.value == epoch and discovered_address is None:
                return False
            route.epoch = OpenEpoch(self._cipher, epoch)
        elif route is None and discovered_address is not None:
            route = Route(RouteEntry(proxy_id, discovered_address, epoch), self._cipher, self)
            self._routes.append(route)
        else:
            return False
        if discovered_address is not None:
            self._discovery_probes.remove((echo, discovered_address))
            route.set_address(discovered_address)
        logger.info("resync: proxy_id=%#x, address=%s", proxy_id, route.address)
        self._silence_deadline = None
        self._record_arrival(route, is_ipv6)
        route.has_accepted_datagram = True
        if route.state is not RouteState.ANSWERING:
            route.state = RouteState.UNTRIED
        route.stop_probe()
        route.start_probe()
        self.update_active_routes()
        self._sender.resend_messages(route)
        return True

    def _apply_route_list(self, route_list: RouteList) -> None:
        unlisted_routes = {route.proxy_id: route for route in self._routes}
        listed_routes = []
        addresses = [entry.address for entry in route_list.entries]
        if prefix := infer_prefix(self._discovery_addresses, addresses):
            self._nat64_prefix = prefix
        for entry in route_list.entries:
            route = unlisted_routes.pop(entry.proxy_id, None) or Route(entry, self._cipher, self)
            # Opening the same epoch again would raise min_echo above the replies in flight.
            if not route.has_accepted_datagram and route.epoch.value != entry.epoch:
                route.epoch = OpenEpoch(self._cipher, entry.epoch)
            route.set_address(entry.address)
            if self._nat64_prefix and not is_ipv6_address(entry.address):
                host, port = entry.address
                route.set_address((str(embed_address(self._nat64_prefix, host)), port))
            listed_routes.append(route)
        self._routes = [*listed_routes, *unlisted_routes.values()]
        self._listed_proxy_ids = {route.proxy_id for route in listed_routes}
        self._membership_digest = route_list.membership_digest
        self._select_ip_version()

    def _close_route(self, route: Route) -> None:
        route.close()
        if route.proxy_id not in self._listed_proxy_ids:
            self._routes.remove(route)

    async def _run_keepalives(self) -> None:
        for fraction in itertools.chain([random.random()], itertools.repeat(1.0)):
            await asyncio.sleep(self.interval.interval_s * KEEPALIVE_PERIOD_FACTOR * fraction)
            self.interval.handle_periodic_round()
            probe_count = max(map(self._routes.index, self._active_routes), default=-1) + 1
            for route in self._routes[:probe_count]:
                if route.is_busy:
                    route.send_keepalive()
                else:
                    route.start_probe()
            if {route.state for route in self._active_routes} == {RouteState.ANSWERING}:
                for route in self._routes[probe_count:]:
                    if route.needs_close or route.proxy_id not in self._listed_proxy_ids:
                        self._close_route(route)

    async def _run_recovery(self) -> None:
        backoff_s = INITIAL_RECOVERY_BACKOFF_S
        # Unlike a random choice, alternation bounds the time to try every configured address.
        is_discovery_turn = itertools.cycle([True, False])
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(backoff_s * random.uniform(0.8, 1)):
                    await self._active_routes_lost.wait()
            if self._active_routes_lost.is_set():
                # The backoff may have grown while only the standby was missing.
                self._active_routes_lost.clear()
                backoff_s = INITIAL_RECOVERY_BACKOFF_S
            elif len(self._active_routes) == self._active_route_limit:
                backoff_s = INITIAL_RECOVERY_BACKOFF_S
            else:
                max_backoff_s = self.interval.max_interval_s
                probes = [route.start_probe for route in self.get_routes(RouteState.SILENT)]
                is_limited = backoff_s > MAX_FULL_RECOVERY_BACKOFF_S
                if probes and is_limited:
                    probes = [random.choice(probes)]
                if not self._active_routes:
                    max_backoff_s = min(max_backoff_s / 4, SILENCE_TIMEOUT_S / 8)
                    if not is_limited or not probes:
                        probes.append(self._send_discovery_probe)
                    elif next(is_discovery_turn):
                        probes = [self._send_discovery_probe]
                for send_probe in probes:
                    send_probe()
                backoff_s = min(2 * backoff_s, max_backoff_s)

    def _send_discovery_probe(self, address: Address | None = None) -> None:
        if address is None:
            self._discovery_addresses.rotate()
            address = self._discovery_addresses[0]
        self._discovery_probes.append((self._cipher.next_sequence_number, address))
        Route(RouteEntry(0, address, bytes(EPOCH_SIZE)), self._cipher, self).send_keepalive()
