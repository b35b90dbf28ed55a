"""One flow: the receive rules and resync, and the timer that drives its routes."""

import asyncio
import logging
import random
from collections import deque
from collections.abc import Sequence
from typing import Protocol

from sigedge.clock import SECOND, ClusterClock, get_local_time
from sigedge.datagram import DownlinkDatagram, FlowCipher, OpenEpoch
from sigedge.frames import (
    Ack,
    DownlinkFrame,
    Fragment,
    KeepaliveReply,
    Refusal,
    Renew,
    Resync,
    decode_downlink_plaintext,
    encode_ack,
    find_frame,
)
from sigedge.handshake import Grant
from sigedge.messages import MessageReceiver, MessageSender
from sigedge.path_evidence import EvidenceRecorder
from sigedge.path_schedule import PathSchedule, get_timestamp_ms
from sigedge.route import Route
from sigedge.route_table import RouteTable
from sigedge.wire import EPOCH_SIZE, Address

logger = logging.getLogger(__name__)

RENEWAL_DATAGRAM_COUNT = 2**23
MAX_CLOCK_SAMPLE_ROUND_TRIP_S = 2
MAX_DISCOVERY_COUNT = 8
SCAN_DELAY_S = 2.5


class Transport(Protocol):
    def send_datagram(self, datagram: bytes, address: Address) -> None: ...


def _get_time_s() -> float:
    return get_local_time() / SECOND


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
        self.table = RouteTable(cipher, configured_addresses, grant.standby)
        self.schedule = PathSchedule(self.table, grant.keepalive_interval_ms / 1000, is_ipv6, self)
        self.first_answer_time: int | None = None
        self.is_renewal_requested = False
        self._recorder = EvidenceRecorder(self.table, self.schedule)
        self._cipher = cipher
        self._clock = clock
        self._transport = transport
        self._sender = sender
        self._receiver = receiver
        self._discoveries = deque[tuple[int, Address]](maxlen=MAX_DISCOVERY_COUNT)
        self._timer: asyncio.TimerHandle | None = None
        self._sends_keepalives = True
        lifetime = grant.expiry_time - grant.issue_time
        self._renewal_time = grant.issue_time + int(lifetime * random.uniform(0.5, 0.75))
        self.table.apply_route_list(grant.route_list)
        self.handle_network_change()

    def stop_keepalives(self) -> None:
        self._sends_keepalives = False
        if self._timer:
            self._timer.cancel()

    def close(self, is_replaced: bool = False) -> None:
        self.stop_keepalives()
        for route in self.table.get_open_routes():
            if not is_replaced or self.schedule.budget.spend_token(1):
                self.schedule.close_route(route)

    def is_expired(self) -> bool:
        return self._clock.get_time() >= self.grant.expiry_time

    def needs_handshake(self) -> bool:
        return (
            self._clock.get_time() >= self._renewal_time
            or self._cipher.next_sequence_number > RENEWAL_DATAGRAM_COUNT
            or self.is_renewal_requested
            or self.is_unusable()
        )

    def is_unusable(self) -> bool:
        outage, now = self._recorder.outage, _get_time_s()
        is_explained = not self._sender.has_pending_message() and any(
            now < route.evidence.busy_end_time for route in self.table.routes
        )
        return outage is not None and outage.needs_handshake(now) and not is_explained

    def needs_scan(self) -> bool:
        """Return whether a message waits, although the search has tried the routes."""
        search = self.schedule.search
        return (
            self._sends_keepalives
            and search is not None
            and _get_time_s() >= search.start_time + SCAN_DELAY_S
            and self._sender.has_pending_message()
            # Without an unanswered keepalive, a stalled gateway explains the silence.
            and self.table.rank_routes()[0].evidence.keepalive_count > 0
        )

    def count_timeouts(self) -> int:
        """Return the number of attempts since the latest reply."""
        return self._recorder.outage.timeout_count if self._recorder.outage else 0

    def get_address(self, route: Route) -> Address:
        return route.get_address(self.schedule.is_ipv6)

    def handle_network_change(self) -> None:
        self._recorder.record_network_change(_get_time_s())
        self._update_paths()

    def handle_admission(self, address: Address) -> None:
        """Search again, because the proxy at `address` is reachable."""
        self.schedule.record_admission()
        self.handle_verdict(address)

    def handle_verdict(self, address: Address) -> None:
        if self._sends_keepalives:
            self.schedule.record_verdict(_get_time_s(), address)
        self._update_paths()

    def send_fragments(self, route: Route, plaintexts: Sequence[bytes]) -> None:
        for frames in plaintexts:
            self.send_frames(route, self.get_address(route), frames)
        self._recorder.record_fragment(_get_time_s(), route)
        self._update_paths()

    def send_frames(self, route: Route, address: Address, frames: bytes) -> None:
        self._send_datagram(route.epoch, address, frames)

    def send_discovery(self, address: Address, frames: bytes) -> None:
        self._discoveries.append((self._cipher.next_sequence_number, address))
        self._send_datagram(OpenEpoch(self._cipher, bytes(EPOCH_SIZE)), address, frames)

    def handle_datagram(self, datagram: DownlinkDatagram, is_ipv6: bool = False) -> bool:
        """Return False if `datagram` may be a replay. Raise ProtocolError if it is invalid."""
        routes = self.table.routes
        route = next((route for route in routes if route.epoch.value == datagram.epoch), None)
        epoch = route.epoch if route else OpenEpoch(self._cipher, datagram.epoch)
        echo, frames = decode_downlink_plaintext(epoch.downlink_key.decrypt_payload(datagram))
        if resync := find_frame(frames, Resync):
            is_accepted = self._handle_resync(resync.proxy_id, datagram.epoch, echo, is_ipv6)
        elif route is None or echo < epoch.min_echo:
            is_accepted = False
            if route is None and echo == 0:
                self.schedule.budget.record_epoch(_get_time_s(), datagram.epoch)
            self._recorder.record_prompt(route, echo, frames)
        elif is_accepted := epoch.window.accept_sequence_number(datagram.sequence_number):
            route.has_accepted_datagram = True
            if echo < route.highest_echo and route.evidence.answered_token:
                # It predates the challenge, so it does not complete the validation.
                frames = [] if find_frame(frames, KeepaliveReply) else frames
            route.highest_echo = max(route.highest_echo, echo)
            for frame in frames:
                self._handle_frame(route, frame)
            self._recorder.record_frames(_get_time_s(), route, frames, is_ipv6)
            if self.first_answer_time is None and route.evidence.is_answering:
                self.first_answer_time = get_local_time()
        self._update_paths()
        return is_accepted

    def _send_datagram(self, epoch: OpenEpoch, address: Address, frames: bytes) -> None:
        if datagram := self._cipher.seal_datagram(epoch.value, epoch.uplink_key, frames):
            self._transport.send_datagram(datagram, address)

    def _update_paths(self) -> None:
        if not self._sends_keepalives:
            return
        now = _get_time_s()
        self._recorder.record_timeouts(now)
        if self._recorder.has_changed_paths:
            self._recorder.has_changed_paths = False
            self._sender.resend_overdue_messages()
        wakeup_time = self.schedule.send_due_datagrams(now, self._sender.has_pending_message())
        delay_s = min(wakeup_time, self._recorder.get_next_deadline()) - now
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._update_paths)

    def _handle_frame(self, route: Route, frame: DownlinkFrame) -> None:
        match frame:
            case Fragment():
                if ack := self._receiver.handle_fragment(frame):
                    self.send_frames(route, self.get_address(route), encode_ack(ack))
            case Ack():
                self._sender.handle_ack(frame, self, route)
            case Refusal():
                self._sender.handle_refusal(frame.message_number)
            case KeepaliveReply():
                round_trip_ms = (get_timestamp_ms(_get_time_s()) - frame.timestamp) % 2**32
                route.round_trip_s = round_trip_ms / 1000
                if route.round_trip_s <= MAX_CLOCK_SAMPLE_ROUND_TRIP_S:
                    self._clock.set_time(frame.cluster_time)
            case Renew():
                self.is_renewal_requested = True

    def _handle_resync(self, proxy_id: int, epoch: bytes, echo: int, is_ipv6: bool) -> bool:
        route = self.table.find_route(proxy_id)
        discovered_address = dict(self._discoveries).get(echo)
        is_new_epoch = route is None or route.epoch.value != epoch
        if route and echo >= route.epoch.min_echo and (is_new_epoch or discovered_address):
            if is_new_epoch:  # Reopening an epoch would discard the datagrams in flight.
                route.epoch = OpenEpoch(self._cipher, epoch)
        elif route is None and discovered_address:
            route = Route(proxy_id, OpenEpoch(self._cipher, epoch))
            self.table.routes.append(route)
        else:
            if route is None:
                self._recorder.record_resync_of_unknown_proxy(epoch)
            return False
        if discovered_address:
            self._discoveries.remove((echo, discovered_address))
            route.set_address(discovered_address)
        logger.info("resync: proxy_id=%#x, address=%s", proxy_id, self.get_address(route))
        route.has_accepted_datagram = True
        self._recorder.record_resync(_get_time_s(), route, is_ipv6, is_new_epoch)
        return True
