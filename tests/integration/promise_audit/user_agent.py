"""A SIP user agent with the transactions of RFC 3261 section 17, which records what it does."""

import asyncio
import contextlib
import re
import time
import uuid
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace

from promise_audit.call_record import (
    CARRIER_URI, INITIAL_CSEQ, Call, CallRecord, Execution, Outcome, PrivateMessage, Ringing,
    Transaction,
)
from promise_audit.sip_wire import build_message, get_header, get_header_lines

SendBytes = Callable[[bytes], object]

TIMER_T1_S = 0.5
TIMER_T2_S = 4
TRANSACTION_TIMEOUT_S = 64 * TIMER_T1_S
# For a final response after a provisional one. It exceeds every ring time and outage.
RINGING_TIMEOUT_S = 50


def get_branch(message: bytes) -> str:
    return str(re.findall(r"branch=([^;,]+)", get_header(message, "Via"))[0])


def get_server_key(request: bytes, cseq: str) -> tuple[str, str, str]:
    """Two Kamailio nodes give copies of a request the same branch, and differ only in sent-by."""
    return get_header(request, "Via").partition(";")[0], get_branch(request), cseq


def get_status_code(response: bytes) -> int:
    return int(response[8:11])


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()


async def retransmit_until_set(
    event: asyncio.Event, send_copy: Callable[[], object], max_interval_s: float = TIMER_T2_S
) -> bool:
    """Return whether `event` was set within TRANSACTION_TIMEOUT_S."""
    deadline = time.monotonic() + TRANSACTION_TIMEOUT_S
    interval_s = TIMER_T1_S
    while not await wait_for_event(event, min(interval_s, deadline - time.monotonic())):
        if time.monotonic() >= deadline:
            return False
        send_copy()
        interval_s = min(2 * interval_s, max_interval_s)
    return True


@dataclass
class Dialog:
    call_id: str
    local_address: str
    remote_address: str
    remote_target: str
    routes: list[str] = field(default_factory=list)


@dataclass
class ClientTransaction:
    dialog: Dialog
    cseq: str
    branch: str = field(default_factory=lambda: f"z9hG4bK{uuid.uuid4().hex}")
    has_response: asyncio.Event = field(default_factory=asyncio.Event)
    is_complete: asyncio.Event = field(default_factory=asyncio.Event)
    status_code: int | None = None
    reason: str = ""
    ack: bytes = b""


@dataclass
class ServerTransaction:
    request: bytes
    send_response: SendBytes
    response: bytes = b""
    is_cancelled: asyncio.Event = field(default_factory=asyncio.Event)


class UserAgent:
    """`calls` tells it, by Call-ID, how to answer. Set `send_bytes` before it sends a request."""

    def __init__(
        self, uri: str, transport: str, record: CallRecord, calls: Mapping[str, Call],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.uri = uri
        self.transport = transport
        self.host_port = ""
        self.contact_parameters = ""
        self.repeats_privacy = True  # Otherwise only its first request or its 180 has the header.
        self.send_bytes: SendBytes
        self.dialogs: dict[str, Dialog] = {}
        self._record = record
        self._calls = calls
        self._tasks = tasks
        self._clients: dict[tuple[str, str], ClientTransaction] = {}  # By branch and CSeq.
        self._servers: dict[tuple[str, str, str], ServerTransaction] = {}
        self._ack_events: dict[tuple[str, str], asyncio.Event] = {}  # By Call-ID and CSeq.

    async def run_transaction(self, client: ClientTransaction, expected_status: int = 200) -> None:
        start_time = time.monotonic()
        is_invite = client.cseq.endswith("INVITE")
        request = self._build_request(client)
        self._clients[client.branch, client.cseq] = client
        self.send_bytes(request)
        if await retransmit_until_set(
            client.has_response if is_invite else client.is_complete,
            lambda: self.transport == "udp" and self.send_bytes(request),
            TRANSACTION_TIMEOUT_S if is_invite else TIMER_T2_S,
        ):
            await wait_for_event(client.is_complete, RINGING_TIMEOUT_S)
        if client.dialog.call_id in self._calls:
            self._record.transactions.append(Transaction(
                client.dialog.call_id, client.cseq, start_time, time.monotonic(),
                client.status_code, expected_status, client.reason,
            ))

    def handle_message(self, message: bytes, send_response: SendBytes) -> None:
        call_id, cseq = get_header(message, "Call-ID"), get_header(message, "CSeq")
        key = get_server_key(message, cseq)
        if (call := self._calls.get(call_id)) and call.private_party not in ("", self.uri):
            self._record.private_messages.append(PrivateMessage(
                call_id, cseq, time.monotonic(), get_header(message, "P-Asserted-Identity")
            ))
        if message.startswith(b"SIP/"):
            # An agent's own CANCEL has the phone's Via, and so has the response.
            if client := self._clients.get((get_branch(message), cseq)):
                self._handle_response(client, message)
        elif cseq.endswith("ACK"):
            if event := self._ack_events.get((call_id, cseq)):
                event.set()
        elif server := self._servers.get(key):
            send_response(server.response)
        else:
            server = ServerTransaction(message, send_response)
            if self.transport == "udp":  # Otherwise, every copy counts as an execution.
                self._servers[key] = server
            self._execute_request(server, call_id, cseq)

    def _handle_response(self, client: ClientTransaction, response: bytes) -> None:
        client.has_response.set()
        if (status_code := get_status_code(response)) < 200:
            return
        if not client.is_complete.is_set():
            client.status_code = status_code
            client.reason = get_header(response, "Sigedge-Reason")
            client.is_complete.set()
            if client.cseq.endswith("INVITE"):
                client.ack = self._build_ack(client, response)
        if client.ack and status_code == 200 != client.status_code:  # It crossed a CANCEL.
            self.send_bytes(self._build_ack(client, response))
        elif client.ack:
            self.send_bytes(client.ack)

    def _build_ack(self, invite: ClientTransaction, response: bytes) -> bytes:
        dialog = replace(invite.dialog, remote_address=get_header(response, "To"))
        cseq = invite.cseq.replace("INVITE", "ACK")
        if get_status_code(response) != 200:
            return self._build_request(ClientTransaction(dialog, cseq, invite.branch))
        if invite.cseq == INITIAL_CSEQ:
            dialog.remote_target = get_header(response, "Contact").strip("<>")
            dialog.routes = re.findall("<[^>]*>", get_header(response, "Record-Route"))[::-1]
            self.dialogs[dialog.call_id] = dialog
        return self._build_request(ClientTransaction(dialog, cseq))

    def _execute_request(self, server: ServerTransaction, call_id: str, cseq: str) -> None:
        identity = get_header(server.request, "P-Asserted-Identity").strip("<>")
        self._record.executions.append(
            Execution(call_id, cseq, time.monotonic(), self.uri, identity)
        )
        ringing_key = get_server_key(server.request, "ringing")
        if cseq == INITIAL_CSEQ:
            self._servers[ringing_key] = server
            self._send_response(server, 180)
            self._tasks.create_task(self._ring_and_answer(server, self._calls[call_id]))
        elif cseq.endswith("CANCEL"):
            if invite := self._servers.get(ringing_key):
                invite.is_cancelled.set()
            self._send_response(server, 200 if invite else 481)
        else:
            self._send_response(server, Outcome.ACCEPTED if cseq.endswith("MESSAGE") else 200)
            if cseq.endswith("INVITE"):
                self._tasks.create_task(self._wait_for_ack(server, call_id, cseq))

    async def _ring_and_answer(self, server: ServerTransaction, call: Call) -> None:
        request = server.request
        # The list ends with the caller's core node, a phone's gateway and the caller.
        ports = re.findall(r"[PS] [\d.]+:(\d+)", get_header(request, "Via"))
        core_port = int(ports[-2 if call.caller == CARRIER_URI else -3])
        self._record.ringings.append(Ringing(call.call_id, time.monotonic(), core_port))
        self.dialogs[call.call_id] = Dialog(
            call.call_id, f"{get_header(request, 'To')};tag=callee", get_header(request, "From"),
            get_header(request, "Contact").strip("<>"),
            re.findall("<[^>]*>", get_header(request, "Record-Route")),
        )
        expects_cancel = call.outcome == Outcome.CANCELLED
        is_cancelled = await wait_for_event(
            server.is_cancelled, RINGING_TIMEOUT_S if expects_cancel else call.ring_s
        )
        if is_cancelled or not expects_cancel:
            self._record.ringing_end_times[call.call_id] = time.monotonic()
            self._send_response(server, 487 if is_cancelled else call.outcome)
            await self._wait_for_ack(server, call.call_id, INITIAL_CSEQ)

    async def _wait_for_ack(self, server: ServerTransaction, call_id: str, cseq: str) -> None:
        """A 200 and its ACK are recorded as a transaction, because a phone hangs up without it."""
        start_time, ack_cseq = time.monotonic(), cseq.replace("INVITE", "ACK")
        is_success = get_status_code(server.response) == 200
        retransmits = is_success or self.transport == "udp"
        has_ack = await retransmit_until_set(
            self._ack_events.setdefault((call_id, ack_cseq), asyncio.Event()),
            lambda: retransmits and server.send_response(server.response),
        )
        if is_success:
            self._record.transactions.append(Transaction(
                call_id, ack_cseq, start_time, time.monotonic(), 200 if has_ack else None, 200
            ))

    def _send_response(self, server: ServerTransaction, status_code: int) -> None:
        to_header = get_header(server.request, "To")
        server.response = build_message([
            f"SIP/2.0 {status_code:d} Audit",
            *get_header_lines(server.request, "Via|Record-Route|From|Call-ID|CSeq"),
            f"To: {to_header}{'' if ';tag=' in to_header else ';tag=callee'}",
            self._format_contact(),
            *self._list_privacy_headers(
                get_header(server.request, "Call-ID"), status_code in (180, Outcome.ACCEPTED)
            ),
        ])
        server.send_response(server.response)

    def _build_request(self, client: ClientTransaction) -> bytes:
        dialog = client.dialog
        return build_message([
            f"{client.cseq.split()[1]} {dialog.remote_target} SIP/2.0",
            f"Via: SIP/2.0/{self.transport.upper()} {self.host_port};branch={client.branch}",
            *(f"Route: {route}" for route in dialog.routes),
            "Max-Forwards: 70",
            f"From: {dialog.local_address}",
            f"To: {dialog.remote_address}",
            f"Call-ID: {dialog.call_id}",
            f"CSeq: {client.cseq}",
            self._format_contact(),
            *self._list_privacy_headers(dialog.call_id, client.cseq in (INITIAL_CSEQ, "1 MESSAGE")),
        ])

    def _list_privacy_headers(self, call_id: str, is_first_message: bool) -> list[str]:
        is_private = call_id in self._calls and self._calls[call_id].private_party == self.uri
        return ["Privacy: id"] if is_private and (is_first_message or self.repeats_privacy) else []

    def _format_contact(self) -> str:
        parameters = f";transport={self.transport}{self.contact_parameters}"
        return f"Contact: <sip:party@{self.host_port}{parameters}>"
