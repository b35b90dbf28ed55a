"""A scripted SIP client of a listener, over TLS or secure WebSocket."""

import base64
import hashlib
import os
import re
import socket
import ssl
import struct
import time
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.node import Node
from harness.sip_message import SipMessage, make_request


def compute_md5(*fields: str) -> str:
    return hashlib.md5(":".join(fields).encode()).hexdigest()


def write_subscriber_table(cluster: Cluster, passwords: Mapping[str, str]) -> None:
    """Configure the core nodes as docs/listener.md says."""
    directory = cluster.directory / "subscribers"
    directory.mkdir()
    (directory / "version").write_text("table_name(string) table_version(int)\nsubscriber:7\n")
    (directory / "subscriber").write_text("username(string) domain(string) ha1(string)\n" + "".join(
        f"{user}:{DOMAIN}:{compute_md5(user, DOMAIN, password)}\n"
        for user, password in passwords.items()
    ))
    for core_directory in cluster.directory.glob("kamailio/core-*"):
        (core_directory / "database.cfg").write_text(
            f'loadmodule "db_text.so"\n#!define SUBSCRIBER_DB_URL "text://{directory}"\n'
        )


def make_tls_context(
    cluster: Cluster,
    credential: tuple[Path, Path] | None = None,
    version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3,
) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=cluster.credential_directory / "node-ca.crt")
    context.minimum_version = context.maximum_version = version
    if credential:
        context.load_cert_chain(*credential)
    return context


def encode_websocket_frame(payload: bytes, opcode: int = 1, is_final: bool = True) -> bytes:
    size, mask = len(payload), os.urandom(4)
    if size < 126:
        length = struct.pack("!B", 0x80 | size)
    else:
        length = struct.pack("!BH", 0xFE, size) if size < 65536 else struct.pack("!BQ", 0xFF, size)
    masked = bytes(byte ^ mask[index % 4] for index, byte in enumerate(payload))
    return bytes([is_final << 7 | opcode]) + length + mask + masked


class ListenerClient:
    """The phone of `user`. `transport` is "tls" or "wss"."""

    def __init__(
        self, context: ssl.SSLContext, user: str, transport: str = "tls", password: str = ""
    ) -> None:
        self.context = context
        self.user = user
        self.password = password
        self.transport = transport
        self.uri = f"sip:{user}@{DOMAIN}"
        self.contact_uri = f"sip:{user}@192.168.1.2:5061;transport={transport}"
        self.contact_parameters = ""
        self.session: ssl.SSLSession | None = None
        self._buffer = b""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def contact(self) -> str:
        return f"Contact: <{self.contact_uri}>{self.contact_parameters}"

    def connect(
        self, listener: Node, source_ip: str = "127.0.0.1", preamble: bytes = b"", origin: str = ""
    ) -> Self:
        """Offer the ticket in `session`, if any."""
        address = listener.address if self.transport == "tls" else listener.websocket_address
        connection = socket.create_connection(address, 30, (source_ip, 0))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(preamble)
        self.socket = self.context.wrap_socket(
            connection, server_hostname="edge.sigedge.test", session=self.session
        )
        self._buffer = b""
        if self.transport == "wss":
            self._upgrade_connection(origin)
        return self

    def close(self) -> None:
        """Keep the connection's ticket for the next one."""
        if hasattr(self, "socket") and self.socket.fileno() >= 0:
            self.session = self.socket.session
            self.socket.close()

    def send_bytes(self, data: bytes) -> None:
        if self.transport == "wss":
            data = encode_websocket_frame(data, opcode=1 if data.isascii() else 2)
        self.socket.sendall(data)

    def send_message(self, message: SipMessage) -> None:
        self.send_bytes(message.data)

    def exchange_keepalive(self, timeout_s: float = 30) -> None:
        self.socket.settimeout(timeout_s)
        self.send_bytes(b"\r\n\r\n")
        assert (self._read_bytes(2) if self.transport == "tls" else self.read_frame()[1]) == b"\r\n"

    def make_request(
        self, method: str, uri: str, headers: Sequence[str] = (), body: bytes = b""
    ) -> SipMessage:
        via = f"{self.transport.upper()} 192.168.1.2:5061;rport"
        request = make_request(method, uri, via, [self.contact, *headers], body)
        return request.replace_text(f"sip:caller@{DOMAIN}", self.uri)

    def receive_message(self, timeout_s: float = 30) -> SipMessage:
        self.socket.settimeout(timeout_s)
        if self.transport == "wss":
            return SipMessage(self.read_frame()[1])
        return SipMessage(self._read_bytes(SipMessage(self._peek_header_section()).declared_size))

    def receive_final_message(self, like: SipMessage) -> SipMessage:
        """Return the request or final response with the Call-ID and CSeq method of `like`."""
        while True:
            message = self.receive_message()
            methods = {other.get_value("CSeq").split()[1] for other in (like, message)}
            is_provisional = 100 <= (message.status_code or 0) < 200
            is_same_call = message.list_call_ids() & like.list_call_ids()
            if is_same_call and len(methods) == 1 and not is_provisional:
                return message

    def request_response(self, request: SipMessage) -> SipMessage:
        """Answer one challenge if the client has a password."""
        self.send_message(request)
        response = self.receive_final_message(request)
        if response.status_code not in (401, 407) or not self.password:
            return response
        self.send_message(self.add_credentials(request, response))
        return self.receive_final_message(request)

    def add_credentials(self, request: SipMessage, challenge: SipMessage) -> SipMessage:
        is_proxy = challenge.status_code == 407
        value = challenge.get_value("Proxy-Authenticate" if is_proxy else "WWW-Authenticate")
        fields = dict(re.findall(r'(\w+)="([^"]*)"', value))
        method, uri, _ = request.start_line.split()
        digest = compute_md5(
            compute_md5(self.user, fields["realm"], self.password), fields["nonce"], "00000001",
            "client", "auth", compute_md5(method, uri),
        )
        return request.replace_text("branch=z9hG4bK", "branch=z9hG4bK2").replace_text(
            f"CSeq: 1 {method}",
            f'CSeq: 2 {method}\r\n{"Proxy-" * is_proxy}Authorization: Digest username="{self.user}"'
            f', realm="{fields["realm"]}", nonce="{fields["nonce"]}", uri="{uri}", qop=auth'
            f', nc=00000001, cnonce="client", response="{digest}"',
        )

    def register_contact(self) -> SipMessage:
        response = self.request_response(self.make_request("REGISTER", self.uri))
        assert response.status_code == 200, response
        return response

    def make_dialog_request(self, method: str, message: SipMessage) -> SipMessage:
        """Return a request in the dialog of a received INVITE, or of a received 2xx response."""
        routes = message.get_elements("Record-Route")
        local, remote = message.get_value("From"), message.get_value("To")
        cseq_number = int(message.get_value("CSeq").split()[0]) + (method != "ACK")
        if message.status_code is None:
            local, remote = message.make_response().get_value("To"), local
        else:
            routes.reverse()
        target = re.split("[<>]", message.get_value("Contact"))[1]
        return SipMessage.build(f"{method} {target} SIP/2.0", [
            f"Via: SIP/2.0/{self.transport.upper()} 192.168.1.2;branch=z9hG4bK{uuid.uuid4().hex}",
            *(f"Route: {route}" for route in routes),
            f"From: {local}", f"To: {remote}", f"Call-ID: {message.get_value('Call-ID')}",
            f"CSeq: {cseq_number} {method}",
        ])

    def wait_for_close(self, timeout_s: float = 30) -> float:
        """Discard all input. Return the time of the close, by time.monotonic()."""
        self.socket.settimeout(timeout_s)
        try:
            while self.socket.recv(65536):
                pass
        except (ConnectionError, ssl.SSLError):
            pass
        return time.monotonic()

    def read_frame(self) -> tuple[int, bytes]:
        """Return the opcode and payload of an unfragmented WebSocket frame."""
        first_byte, size = self._read_bytes(2)
        assert first_byte & 0x80 and size < 0x80
        if size >= 126:
            size = int.from_bytes(self._read_bytes(2 if size == 126 else 8), "big")
        return first_byte & 0x0F, self._read_bytes(size)

    def _upgrade_connection(self, origin: str) -> None:
        key = base64.b64encode(os.urandom(16)).decode()
        lines = [
            "GET / HTTP/1.1", "Host: edge.sigedge.test", "Upgrade: websocket",
            "Connection: keep-alive, Upgrade", f"Sec-WebSocket-Key: {key}",
            "Sec-WebSocket-Version: 13", "Sec-WebSocket-Protocol: sip",
            *[f"Origin: {origin}"] * bool(origin), "", "",
        ]
        self.socket.sendall("\r\n".join(lines).encode())
        response = SipMessage(self._read_bytes(len(self._peek_header_section())))
        if " 101 " not in response.start_line:
            raise ConnectionRefusedError(response.start_line)
        digest = hashlib.sha1(f"{key}258EAFA5-E914-47DA-95CA-C5AB0DC85B11".encode()).digest()
        assert response.get_value("Sec-WebSocket-Accept") == base64.b64encode(digest).decode()

    def _fill_buffer(self) -> None:
        if not (data := self.socket.recv(65536)):
            raise ConnectionResetError("the listener has closed the connection")
        self._buffer += data

    def _peek_header_section(self) -> bytes:
        while b"\r\n\r\n" not in self._buffer:
            self._fill_buffer()
        return self._buffer[:self._buffer.index(b"\r\n\r\n") + 4]

    def _read_bytes(self, size: int) -> bytes:
        while len(self._buffer) < size:
            self._fill_buffer()
        data, self._buffer = self._buffer[:size], self._buffer[size:]
        return data
