"""The public client: handshake retries, and the succession of flows."""

import asyncio
import itertools
import logging
import random
from collections.abc import Callable

from sigedge.clock import SECOND, ClusterClock, get_local_time
from sigedge.datagram import parse_downlink_datagram
from sigedge.flow import Flow
from sigedge.fork_detector import ForkDetector
from sigedge.handshake import (
    NEW_FLOW_PREAMBLE,
    VERDICT_TIMEOUT_S,
    Config,
    HandshakeDeniedError,
    HandshakeError,
    RetryAfterError,
    check_admission,
    create_tls_context,
    encode_renewal_preamble,
    request_flow,
)
from sigedge.messages import MessageReceiver, MessageSender
from sigedge.proxy_scan import scan_unlisted_addresses
from sigedge.route import Route
from sigedge.transactions import TransactionLayer
from sigedge.transport import UdpTransport
from sigedge.wire import Address, ProtocolError, is_ipv6_address

logger = logging.getLogger(__name__)

HANDSHAKE_TIMEOUT_S = 10
# So many failed handshakes suggest that two round trips exceed VERDICT_TIMEOUT_S.
FAILURES_BEFORE_LONG_VERDICT_TIMEOUT = 3
LONG_VERDICT_TIMEOUT_S = 5
INITIAL_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 60
FLOW_CHECK_INTERVAL_S = 0.5
FLOW_OVERLAP_S = 5
MIN_RECOVERY_DURATION_S = 4
RECOVERY_TIMEOUT_COUNT = 4


class Client:
    """A phone's connection to a cluster, for use in one `async with` statement.

    Entering makes the first handshake. It raises HandshakeDeniedError on a denial, and
    HandshakeError if no attempt has succeeded within `connect_timeout_s`. Only the process that
    entered can use the client: a copy made by fork() sends nothing.
    """

    def __init__(self, config: Config, connect_timeout_s: float | None = 30) -> None:
        self.handshake_count = 0
        self.dropped_datagram_count = 0
        self._config = config
        self._connect_timeout_s = connect_timeout_s
        self._tls_context = create_tls_context(config)
        self._addresses = random.sample(config.proxy_addresses, len(config.proxy_addresses))
        self._handshake_addresses = itertools.cycle(self._addresses)
        self._last_handshake_error: OSError | None = None
        self._handshake_scope: asyncio.Timeout | None = None  # Expires to restart the attempts.
        self._flows: list[Flow] = []  # Newest first.
        self._clock = ClusterClock()
        self._transport = UdpTransport(self._handle_datagram)
        self._sender = MessageSender(self._clock, self._get_current_flow)
        self._transactions = TransactionLayer(self._sender.send_message, self._deliver_message)
        self._receiver = MessageReceiver(self._clock, self._transactions.accept_message)
        self._fork_detector = ForkDetector()
        self._tasks: list[asyncio.Task[None]] = []

    async def __aenter__(self) -> "Client":
        if self._tasks:
            raise RuntimeError("a Client can be entered only once")
        self._fork_detector = ForkDetector()
        try:
            async with asyncio.timeout(self._connect_timeout_s):
                await self._open_flow_with_retries()
        except TimeoutError:
            raise HandshakeError(
                f"no flow within connect_timeout_s={self._connect_timeout_s}; "
                f"last error: {self._last_handshake_error!r}"
            ) from self._last_handshake_error
        self._tasks = [
            asyncio.create_task(self._renew_flows()),
            asyncio.create_task(self._retire_flows()),
            asyncio.create_task(self._scan_for_proxies()),
            asyncio.create_task(self._monitor_ringing_calls()),
        ]
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        if self._fork_detector.is_in_child():
            return  # Closing the sockets would remove them from the parent's epoll set.
        for task in self._tasks:
            task.cancel()
        while self._flows:
            self._flows.pop().close()
        self._transactions.close()
        self._sender.close()
        self._receiver.close()
        self._transport.close()
        await asyncio.wait(self._tasks)

    async def send_message(self, content: bytes) -> None:
        """Send one SIP message of 1 to 65,536 bytes, and wait for the gateway's acknowledgement.

        After 10 s it raises TimeoutError; the message may or may not have been delivered.
        MessageRefusedError means that it was not, and receive_message() then returns a 503.
        """
        if not self._tasks:
            raise RuntimeError("send_message was called before entering the Client")
        self._check_process()
        await self._transactions.send_message(content)

    async def receive_message(self) -> bytes:
        """Return the next SIP message. Each is returned at most once, in any order.

        The client itself answers the copies of a request that the core repeats.
        """
        self._check_process()
        return await self._receiver.receive_message()

    def notify_network_change(self) -> None:
        """Call this when the local address has changed or the device has woken."""
        for flow in self._flows:
            flow.handle_network_change()
        scope = self._handshake_scope
        if scope and not scope.expired() and not self._fork_detector.is_in_child():
            scope.reschedule(0)

    @property
    def route_addresses(self) -> list[Address]:
        """The proxies of the current flow, in the order in which a message tries them."""
        return self._list_addresses(lambda route: route.is_listed or route.evidence.is_answering)

    @property
    def answering_addresses(self) -> list[Address]:
        """The proxies that answer keepalives. New messages go to the first."""
        return self._list_addresses(lambda route: route.evidence.is_answering)

    @property
    def dropped_fragment_count(self) -> int:
        return self._receiver.dropped_fragment_count

    def _check_process(self) -> None:
        if self._fork_detector.is_in_child():
            raise RuntimeError("the Client was copied by fork(), expected one per process")

    def _get_current_flow(self) -> Flow | None:
        """Return the newest flow that has answered, or else the newest flow."""
        flows = [flow for flow in self._flows if flow.first_answer_time is not None] or self._flows
        return flows[0] if flows else None

    def _list_addresses(self, predicate: Callable[[Route], bool]) -> list[Address]:
        if (flow := self._get_current_flow()) is None:
            return []
        return [flow.get_address(route) for route in flow.table.rank_routes() if predicate(route)]

    def _deliver_message(self, content: bytes) -> None:
        self._receiver.queue_message(content)

    def _handle_datagram(self, data: bytes, is_ipv6: bool) -> None:
        try:
            datagram = parse_downlink_datagram(data)
            for flow in self._flows:
                if flow.grant.flow_id == datagram.flow_id:
                    if flow.handle_datagram(datagram, is_ipv6):
                        return
        except ProtocolError as error:
            logger.debug("dropped a datagram: %s", error)
        self.dropped_datagram_count += 1

    async def _open_flow(self, address: Address, verdict_timeout_s: float) -> None:
        preamble = NEW_FLOW_PREAMBLE
        if is_flow_lost := bool(self._flows) and self._flows[0].is_unusable():
            if await self._recover_flow(self._flows[0], address, verdict_timeout_s):
                return
        elif self._flows and not self._flows[0].is_expired():
            preamble = encode_renewal_preamble(self._flows[0].grant, self._clock.get_time())
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            grant, cipher = await request_flow(
                self._config, self._tls_context, address, preamble, verdict_timeout_s
            )
        self.handshake_count += 1
        if is_flow_lost:
            self._transactions.record_flow_loss()
        self._clock.set_time(grant.issue_time)
        flow = Flow(
            grant, cipher, self._addresses,
            self._clock, self._transport, self._sender, self._receiver, is_ipv6_address(address),
        )
        interval_ms = grant.keepalive_interval_ms
        if self._flows and self._flows[0].grant.keepalive_interval_ms == interval_ms:
            flow.schedule.interval = self._flows[0].schedule.interval
        self._flows.insert(0, flow)

    async def _recover_flow(self, flow: Flow, address: Address, verdict_timeout_s: float) -> bool:
        """Try a silent flow once `address` is reachable. After an outage, its record is intact."""
        try:
            await check_admission(address, verdict_timeout_s)
        except RetryAfterError:
            flow.handle_verdict(address)
            raise
        final_timeout_count = flow.count_timeouts() + RECOVERY_TIMEOUT_COUNT
        if flow in self._flows:
            flow.handle_admission(address)
            await asyncio.sleep(MIN_RECOVERY_DURATION_S)
        while flow in self._flows and flow.is_unusable():
            if flow.count_timeouts() >= final_timeout_count:
                self._transport.close()  # The next datagram uses another source port.
                return False
            await asyncio.sleep(FLOW_CHECK_INTERVAL_S)
        return flow in self._flows

    async def _open_flow_with_retries(self) -> None:
        """A network change ends the current attempt or delay, and resets the backoff."""
        while True:
            try:
                async with asyncio.timeout(None) as self._handshake_scope:
                    return await self._attempt_handshakes()
            except TimeoutError:
                logger.debug("the network has changed during a handshake or its backoff")
            finally:
                self._handshake_scope = None

    async def _attempt_handshakes(self) -> None:
        backoff_s = INITIAL_RETRY_DELAY_S
        for attempt_number in itertools.count():
            # A silent flow may have recovered since the previous attempt.
            if self._flows and not self._flows[0].needs_handshake():
                return
            addresses = self.route_addresses
            pass_length = len(self._addresses) * (2 if addresses else 1) - 1
            if addresses and attempt_number % 2:
                address = addresses[attempt_number // 2 % len(addresses)]
            else:
                address = next(self._handshake_addresses)
            is_slow = attempt_number >= FAILURES_BEFORE_LONG_VERDICT_TIMEOUT
            verdict_timeout_s = LONG_VERDICT_TIMEOUT_S if is_slow else VERDICT_TIMEOUT_S
            try:
                return await self._open_flow(address, verdict_timeout_s)
            except OSError as error:
                if isinstance(error, HandshakeDeniedError):
                    if self.handshake_count == 0:
                        raise
                    # A revoked flow can expire before its silence shows that it is lost.
                    self._transactions.record_flow_loss()
                logger.warning("handshake with %s failed: %r", address, error)
                self._last_handshake_error = error
                if isinstance(error, RetryAfterError):
                    delay_s = max(error.retry_after_ms / 1000, INITIAL_RETRY_DELAY_S)
                elif isinstance(error, ConnectionRefusedError) and attempt_number < pass_length:
                    delay_s = INITIAL_RETRY_DELAY_S  # Neither an outage nor congestion refuses.
                else:
                    delay_s, backoff_s = backoff_s, min(2 * backoff_s, MAX_RETRY_DELAY_S / 1.5)
            await asyncio.sleep(min(delay_s * random.uniform(1, 1.5), MAX_RETRY_DELAY_S))

    async def _renew_flows(self) -> None:
        while True:
            await asyncio.sleep(FLOW_CHECK_INTERVAL_S)
            await self._open_flow_with_retries()

    async def _scan_for_proxies(self) -> None:
        while True:
            await asyncio.sleep(FLOW_CHECK_INTERVAL_S)
            if self._flows and self._flows[0].needs_scan():
                await scan_unlisted_addresses(self._flows[0])

    async def _monitor_ringing_calls(self) -> None:
        while True:
            await asyncio.sleep(FLOW_CHECK_INTERVAL_S)
            self._transactions.query_ringing_calls()

    async def _retire_flows(self) -> None:
        while True:
            await asyncio.sleep(FLOW_CHECK_INTERVAL_S)
            overlap_start_time = get_local_time() - FLOW_OVERLAP_S * SECOND
            is_superseded = False
            for index, flow in enumerate(list(self._flows)):
                answer_time = flow.first_answer_time
                if is_superseded or flow.is_expired() or (index > 0 and answer_time is None):
                    self._flows.remove(flow)
                    flow.close(is_replaced=True)
                elif answer_time is not None:
                    is_superseded = answer_time <= overlap_start_time
                    for older_flow in self._flows[self._flows.index(flow) + 1:]:
                        older_flow.stop_keepalives()
                    if index == 0:
                        self._transactions.update_registrations(flow.grant.flow_id)
