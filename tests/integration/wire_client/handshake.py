"""The TLS handshake that creates a flow.

It uses pyOpenSSL, because the standard `ssl` module has no keying material exporter.
"""

import asyncio
import contextlib
import hmac
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from cryptography import x509
from OpenSSL import SSL

from wire_client.datagram import FlowCipher
from wire_client.wire import FLOW_ID_SIZE, Address, ProtocolError, Reader, RouteList

T = TypeVar("T")

VERSION = b"\x01"
MAGIC = b"SGED" + VERSION
CIPHER_SUITE = b"\x01"
ALPN_PROTOCOL = b"sigedge/1"
EXPORTER_LABEL = b"EXPERIMENTAL sigedge flow secret"
NEW_FLOW_PREAMBLE = MAGIC.ljust(46, b"\0")
RENEWAL_PURPOSE = 1
SECRET_SIZE = 32
VERDICT_SIZE = 10
VERDICT_TIMEOUT_S = 3
MAX_RESPONSE_SIZE = 512
TLS_BUFFER_SIZE = 16384
GRANT_TYPE, RETRY_TYPE, DENIAL_TYPE = range(3)
DENIAL_REASONS = {1: "invalid identity", 2: "revoked", 3: "invalid request"}


@dataclass(frozen=True)
class Grant:
    flow_id: bytes
    issue_time: int
    expiry_time: int
    keepalive_interval_ms: int
    standby: bool
    renewal_key: bytes = field(repr=False)
    route_list: RouteList


class HandshakeError(ConnectionError):
    """The client could not obtain a flow."""


class HandshakeDeniedError(HandshakeError):
    """The cluster rejected the client's identity or request."""


class RetryAfterError(HandshakeError):
    def __init__(self, retry_after_ms: int) -> None:
        super().__init__(f"proxy refused the handshake with retry_after_ms={retry_after_ms}")
        self.retry_after_ms = retry_after_ms


def encode_renewal_preamble(grant: Grant, cluster_time: int) -> bytes:
    prefix = MAGIC + struct.pack("!B16sQ", RENEWAL_PURPOSE, grant.flow_id, cluster_time)
    return prefix + hmac.digest(grant.renewal_key, prefix, "sha256")[:16]


def encode_exporter_context(flow_id: bytes) -> bytes:
    return VERSION + CIPHER_SUITE + flow_id


def check_verdict(verdict: bytes) -> None:
    reader = Reader(verdict)
    if (magic := reader.read_bytes(len(MAGIC))) != MAGIC:
        raise ProtocolError(f"verdict starts with {magic!r}, expected {MAGIC!r}")
    if not reader.read_flag():
        raise RetryAfterError(reader.read_integer(4))


def decode_response(response: bytes) -> Grant:
    reader = Reader(response)
    response_type = reader.read_bounded_integer("response type", 1, GRANT_TYPE, DENIAL_TYPE)
    if response_type == RETRY_TYPE:
        raise RetryAfterError(reader.read_integer(4))
    if response_type == DENIAL_TYPE:
        reason = reader.read_integer(1)
        raise HandshakeDeniedError(f"proxy denied the flow: {DENIAL_REASONS.get(reason, reason)}")
    grant = Grant(
        flow_id=reader.read_bytes(FLOW_ID_SIZE),
        issue_time=reader.read_time(),
        expiry_time=reader.read_time(),
        keepalive_interval_ms=reader.read_bounded_integer("keepalive_interval_ms", 4, 1, 2**32 - 1),
        standby=reader.read_flag(),
        renewal_key=reader.read_bytes(SECRET_SIZE),
        route_list=reader.read_route_list(),
    )
    reader.check_end()
    return grant


def create_tls_context(certificate_path: Path, key_path: Path, authority_path: Path) -> SSL.Context:
    context = SSL.Context(SSL.TLS_CLIENT_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.set_alpn_protos([ALPN_PROTOCOL])
    context.set_verify(SSL.VERIFY_PEER)
    context.load_verify_locations(str(authority_path))
    context.use_certificate_chain_file(str(certificate_path))
    context.use_privatekey_file(str(key_path))
    return context


async def request_flow(
    context: SSL.Context, address: Address, service_name: str, instance_id: bytes,
    preamble: bytes = NEW_FLOW_PREAMBLE,
) -> tuple[Grant, FlowCipher]:
    """Make one handshake with the proxy at `address`, or raise OSError."""
    async with asyncio.timeout(VERDICT_TIMEOUT_S) as verdict_timeout:
        reader, writer = await asyncio.open_connection(*address)
    try:
        writer.write(preamble)
        async with asyncio.timeout_at(verdict_timeout.when()):
            check_verdict(await reader.readexactly(VERDICT_SIZE))
        stream = _TlsStream(context, reader, writer)
        await stream.authenticate_proxy(service_name)
        grant = decode_response(await stream.send_request(CIPHER_SUITE + instance_id))
        return grant, FlowCipher(grant.flow_id, stream.export_flow_secret(grant.flow_id))
    except (SSL.Error, ProtocolError, EOFError) as error:
        raise HandshakeError(f"{type(error).__name__}: {error}") from error
    finally:
        writer.close()


class _TlsStream:
    def __init__(
        self, context: SSL.Context, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._connection = SSL.Connection(context)
        self._connection.set_connect_state()
        self._reader = reader
        self._writer = writer

    async def authenticate_proxy(self, service_name: str) -> None:
        self._connection.set_tlsext_host_name(service_name.encode())
        # The last flight, with the client's certificate, stays buffered until these checks pass.
        await self._run_operation(self._connection.do_handshake)
        certificate = self._connection.get_peer_certificate()
        assert certificate is not None
        dns_names = [
            name.lower()
            for extension in certificate.to_cryptography().extensions
            if isinstance(extension.value, x509.SubjectAlternativeName)
            for name in extension.value.get_values_for_type(x509.DNSName)
        ]
        if service_name.lower() not in dns_names:
            raise HandshakeError(
                f"certificate has DNS names {dns_names}, expected service_name={service_name!r}"
            )
        if (protocol := self._connection.get_alpn_proto_negotiated()) != ALPN_PROTOCOL:
            raise HandshakeError(f"ALPN protocol is {protocol!r}, expected {ALPN_PROTOCOL!r}")

    async def send_request(self, request: bytes) -> bytes:
        """Return the response, which ends at close_notify."""
        self._connection.sendall(request)
        response = b""
        try:
            while len(response) <= MAX_RESPONSE_SIZE:
                response += await self._run_operation(
                    lambda: self._connection.recv(MAX_RESPONSE_SIZE)
                )
        except SSL.ZeroReturnError:
            return response
        raise ProtocolError(f"response has more than {MAX_RESPONSE_SIZE} bytes")

    def export_flow_secret(self, flow_id: bytes) -> bytes:
        context = encode_exporter_context(flow_id)
        return bytes(self._connection.export_keying_material(EXPORTER_LABEL, SECRET_SIZE, context))

    async def _run_operation(self, operation: Callable[[], T]) -> T:
        """Transfer bytes between the socket and the memory BIOs until `operation` completes."""
        while True:
            with contextlib.suppress(SSL.WantReadError):
                return operation()
            with contextlib.suppress(SSL.WantReadError):
                while True:
                    self._writer.write(self._connection.bio_read(TLS_BUFFER_SIZE))
            if not (data := await self._reader.read(TLS_BUFFER_SIZE)):
                raise EOFError("proxy closed the connection without close_notify")
            self._connection.bio_write(data)
