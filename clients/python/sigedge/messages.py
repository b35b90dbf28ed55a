"""Fragmentation, retransmission, reassembly and deduplication. This state outlives flows."""

import asyncio
import contextlib
import heapq
import itertools
import re
import secrets
from collections import deque
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from sigedge.clock import SECOND, ClusterClock, get_local_time
from sigedge.frames import (
    FRAGMENT_SIZE,
    Ack,
    Fragment,
    MessageId,
    Priority,
    encode_fragment,
    encode_gateway_name,
)
from sigedge.route import INITIAL_MESSAGE_TIMEOUT_S, MAX_MESSAGE_TIMEOUT_S, Route
from sigedge.route_table import RouteTable
from sigedge.sip_message import parse_message

MAX_MESSAGE_SIZE = 65536
MESSAGE_LIFETIME_S = 10
MESSAGE_REPETITION_PERIOD_S = 32
MAX_OFFERED_GATEWAYS = 3
MIN_REPEATED_TIMEOUT_S = 0.7
BACKOFF_AGE_S = 4
MAX_ORDERING_DELAY_S = 2
MAX_DEADLINE_DISTANCE_S = 30
SEND_SLOT_COUNT = 16
MAX_PENDING_BYTES = 1 << 20  # Half of a gateway's reassembly limit.
INITIAL_RETRANSMISSION_CREDIT = 2
RETRANSMISSIONS_PER_ACK = 8
CREDIT_POLL_INTERVAL_S = 0.25
MAX_INCOMPLETE_MESSAGES = 64
MAX_QUEUED_MESSAGES = 256
MAX_REMEMBERED_MESSAGES = 65536
MAX_REMEMBERED_SENDERS = 1024


class MessageRefusedError(TimeoutError):
    """The gateway is overloaded, and no copy of the message was delivered.

    It is a TimeoutError, so that one handler covers every send that was not acknowledged.
    """


class MessageFlow(Protocol):
    table: RouteTable

    def send_fragments(self, route: Route, plaintexts: Sequence[bytes]) -> None: ...


@dataclass
class _OutgoingMessage:
    frames: list[bytes]
    priority: Priority
    content_hash: int
    charged_size: int  # Its part of MAX_PENDING_BYTES.
    missing_bitmap: int = -1  # Every bit is set until an ACK arrives.
    gateway_id: int | None = None  # None if a proxy lacks the path extension.
    copy_count: int = 0
    refusal_count: int = 0
    timeout_count: int = 0
    age_s: float = 0  # The sum of its timeouts.
    tried_routes: set[Route] = field(default_factory=set)
    may_repair: bool = False
    has_slot: bool = True
    wakeup: asyncio.Event = field(default_factory=asyncio.Event)

    def send_copy(
        self, flow: MessageFlow, route: Route, quorum: int, is_retransmission: bool
    ) -> None:
        name = b""
        if self.gateway_id is not None:
            name = encode_gateway_name(self.gateway_id, quorum, is_retransmission, self.priority)
        self.copy_count += 1
        self.tried_routes.add(route)
        bitmap = self.missing_bitmap | 1 << len(self.frames) - 1
        flow.send_fragments(
            route, [frame + name for index, frame in enumerate(self.frames) if bitmap >> index & 1]
        )

    def resend_fragments(self, flow: MessageFlow, route: Route) -> None:
        may_divert = self.timeout_count > 0 and flow.table.may_divert_retransmission(
            route, self.gateway_id or 0
        )
        self.send_copy(flow, route, quorum=int(may_divert), is_retransmission=True)


def _select_gateway(routes: Sequence[Route], ranked_routes: Sequence[Route]) -> int | None:
    evidences = [route.evidence for route in routes]
    if any(evidence.has_replied_to_keepalive and not evidence.offer for evidence in evidences):
        return None
    first_ids = next(filter(None, (route.evidence.gateway_ids for route in ranked_routes)), ())
    last_ids = evidences[-1].gateway_ids
    return min(first_ids, key=lambda gateway_id: gateway_id not in last_ids, default=0)


def _may_reach_gateway(routes: Sequence[Route], gateway_id: int) -> bool:
    return any(
        gateway_id in offer.gateway_ids or len(offer.gateway_ids) == MAX_OFFERED_GATEWAYS
        for route in routes
        if (offer := route.evidence.offer) and (route is routes[0] or not offer.is_minority)
    )


def _get_timeout_s(best_route: Route, timeout_count: int, age_s: float) -> float:
    if timeout_count == 0:
        return best_route.message_timeout_s
    if age_s >= BACKOFF_AGE_S:
        return 4 * MAX_MESSAGE_TIMEOUT_S
    timeout_s = best_route.message_timeout_s * (1 << timeout_count)
    return max(MIN_REPEATED_TIMEOUT_S, min(timeout_s, MAX_MESSAGE_TIMEOUT_S))


class MessageSender:
    def __init__(self, clock: ClusterClock, get_flow: Callable[[], MessageFlow | None]) -> None:
        self._clock = clock
        self._get_flow = get_flow
        self._instance = secrets.randbits(64)
        self._message_numbers = itertools.count(1)
        self._messages: dict[MessageId, _OutgoingMessage] = {}
        self._gateway_ids_by_hash: dict[int, int | None] = {}
        self._core_node_ids_by_hash: dict[int, int] = {}
        self._completions_by_call_id: dict[str, asyncio.Event] = {}
        self._semaphore = asyncio.Semaphore(SEND_SLOT_COUNT)
        self._core_failure_end_time = 0
        self._message_removed = asyncio.Event()
        self._retransmission_credit = INITIAL_RETRANSMISSION_CREDIT
        self._probe: _OutgoingMessage | None = None  # Its retransmissions need no credit.
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        for message in self._messages.values():
            message.wakeup.set()

    def has_pending_message(self) -> bool:
        return bool(self._messages)

    async def send_message(self, content: bytes, priority: Priority = Priority.NORMAL) -> None:
        if not 1 <= len(content) <= MAX_MESSAGE_SIZE:
            raise ValueError(f"content has {len(content)} bytes, expected 1 to {MAX_MESSAGE_SIZE}")
        content_hash = hash(content)
        if core_node_id := self._core_node_ids_by_hash.get(content_hash):
            content = _add_core_node_header(content, core_node_id)
        message_id = self._instance, next(self._message_numbers)
        deadline = self._clock.get_time() + MESSAGE_LIFETIME_S * SECOND
        try:
            async with asyncio.timeout(MESSAGE_LIFETIME_S), self._keep_call_order(content):
                size = min(max(len(content), FRAGMENT_SIZE), MAX_MESSAGE_SIZE)
                frames = _split_message(message_id, deadline, content)
                message = _OutgoingMessage(frames, priority, content_hash, size)
                await self._semaphore.acquire()
                try:
                    await self._wait_for_capacity(size)
                    self._messages[message_id] = message
                    while message.missing_bitmap:
                        await self._transmit_message(message)
                finally:
                    self._release_slot(message)
        except MessageRefusedError:
            raise
        except TimeoutError:
            raise TimeoutError(
                f"message {message_id[1]} was not acknowledged within {MESSAGE_LIFETIME_S} s"
            ) from None
        finally:
            if self._messages.pop(message_id, None) is self._probe:
                self._probe = None
            self._message_removed.set()

    def handle_ack(self, ack: Ack, flow: MessageFlow, route: Route) -> None:
        if ack.message_id == (self._instance, 0):  # A message waits for its core node.
            self._add_retransmission_credit()
            self._core_failure_end_time = get_local_time() + MESSAGE_LIFETIME_S * SECOND
            self._release_overdue_slots()
        message = self._messages.get(ack.message_id)
        if message is None or message.missing_bitmap == 0:
            return
        message.missing_bitmap = ack.missing_bitmap
        if ack.missing_bitmap == 0:
            self._add_retransmission_credit()
            if ack.core_node_id:
                self._record_core_node(message.content_hash, ack.core_node_id)
            message.wakeup.set()
        elif message.may_repair:
            message.may_repair = False
            message.resend_fragments(flow, route)

    def handle_refusal(self, message_number: int) -> None:
        if message := self._messages.get((self._instance, message_number)):
            message.refusal_count += 1
            if message.refusal_count == message.copy_count:
                message.wakeup.set()

    def resend_overdue_messages(self) -> None:
        for message in self._messages.values():
            if message.timeout_count:
                message.tried_routes.clear()
                message.wakeup.set()

    @contextlib.asynccontextmanager
    async def _keep_call_order(self, content: bytes) -> AsyncIterator[None]:
        """For a request in a dialog, first wait until the send of its predecessor has ended."""
        completions, completion = self._completions_by_call_id, asyncio.Event()
        call_id = _get_dialog_call_id(content)
        predecessor = completions.get(call_id)
        if call_id:
            completions[call_id] = completion
        try:
            if predecessor:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(MAX_ORDERING_DELAY_S):
                        await predecessor.wait()
            yield
        finally:
            completion.set()
            if completions.get(call_id) is completion:
                del completions[call_id]

    async def _wait_for_capacity(self, size: int) -> None:
        messages = self._messages.values()
        while sum(message.charged_size for message in messages) + size > MAX_PENDING_BYTES:
            self._message_removed.clear()
            await self._message_removed.wait()

    async def _transmit_message(self, message: _OutgoingMessage) -> None:
        """Make one transmission if possible, and wait for its result or timeout."""
        if self._is_closed:
            raise ConnectionError("cannot send a message: the client is closed")
        if 0 < message.copy_count == message.refusal_count:
            raise MessageRefusedError(f"all {message.copy_count} copies were refused")
        flow = self._get_flow()
        if flow is None or not flow.table.routes:
            return await asyncio.sleep(INITIAL_MESSAGE_TIMEOUT_S)
        message.wakeup.clear()
        timeout_s = _get_timeout_s(
            flow.table.rank_routes()[0], message.timeout_count, message.age_s
        )
        is_sent = message.copy_count == 0 or self._admit_retransmission(message)
        if not is_sent:
            timeout_s = CREDIT_POLL_INTERVAL_S
        elif message.copy_count == 0:
            self._send_first_copies(message, flow)
        else:
            self._retransmit_message(message, flow)
        message.age_s += timeout_s
        try:
            async with asyncio.timeout(timeout_s):
                await message.wakeup.wait()
        except TimeoutError:
            message.timeout_count += is_sent
            self._release_overdue_slots()

    def _release_slot(self, message: _OutgoingMessage) -> None:
        if message.has_slot:
            message.has_slot = False
            self._semaphore.release()

    def _release_overdue_slots(self) -> None:
        """A message for a failed core node is never acknowledged, and must not block others.

        Any other timeout suggests loss or congestion, which more pending messages would worsen.
        """
        if get_local_time() < self._core_failure_end_time:
            for message in self._messages.values():
                if message.timeout_count:
                    self._release_slot(message)

    def _add_retransmission_credit(self) -> None:
        credit = self._retransmission_credit + RETRANSMISSIONS_PER_ACK
        self._retransmission_credit = min(credit, len(self._messages))

    def _admit_retransmission(self, message: _OutgoingMessage) -> bool:
        if message.has_slot or len(self._messages) <= SEND_SLOT_COUNT:
            return True
        if self._probe is None or message.age_s < BACKOFF_AGE_S <= self._probe.age_s:
            self._probe = message
        if message is self._probe:
            return True
        if self._retransmission_credit == 0:
            return False
        self._retransmission_credit -= 1
        return True

    def _send_first_copies(self, message: _OutgoingMessage, flow: MessageFlow) -> None:
        overdue_count = sum(other.timeout_count > 0 for other in self._messages.values())
        is_congested = overdue_count >= max(2, len(self._messages) / 4)
        routes = flow.table.select_first_routes()[:1 if is_congested else 2]
        message.gateway_id = _select_gateway(routes, flow.table.rank_routes())
        self._keep_previous_gateway(message, routes)
        # A single copy may have been diverted, and its repair could reach the named gateway (I13).
        message.may_repair = len(routes) == 2 or message.gateway_id is None
        for route in routes:
            message.send_copy(flow, route, quorum=len(routes), is_retransmission=False)

    def _keep_previous_gateway(self, message: _OutgoingMessage, routes: Sequence[Route]) -> None:
        """Only the gateway that forwarded a SIP request knows which core node has it."""
        gateway_ids, key = self._gateway_ids_by_hash, message.content_hash
        if key not in gateway_ids:
            asyncio.get_running_loop().call_later(MESSAGE_REPETITION_PERIOD_S, gateway_ids.pop, key)
        previous_id = gateway_ids.get(key)
        if message.gateway_id and previous_id and _may_reach_gateway(routes, previous_id):
            message.gateway_id = previous_id
        gateway_ids[key] = message.gateway_id

    def _record_core_node(self, key: int, core_node_id: int) -> None:
        node_ids = self._core_node_ids_by_hash
        if key not in node_ids:
            asyncio.get_running_loop().call_later(MESSAGE_REPETITION_PERIOD_S, node_ids.pop, key)
        node_ids[key] = core_node_id

    def _retransmit_message(self, message: _OutgoingMessage, flow: MessageFlow) -> None:
        routes = flow.table.select_retransmission_routes(message.timeout_count)
        if message.tried_routes.issuperset(routes):
            message.tried_routes.clear()
        route = next(route for route in routes if route not in message.tried_routes)
        if message.gateway_id and message.gateway_id not in route.evidence.gateway_ids:
            message.missing_bitmap = -1  # Another gateway has no fragment yet.
        message.may_repair = True
        message.resend_fragments(flow, route)


def _get_dialog_call_id(content: bytes) -> str:
    """Return an empty string unless `content` is a request in a dialog."""
    try:
        message = parse_message(content)
    except ValueError:
        return ""
    return message.get_value("call-id") if message.to_tag and not message.status_code else ""


def _add_core_node_header(request: bytes, core_node_id: int) -> bytes:
    """Any gateway sends the result to the core node that has the first copy."""
    header = b"\r\nSigedge-Node: %d" % core_node_id
    return re.sub(rb"(?<=[^\r\n])(?=\r\n\r\n)", header, request, count=1)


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
        self, clock: ClusterClock, accept_message: Callable[[bytes], bytes | None] = bytes
    ) -> None:
        """The result of `accept_message` is queued. None only acknowledges the message.

        If it raises BufferError, the message is not acknowledged.
        """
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

    def queue_message(self, content: bytes) -> None:
        self._queue.append(content)
        self._wakeup.set()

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
        try:
            if content := self._accept_message(b"".join(chunks)):
                self.queue_message(content)
        except BufferError:
            return None
        self._delivered_ids.add(message_id)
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
