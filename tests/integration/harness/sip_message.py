"""SIP messages for tests. It shares no code with the product's parser."""

import base64
import re
import uuid
from collections.abc import Sequence
from dataclasses import dataclass

COMPACT_NAMES = {
    "f": "from", "i": "call-id", "k": "supported", "l": "content-length", "m": "contact",
    "t": "to", "v": "via",
}


@dataclass(frozen=True)
class SipMessage:
    data: bytes

    @classmethod
    def build(cls, start_line: str, headers: Sequence[str], body: bytes = b"") -> "SipMessage":
        lines = [start_line, *headers, f"Content-Length: {len(body)}", "", ""]
        return cls("\r\n".join(lines).encode("latin-1") + body)

    @property
    def start_line(self) -> str:
        return self.data.partition(b"\r\n")[0].decode("latin-1")

    @property
    def status_code(self) -> int | None:
        return int(self.start_line.split()[1]) if self.data.startswith(b"SIP/") else None

    @property
    def body(self) -> bytes:
        return self.data.partition(b"\r\n\r\n")[2]

    @property
    def declared_size(self) -> int:
        """The size of the message according to its Content-Length."""
        return len(self.data) - len(self.body) + int(self.get_value("Content-Length"))

    def get_header_lines(self) -> list[tuple[str, str]]:
        """Return each header's lowercase long name and its whole, possibly folded, line."""
        section = self.data.partition(b"\r\n\r\n")[0].decode("latin-1")
        lines = re.split(r"\r\n(?![ \t])", section)[1:]
        names = [line.partition(":")[0].strip().lower() for line in lines]
        return [(COMPACT_NAMES.get(name, name), line) for name, line in zip(names, lines)]

    def get_values(self, name: str) -> list[str]:
        return [
            line.partition(":")[2].strip(" \t\r\n")
            for line_name, line in self.get_header_lines()
            if line_name == name.lower()
        ]

    def get_elements(self, name: str) -> list[str]:
        """Return the elements of all `name` headers. None of them may contain a comma."""
        return [element.strip() for value in self.get_values(name) for element in value.split(",")]

    def get_value(self, name: str) -> str:
        (value,) = self.get_values(name)
        return value

    def list_call_ids(self) -> set[str]:
        """Return the Call-ID and, for an anonymous phone's dialog, the one that the core knows."""
        suffixes = re.findall(rb"(?m)^(?:From|To):.*\.edge\.([\w-]+)", self.data)
        aliases = (base64.urlsafe_b64decode(suffix + b"==").decode() for suffix in suffixes)
        return {*self.get_values("Call-ID"), *aliases}

    def is_anonymous_invite(self) -> bool:
        sender = "".join(self.get_values("From")).lower()
        return self.data.startswith(b"INVITE ") and "anonymous" in sender

    def make_response(
        self, status_code: int = 200, headers: Sequence[str] = (), body: bytes = b""
    ) -> "SipMessage":
        copied_lines = [
            line + (";tag=callee" if name == "to" and "tag" not in line else "")
            for name, line in self.get_header_lines()
            if name in ("via", "from", "to", "call-id", "cseq", "record-route")
        ]
        return self.build(f"SIP/2.0 {status_code} Test", [*copied_lines, *headers], body)

    def replace_text(self, old_text: str, new_text: str) -> "SipMessage":
        assert old_text.encode() in self.data
        return SipMessage(self.data.replace(old_text.encode(), new_text.encode()))

    def make_call_id_unique(self) -> "SipMessage":
        """Append a random suffix to the Call-ID, and keep the form of its header."""
        line = dict(self.get_header_lines())["call-id"]
        return self.replace_text(f"\n{line}\r", f"\n{line}-{uuid.uuid4().hex}\r")

    def pad_to_size(self, size: int) -> "SipMessage":
        """Give a message without a body one that makes it exactly `size` bytes long."""
        body_size = size - len(self.data) - 6
        message = self.replace_text("Content-Length: 0", f"Content-Length: {body_size:7}")
        return SipMessage(message.data + bytes(index % 251 for index in range(body_size)))


def make_request(
    method: str, uri: str, via: str, headers: Sequence[str] = (), body: bytes = b""
) -> SipMessage:
    """Return a request of a new transaction. `via` has the form "UDP HOST:PORT"."""
    unique_id = uuid.uuid4().hex
    required_headers = [
        f"Via: SIP/2.0/{via};branch=z9hG4bK{unique_id}",
        "Max-Forwards: 70",
        "From: <sip:caller@sigedge.test>;tag=caller",
        f"To: <{uri}>",
        f"Call-ID: {unique_id}",
        f"CSeq: 1 {method}",
    ]
    return SipMessage.build(f"{method} {uri} SIP/2.0", [*required_headers, *headers], body)
