"""Registers the application's bindings again on each new flow; docs/client.md has the rules."""

import math
import re
import secrets
from collections.abc import Callable
from dataclasses import dataclass, field
from urllib.parse import unquote

from sigedge.clock import SECOND
from sigedge.request_filter import make_request_key
from sigedge.sip_message import SipMessage, find_parameter, join_lines, parse_message, split_address

CALL_ID_PREFIX = "sigedge-renewal-"
DEFAULT_LIFETIME_S = 3600
MAX_REGISTRATION_COUNT = 8192
MAX_PENDING_REGISTER_COUNT = 8  # Of one address of record.
REPEAT_INTERVAL = 5 * SECOND
REPEAT_PERIOD = 22 * SECOND
TRANSACTION_TIMEOUT = 32 * SECOND
MAX_BACKOFF_EXPONENT = 3
SIP_URI = re.compile(r"sips?:(?:([^@]*)@)?(\[[^\]]*\]|[^:;?]*)(?::([0-9]+))?([^?]*)", re.I)
# Group 1 is text in which ";expires" would not be a header parameter.
EXPIRES_PARAMETER = re.compile(r'("(?:\\.|[^"\\])*"|<[^>]*>)|;\s*expires\s*=[^;]*', re.I | re.S)
BRANCH_PARAMETER = re.compile(r";\s*branch\s*=[^;,]*|$", re.I)
# A gateway of release 0.1.0 ignores Proxy-Require, but forwards nothing with Max-Forwards 0.
OWNER_UPDATE = (
    b"REGISTER sip:renewal.invalid SIP/2.0\r\nVia: SIP/2.0/TCP renewal.invalid\r\n"
    b"Max-Forwards: 0\r\nFrom: <sip:owner@renewal.invalid>;tag=renewal\r\n"
    b"To: <sip:owner@renewal.invalid>\r\nProxy-Require: sigedge-owner\r\n"
    b"Call-ID: renewal\r\nCSeq: 1 REGISTER\r\nContent-Length: 0\r\n\r\n"
)


@dataclass(slots=True)
class _Binding:
    contact: str
    expiry_time: int
    flow_number: int  # Of the oldest flow that may have carried its REGISTER.
    transaction_number: int
    entity_tag: str  # The SIP-ETag of its response, if any.


@dataclass(slots=True)
class _Transaction:
    request: SipMessage
    start_time: int
    flow_number: int
    number: int = 0
    is_superseded: bool = False
    contacts: list[str] = field(init=False)  # Without those that the application has since removed.
    latest_contacts: list[str] = field(init=False)  # Those that no later REGISTER has named.

    def __post_init__(self) -> None:
        self.contacts = self.request.get_elements("contact")
        self.latest_contacts = list(self.contacts)

    def record_later_request(self, request: SipMessage) -> None:
        for item in request.get_elements("contact"):
            is_added = _find_lifetime_s(request, item) != 0
            self.latest_contacts = [
                contact
                for contact in self.latest_contacts
                if not (item == "*" or _names_same_binding(contact, item))
                and not (is_added and contact == "*")
            ]

    def is_answered_by(self, response: SipMessage) -> bool:
        return make_request_key(self.request) == make_request_key(response)


@dataclass(slots=True)
class _Registration:
    """The state of one address of record."""

    request: SipMessage  # The source of a renewal's other headers.
    bindings: list[_Binding] = field(default_factory=list)  # The oldest is first.
    # Of a renewal that the registrar may have executed after a later REGISTER of the application.
    # The next renewal removes those that are not in `bindings`.
    overlapped_contacts: list[str] = field(default_factory=list)
    application_transactions: list[_Transaction] = field(default_factory=list)  # Unanswered.
    renewal: _Transaction | None = None  # Without Contacts, it is the query that precedes one.
    has_query_result: bool = False  # It is valid for one renewal.
    needs_query: bool = False  # Even without bindings.
    lost_flow_number: int = -1  # The latest.
    next_send_time: int = 0
    failure_count: int = 0
    min_lifetime_s: int = 0  # From a 423 response.

    def record_request(self, transaction: _Transaction) -> None:
        request, pending = transaction.request, self.application_transactions
        if any(make_request_key(other.request) == make_request_key(request) for other in pending):
            return
        if self.renewal and transaction.contacts:
            self.renewal.is_superseded = True
            self.overlapped_contacts = self.renewal.contacts or self.overlapped_contacts
        # A removal counts without a response, which may be lost.
        removals = [item for item in transaction.contacts if _find_lifetime_s(request, item) == 0]

        def is_kept(contact: str) -> bool:
            return not any(item == "*" or _has_identical_uri(contact, item) for item in removals)

        self.bindings = [binding for binding in self.bindings if is_kept(binding.contact)]
        for earlier in pending:
            earlier.contacts = list(filter(is_kept, earlier.contacts))
            earlier.record_later_request(request)
        self.application_transactions = [*pending, transaction][-MAX_PENDING_REGISTER_COUNT:]
        self.has_query_result = False

    def receive_final_response(self, now: int, response: SipMessage) -> None:
        for index, transaction in enumerate(self.application_transactions):
            if transaction.is_answered_by(response):
                del self.application_transactions[index]
                if response.status_code < 300:
                    self._confirm_bindings(now, transaction, response)
                return
        if self.renewal and self.renewal.is_answered_by(response):
            self._complete_renewal(now, self.renewal, response)

    def take_due_request(self, now: int, flow_number: int) -> bytes | None:
        self.bindings = [binding for binding in self.bindings if binding.expiry_time > now]
        self.application_transactions = [
            pending for pending in self.application_transactions if not _has_timed_out(now, pending)
        ]
        if _has_timed_out(now, self.renewal):
            self._schedule_retry(now, 0)
        if now < self.next_send_time:
            return None
        if self.renewal is None:
            is_stale = any(binding.flow_number != flow_number for binding in self.bindings)
            is_needed = is_stale or self.overlapped_contacts or self.needs_query
            # A registrar orders only requests with one Call-ID.
            if self.application_transactions or not is_needed:
                return None
            self.renewal = _Transaction(self._make_renewal(now), now, flow_number)
            self.has_query_result = False
        elif self.renewal.is_superseded or now > self.renewal.start_time + REPEAT_PERIOD:
            return None
        self.next_send_time = now + REPEAT_INTERVAL
        return self.renewal.request.content

    def is_in_use(self) -> bool:
        transactions = self.application_transactions, self.renewal
        return any((self.bindings, self.overlapped_contacts, self.needs_query, *transactions))

    def _confirm_bindings(self, now: int, transaction: _Transaction, response: SipMessage) -> None:
        """Each Contact of `response` confirms at most one binding."""
        candidates = self.bindings
        for contact in transaction.contacts:
            self.request = transaction.request
            if (lifetime_s := _find_lifetime_s(self.request, contact)) != 0:
                expiry_time = now + (lifetime_s or DEFAULT_LIFETIME_S) * SECOND
                numbers = transaction.flow_number, transaction.number
                candidates.append(
                    _Binding(contact, expiry_time, *numbers, response.get_value("sip-etag"))
                )
        candidates.sort(key=lambda binding: binding.transaction_number)

        def find_indexes(is_match: Callable[[str, str], bool], contact: str) -> list[int]:
            entries = enumerate(candidates)
            return [index for index, binding in entries if is_match(binding.contact, contact)]

        # Other devices may have an equal Contact. The best match has the identical URI, and then
        # the least deviation from the expected expiry. The third element is its expiry.
        matches: list[list[tuple[bool, int, int]]] = [[] for _ in candidates]
        for contact in response.get_elements("contact"):
            identical_indexes = find_indexes(_has_identical_uri, contact)
            for index in (identical_indexes or find_indexes(_has_equivalent_uri, contact))[-1:]:
                lifetime_s = _find_lifetime_s(response, contact)
                expected_time = candidates[index].expiry_time
                expiry_time = expected_time if lifetime_s is None else now + lifetime_s * SECOND
                deviation = abs(expiry_time - expected_time)
                matches[index].append((not identical_indexes, deviation, expiry_time))
        self.bindings = []
        for binding, binding_matches in zip(candidates, matches):
            # The response may predate the execution of a later REGISTER.
            if binding.transaction_number <= transaction.number:
                if not binding_matches:
                    continue
                binding.expiry_time = min(binding_matches)[2]
            self.bindings.append(binding)

    def _complete_renewal(self, now: int, renewal: _Transaction, response: SipMessage) -> None:
        if response.status_code in (408, 423, 480) or response.status_code // 100 == 5:
            min_lifetime_s = _parse_seconds(response.get_value("min-expires"))
            self.min_lifetime_s = min_lifetime_s or self.min_lifetime_s
            return self._schedule_retry(now, _parse_seconds(response.get_value("retry-after")) or 0)
        self.renewal, self.next_send_time, self.needs_query = None, now, False
        if renewal.is_superseded:
            return
        if not renewal.contacts and response.status_code < 300:
            return self._apply_query_result(renewal, response)
        if response.status_code == 412:
            self.bindings = []
        # Only the application can answer a challenge or a refusal, so those end the renewal too.
        self.failure_count, self.overlapped_contacts = 0, []
        for binding in self.bindings:
            binding.flow_number = renewal.flow_number

    def _apply_query_result(self, query: _Transaction, response: SipMessage) -> None:
        def is_match(binding: _Binding, contact: str) -> bool:
            # An equal Contact with a longer lifetime is from another device's REGISTER.
            lifetime = max(binding.expiry_time - query.start_time, self.min_lifetime_s * SECOND)
            excess = (_find_lifetime_s(response, contact) or 0) * SECOND - lifetime
            return _has_equivalent_uri(binding.contact, contact) and excess <= TRANSACTION_TIMEOUT

        self.bindings = [
            binding
            for binding in self.bindings
            # The registrar decides on a conditional renewal.
            if (binding.entity_tag and response.get_value("sigedge-renewal"))
            or binding.flow_number <= self.lost_flow_number
            or any(is_match(binding, contact) for contact in response.get_elements("contact"))
        ]
        self.has_query_result = True

    def _schedule_retry(self, now: int, min_delay_s: int) -> None:
        backoff = REPEAT_INTERVAL << min(self.failure_count, MAX_BACKOFF_EXPONENT)
        self.renewal, self.next_send_time = None, now + max(backoff, min_delay_s * SECOND)
        self.failure_count += 1

    def _make_renewal(self, now: int) -> SipMessage:
        """Use another Call-ID, so that the application's CSeq numbers stay valid."""
        call_id = CALL_ID_PREFIX + secrets.token_hex(16)
        top_via = next(header for header in self.request.headers if header.name == "via")
        lines = [
            BRANCH_PARAMETER.sub(f";branch=z9hG4bK{call_id}", header.line, count=1)
            if header is top_via
            else header.line
            for header in self.request.headers
            if header.name not in ("call-id", "contact", "expires")
        ]
        # A registrar that matches by instance ID would apply a later removal to the new binding.
        for contact in self.overlapped_contacts:
            if not any(_has_identical_uri(binding.contact, contact) for binding in self.bindings):
                lines.append(_make_contact_line(contact, 0))
        is_query = not (self.has_query_result or self.overlapped_contacts)
        for binding in [] if is_query else self.bindings:
            lifetime_s = max(math.ceil((binding.expiry_time - now) / SECOND), self.min_lifetime_s)
            lines.append(_make_contact_line(binding.contact, lifetime_s))
        if not is_query and self.bindings and self.bindings[-1].entity_tag:
            lines.append(f"SIP-If-Match: {self.bindings[-1].entity_tag}")
        section = join_lines([self.request.start_line, *lines, f"Call-ID: {call_id}"])
        return parse_message(section + self.request.body)


class Registrations:
    """`now` is in microseconds."""

    def __init__(self) -> None:
        self._entries: dict[str, _Registration] = {}  # By canonical address of record.
        self._flow_id = b""
        self._flow_number = 0
        self._request_count = 0

    def record_request(self, now: int, request: SipMessage) -> None:
        """Take a REGISTER of the application."""
        address = _get_address_of_record(request)
        if address in self._entries or len(self._entries) < MAX_REGISTRATION_COUNT:
            entry = self._entries.setdefault(address, _Registration(request))
            self._request_count += 1
            entry.record_request(_Transaction(request, now, self._flow_number, self._request_count))

    def is_superseded_request(self, request: SipMessage) -> bool:
        """Return True for a copy of an unanswered REGISTER whose Contacts later ones all named.

        It must not be sent: a registrar orders different Call-IDs by their arrival or submission.
        """
        if request.method != "REGISTER" or not request.get_elements("contact"):
            return False
        entry = self._entries.get(_get_address_of_record(request))
        return entry is not None and any(
            make_request_key(pending.request) == make_request_key(request)
            for pending in entry.application_transactions
            if not pending.latest_contacts
        )

    def receive_response(self, now: int, response: SipMessage) -> bool:
        """Return False for the response to a renewal, which is not for the application."""
        if response.method != "REGISTER":
            return True
        entry = self._entries.get(_get_address_of_record(response))
        if entry and response.status_code >= 200:
            entry.receive_final_response(now, response)
        return not response.get_value("call-id").startswith(CALL_ID_PREFIX)

    def request_owner_update(self) -> None:
        """Ask the registrar to move an earlier process's binding to the current certificate."""
        request = parse_message(OWNER_UPDATE)
        self._entries[_get_address_of_record(request)] = _Registration(request, needs_query=True)

    def set_flow(self, flow_id: bytes) -> None:
        self._flow_number += self._flow_id not in (b"", flow_id)
        self._flow_id = flow_id

    def record_flow_loss(self) -> None:
        """Call this before set_flow() if the proxies no longer accept the current flow.

        It may have been revoked, upon which the core deletes its bindings, so those are renewed
        even if the registrar does not list them.
        """
        for entry in self._entries.values():
            entry.lost_flow_number = self._flow_number

    def take_due_requests(self, now: int) -> list[bytes]:
        requests = []
        for address, entry in list(self._entries.items()):
            if request := entry.take_due_request(now, self._flow_number):
                requests.append(request)
            elif not entry.is_in_use():
                del self._entries[address]
        return requests


def _has_timed_out(now: int, transaction: _Transaction | None) -> bool:
    return transaction is not None and transaction.start_time + TRANSACTION_TIMEOUT <= now


def _get_address_of_record(message: SipMessage) -> str:
    text = split_address(message.get_value("to"))[0]
    uri = SIP_URI.match(text)
    return f"{unquote(uri[1] or '')}@{uri[2].lower()}" if uri else text


def _parse_seconds(text: str) -> int | None:
    match = re.match(r"[0-9]{1,10}\b", text)
    return int(match[0]) if match else None


def _find_lifetime_s(message: SipMessage, contact: str) -> int | None:
    parameter = find_parameter(split_address(contact)[1], "expires")
    return _parse_seconds(parameter or message.get_value("expires"))


def _has_identical_uri(contact: str, other_contact: str) -> bool:
    return split_address(contact)[0] == split_address(other_contact)[0]


def _names_same_binding(*contacts: str) -> bool:
    """Contacts that differ only in reg-id are separate bindings (RFC 5626 section 6)."""
    addresses = map(split_address, contacts)
    return len({(uri, find_parameter(parameters, "reg-id")) for uri, parameters in addresses}) == 1


def _parse_contact_uri(contact: str) -> tuple[tuple[str, ...], dict[str, str]]:
    """Return the user, host and port, and the URI's parameters."""
    text = split_address(contact)[0]
    if (uri := SIP_URI.match(text)) is None:
        return (text,), {}
    parameters = (unquote(part).lower().partition("=") for part in uri[4].split(";")[1:])
    address = unquote(uri[1] or ""), uri[2].lower(), uri[3] or "5060"
    return address, {name: value for name, _, value in parameters}


def _has_equivalent_uri(contact: str, other_contact: str) -> bool:
    """A registrar may list a URI in another notation, and with more or fewer parameters."""
    address, parameters = _parse_contact_uri(contact)
    other_address, other_parameters = _parse_contact_uri(other_contact)
    return address == other_address and all(
        other_parameters.get(name, value) == value for name, value in parameters.items()
    )


def _make_contact_line(contact: str, lifetime_s: int) -> str:
    element = EXPIRES_PARAMETER.sub(lambda match: match[1] or "", contact)
    return f"Contact: {element};expires={lifetime_s}"
