"""Adapts libsigedge's descriptor and events to asyncio."""

import asyncio
import collections
import contextlib
import logging
import os
import time
from collections.abc import Callable

from sigedge.config import Address, Config
from sigedge.library import Event, EventType, NativeClient, Status

logger = logging.getLogger(__name__)

MAX_MESSAGE_SIZE = 65536
MAX_UNREAD_COUNT = 256
SEND_TIMEOUT_S = 10


class HandshakeError(ConnectionError):
    """The client could not obtain a flow."""


class HandshakeDeniedError(HandshakeError):
    """The cluster rejected the client's identity."""


class MessageRefusedError(TimeoutError):
    """An overloaded gateway refused the message, so it was not delivered."""


class Client:
    """A phone's connection to a cluster, for use in one `async with` statement.

    Entering makes the first handshake. It raises HandshakeDeniedError on a denial, and
    HandshakeError if no attempt has succeeded within `connect_timeout_s`. Only the process that
    entered can use the client: a copy made by fork() sends nothing.

    With a usable `saved_state` of an earlier client, entering resumes its flow and returns at once.
    """

    def __init__(
        self, config: Config, connect_timeout_s: float | None = 30, saved_state: bytes | None = None
    ) -> None:
        self._saved_state = saved_state
        self._config = config
        self._connect_timeout_s = connect_timeout_s
        self._native: NativeClient | None = None
        self._owner_pid: int | None = None
        self._close_reason: str | None = None
        self._status = Status()  # A copy, so that any thread can read the properties.
        self._handshake_failure: Event | None = None
        self._token_task: asyncio.Task[None] | None = None
        self._unread_messages: collections.deque[bytes] = collections.deque()
        self._send_results: dict[int, asyncio.Future[Event | None]] = {}
        self._send_lock = asyncio.Lock()  # Keeps the order of sends that wait for queue space.
        self._state_changed = asyncio.Event()

    async def __aenter__(self) -> "Client":
        if self._owner_pid is not None:
            raise RuntimeError("a Client can be entered only once")
        self._owner_pid, self._close_reason, self._handshake_failure = os.getpid(), None, None
        try:
            await self._connect()
        except BaseException:
            self._close("the client could not connect")
            self._owner_pid = None
            raise
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        # In a child, remove_reader() would change the parent's epoll set.
        if self._owner_pid == os.getpid():
            self._close("the client is closed")

    async def send_message(self, content: bytes) -> None:
        """Send one SIP message of 1 to 65,536 bytes, and wait for the gateway's acknowledgement.

        After 10 s it raises TimeoutError; the message may or may not have been delivered.
        MessageRefusedError means that it was not, and receive_message() then returns a 503.
        """
        if self._owner_pid is None:
            raise RuntimeError("send_message was called before entering the Client")
        self._check_process()
        if not 1 <= len(content) <= MAX_MESSAGE_SIZE:
            raise ValueError(f"content has {len(content)} bytes, expected 1 to {MAX_MESSAGE_SIZE}")
        result = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SEND_TIMEOUT_S):
                result = await (await self._queue_message(bytes(content)))
        if result is None:
            self._check_open()
        elif result.type == EventType.SEND_ACKNOWLEDGED:
            return
        elif result.is_refused:
            raise MessageRefusedError("an overloaded gateway refused the message's transaction")
        raise TimeoutError("the message was not acknowledged, and may have been delivered")

    async def receive_message(self) -> bytes:
        """Return the next SIP message. Each is returned at most once, in any order.

        The client itself answers the copies of a request that the core repeats.
        """
        self._check_process()
        await self._wait_until(lambda: bool(self._unread_messages))
        message = self._unread_messages.popleft()
        self._update_receive_pause()
        return message

    def save_state(self) -> bytes | None:
        """Return the `saved_state` for a later client, or None. It also works after the exit.

        The state is a credential until the flow expires, so store it like a private key.
        """
        if self._native:
            self._saved_state = self._native.save_state()
        return self._saved_state

    def notify_network_change(self) -> None:
        """Call this when the local address has changed or the device has woken."""
        if self._native:
            self._native.notify_network_change()

    def notify_sleep(self) -> None:
        """Tell the proxies, and then send nothing until notify_wake() or send_message()."""
        if self._native:
            self._native.notify_sleep()

    def notify_wake(self) -> None:
        if self._native:
            self._native.notify_wake()

    @property
    def route_addresses(self) -> list[Address]:
        """The proxies of the current flow, in order of preference."""
        return [address for address, _ in self._status.routes]

    @property
    def answering_addresses(self) -> list[Address]:
        """The proxies that answer keepalives. New messages go to the first."""
        return [address for address, is_answering in self._status.routes if is_answering]

    @property
    def handshake_count(self) -> int:
        return self._status.handshake_count

    @property
    def dropped_datagram_count(self) -> int:
        return self._status.dropped_datagram_count

    @property
    def dropped_fragment_count(self) -> int:
        return self._status.dropped_fragment_count

    async def _connect(self) -> None:
        def has_flow() -> bool:
            if (failure := self._handshake_failure) and failure.is_refused:
                raise HandshakeDeniedError(failure.error)
            return self.handshake_count > 0

        try:
            async with asyncio.timeout(self._connect_timeout_s):
                native = await asyncio.to_thread(NativeClient, self._config, self._handle_event)
                self._native = native
                asyncio.get_running_loop().add_reader(native.descriptor, self._process_events)
                if not self._try_resume(native):
                    await self._wait_until(has_flow)
        except TimeoutError:
            raise HandshakeError(
                f"no flow within connect_timeout_s={self._connect_timeout_s}; "
                f"last error: {self._handshake_failure and self._handshake_failure.error}"
            ) from None

    def _try_resume(self, native: NativeClient) -> bool:
        if not self._saved_state:
            return False
        try:
            native.resume_flow(bytes(self._saved_state))
        except ValueError as error:
            logger.info("cannot resume: %s", error)
            return False
        return True

    def _close(self, reason: str) -> None:
        self.save_state()
        self._close_reason = self._close_reason or reason
        self._status = self._status._replace(routes=())
        self._replace_token_task(None)
        native, self._native = self._native, None
        if native:
            asyncio.get_running_loop().remove_reader(native.descriptor)
            native.close()
        for message_id in list(self._send_results):
            self._complete_send(message_id, None)
        self._state_changed.set()

    def _check_open(self) -> None:
        if self._close_reason:
            raise ConnectionError(self._close_reason)

    def _check_process(self) -> None:
        if self._owner_pid not in (None, os.getpid()):
            raise RuntimeError("the Client was copied by fork(), expected one per process")

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            self._check_open()
            self._state_changed.clear()
            await self._state_changed.wait()

    async def _queue_message(self, content: bytes) -> asyncio.Future[Event | None]:
        result: asyncio.Future[Event | None] = asyncio.get_running_loop().create_future()

        def try_send() -> bool:
            message_id = self._native.send_message(content) if self._native else None
            if message_id is not None:
                self._send_results[message_id] = result
            return message_id is not None

        async with self._send_lock:
            await self._wait_until(try_send)
        return result

    def _complete_send(self, message_id: int, event: Event | None) -> None:
        if not (result := self._send_results.pop(message_id)).cancelled():
            result.set_result(event)

    def _replace_token_task(self, task: asyncio.Task[None] | None) -> None:
        if self._token_task:
            self._token_task.cancel()
        self._token_task = task

    async def _provide_token(self, was_refused: bool) -> None:
        assert self._config.token_provider
        token = None
        try:
            token = (await self._config.token_provider(was_refused)).encode()
        except Exception:
            logger.exception("token_provider failed")
        if self._native:
            self._native.provide_token(token)

    def _update_receive_pause(self) -> None:
        if self._native:
            self._native.set_receive_paused(len(self._unread_messages) >= MAX_UNREAD_COUNT)

    def _process_events(self) -> None:
        assert self._native
        self._native.process_events()
        self._status = self._native.get_status()
        self._state_changed.set()
        if self._close_reason:
            self._close(self._close_reason)

    def _handle_event(self, event: Event) -> None:
        match event.type:
            case EventType.MESSAGE:
                self._unread_messages.append(event.message)
                self._update_receive_pause()
            case EventType.SEND_ACKNOWLEDGED | EventType.SEND_FAILED:
                self._complete_send(event.message_id, event)
            case EventType.HANDSHAKE_FAILED | EventType.CREDENTIAL_ERROR:
                logger.warning("%s", event.error)
                self._handshake_failure = event
            case EventType.TOKEN_REQUESTED:
                self._replace_token_task(asyncio.create_task(self._provide_token(event.is_refused)))
            case EventType.CERTIFICATE_EXPIRING:
                logger.warning("the certificate expires at %s", time.ctime(event.expiry_time))
            case EventType.CLIENT_FAILED:
                logger.error("%s", event.error)
                self._close_reason = event.error
