"""Gives the application each SIP request at most once, although a core repeats it."""

import hashlib
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from sigedge.clock import SECOND
from sigedge.sip_message import SipMessage, parse_message

# The core's transaction timeout, and the lifetime of its last copy on a flow.
RESPONSE_LIFETIME = 42 * SECOND
# A gateway resubmits a BYE or a CANCEL for this long, also after the core has given it up.
LATE_COPY_LIFETIME = 32 * SECOND
RINGING_TIMEOUT = 190 * SECOND
SWEEP_PERIOD = 2 * SECOND
RECORD_SIZE = 300
# A core node that resumes after a pause can send a copy of any age.
MAX_EXPIRED_KEY_COUNT = 1024

TABLE_FULL = "480 Transaction Table Full"
LOOP_DETECTED = "482 Loop Detected"
REQUEST_TERMINATED = "487 Request Terminated"


class Verdict(NamedTuple):
    is_delivered: bool = False
    response: bytes = b""  # To send, unless it is empty.


@dataclass(slots=True)
class _Record:
    expiry_time: int = 0
    local_status: str = ""  # Set if the filter answered instead of the application.
    status_code: int = 0  # Of the application's latest response.
    response: bytes = b""
    merged_requests: list[bytes] = field(default_factory=list)  # They await the final response.
    original_key: bytes = b""  # In the record of a merge key: that of the first copy.

    def restart_lifetime(self, now: int, may_ring: bool) -> None:
        self.expiry_time = now + RINGING_TIMEOUT * may_ring + RESPONSE_LIFETIME + LATE_COPY_LIFETIME


def _hash_fields(message: SipMessage, *fields: str) -> bytes:
    text = ascii((message.get_value("call-id"), message.cseq_number, fields))
    return hashlib.sha256(text.encode()).digest()[:16]


def make_request_key(message: SipMessage, method: str | None = None) -> bytes:
    """Identify the request with the branch, Call-ID and CSeq of `message`, or another `method`."""
    return _hash_fields(message, method or message.method, message.branch)


def _make_merge_key(request: SipMessage) -> bytes:
    """Identify the copies of a request that took different paths (RFC 3261 section 8.2.2.2)."""
    addresses = request.request_uri, request.get_value("from"), request.get_value("to")
    return _hash_fields(request, request.method, *addresses)


def _make_ack_key(message: SipMessage) -> bytes:
    """Identify a final response to an INVITE and its ACKs, whose branches may differ."""
    return _hash_fields(message, message.to_tag)


class RequestFilter:
    """Refuses new requests while it holds `capacity` bytes. `now` is in microseconds."""

    def __init__(self, capacity: int = 64 << 20) -> None:
        self._capacity = capacity
        self._size = 0
        self._records: dict[bytes, _Record] = {}
        self._expired_keys = deque[bytes](maxlen=MAX_EXPIRED_KEY_COUNT)
        self._next_sweep_time = 0

    def receive_request(self, now: int, request: SipMessage) -> Verdict:
        self._remove_expired_records(now)
        if request.method == "ACK":
            invite = self._records.get(make_request_key(request, "INVITE"))
            if invite and invite.local_status:
                return Verdict()
        key = _make_ack_key(request) if request.method == "ACK" else make_request_key(request)
        if record := self._records.get(key):
            return _answer_copy(key, request, record)
        if request.method != "ACK" and key in self._expired_keys:
            return Verdict()
        # A reserve holds refusals, and the requests that end or confirm a call. A refusal without a
        # record would be untrue if a later copy were delivered.
        if self._size >= self._capacity * 3 // 2:
            raise BufferError(f"the request table has {self._size} bytes, and no reserve is left")
        record = self._add_record(now, key, request)
        if request.method in ("ACK", "CANCEL") or self._admit_branch(now, key, request, record):
            return Verdict(is_delivered=True)
        return _answer_copy(key, request, record)

    def record_response(self, now: int, response: SipMessage) -> list[bytes]:
        """Take a response of the application, and return further responses to send."""
        is_invite, is_final = response.method == "INVITE", response.status_code >= 200
        # An application that repeats its response lacks the ACK.
        if is_invite and is_final and (ack_key := _make_ack_key(response)) in self._records:
            del self._records[ack_key]
            self._size -= RECORD_SIZE
        record = self._records.get(make_request_key(response))
        if record is None or record.status_code >= 200:
            return []
        record.status_code = response.status_code
        self._store_response(record, response.content)
        if is_invite:
            record.restart_lifetime(now, may_ring=not is_final)
        requests = self._take_merged_requests(record) if is_final else []
        copies = [response.replace_vias(parse_message(request)) for request in requests]
        for copy in copies:
            self.record_response(now, parse_message(copy))
        return copies

    def _admit_branch(self, now: int, key: bytes, request: SipMessage, record: _Record) -> bool:
        """Return whether to deliver `request`. Otherwise, put any response into `record`."""
        merge_key = _make_merge_key(request)
        link = self._records.get(merge_key)
        original = self._records.get(link.original_key) if link else None
        is_new_call = request.method == "INVITE" and not request.to_tag
        if original and is_new_call and original.status_code >= 300:
            original = None  # This is a new attempt, as in a hunt group.

        if request.method == "INVITE" and make_request_key(request, "CANCEL") in self._records:
            record.local_status = REQUEST_TERMINATED
        elif original is None and (self._size < self._capacity or request.method == "BYE"):
            self._add_record(now, merge_key, request).original_key = key
            return True
        elif original is None:
            record.local_status = TABLE_FULL
        elif is_new_call:
            record.local_status = LOOP_DETECTED
        elif original.status_code < 200:
            original.merged_requests.append(request.content)
            self._size += len(request.content)
        elif original.response:
            self._store_response(record, parse_message(original.response).replace_vias(request))
        return False

    def _add_record(self, now: int, key: bytes, request: SipMessage) -> _Record:
        self._size += RECORD_SIZE * (key not in self._records)
        record = self._records.setdefault(key, _Record())
        # The core's CANCEL can follow a RingingMonitor's for as long as the call could have rung.
        record.restart_lifetime(now, may_ring=request.method in ("INVITE", "CANCEL"))
        return record

    def _store_response(self, record: _Record, response: bytes) -> None:
        self._size += len(response) - len(record.response)
        record.response = response

    def _take_merged_requests(self, record: _Record) -> list[bytes]:
        requests, record.merged_requests = record.merged_requests, []
        self._size -= sum(map(len, requests))
        return requests

    def _remove_expired_records(self, now: int) -> None:
        if now < self._next_sweep_time:
            return
        self._next_sweep_time = now + SWEEP_PERIOD
        for key, record in list(self._records.items()):
            if record.expiry_time - LATE_COPY_LIFETIME <= now:
                self._store_response(record, b"")
                self._take_merged_requests(record)
            if record.expiry_time <= now:
                self._size -= RECORD_SIZE
                del self._records[key]
                if not record.original_key:
                    self._expired_keys.append(key)


def _answer_copy(key: bytes, request: SipMessage, record: _Record) -> Verdict:
    if record.local_status:
        return Verdict(response=request.make_response(record.local_status, key[:8].hex()))
    return Verdict(response=record.response)
