"""The parts of a SIP message that identify its transaction."""

import re
from collections.abc import Iterable
from dataclasses import dataclass

COMPACT_NAMES = {"f": "from", "i": "call-id", "m": "contact", "t": "to", "v": "via"}
TRANSACTION_HEADERS = ("via", "from", "to", "call-id", "cseq")
START_LINE = re.compile(r"SIP/2\.0 ([1-6][0-9]{2})(?: .*)?|([^ ]+) ([^ ]+) SIP/2\.0", re.I)
CSEQ = re.compile(r"0*([0-9]{1,10})\s+(\S+)")
QUOTED_STRING = re.compile(r'"(?:\\.|[^"\\])*"?', re.S)
ELEMENT = re.compile(r'(?:"(?:\\.|[^"\\])*"?|<[^>]*>?|[^,"<])+', re.S)


@dataclass(frozen=True)
class Header:
    name: str  # In lower case, and not compact.
    value: str
    line: str


@dataclass(frozen=True)
class SipMessage:
    content: bytes
    start_line: str
    headers: list[Header]
    status_code: int  # 0 in a request.
    request_uri: str
    cseq_number: int
    method: str  # From CSeq, so a response has it too.

    def get_value(self, name: str) -> str:
        return next((header.value for header in self.headers if header.name == name), "")

    def get_elements(self, name: str) -> list[str]:
        """Return the comma-separated elements of all `name` headers, in order."""
        values = (header.value for header in self.headers if header.name == name)
        return [element.strip() for value in values for element in ELEMENT.findall(value)]

    @property
    def body(self) -> bytes:
        return self.content.partition(b"\r\n\r\n")[2]

    @property
    def top_via(self) -> str:
        return QUOTED_STRING.sub("", self.get_value("via")).partition(",")[0]

    @property
    def branch(self) -> str:
        return find_parameter(self.top_via, "branch")

    @property
    def is_sent_over_udp(self) -> bool:
        return re.match(r"SIP\s*/\s*2\.0\s*/\s*UDP\s", self.top_via, re.I) is not None

    @property
    def to_tag(self) -> str:
        return find_parameter(split_address(self.get_value("to"))[1], "tag")

    def make_response(self, status: str, to_tag: str, *extra_lines: str) -> bytes:
        """Return a response without a body. `to_tag` applies unless the request has one."""
        lines = [
            header.line + (f";tag={to_tag}" if header.name == "to" and not self.to_tag else "")
            for header in self.headers
            if header.name in TRANSACTION_HEADERS
        ]
        return join_lines([f"SIP/2.0 {status}", *lines, *extra_lines, "Content-Length: 0"])

    def replace_vias(self, request: "SipMessage") -> bytes:
        """Return this response with the Via headers of `request`."""
        vias = [header.line for header in request.headers if header.name == "via"]
        others = [header.line for header in self.headers if header.name != "via"]
        return join_lines([self.start_line, *vias, *others]) + self.body


def parse_message(content: bytes) -> SipMessage:
    """Raise ValueError unless `content` has a start line and the headers of a transaction."""
    content = content.lstrip(b"\r\n")
    section = content.partition(b"\r\n\r\n")[0].decode("latin-1")
    start_line, *lines = re.split(r"\r\n(?![ \t])", section)
    headers = [_parse_header(line) for line in lines]
    values = {header.name: header.value for header in headers}
    start = START_LINE.fullmatch(start_line)
    cseq = CSEQ.fullmatch(values.get("cseq", ""))
    if start is None or cseq is None or not all(name in values for name in TRANSACTION_HEADERS):
        raise ValueError(f"content lacks a SIP start line or one of {TRANSACTION_HEADERS}")
    return SipMessage(
        content, start_line, headers, int(start[1] or 0), start[3] or "", int(cseq[1]), cseq[2]
    )


def _parse_header(line: str) -> Header:
    name, _, value = line.partition(":")
    name = name.strip().lower()
    return Header(COMPACT_NAMES.get(name, name), value.strip(" \t\r\n"), line)


def split_address(value: str) -> tuple[str, str]:
    """Return the URI and the header parameters of a To or a Contact."""
    value = QUOTED_STRING.sub("", value)
    if "<" in value:
        uri, _, parameters = value.partition("<")[2].partition(">")
        return uri, parameters
    uri, semicolon, parameters = value.partition(";")
    return uri.strip(), semicolon + parameters


def find_parameter(text: str, name: str) -> str:
    match = re.search(rf";\s*{name}\s*=\s*([^;\s]+)", text, re.I | re.A)
    return match[1] if match else ""


def join_lines(lines: Iterable[str]) -> bytes:
    return "\r\n".join([*lines, "", ""]).encode("latin-1")
