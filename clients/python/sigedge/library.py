"""The declarations of sigedge.h, and the owner of one sigedge_client."""

import ctypes
import enum
import functools
import ipaddress
import os
import weakref
from collections.abc import Callable
from ctypes import (
    POINTER, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint, c_uint8, c_uint16, c_uint64,
    c_void_p,
)
from pathlib import Path
from typing import NamedTuple

from sigedge.config import Address, Config

LIBRARY_NAME = "libsigedge.so.0"
ERROR_BUFFER_SIZE = 512
MAX_STATE_SIZE = 1024


class EventType(enum.IntEnum):
    MESSAGE = 0
    SEND_ACKNOWLEDGED = 1
    SEND_FAILED = 2
    HANDSHAKE_FAILED = 4
    CREDENTIAL_ERROR = 5
    CLIENT_FAILED = 6
    CERTIFICATE_EXPIRING = 7
    TOKEN_REQUESTED = 15


class Event(NamedTuple):
    type: int
    message: bytes
    message_id: int
    error: str
    expiry_time: int
    is_refused: bool


class Status(NamedTuple):
    handshake_count: int = 0
    dropped_datagram_count: int = 0
    dropped_fragment_count: int = 0
    routes: tuple[tuple[Address, bool], ...] = ()  # Each address, and whether it answers.


class _ConfigStruct(ctypes.Structure):
    _fields_ = [
        ("struct_size", c_size_t), ("proxies", c_char_p), ("service_name", c_char_p),
        ("certificate", c_char_p), ("key", c_char_p), ("authority", c_char_p),
        ("instance", c_char_p), ("credentials_are_pem", c_bool), ("disable_tcp_fallback", c_bool),
        ("sign", c_void_p), ("sign_data", c_void_p), ("instance_id", c_char_p),
        ("signs_asynchronously", c_bool), ("uses_token", c_bool), ("user", c_char_p),
        ("tls_port", c_uint16),
    ]


class _AddressStruct(ctypes.Structure):
    _fields_ = [("is_ipv6", c_bool), ("ip", c_uint8 * 16), ("port", c_uint16)]


class _RouteStruct(ctypes.Structure):
    _fields_ = [("address", _AddressStruct), ("is_answering", c_bool)]


class _StatusStruct(ctypes.Structure):
    _fields_ = [
        ("state", c_int), ("transport", c_int), ("proxy", c_char_p),
        ("answering_route_count", c_uint), ("handshake_count", c_uint64),
        ("dropped_datagram_count", c_uint64), ("dropped_fragment_count", c_uint64),
        ("routes", POINTER(_RouteStruct)), ("route_count", c_size_t),
    ]


class _EventStruct(ctypes.Structure):
    _fields_ = [
        ("type", c_int), ("message", c_void_p), ("message_size", c_size_t),
        ("message_id", c_uint64), ("error", c_char_p), ("expiry_time", c_int64),
        ("stream_id", c_uint64), ("destination", _AddressStruct), ("max_segment_size", c_int),
        ("stall_timeout_ms", c_int), ("is_refused", c_bool),
    ]


_Callback = ctypes.CFUNCTYPE(None, c_void_p, POINTER(_EventStruct), c_void_p)


@functools.cache
def load_library() -> ctypes.CDLL:
    """Load $SIGEDGE_LIBRARY, or else the package's copy, or else the system's."""
    packaged_path = Path(__file__).with_name(LIBRARY_NAME)
    default_path = str(packaged_path) if packaged_path.exists() else LIBRARY_NAME
    path = os.environ.get("SIGEDGE_LIBRARY", default_path)
    try:
        library = ctypes.CDLL(path)
        library.sigedge_open.argtypes = [
            POINTER(_ConfigStruct), _Callback, c_void_p, c_char_p, c_size_t
        ]
        library.sigedge_open.restype = c_void_p
        library.sigedge_send.argtypes = [c_void_p, c_char_p, c_size_t, POINTER(c_uint64)]
        library.sigedge_set_receive_paused.argtypes = [c_void_p, c_bool]
        library.sigedge_provide_token.argtypes = [c_void_p, c_char_p]
        library.sigedge_resume.argtypes = [c_void_p, c_char_p, c_size_t, c_char_p, c_size_t]
        library.sigedge_resume.restype = c_bool
        library.sigedge_save_state.restype = c_size_t
        library.sigedge_get_status.restype = POINTER(_StatusStruct)
    except (OSError, AttributeError) as error:
        raise ImportError(
            f"cannot load {path}: {error}; install the libsigedge0 of this release, or run "
            "scripts/build before installing this package, or set SIGEDGE_LIBRARY"
        ) from error
    return library


@functools.lru_cache
def _convert_address(data: bytes) -> Address:
    address = _AddressStruct.from_buffer_copy(data)
    return str(ipaddress.ip_address(bytes(address.ip)[:16 if address.is_ipv6 else 4])), address.port


class NativeClient:
    """Not thread-safe. `handle_event` runs inside process_events(), and must not raise."""

    def __init__(self, config: Config, handle_event: Callable[[Event], None]) -> None:
        """This reads files and resolves names. It raises ValueError if `config` is unusable."""

        def convert_event(_client: int, pointer: "ctypes._Pointer[_EventStruct]", _: int) -> None:
            event = pointer.contents
            message = ctypes.string_at(event.message, event.message_size) if event.message else b""
            error = (event.error or b"").decode(errors="replace")
            handle_event(Event(
                event.type, message, event.message_id, error, event.expiry_time, event.is_refused
            ))

        proxies = ",".join(
            f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
            for host, port in config.proxy_addresses
        )
        native_config = _ConfigStruct(
            struct_size=ctypes.sizeof(_ConfigStruct),
            proxies=proxies.encode(),
            service_name=config.service_name.encode(),
            certificate=os.fsencode(config.certificate_path) if config.certificate_path else None,
            key=os.fsencode(config.key_path) if config.key_path else None,
            authority=os.fsencode(config.authority_path),
            instance_id=bytes(config.instance_id),
            disable_tcp_fallback=config.disable_tcp_fallback,
            user=config.user.encode() if config.user else None,
            uses_token=config.token_provider is not None,
            tls_port=config.tls_port or 0,
        )
        self._library = load_library()
        self._callback = _Callback(convert_event)
        error = ctypes.create_string_buffer(ERROR_BUFFER_SIZE)
        self._handle = c_void_p(
            self._library.sigedge_open(native_config, self._callback, None, error, len(error))
        )
        if not self._handle:
            raise ValueError(error.value.decode(errors="replace"))
        self.descriptor: int = self._library.sigedge_get_fd(self._handle)
        # No other method may be called after close().
        self.close = weakref.finalize(self, self._library.sigedge_close, self._handle)
        self.close.atexit = False  # A daemon thread may still be using the client.

    def resume_flow(self, state: bytes) -> None:
        """Raise ValueError if `state` is unusable, upon which the client handshakes."""
        error = ctypes.create_string_buffer(ERROR_BUFFER_SIZE)
        if not self._library.sigedge_resume(self._handle, state, len(state), error, len(error)):
            raise ValueError(error.value.decode(errors="replace"))

    def save_state(self) -> bytes | None:
        state = ctypes.create_string_buffer(MAX_STATE_SIZE)
        size = self._library.sigedge_save_state(self._handle, state)
        return state.raw[:size] or None

    def process_events(self) -> None:
        self._library.sigedge_process(self._handle)

    def send_message(self, content: bytes) -> int | None:
        """Return the message ID, or None if the send queue is full or the client has failed."""
        message_id = c_uint64()
        result = self._library.sigedge_send(self._handle, content, len(content), message_id)
        return message_id.value if result == 0 else None

    def set_receive_paused(self, is_paused: bool) -> None:
        self._library.sigedge_set_receive_paused(self._handle, is_paused)

    def provide_token(self, token: bytes | None) -> None:
        self._library.sigedge_provide_token(self._handle, token)

    def notify_network_change(self) -> None:
        self._library.sigedge_notify_network_change(self._handle)

    def notify_sleep(self) -> None:
        self._library.sigedge_notify_sleep(self._handle)

    def notify_wake(self) -> None:
        self._library.sigedge_notify_wake(self._handle)

    def get_status(self) -> Status:
        status = self._library.sigedge_get_status(self._handle).contents
        routes = tuple(
            (_convert_address(bytes(route.address)), route.is_answering)
            for route in status.routes[:status.route_count]
        )
        return Status(
            status.handshake_count, status.dropped_datagram_count, status.dropped_fragment_count,
            routes,
        )
