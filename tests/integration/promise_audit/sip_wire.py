"""The little of SIP's syntax and TCP framing that the audit needs."""

import asyncio
import contextlib
import functools
import hashlib
import re
import socket
from collections.abc import Callable
from typing import Self


def get_header_lines(message: bytes, name_pattern: str) -> list[str]:
    header_section = message.partition(b"\r\n\r\n")[0].decode()
    return re.findall(rf"\n((?:{name_pattern}): [^\r]*)", header_section)


@functools.lru_cache(maxsize=8)
def _parse_headers(message: bytes) -> dict[str, str]:
    """Join the values of a repeated header with commas."""
    headers: dict[str, str] = {}
    for line in message.partition(b"\r\n\r\n")[0].decode().split("\r\n")[1:]:
        name, _, value = line.partition(": ")
        headers[name] = f"{headers[name]},{value}" if name in headers else value
    return headers


def get_header(message: bytes, name: str) -> str:
    return _parse_headers(message).get(name, "")


def get_message_id(message: bytes) -> str:
    return get_header(message, "Call-ID") + ("/response" if message.startswith(b"SIP/") else "")


def compute_digest(message: bytes) -> str:
    """Hash the parts of `message` that no hop may change."""
    headers = "".join(get_header_lines(message, "From|To|Call-ID|CSeq")).encode()
    return hashlib.sha256(headers + message.partition(b"\r\n\r\n")[2]).hexdigest()[:16]


def build_message(lines: list[str], body: bytes = b"") -> bytes:
    return "\r\n".join([*lines, f"Content-Length: {len(body)}", "", ""]).encode() + body


def build_response(request: bytes) -> bytes:
    return build_message(["SIP/2.0 200 OK", *get_header_lines(request, "Via|From|To|Call-ID|CSeq")])


class CoreConnection:
    """Unlike an asyncio stream, it still returns the input that arrived before a reset."""

    def __init__(self, stream: socket.socket) -> None:
        stream.setblocking(False)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._stream = stream
        self._output: asyncio.Queue[bytes] = asyncio.Queue()

    def send_message(self, message: bytes) -> None:
        self._output.put_nowait(message)

    async def run_transfers(self, handle_message: Callable[[bytes, Self], None]) -> None:
        """Return once the peer has closed or reset the connection."""
        write_task = asyncio.create_task(self._write_messages())
        buffer = b""
        try:
            while data := await asyncio.get_running_loop().sock_recv(self._stream, 16384):
                buffer = (buffer + data).lstrip(b"\r\n")  # RFC 3261 section 7.5
                while (header_size := buffer.find(b"\r\n\r\n") + 4) >= 4:
                    size = header_size + int(get_header(buffer[:header_size], "Content-Length"))
                    if size > len(buffer):
                        break
                    handle_message(buffer[:size], self)
                    buffer = buffer[size:].lstrip(b"\r\n")
                    await asyncio.sleep(0)  # Otherwise, a burst delays the scheduled sends.
        except ConnectionError:
            return
        finally:
            write_task.cancel()
            await asyncio.wait([write_task])
            self._stream.close()

    async def _write_messages(self) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                message = await self._output.get()
                await asyncio.get_running_loop().sock_sendall(self._stream, message)
