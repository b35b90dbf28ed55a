"""A phone that uses libsigedge's C API directly, with no agent."""

import contextlib
import ctypes
import enum
import queue
import select
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, Self

from harness.cluster import Cluster
from harness.node import Node
from harness.ports import Address
from harness.processes import BINARY_DIRECTORY
from harness.sip_message import SipMessage, make_request
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until

LIBRARY_PATH = BINARY_DIRECTORY.parent / "lib/libsigedge.so"

EventType = enum.IntEnum(
    "EventType",
    "MESSAGE SEND_ACKNOWLEDGED SEND_FAILED STATUS_CHANGED HANDSHAKE_FAILED CREDENTIAL_ERROR "
    "CLIENT_FAILED CERTIFICATE_EXPIRING SEND_DATAGRAM OPEN_STREAM WRITE_STREAM CLOSE_STREAM "
    "RESOLVE_NAMES REPLACE_UDP_SOCKETS SIGNATURE_REQUESTED TOKEN_REQUESTED",
    start=0,
)
SignFunction = ctypes.CFUNCTYPE(
    ctypes.c_size_t, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p, ctypes.c_void_p
)


class ConfigStruct(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("proxies", ctypes.c_char_p),
        ("service_name", ctypes.c_char_p),
        ("certificate", ctypes.c_char_p),
        ("key", ctypes.c_char_p),
        ("authority", ctypes.c_char_p),
        ("instance", ctypes.c_char_p),
        ("credentials_are_pem", ctypes.c_bool),
        ("disable_tcp_fallback", ctypes.c_bool),
        ("sign", SignFunction),
        ("sign_data", ctypes.c_void_p),
        ("instance_id", ctypes.c_void_p),
        ("signs_asynchronously", ctypes.c_bool),
        ("uses_token", ctypes.c_bool),
        ("user", ctypes.c_char_p),
        ("tls_port", ctypes.c_uint16),
    ]


class StatusStruct(ctypes.Structure):
    _fields_ = [
        ("state", ctypes.c_int),
        ("transport", ctypes.c_int),
        ("proxy", ctypes.c_char_p),
        ("answering_route_count", ctypes.c_uint),
        ("handshake_count", ctypes.c_uint64),
    ]


class EventStruct(ctypes.Structure):
    _fields_ = [
        ("type", ctypes.c_int),
        ("message", ctypes.c_void_p),
        ("message_size", ctypes.c_size_t),
        ("message_id", ctypes.c_uint64),
        ("error", ctypes.c_char_p),
        ("expiry_time", ctypes.c_int64),
        ("stream_members", ctypes.c_uint8 * 36),
        ("is_refused", ctypes.c_bool),
    ]


Callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.POINTER(EventStruct), ctypes.c_void_p)


class PhoneStatus(NamedTuple):
    state: str
    transport: str
    proxy: str
    answering_route_count: int
    handshake_count: int


def make_phone_config(cluster: Cluster) -> dict[str, object]:
    """Return the connection members of sigedge_config, in the order of sip_ping's arguments."""
    return {
        "proxies": ",".join(str(proxy.address) for proxy in cluster.proxies),
        "service_name": cluster.service_name,
        "certificate": cluster.credential_directory / "phone.crt",
        "key": cluster.credential_directory / "phone.key",
        "authority": cluster.credential_directory / "node-ca.crt",
    }


def open_tcp_core(cluster: Cluster) -> SipSocket:
    return SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp"))


class LibraryPhone:
    """Polls a sigedge_client on a thread, and can replace a SipSocket as a phone.

    `overrides` sets members of sigedge_config. Raises ValueError if sigedge_open fails.
    `get_token` replaces the certificate. It receives the `is_refused` of each request.
    """

    address = Address("phone.invalid", 5060)
    default_peer = last_source = Peer(address, "tcp")

    def __init__(
        self,
        cluster: Cluster,
        get_token: Callable[[bool], str | None] | None = None,
        **overrides: object,
    ) -> None:
        if get_token:
            overrides = {"uses_token": True, "certificate": None, "key": None, **overrides}
        self._get_token = get_token
        self.send_results: dict[int, EventType] = {}
        self.expiry_times: list[int] = []
        self.signature_requests: queue.Queue[tuple[int, bytes]] = queue.Queue()
        self._errors: queue.Queue[tuple[EventType, str]] = queue.Queue()
        self._cluster = cluster
        self._messages: queue.Queue[SipMessage] = queue.Queue()
        self._lock = threading.RLock()
        self._callback = Callback(lambda _client, event, _data: self.handle_event(event.contents))
        self._library = ctypes.CDLL(str(LIBRARY_PATH))
        self._library.sigedge_open.restype = ctypes.c_void_p
        self._library.sigedge_get_status.restype = ctypes.POINTER(StatusStruct)

        config = self._make_config(overrides)
        error = ctypes.create_string_buffer(512)
        self._client = self._library.sigedge_open(
            ctypes.byref(config), self._callback, None, error, ctypes.c_size_t(len(error))
        )
        if not self._client:
            raise ValueError(error.value.decode())
        self._descriptor = self.call_function("get_fd")
        self._thread = threading.Thread(target=self._process_events)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
        self._thread.join()

    def close(self) -> None:
        with self._lock:
            self.call_function("close")
            self._client = None

    def call_function(self, name: str, *arguments: object) -> Any:
        """Call sigedge_`name` with this client and `arguments`."""
        with self._lock:
            function = getattr(self._library, f"sigedge_{name}")
            return function(ctypes.c_void_p(self._client), *arguments)

    @contextlib.contextmanager
    def suspend_processing(self) -> Iterator[None]:
        with self._lock:
            yield

    def set_credentials(self, **overrides: object) -> None:
        self._library.sigedge_set_credentials.restype = ctypes.c_bool
        error = ctypes.create_string_buffer(512)
        config = ctypes.byref(self._make_config(overrides))
        if not self.call_function("set_credentials", config, error, ctypes.c_size_t(len(error))):
            raise ValueError(error.value.decode())

    def save_state(self) -> bytes:
        state = ctypes.create_string_buffer(1024)
        return ctypes.string_at(state, self.call_function("save_state", state))

    def resume_flow(self, state: bytes) -> None:
        self._library.sigedge_resume.restype = ctypes.c_bool
        error = ctypes.create_string_buffer(512)
        sizes = ctypes.c_size_t(len(state)), ctypes.c_size_t(len(error))
        if not self.call_function("resume", state, sizes[0], error, sizes[1]):
            raise ValueError(error.value.decode())

    def complete_signature(self, request_id: int, signature: bytes) -> None:
        size = ctypes.c_size_t(len(signature))
        self.call_function("complete_signature", ctypes.c_uint64(request_id), signature, size)

    def get_status(self) -> PhoneStatus:
        with self._lock:
            status = self.call_function("get_status").contents
            return PhoneStatus(
                ("connecting", "connected", "interrupted", "asleep")[status.state],
                ("udp", "tcp")[status.transport],
                status.proxy.decode(),
                status.answering_route_count,
                status.handshake_count,
            )

    def find_serving_proxy(self, min_route_count: int = 2) -> Node:
        """Wait until `min_route_count` routes answer, and return the serving proxy at that time."""

        def read_address() -> str | None:
            status = self.get_status()
            return status.proxy if status.answering_route_count >= min_route_count else None

        address = wait_until(read_address, f"{min_route_count} routes answer")
        return next(proxy for proxy in self._cluster.proxies if str(proxy.address) == address)

    def receive_error(self) -> tuple[EventType, str]:
        """Return the next error other than a retry hint, which a busy machine can always cause."""

        def read_error() -> tuple[EventType, str] | None:
            event_type, text = self._errors.get(timeout=30)
            return None if "retry_after_ms" in text else (event_type, text)

        return wait_until(read_error, "the phone has reported an error")

    def make_request(
        self,
        method: str = "MESSAGE",
        uri: str = "sip:callee@sigedge.test",
        headers: Sequence[str] = (),
    ) -> SipMessage:
        return make_request(method, uri, f"TCP {self.address}", headers)

    def send_message(self, message: SipMessage, peer: Peer | None = None) -> int:
        """Return the message ID, or a negative sigedge_result."""
        message_id = ctypes.c_uint64()
        result: int = self.call_function(
            "send", message.data, ctypes.c_size_t(len(message.data)), ctypes.byref(message_id)
        )
        return result or message_id.value

    def receive_message(self, like: SipMessage | None = None) -> SipMessage:
        """Return the next message, which must have the Call-ID of `like`."""
        message = self._messages.get(timeout=30)
        if like is not None:
            assert message.get_values("Call-ID") == like.get_values("Call-ID"), message.start_line
        return message

    def handle_event(self, event: EventStruct) -> None:
        if event.type == EventType.MESSAGE:
            self._messages.put(SipMessage(ctypes.string_at(event.message, event.message_size)))
        elif event.type == EventType.CERTIFICATE_EXPIRING:
            self.expiry_times.append(event.expiry_time)
        elif event.type == EventType.SIGNATURE_REQUESTED:
            digest = ctypes.string_at(event.message, event.message_size)
            self.signature_requests.put((event.message_id, digest))
        elif event.type == EventType.TOKEN_REQUESTED and self._get_token:
            token = self._get_token(event.is_refused)
            self.call_function("provide_token", None if token is None else token.encode())
        elif event.message_id:
            self.send_results[event.message_id] = EventType(event.type)
        elif event.error:
            self._errors.put((EventType(event.type), event.error.decode()))

    def _make_config(self, overrides: dict[str, object]) -> ConfigStruct:
        # The first release's size also lets this class load that release's library.
        first_size = ConfigStruct.sign.offset
        is_newer = any(getattr(ConfigStruct, name).offset >= first_size for name in overrides)
        size = ctypes.sizeof(ConfigStruct) if is_newer else first_size
        config = ConfigStruct(struct_size=size, instance=b"%d" % id(self))
        for name, value in (make_phone_config(self._cluster) | overrides).items():
            is_text = value is not None and (name, ctypes.c_char_p) in ConfigStruct._fields_
            setattr(config, name, str(value).encode() if is_text else value)
        return config

    def _process_events(self) -> None:
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        while self._client:
            if poller.poll(100):
                with self._lock:
                    if self._client:
                        self.call_function("process")
