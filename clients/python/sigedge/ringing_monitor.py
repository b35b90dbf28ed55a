"""Cancels an incoming call whose core node has failed; docs/core.md has the rules."""

import re
from dataclasses import dataclass

from sigedge.clock import SECOND
from sigedge.request_filter import RINGING_TIMEOUT, make_request_key
from sigedge.sip_message import SipMessage, find_parameter, join_lines

CALL_ID_PREFIX = "sigedge-ringing-"
QUERY_INTERVAL = 10 * SECOND
# A node that pauses for less than LOSS_CONFIRMATION_DELAY keeps its calls.
REQUIRED_LOSS_REPORT_COUNT = 2
LOSS_CONFIRMATION_DELAY = 5 * SECOND
MAX_MONITORED_BYTES = 16 << 20
TOKEN = re.compile(r"[\w.!%*+`'~-]+", re.ASCII)
CANCEL_HEADERS = ("via", "route", "max-forwards", "from", "to", "call-id", "privacy")


@dataclass(slots=True)
class _Call:
    invite: SipMessage
    start_time: int
    query_time: int
    pending_cseq_number: int = 0  # Of the latest query, until its response.
    loss_report_count: int = 0  # Since the latest other response.


class RingingMonitor:
    """Queries the node of each unanswered call with OPTIONS. `now` is in microseconds."""

    def __init__(self) -> None:
        self._calls: dict[str, _Call] = {}  # By the Call-ID of the queries.
        self._invite_byte_count = 0

    def record_request(self, now: int, request: SipMessage) -> None:
        """Take a request that the application gets."""
        is_new_call = request.method == "INVITE" and not request.to_tag
        if is_new_call and self._invite_byte_count < MAX_MONITORED_BYTES:
            self._remove_call(call_id := _make_query_call_id(request))
            self._calls[call_id] = _Call(request, now, now + QUERY_INTERVAL)
            self._invite_byte_count += len(request.content)

    def record_response(self, response: SipMessage) -> None:
        """Take a response of the application."""
        if response.method == "INVITE" and response.status_code >= 200:
            self._remove_call(_make_query_call_id(response))

    def receive_query_response(self, now: int, response: SipMessage) -> bytes | None:
        """Return the CANCEL for the application if `response` confirms the loss of a call."""
        call = self._calls.get(call_id := response.get_value("call-id"))
        is_final = response.status_code >= 200
        if not (call and is_final and response.cseq_number == call.pending_cseq_number):
            return None
        call.pending_cseq_number = 0
        reason = response.get_value("sigedge-reason")
        if reason not in ("call-lost", "call-cancelled"):
            call.loss_report_count = 0
            return None
        call.loss_report_count += 1
        call.query_time = now + LOSS_CONFIRMATION_DELAY
        if reason == "call-lost" and call.loss_report_count < REQUIRED_LOSS_REPORT_COUNT:
            return None
        self._remove_call(call_id)
        return _make_cancel(call.invite)

    def take_due_queries(self, now: int) -> list[bytes]:
        queries = []
        for call_id, call in list(self._calls.items()):
            if now - call.start_time >= RINGING_TIMEOUT:
                self._remove_call(call_id)
            elif call.query_time <= now:
                call.query_time = now + QUERY_INTERVAL
                call.pending_cseq_number = (now - call.start_time) // SECOND
                queries.append(_make_query(call.invite, call_id, call.pending_cseq_number))
        return queries

    def _remove_call(self, call_id: str) -> None:
        if call := self._calls.pop(call_id, None):
            self._invite_byte_count -= len(call.invite.content)


def is_query_response(message: SipMessage) -> bool:
    return message.status_code != 0 and message.get_value("call-id").startswith(CALL_ID_PREFIX)


def _make_query_call_id(message: SipMessage) -> str:
    return CALL_ID_PREFIX + make_request_key(message).hex()


def _get_core_branch(invite: SipMessage) -> str:
    """The first Via is the gateway's."""
    vias = invite.get_elements("via")
    branch = find_parameter(vias[1], "branch") if len(vias) > 1 else ""
    return branch if TOKEN.fullmatch(branch) else "query"


def _make_query(invite: SipMessage, call_id: str, ringing_time_s: int) -> bytes:
    """The route set and the To tag lead it to the call's node, and Max-Forwards ends it there."""
    return join_lines([
        "OPTIONS sip:ringing.invalid SIP/2.0",
        f"Via: SIP/2.0/TCP ringing.invalid;branch=z9hG4bK{call_id}-{ringing_time_s}",
        *(f"Route: {route}" for route in invite.get_elements("record-route")),
        "Max-Forwards: 1",
        "From: <sip:anonymous@anonymous.invalid>;tag=query",
        f"To: <sip:ringing.invalid>;tag={_get_core_branch(invite)}",
        f"Call-ID: {call_id}",
        f"CSeq: {ringing_time_s} OPTIONS",
        "Content-Length: 0",
    ])


def _make_cancel(invite: SipMessage) -> bytes:
    return join_lines([
        f"CANCEL {invite.request_uri} SIP/2.0",
        *(header.line for header in invite.headers if header.name in CANCEL_HEADERS),
        f"CSeq: {invite.cseq_number} CANCEL",
        "Content-Length: 0",
    ])
