"""Fragmentation, retransmission, reassembly and deduplication. This state outlives flows."""

import asyncio
import heapq
import itertools
import secrets
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from sigedge.clock import SECOND, ClusterClock
from sigedge.frames import FRAGMENT_SIZE, Ack, Fragment, MessageId, encode_fragment
from sigedge.route import INITIAL_TIMEOUT_S, MAX_TIMEOUT_S, Route, RouteState

MAX_MESSAGE_SIZE = 65536
MESSAGE_LIFETIME_S = 10
MIN_REPEATED_TIMEOUT_S = 0.7
MAX_DEADLINE_DISTANCE_S = 30
MAX_OUTGOING_MESSAGES = 16  # 1 MiB at most, which is half of a gateway's reassembly limit.
MAX_INCOMPLETE_MESSAGES = 64
MAX_QUEUED_MESSAGES = 256
MAX_REMEMBERED_MESSAGES = 65536
MAX_REMEMBERED_SENDERS = 1024


@dataclass
class _OutgoingMessage:
    frames: list[bytes]
    missing_bitmap: int
    routes: set[Route] = field(default_factory=set)  # Of the current transmission.
    has_timed_out: bool = False
    can_fast_retransmit: bool = False
    wakeup: asyncio.Event = field(default_factory=asyncio.Event)

    def send_fragments(self, route: Route) -> None:
        self.routes.add(route)
        route.expect_ack()
        for index, frame in enumerate(self.frames):
            if self.missing_bitmap >> index & 1 or index == len(self.frames) - 1:
                route.send_frames(frame)


class MessageSender:
    def __init__(self, clock: ClusterClock, rank_routes: Callable[[], list[Route]]) -> None:
        self._clock = clock
        self._rank_routes = rank_routes
        self.has_standby = True
        self._instance = secrets.randbits(64)
        self._message_numbers = itertools.count(1)
        self._messages: dict[MessageId, _OutgoingMessage] = {}
        self._semaphore = asyncio.Semaphore(MAX_OUTGOING_MESSAGES)
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        for message in self._messages.values():
            message.wakeup.set()

    async def send_message(self, content: bytes) -> None:
        if not 1 <= len(content) <= MAX_MESSAGE_SIZE:
            raise ValueError(f"content has {len(content)} bytes, expected 1 to {MAX_MESSAGE_SIZE}")
        message_id = self._instance, next(self._message_numbers)
        deadline = self._clock.get_time() + MESSAGE_LIFETIME_S * SECOND
        try:
            async with asyncio.timeout(MESSAGE_LIFETIME_S), self._semaphore:
                frames = _split_message(message_id, deadline, content)
                self._messages[message_id] = _OutgoingMessage(frames, (1 << len(frames)) - 1)
                await self._transmit_message(self._messages[message_id])
        except TimeoutError:
            raise TimeoutError(
                f"message {message_id[1]} was not acknowledged within {MESSAGE_LIFETIME_S} s"
            ) from None
        finally:
            self._messages.pop(message_id, None)

    def handle_ack(self, ack: Ack, route: Route) -> None:
        message = self._messages.get(ack.message_id)
        if message is None or message.missing_bitmap == 0:
            return
        message.missing_bitmap = ack.missing_bitmap
        if ack.missing_bitmap == 0:
            message.wakeup.set()
        elif message.can_fast_retransmit:
            message.can_fast_retransmit = False
            message.send_fragments(route)

    def resend_messages(self, route: Route) -> None:
        """End the timeout of each message whose only copy in flight used `route`."""
        for message in self._messages.values():
            if message.routes == {route}:
                message.wakeup.set()
            message.routes.discard(route)

    def _find_second_route(self, routes: list[Route]) -> Route | None:
        """Return the other active route, unless timeouts suggest congestion."""
        timeout_count = sum(message.has_timed_out for message in self._messages.values())
        is_congested = timeout_count >= max(2, len(self._messages) / 4)
        if is_congested or not self.has_standby or routes[0].state is not RouteState.ANSWERING:
            return None
        for route in routes[1:]:
            is_active = route.is_probing and route.state is not RouteState.SILENT
            if is_active or route.state is RouteState.ANSWERING:
                return None if route.is_busy else route
        return None

    async def _transmit_message(self, message: _OutgoingMessage) -> None:
        tried_routes: set[Route] = set()
        backoff_factor = 1
        while message.missing_bitmap:
            if self._is_closed:
                raise ConnectionError("cannot send a message: the client is closed")
            if not (routes := self._rank_routes()):
                await asyncio.sleep(INITIAL_TIMEOUT_S)
                continue
            routes = [route for route in routes if not route.is_unresponsive] or routes
            if tried_routes.issuperset(routes):
                tried_routes.clear()
            route = next(route for route in routes if route not in tried_routes)
            tried_routes.add(route)
            message.wakeup.clear()
            message.can_fast_retransmit = True
            message.routes.clear()
            message.send_fragments(route)
            if route is routes[0] and not message.has_timed_out:
                if second_route := self._find_second_route(routes):
                    tried_routes.add(second_route)
                    message.send_fragments(second_route)
            timeout_s = min(routes[0].timeout_s * backoff_factor, MAX_TIMEOUT_S)
            if backoff_factor > 1:
                timeout_s = max(timeout_s, MIN_REPEATED_TIMEOUT_S)
            try:
                async with asyncio.timeout(timeout_s):
                    await message.wakeup.wait()
            except TimeoutError:
                backoff_factor *= 2
                message.has_timed_out = True
                for route in message.routes.intersection(self._rank_routes()):
                    route.mark_suspect()
                    route.start_probe()


def _split_message(message_id: MessageId, deadline: int, content: bytes) -> list[bytes]:
    offsets = range(0, len(content), FRAGMENT_SIZE)
    chunks = [content[offset:offset + FRAGMENT_SIZE] for offset in offsets]
    return [
        encode_fragment(Fragment(message_id, deadline, index, len(chunks), chunk))
        for index, chunk in enumerate(chunks)
    ]


@dataclass
class _IncompleteMessage:
    deadline: int
    chunks: list[bytes]  # Empty for a missing fragment.


class _ForgottenMessages:
    """Rejects a late copy after the cluster time has stepped back, and admits new messages."""

    def __init__(self) -> None:
        # The highest number and deadline of each sender instance, least recently updated first.
        self._senders: dict[int, tuple[int, int]] = {}
        self._evicted_deadline = 0

    def add_message(self, message_id: MessageId, deadline: int) -> None:
        instance, number = message_id
        max_number, max_deadline = self._senders.pop(instance, (0, 0))
        self._senders[instance] = max(number, max_number), max(deadline, max_deadline)
        if len(self._senders) > MAX_REMEMBERED_SENDERS:
            _, evicted_deadline = self._senders.pop(next(iter(self._senders)))
            self._evicted_deadline = max(self._evicted_deadline, evicted_deadline)

    def may_contain(self, message_id: MessageId, deadline: int) -> bool:
        instance, number = message_id
        max_number, max_deadline = self._senders.get(instance, (0, 0))
        return deadline <= max(self._evicted_deadline, max_deadline if number <= max_number else 0)


class MessageReceiver:
    def __init__(
        self, clock: ClusterClock, accept_message: Callable[[bytes], bool] = lambda _: True
    ) -> None:
        """A message for which `accept_message` returns False is acknowledged, but not queued."""
        self.dropped_fragment_count = 0
        self._accept_message = accept_message
        self._clock = clock
        self._incomplete_messages: dict[MessageId, _IncompleteMessage] = {}
        self._delivered_ids: set[MessageId] = set()
        self._deadline_heap: list[tuple[int, MessageId]] = []
        self._forgotten_messages = _ForgottenMessages()
        self._queue = deque[bytes]()
        self._wakeup = asyncio.Event()
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        self._wakeup.set()

    async def receive_message(self) -> bytes:
        while not self._queue:
            if self._is_closed:
                raise ConnectionError("cannot receive a message: the client is closed")
            self._wakeup.clear()
            await self._wakeup.wait()
        return self._queue.popleft()

    def handle_fragment(self, fragment: Fragment) -> Ack | None:
        """Return the ACK that `fragment` requires, if any."""
        now = self._clock.get_time()
        self._forget_messages(now)
        message_id = fragment.message_id
        is_last = fragment.index == fragment.count - 1
        if not self._is_acceptable(fragment, now):
            self.dropped_fragment_count += 1
            return None
        if message_id in self._delivered_ids:
            return Ack(message_id, 0) if is_last else None

        if message_id not in self._incomplete_messages:
            heapq.heappush(self._deadline_heap, (fragment.deadline, message_id))
        chunks = self._incomplete_messages.setdefault(
            message_id, _IncompleteMessage(fragment.deadline, [b""] * fragment.count)
        ).chunks
        chunks[fragment.index] = fragment.content
        if missing_bitmap := sum(1 << index for index, chunk in enumerate(chunks) if not chunk):
            return Ack(message_id, missing_bitmap) if is_last else None

        del self._incomplete_messages[message_id]
        self._delivered_ids.add(message_id)
        if self._accept_message(content := b"".join(chunks)):
            self._queue.append(content)
            self._wakeup.set()
        return Ack(message_id, 0)

    def _is_acceptable(self, fragment: Fragment, now: int) -> bool:
        max_deadline = now + MAX_DEADLINE_DISTANCE_S * SECOND
        is_forgotten = self._forgotten_messages.may_contain(fragment.message_id, fragment.deadline)
        if is_forgotten or not now < fragment.deadline <= max_deadline:
            return False
        if fragment.message_id in self._delivered_ids:
            return True
        if len(self._queue) >= MAX_QUEUED_MESSAGES:
            return False
        if message := self._incomplete_messages.get(fragment.message_id):
            return (message.deadline, len(message.chunks)) == (fragment.deadline, fragment.count)
        return len(self._deadline_heap) < MAX_REMEMBERED_MESSAGES and (
            fragment.count == 1 or len(self._incomplete_messages) < MAX_INCOMPLETE_MESSAGES
        )

    def _forget_messages(self, now: int) -> None:
        while self._deadline_heap and self._deadline_heap[0][0] <= now:
            deadline, message_id = heapq.heappop(self._deadline_heap)
            self._forgotten_messages.add_message(message_id, deadline)
            self._incomplete_messages.pop(message_id, None)
            self._delivered_ids.discard(message_id)
