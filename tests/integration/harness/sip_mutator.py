"""Random changes to SIP messages, aimed at the syntax on which parsers disagree."""

import random

from harness.sip_message import SipMessage

FRAGMENTS = [
    *(bytes([byte]) for byte in b"\r\n \t\0\x0b\x7f\xff:;,=<>\"\\@()[]%_-./?!*'0l"),
    b"\r\n", b"\r\n ", b"\r\n\t", b"\r\n\r\n", b"\n\r", b"\\\n", b"\r\n l: 0", b"\r\n l: 80000",
    b";branch=z9hG4bKother", b";branch", b";tag=other", b";received=::1", b";rport", b";rport=1",
    b";alias", b";alias=1", b";hidden", b";i=1", b";ttl", b";comp=sigcomp", b";maddr=[::1]",
    b';x="a;b,c"', b';x="\\""', b", SIP/2.0/UDP [::1]:5070", b" <sip:forged@sigedge.test>",
    b"4294967296", b"000000", b';x="a;b=c d"', b";rport=", b";x=", b"[]",
]
HEADER_LINES = [
    *(name + b": " + size for size in (b"0", b"7", b"80000") for name in (
        b"l", b"Content-Length", b"Content_Length", b"CONTENT_LENGTH ", b"Content-Length-X",
        b"Subject: a\r\n l", b"Subject:\r\n\tContent-Length",
    )),
    *(name + b": <sip:forged@sigedge.test>" for name in (
        b"P-Asserted-Identity", b"p-asserted-identity\t", b"P_Asserted_Identity", b"Path",
        b"Remote-Party-ID", b"f", b"t",
    )),
    b"v: SIP/2.0/UDP other.invalid;branch=z9hG4bKother", b"Retry-After: x", b"X!%: 1",
    b"-------x: 1", b"Transfer-Encoding: chunked", b"Expect: 100-continue", b"Privacy: id",
]
METHODS = [
    b"REGISTER", b"register", b"REGISTERX", b"INVITE", b"Invite", b"ACK", b"CANCEL", b"MSRP",
    b"KDMQ", b"GET", b"HTTP", b"SIP", b"l", b"Content-Length", b"X.-!~",
]


def mutate_message(generator: random.Random, message: SipMessage) -> SipMessage:
    """Return `message` with one to three changes to its header section."""
    lines = message.data.partition(b"\r\n\r\n")[0].split(b"\r\n")
    for _ in range(generator.randint(1, 3)):
        index = generator.randrange(len(lines))
        line = lines[index]
        operation = generator.randrange(10)
        if operation == 0:
            method = generator.choice(METHODS)
            lines = [entry.replace(b"MESSAGE", method) for entry in lines]
        elif operation == 1:
            lines.insert(generator.randint(1, len(lines)), lines.pop(max(index, 1)))
        elif operation < 4:
            lines.insert(index + 1, generator.choice(HEADER_LINES))
        elif operation < 6:
            lines[index] += generator.choice(FRAGMENTS)
        else:
            start = generator.randint(0, len(line))
            end = start + generator.choice((0, 0, 1, 2, 8))
            lines[index] = line[:start] + generator.choice([b"", *FRAGMENTS]) + line[end:]
    return SipMessage(b"\r\n".join(lines) + b"\r\n\r\n" + message.body)
