"""What makes a flow a reliable transport for a SIP stack; docs/client.md has the rules."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine

from sigedge.clock import SECOND, get_local_time
from sigedge.frames import Priority
from sigedge.messages import MessageRefusedError
from sigedge.registrations import Registrations, is_renewal_response
from sigedge.request_filter import RequestFilter, make_request_key
from sigedge.sip_message import SipMessage, parse_message

REPEAT_INTERVAL_S = 5
# A later copy could arrive after the transaction's timeout.
REPEAT_PERIOD_S = 22


class TransactionLayer:
    """Filters the core's repeated requests, and repeats the application's unanswered ones."""

    def __init__(
        self,
        send_on_flow: Callable[[bytes, Priority], Awaitable[None]],
        deliver_message: Callable[[bytes], None],
    ) -> None:
        self._send_on_flow = send_on_flow
        self._deliver_message = deliver_message
        self._registrations = Registrations()
        self._filter = RequestFilter()
        # Whether to repeat each unanswered request: not if the application does.
        self._unanswered_requests: dict[bytes, bool] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def send_message(self, content: bytes) -> None:
        try:
            message = parse_message(content)
        except ValueError:
            message = None
        if message and message.status_code:
            for response in self._filter.record_response(get_local_time(), message):
                self._start_task(self._send_copy(response))
        elif message and message.method != "ACK":
            if message.method == "REGISTER":
                self._registrations.record_request(get_local_time(), message)
            return await self._send_request(message)
        await self._send_on_flow(content, Priority.NORMAL)

    def renew_registrations(self) -> None:
        for request in self._registrations.make_renewals(get_local_time()):
            self._start_task(self._send_copy(request))

    def accept_message(self, content: bytes) -> bool:
        """Take a message from the flow, and return whether the application gets it."""
        try:
            message = parse_message(content)
        except ValueError:
            return True
        if message.status_code:
            if message.status_code >= 200 or message.method == "INVITE":
                self._unanswered_requests.pop(make_request_key(message), None)
            return not is_renewal_response(message)
        verdict = self._filter.receive_request(get_local_time(), message)
        if verdict.response:
            self._start_task(self._send_copy(verdict.response))
        return verdict.is_delivered

    async def _send_request(self, request: SipMessage) -> None:
        key = make_request_key(request)
        end_time = get_local_time() + REPEAT_PERIOD_S * SECOND
        is_new = key not in self._unanswered_requests
        self._unanswered_requests[key] = is_new and not request.is_sent_over_udp
        priority = Priority.NORMAL
        # A refusal says "not sent" only of a request that the application does not repeat.
        if self._unanswered_requests[key] and not request.to_tag and request.method != "CANCEL":
            priority = Priority.NEW_CALL if request.method == "INVITE" else Priority.NEW_REQUEST
        try:
            await self._send_on_flow(request.content, priority)
        except MessageRefusedError:
            if self._unanswered_requests.pop(key, False):
                status, reason = "503 Service Unavailable", "Sigedge-Reason: overload"
                self._deliver_message(request.make_response(status, key[:8].hex(), reason))
        except BaseException:
            self._unanswered_requests.pop(key, None)
            raise
        if is_new and key in self._unanswered_requests:
            self._start_task(self._repeat_request(key, request.content, end_time))

    async def _repeat_request(self, key: bytes, content: bytes, end_time: int) -> None:
        await asyncio.sleep(REPEAT_INTERVAL_S)
        while key in self._unanswered_requests and get_local_time() <= end_time:
            if self._unanswered_requests[key]:
                self._start_task(self._send_copy(content))
            await asyncio.sleep(REPEAT_INTERVAL_S)
        self._unanswered_requests.pop(key, None)

    async def _send_copy(self, content: bytes) -> None:
        # Other Via headers can take a response beyond the size limit.
        with contextlib.suppress(OSError, ValueError):
            await self._send_on_flow(content, Priority.NORMAL)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
