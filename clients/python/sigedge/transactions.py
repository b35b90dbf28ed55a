"""What makes a flow a reliable transport for a SIP stack; docs/client.md has the rules."""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from urllib.parse import unquote

from sigedge.call_isolator import CallIsolator
from sigedge.clock import SECOND, get_local_time
from sigedge.frames import Priority
from sigedge.messages import MessageRefusedError
from sigedge.privacy import PrivateCalls
from sigedge.registrations import Registrations
from sigedge.request_filter import RequestFilter, make_request_key
from sigedge.ringing_monitor import RingingMonitor, is_query_response
from sigedge.sip_message import SipMessage, parse_message

REPEAT_INTERVAL_S = 5
# A later copy could arrive after the transaction's timeout.
REPEAT_PERIOD_S = 22
REQUEST_LIFETIME_S = 42
# Those that the shipped core routes by default.
EMERGENCY_NUMBERS = ("112", "911", "999", "000")


@dataclass(slots=True)
class _SentRequest:
    is_repeated: bool = False  # By the application.
    is_answered: bool = False
    is_refused: bool = False


def _is_emergency_uri(uri: str) -> bool:
    number = re.sub("[().-]", "", unquote(re.split("[@;]", uri.partition(":")[2])[0]))
    return number in EMERGENCY_NUMBERS or uri.lower().startswith("urn:service:sos")


def _select_priority(request: SipMessage) -> Priority:
    if request.to_tag or request.method == "CANCEL" or _is_emergency_uri(request.request_uri):
        return Priority.NORMAL
    return Priority.NEW_CALL if request.method == "INVITE" else Priority.NEW_REQUEST


class TransactionLayer:
    """Filters the core's repeated requests, and repeats the application's unanswered ones."""

    def __init__(
        self,
        send_on_flow: Callable[[bytes, Priority], Awaitable[None]],
        deliver_message: Callable[[bytes], None],
    ) -> None:
        self._transmit_message = send_on_flow
        self._deliver_message = deliver_message
        self._registrations = Registrations()
        self._registrations.request_owner_update()
        self._isolator = CallIsolator()
        self._private_calls = PrivateCalls()
        self._filter = RequestFilter()
        self._ringing_monitor = RingingMonitor()
        self._sent_requests: dict[bytes, _SentRequest] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def send_message(self, content: bytes) -> None:
        try:
            message = parse_message(content)
        except ValueError:
            message = None
        if message:
            if (private_message := self._private_calls.apply_privacy(message)) is not message:
                content, message = private_message.content, private_message
            self._isolator.record_sent_message(message)
        if message and message.status_code:
            self._ringing_monitor.record_response(message)
            for response in self._filter.record_response(get_local_time(), message):
                self._start_task(self._send_copy(response))
            if message.status_code >= 300 and message.method == "INVITE":
                return await self._send_failure_response(message)
        elif message:
            if message.method == "REGISTER":
                self._registrations.record_request(get_local_time(), message)
            return await self._send_request(message)
        await self._send_on_flow(content, Priority.NORMAL)

    def update_registrations(self, flow_id: bytes) -> None:
        """Call this periodically with the ID of the flow that carries new messages."""
        self._registrations.set_flow(flow_id)
        for request in self._registrations.take_due_requests(get_local_time()):
            self._start_task(self._send_copy(request))

    def record_flow_loss(self) -> None:
        self._registrations.record_flow_loss()

    def query_ringing_calls(self) -> None:
        """Call this periodically."""
        for query in self._ringing_monitor.take_due_queries(get_local_time()):
            self._start_task(self._send_copy(query))

    def accept_message(self, content: bytes) -> bytes | None:
        """Take a message from the flow, and return what the application gets, if anything."""
        try:
            message = parse_message(content)
        except ValueError:
            return content
        if is_query_response(message):
            cancel = self._ringing_monitor.receive_query_response(get_local_time(), message)
            return cancel if cancel and self._admit_request(parse_message(cancel)) else None
        if message.status_code:
            if sent_request := self._sent_requests.get(make_request_key(message)):
                sent_request.is_answered |= message.status_code >= 200 or message.method == "INVITE"
            is_delivered = self._registrations.receive_response(get_local_time(), message)
            return content if is_delivered else None
        if (isolated_content := self._isolator.isolate_request(message)) != message.content:
            content, message = isolated_content, parse_message(isolated_content)
        return content if self._admit_request(message) else None

    def _admit_request(self, request: SipMessage) -> bool:
        if request.method == "ACK":
            if failure_response := self._sent_requests.get(make_request_key(request, "ACK")):
                failure_response.is_answered = True
        verdict = self._filter.receive_request(get_local_time(), request)
        if verdict.response:
            self._start_task(self._send_copy(verdict.response))
        if verdict.is_delivered:
            self._ringing_monitor.record_request(get_local_time(), request)
        return verdict.is_delivered

    async def _send_on_flow(self, content: bytes, priority: Priority) -> None:
        await self._transmit_message(self._isolator.restore_message(content), priority)

    async def _send_request(self, request: SipMessage) -> None:
        is_ack = request.method == "ACK"
        key = make_request_key(request, "INVITE" if is_ack else None)
        if sent_request := self._sent_requests.get(key):
            if sent_request.is_refused:
                # The application was told that no copy will be sent.
                raise MessageRefusedError(
                    f"the transaction with branch {request.branch!r} was refused, so its "
                    f"{request.method} was not sent; a retry needs a new branch"
                )
            if self._registrations.is_superseded_request(request):
                raise TimeoutError(
                    f"the REGISTER with branch {request.branch!r} is unanswered, and was not sent "
                    "again because a later REGISTER has superseded it"
                )
            sent_request.is_repeated = True
        elif not is_ack:
            return await self._send_new_request(key, request)
        await self._send_on_flow(request.content, Priority.NORMAL)

    async def _send_failure_response(self, response: SipMessage) -> None:
        """Repeat `response` until its ACK, even after a failed send."""
        key = make_request_key(response, "ACK")
        if key in self._sent_requests:
            return await self._send_on_flow(response.content, Priority.NORMAL)
        sent_response = self._add_sent_request(key)
        end_time = get_local_time() + REPEAT_PERIOD_S * SECOND
        try:
            await self._send_on_flow(response.content, Priority.NORMAL)
        except TimeoutError:
            self._start_task(self._repeat_request(sent_response, response.content, end_time))
            raise
        self._start_task(self._repeat_request(sent_response, response.content, end_time))

    def _add_sent_request(self, key: bytes) -> _SentRequest:
        sent_request = self._sent_requests[key] = _SentRequest()
        asyncio.get_running_loop().call_later(REQUEST_LIFETIME_S, self._sent_requests.pop, key)
        return sent_request

    async def _send_new_request(self, key: bytes, request: SipMessage) -> None:
        sent_request = self._add_sent_request(key)
        end_time = get_local_time() + REPEAT_PERIOD_S * SECOND
        try:
            await self._send_on_flow(request.content, _select_priority(request))
        except MessageRefusedError:
            if not sent_request.is_repeated:
                sent_request.is_refused = True
                status, reason = "503 Service Unavailable", "Sigedge-Reason: overload"
                self._deliver_message(request.make_response(status, key[:8].hex(), reason))
            raise
        if not request.is_sent_over_udp:
            self._start_task(self._repeat_request(sent_request, request.content, end_time))

    async def _repeat_request(self, request: _SentRequest, content: bytes, end_time: int) -> None:
        await asyncio.sleep(REPEAT_INTERVAL_S)
        while not (request.is_answered or request.is_repeated) and get_local_time() <= end_time:
            if self._registrations.is_superseded_request(parse_message(content)):
                return
            self._start_task(self._send_copy(content))
            await asyncio.sleep(REPEAT_INTERVAL_S)

    async def _send_copy(self, content: bytes) -> None:
        # Other Via headers can take a response beyond the size limit.
        with contextlib.suppress(OSError, ValueError):
            await self._send_on_flow(content, Priority.NORMAL)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
