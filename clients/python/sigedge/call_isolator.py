"""Keeps the other party of an anonymous call from testing whether this phone has that call.

Each Call-ID has a scope: the phone's public addresses, one private token, or a private dialog. If a
request names a Call-ID of another scope, the application gets it with a prefix (docs/sip.md).
"""

import re
import secrets
from collections import OrderedDict
from urllib.parse import unquote

from sigedge.privacy import is_privacy_requested
from sigedge.sip_message import SipMessage, find_parameter, join_lines

MAX_SCOPE_COUNT = 8192
PUBLIC_SCOPE = "public"
PRIVATE_DIALOG_SCOPE = "private dialog"
CALL_ID = r'["<\s]*([^">\s;,]+)'
CALL_ID_IN_VALUE = re.compile(r"^[^:]*:" + CALL_ID)
CALL_ID_IN_PARAMETER = re.compile(r";\s*call-id\s*=" + CALL_ID, re.I)


def _find_request_scope(message: SipMessage) -> str:
    """Return "" in a private dialog that the gateway has verified, and for an older gateway."""
    if re.search(r";public\b", message.top_via):
        return PUBLIC_SCOPE
    return find_parameter(message.top_via, "private")


def _hash_call_id(text: str) -> int:
    match = re.match(CALL_ID, text)
    return hash(unquote(match[1] if match else text).replace("\\", "").lower())


def _set_scope(scopes: OrderedDict[int, str], key: int, scope: str) -> None:
    scopes[key] = scope
    scopes.move_to_end(key)
    if len(scopes) > MAX_SCOPE_COUNT:
        scopes.popitem(last=False)


class CallIsolator:
    def __init__(self) -> None:
        self._prefix = secrets.token_hex(8)
        # Separate, so that a flood of requests cannot evict the phone's own anonymous calls.
        self._private_dialogs: OrderedDict[int, str] = OrderedDict()
        self._initial_requests: OrderedDict[int, str] = OrderedDict()

    def isolate_request(self, request: SipMessage) -> bytes:
        """Take a request from the flow, and return it as the application must get it."""
        scope = _find_request_scope(request)
        if not scope:
            return request.content

        def add_prefix(match: re.Match[str]) -> str:
            prefix = self._prefix if self._has_other_scope(_hash_call_id(match[1]), scope) else ""
            return match[0].removesuffix(match[1]) + prefix + match[1]

        patterns = {}
        key = _hash_call_id(request.get_value("call-id"))
        if not request.to_tag and not self._has_other_scope(key, scope):
            _set_scope(self._initial_requests, key, scope)
        # An INVITE's copy, CANCEL or PRACK can cross the response that makes its dialog private.
        may_continue_request = not request.to_tag or request.method == "PRACK"
        if not may_continue_request or self._initial_requests.get(key) != scope:
            patterns["call-id"] = CALL_ID_IN_VALUE
        # With a private token, the gateway has verified the references.
        if scope == PUBLIC_SCOPE:
            patterns.update(dict.fromkeys(("replaces", "join", "target-dialog"), CALL_ID_IN_VALUE))
            if request.method == "SUBSCRIBE":
                patterns.update(dict.fromkeys(("event", "o"), CALL_ID_IN_PARAMETER))
        lines = [request.start_line]
        for header in request.headers:
            pattern = patterns.get(header.name)
            lines.append(pattern.sub(add_prefix, header.line) if pattern else header.line)
        return join_lines(lines) + request.body

    def record_sent_message(self, message: SipMessage) -> None:
        key = _hash_call_id(message.get_value("call-id"))
        if message.status_code:
            scope = _find_request_scope(message)
            is_initial = scope and find_parameter(message.top_via, "public") != "dialog"
            if is_initial and message.method == "INVITE" and message.status_code // 100 == 2:
                if scope != PUBLIC_SCOPE or is_privacy_requested(message):
                    _set_scope(self._private_dialogs, key, PRIVATE_DIALOG_SCOPE)
        elif not message.to_tag and message.method != "CANCEL":
            if is_privacy_requested(message):
                _set_scope(self._private_dialogs, key, PRIVATE_DIALOG_SCOPE)
            else:
                # After 433, a phone may repeat its call with the same Call-ID and without privacy.
                self._private_dialogs.pop(key, None)
                _set_scope(self._initial_requests, key, PUBLIC_SCOPE)

    def restore_message(self, content: bytes) -> bytes:
        """Remove the prefix from the header section of a message for the flow."""
        section, separator, body = content.partition(b"\r\n\r\n")
        return section.replace(self._prefix.encode(), b"") + separator + body

    def _has_other_scope(self, key: int, scope: str) -> bool:
        return key in self._private_dialogs or self._initial_requests.get(key, scope) != scope
