"""Registers the application's Contacts again when the cluster replaces its key."""

import re
import secrets

from sigedge.clock import SECOND
from sigedge.sip_message import SipMessage, find_parameter, join_lines, split_address

CALL_ID_PREFIX = "sigedge-renewal-"
DEFAULT_LIFETIME_S = 3600
CONTACT = re.compile(r'(?:"(?:\\.|[^"\\])*"?|<[^>]*>?|[^,"<])+', re.S)


def is_renewal_response(response: SipMessage) -> bool:
    return response.get_value("call-id").startswith(CALL_ID_PREFIX)


class Registrations:
    """`now` is in microseconds."""

    def __init__(self) -> None:
        # The expiry time, the Contact and the request, by the URIs of To and Contact; oldest first.
        self._entries: dict[tuple[str, str], tuple[int, str, SipMessage]] = {}

    def record_request(self, now: int, request: SipMessage) -> None:
        user = split_address(request.get_value("to"))[0]
        contacts = ",".join(header.value for header in request.headers if header.name == "contact")
        for contact in map(str.strip, CONTACT.findall(contacts)):
            uri, parameters = split_address(contact)
            self._entries = {
                key: entry
                for key, entry in self._entries.items()
                if entry[0] > now and not (key[0] == user and uri in ("*", key[1]))
            }
            expires = find_parameter(parameters, "expires") or request.get_value("expires")
            is_number = re.fullmatch("[0-9]{1,10}", expires)
            lifetime_s = int(expires) if is_number else DEFAULT_LIFETIME_S
            if uri != "*" and request.branch:
                self._entries[user, uri] = now + lifetime_s * SECOND, contact, request

    def make_renewals(self, now: int) -> list[bytes]:
        return [
            _make_renewal(contact, request)
            for expiry_time, contact, request in self._entries.values()
            if expiry_time > now
        ]


def _make_renewal(contact: str, request: SipMessage) -> bytes:
    """Use another Call-ID, so that the application's CSeq numbers stay valid."""
    call_id = CALL_ID_PREFIX + secrets.token_hex(16)
    lines = [
        header.line.replace(request.branch, request.branch + call_id)
        if header.name == "via"
        else header.line
        for header in request.headers
        if header.name not in ("call-id", "contact")
    ]
    lines += f"Contact: {contact}", f"Call-ID: {call_id}"
    return join_lines([request.start_line, *lines]) + request.body
