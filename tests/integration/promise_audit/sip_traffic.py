"""Phones and a core that exchange SIP MESSAGE transactions, and never retransmit."""

import asyncio
import contextlib
import itertools
import random
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass

import sigedge
from harness.ports import Address
from promise_audit.record import UNKNOWN_GATEWAY_PORT, Delivery, Record, Refusal, SentMessage
from promise_audit.sip_wire import (
    CoreConnection, build_message, build_response, compute_digest, get_header, get_header_lines,
    get_message_id,
)
from promise_audit.threaded_client import ThreadedClient

TRANSACTIONS_PER_S = 150
BODY_SIZE_WEIGHTS = {200: 60, 800: 30, 2700: 9.8, 40_000: 0.2}
ZIPF_EXPONENT = 2
SEND_TIMEOUT_S = 10


@dataclass
class Phone:
    identity: str
    host_port: str
    send_bytes: Callable[[bytes], object]
    contact: str = ""  # This and `path` are the core's binding.
    path: str = ""


class SipTraffic:
    def __init__(self, record: Record, tasks: asyncio.TaskGroup, core_address: Address) -> None:
        self.avoided_gateway_port: int | None = None  # The core sends it no request.
        self._record = record
        self._tasks = tasks
        self._core_address = core_address
        self._random = random.Random(1)
        self._call_numbers = itertools.count()
        self._answered_message_ids: set[str] = set()
        self._phones: dict[str, Phone] = {}
        self._gateway_connections: dict[int, CoreConnection] = {}

    async def run_agent_phone(self, identity: str, agent_address: Address) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.setblocking(False)
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            udp_socket.connect(agent_address)
            phone = Phone(identity, str(Address(*udp_socket.getsockname())), udp_socket.send)
            self._register_phone(phone)
            while True:
                message = await asyncio.get_running_loop().sock_recv(udp_socket, 65536)
                self._handle_downlink(phone, message)

    async def run_library_phone(self, identity: str, config: sigedge.Config) -> None:
        """Unlike a phone behind an agent, this one sees the gateway's acknowledgements."""

        async def send_and_record(message: bytes) -> None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(client.send_message(message), SEND_TIMEOUT_S)
                self._record.acknowledged_message_ids.append(get_message_id(message))

        async with ThreadedClient(config) as client:
            phone = Phone(
                identity,
                "library.invalid",
                lambda message: self._tasks.create_task(send_and_record(message)),
            )
            self._register_phone(phone)
            await client.receive_messages(lambda message: self._handle_downlink(phone, message))

    async def run_core_listener(self) -> None:
        with socket.create_server(self._core_address) as listener:
            listener.setblocking(False)
            async with asyncio.TaskGroup() as tasks:
                while True:
                    stream, _ = await asyncio.get_running_loop().sock_accept(listener)
                    tasks.create_task(CoreConnection(stream).run_transfers(self._handle_uplink))

    async def run_gateway_connection(self, address: Address) -> None:
        while True:
            with contextlib.suppress(ConnectionError):
                connection = CoreConnection(socket.create_connection(address))
                self._gateway_connections[address.port] = connection
                await connection.run_transfers(self._handle_uplink)
                del self._gateway_connections[address.port]
            await asyncio.sleep(0.2)

    def count_registered_phones(self) -> int:
        return sum(bool(phone.path) for phone in self._phones.values())

    async def send_requests(self) -> None:
        """Send at Poisson times that do not depend on earlier deliveries."""
        phones = [
            self._phones[identity]
            for identity in self._record.phones
            if identity not in self._record.idle_phones
        ]
        weights = [(index + 1) ** -ZIPF_EXPONENT for index in range(len(phones))]
        send_time = time.monotonic()
        while True:
            send_time += self._random.expovariate(TRANSACTIONS_PER_S)
            if (delay_s := send_time - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            self._record.max_send_lag_s = max(self._record.max_send_lag_s, -delay_s)
            send_request = self._random.choice([self._request_uplink, self._request_downlink])
            send_request(self._random.choices(phones, weights)[0])

    def send_to_all_phones(self) -> None:
        for phone in self._phones.values():
            self._request_downlink(phone)

    def _build_request(self, method: str, uri: str, via: str, *headers: str) -> bytes:
        number = next(self._call_numbers)
        (size,) = self._random.choices(list(BODY_SIZE_WEIGHTS), list(BODY_SIZE_WEIGHTS.values()))
        lines = [
            f"{method} {uri} SIP/2.0",
            f"Via: SIP/2.0/{via};branch=z9hG4bK{number}",
            f"From: <sip:sender@audit.test>;tag={number}",
            "To: <sip:receiver@audit.test>",
            f"Call-ID: {number}",
            f"CSeq: 1 {method}",
            *headers,
        ]
        return build_message(lines, self._random.randbytes(size))

    def _register_phone(self, phone: Phone) -> None:
        self._phones[phone.identity] = phone
        via, contact = f"UDP {phone.host_port}", f"Contact: <sip:phone@{phone.host_port}>"
        self._send_uplink(phone, self._build_request("REGISTER", "sip:audit.test", via, contact))

    def _request_uplink(self, phone: Phone) -> None:
        request = self._build_request(
            "MESSAGE", "sip:core@audit.test", f"UDP {phone.host_port}",
            "P-Asserted-Identity: <sip:unauthenticated@audit.test>",
        )
        self._send_uplink(phone, request)

    def _request_downlink(self, phone: Phone) -> None:
        if ports := [*self._gateway_connections.keys() - {self.avoided_gateway_port}]:
            port = self._random.choice(ports)
            request = self._build_request(
                "MESSAGE", phone.contact, f"TCP {self._core_address}", f"Route: {phone.path}"
            )
            self._record_send(request, phone.identity, port)
            self._send_downlink(request, port)

    def _send_downlink(self, request: bytes, gateway_port: int) -> None:
        self._gateway_connections[gateway_port].send_message(request)

    def _send_uplink(self, phone: Phone, message: bytes) -> None:
        self._record_send(message, phone.identity, gateway_port=None)
        phone.send_bytes(message)

    def _handle_downlink(self, phone: Phone, message: bytes) -> None:
        if self._record_refusal(message):
            return
        self._record_delivery(message, phone.identity)
        if not message.startswith(b"SIP/"):
            self._send_uplink(phone, build_response(message))

    def _handle_uplink(self, message: bytes, connection: CoreConnection) -> None:
        if message.startswith(b"OPTIONS "):  # A gateway's probe.
            return connection.send_message(build_response(message))
        if self._record_refusal(message):
            return
        identity = get_header(message, "P-Asserted-Identity").strip("<>")
        self._record_delivery(message, identity)
        if message.startswith(b"REGISTER"):
            self._phones[identity].contact = get_header(message, "Contact").strip("<>")
            self._phones[identity].path = get_header(message, "Path")
        message_id = get_message_id(message)
        if not message.startswith(b"SIP/") and message_id not in self._answered_message_ids:
            self._answered_message_ids.add(message_id)
            response = build_response(message)
            self._record_send(response, identity, UNKNOWN_GATEWAY_PORT)
            connection.send_message(response)

    def _record_send(self, message: bytes, identity: str, gateway_port: int | None) -> None:
        message_id, digest = get_message_id(message), compute_digest(message)
        self._record.sent_messages.append(
            SentMessage(time.monotonic(), message_id, identity, digest, gateway_port)
        )

    def _record_refusal(self, message: bytes) -> bool:
        """Return whether `message` is a gateway's or agent's own response."""
        if reason := get_header(message, "Sigedge-Reason"):
            self._record.refusals.append(Refusal(get_header(message, "Call-ID"), reason))
        return bool(reason)

    def _record_delivery(self, message: bytes, identity: str) -> None:
        message_id, digest = get_message_id(message), compute_digest(message)
        headers = "\n".join(get_header_lines(message, "Via|Path|Route|Record-Route|Contact"))
        self._record.deliveries.append(
            Delivery(time.monotonic(), message_id, identity, digest, headers)
        )
