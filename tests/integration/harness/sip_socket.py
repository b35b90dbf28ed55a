"""A scripted phone and a scripted core, which send and receive exactly what a test specifies."""

import collections
import contextlib
import select
import socket
import time
from collections.abc import Sequence
from typing import NamedTuple, Self

from harness.ports import Address
from harness.sip_message import SipMessage, make_request


CLOSE_TIMEOUT_S = 2


class Peer(NamedTuple):
    address: Address
    transport: str = "udp"


class SipSocket:
    """Listens on `address`, and sends to `default_peer` unless a call names another peer."""

    read_size = 1 << 18

    def __init__(self, address: Address, default_peer: Peer, accepts_tcp: bool = True) -> None:
        self.address = address
        self.default_peer = default_peer
        self.last_source = default_peer  # Of the message that was returned last.
        # The response to a gateway's probes, which are never returned. None ignores them.
        self.probe_status: int | None = 200
        self._messages: collections.deque[tuple[SipMessage, Peer]] = collections.deque()
        self._anonymous_call_ids: set[str] = set()
        self._connections: dict[Address, socket.socket] = {}
        self._stream_buffers: dict[Address, bytes] = collections.defaultdict(bytes)
        self.udp_socket = socket.socket(address.family, socket.SOCK_DGRAM)
        self.udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.udp_socket.bind(address)
        self._server_sockets = [self.udp_socket]
        if accepts_tcp:
            self._server_sockets.append(socket.create_server(address, family=address.family))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        """Wait until the peers have seen the close.

        They could otherwise write the first message for the next SipSocket at this address into a
        closed connection, and scripted senders do not retransmit.
        """
        connections = list(self._connections.values())
        for server_socket in self._server_sockets:
            with contextlib.suppress(OSError):
                server_socket.setblocking(False)
                while True:
                    connections.append(server_socket.accept()[0])
            server_socket.close()
        deadline = time.monotonic() + CLOSE_TIMEOUT_S
        for connection in connections:
            with connection, contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_WR)
                connection.settimeout(max(deadline - time.monotonic(), 0))
                while connection.recv(1 << 18):
                    pass

    def close_connections(self) -> None:
        for connection in self._connections.values():
            connection.close()
        self._connections.clear()
        self._stream_buffers.clear()

    def get_connection(self, address: Address) -> socket.socket:
        """Return the TCP connection with `address`, which is opened if there is none."""
        if address not in self._connections:
            connection = socket.create_connection(address, 30, (self.address.host, 0))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._connections[address] = connection
        return self._connections[address]

    def make_request(
        self,
        method: str = "MESSAGE",
        uri: str = "sip:callee@sigedge.test",
        headers: Sequence[str] = (),
        body: bytes = b"",
    ) -> SipMessage:
        via = f"{self.default_peer.transport.upper()} {self.address}"
        return make_request(method, uri, via, headers, body)

    def send_message(self, message: SipMessage, peer: Peer | None = None) -> None:
        address, transport = peer or self.default_peer
        if transport == "udp":
            self.udp_socket.sendto(message.data, address)
        else:
            self.get_connection(address).sendall(message.data)

    def receive_message(self, like: SipMessage | None = None, timeout_s: float = 30) -> SipMessage:
        """Return the next message; with `like`, the next one of its call."""
        deadline = time.monotonic() + timeout_s
        while True:
            while self._messages:
                message, self.last_source = self._messages.popleft()
                if like is None or self._match_call(message, like):
                    return message
            if (remaining_s := deadline - time.monotonic()) <= 0:
                raise TimeoutError(f"{self.address} received no message in timeout_s={timeout_s}")
            self._poll_sockets(remaining_s)

    def receive_final_message(self, like: SipMessage) -> SipMessage:
        """Return the request or final response with the Call-ID and CSeq of `like`."""
        while True:
            message = self.receive_message(like)
            if message.get_value("CSeq") == like.get_value("CSeq") and (
                message.status_code is None or message.status_code >= 200
            ):
                return message

    def _match_call(self, message: SipMessage, like: SipMessage) -> bool:
        call_ids = message.list_call_ids()
        if not (like.is_anonymous_invite() and message.is_anonymous_invite()):
            return call_ids == like.list_call_ids() or bool(call_ids & like.list_call_ids())
        # The gateway has replaced the Call-ID, so it is the first new one.
        is_new = call_ids.isdisjoint(self._anonymous_call_ids)
        self._anonymous_call_ids |= call_ids
        return is_new

    def _poll_sockets(self, timeout_s: float) -> None:
        addresses = {connection: address for address, connection in self._connections.items()}
        for readable in select.select([*self._server_sockets, *addresses], [], [], timeout_s)[0]:
            if readable is self.udp_socket:
                data, source = readable.recvfrom(65536)
                self._handle_message(SipMessage(data), Peer(Address(*source[:2])))
            elif readable in addresses:
                self._read_stream(addresses[readable])
            else:
                connection, source = readable.accept()
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._connections[Address(*source[:2])] = connection

    def _handle_message(self, message: SipMessage, source: Peer) -> None:
        if not (message.data.startswith(b"OPTIONS ") and b"<sip:sigedge-probe@" in message.data):
            self._messages.append((message, source))
        elif self.probe_status is not None:
            with contextlib.suppress(ConnectionError):
                self.send_message(message.make_response(self.probe_status), source)

    def _read_stream(self, address: Address) -> None:
        try:
            data = self._connections[address].recv(self.read_size)
        except ConnectionResetError:
            data = b""
        if not data:
            self._connections.pop(address).close()
        buffer = (self._stream_buffers[address] + data).lstrip(b"\r\n")  # RFC 3261 section 7.5
        while b"\r\n\r\n" in buffer and (size := SipMessage(buffer).declared_size) <= len(buffer):
            self._handle_message(SipMessage(buffer[:size]), Peer(address, "tcp"))
            buffer = buffer[size:].lstrip(b"\r\n")
        self._stream_buffers[address] = buffer


def complete_transaction(client: SipSocket, server: SipSocket, request: SipMessage) -> SipMessage:
    """Send `request` and a 200 response, and return the request as `server` received it."""
    client.send_message(request)
    received_request = server.receive_message(like=request)
    server.send_message(received_request.make_response(), server.last_source)
    while (status_code := client.receive_message(like=request).status_code) == 100:
        pass
    assert status_code == 200
    return received_request


class Binding(NamedTuple):
    """What a registrar stores for a phone."""

    contact_uri: str
    path: str

    def make_request(
        self, core: SipSocket, method: str = "MESSAGE", body: bytes = b""
    ) -> SipMessage:
        return core.make_request(method, self.contact_uri, [f"Route: {self.path}"], body)


def register_phone(phone: SipSocket, core: SipSocket) -> Binding:
    contact = f"Contact: <sip:phone@{phone.address};transport={phone.default_peer.transport}>"
    request = complete_transaction(
        phone, core, phone.make_request("REGISTER", "sip:sigedge.test", [contact])
    )
    return Binding(request.get_value("Contact").strip("<>"), request.get_value("Path"))
