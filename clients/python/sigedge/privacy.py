"""Requests to withhold the sender's identity (RFC 3323 and RFC 3325)."""

import re
from collections import OrderedDict

from sigedge.sip_message import SipMessage, find_parameter, join_lines, parse_message, split_address

MAX_PRIVATE_CALL_COUNT = 4096
ANONYMOUS_URI = re.compile(r"sips?:(anonymous[:@]|(.*@)?anonymous\.invalid([:;?]|$))", re.I)


def _list_privacy_values(message: SipMessage) -> list[str]:
    return re.findall(r"[\w-]+", ";".join(message.get_elements("privacy")).lower())


def _has_anonymous_sender(message: SipMessage) -> bool:
    sender = split_address(message.get_value("to" if message.status_code else "from"))[0]
    return ANONYMOUS_URI.match(sender) is not None


def is_privacy_requested(message: SipMessage) -> bool:
    for element in message.get_elements("remote-party-id"):
        if find_parameter(element, "privacy").strip('"').lower() not in ("", "off"):
            return True
    values = set(_list_privacy_values(message))
    is_anonymous = "none" not in values and _has_anonymous_sender(message)
    return bool(values & {"id", "header", "user"} or is_anonymous)


class PrivateCalls:
    """Extends a request for privacy to the later messages with its Call-ID.

    A gateway finds it only in the Route of a caller's dialog: a CANCEL has none, and a callee's
    route set precedes its response.
    """

    def __init__(self) -> None:
        # The method of the request that first asked for privacy, or "" for a response. The least
        # recently used call is first.
        self._calls: OrderedDict[int, str] = OrderedDict()

    def apply_privacy(self, message: SipMessage) -> SipMessage:
        """Take a message of the application, and return it as the gateway must get it."""
        key, is_request = hash(message.get_value("call-id")), not message.status_code
        if key in self._calls:
            self._calls.move_to_end(key)
        if is_privacy_requested(message):
            # The requester chooses a response's To, and could fill the table that way.
            if not is_request and not _has_anonymous_sender(message):
                self._calls.setdefault(key, "")
            # These may be late copies for an INVITE that has since been retried without privacy.
            elif is_request and message.method not in ("ACK", "CANCEL"):
                self._calls.setdefault(key, message.method)
            if len(self._calls) > MAX_PRIVATE_CALL_COUNT:
                self._calls.popitem(last=False)
            return message
        # After 433, a phone may repeat its call with the same Call-ID and without privacy.
        if is_request and not message.to_tag and self._calls.get(key) == message.method:
            del self._calls[key]
        if key not in self._calls:
            return message
        values = [value for value in _list_privacy_values(message) if value != "none"]
        lines = [header.line for header in message.headers if header.name != "privacy"]
        lines.append("Privacy: " + ";".join(["id", *values]))
        return parse_message(join_lines([message.start_line, *lines]) + message.body)
