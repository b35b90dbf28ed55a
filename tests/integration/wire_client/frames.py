"""Encoders of uplink frames, and the decoder of downlink frames."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import TypeVar

from wire_client.wire import ProtocolError, Reader, RouteList

FRAGMENT_SIZE = 1104
MAX_FRAGMENT_COUNT = 64
MAX_FRAME_COUNT = 8


class FrameType(IntEnum):
    FRAGMENT = 0x01
    ACK = 0x02
    KEEPALIVE = 0x03
    KEEPALIVE_REPLY = 0x04
    ROUTES = 0x05
    UNAVAILABLE = 0x06
    RESYNC = 0x07
    PATH_CHALLENGE = 0x08
    PATH_RESPONSE = 0x09
    CLOSE = 0x0A
    PHONE_STATUS = 0x11
    GATEWAY_OFFER = 0x12
    GATEWAY_NAME = 0x13
    RENEW = 0x14
    REFUSAL = 0x15


class Priority(IntEnum):
    """For an overloaded gateway, a proxy refuses the highest value first."""

    NORMAL = 0
    NEW_REQUEST = 1
    NEW_CALL = 2


MessageId = tuple[int, int]  # Sender instance and message number.


@dataclass(frozen=True)
class Fragment:
    message_id: MessageId
    deadline: int
    index: int
    count: int
    content: bytes


@dataclass(frozen=True)
class Ack:
    message_id: MessageId
    missing_bitmap: int


@dataclass(frozen=True)
class KeepaliveReply:
    timestamp: int
    cluster_time: int
    path_validated: bool


@dataclass(frozen=True)
class Unavailable:
    pass


@dataclass(frozen=True)
class Resync:
    proxy_id: int


@dataclass(frozen=True)
class PathChallenge:
    token: bytes
    address_changed: bool


@dataclass(frozen=True)
class GatewayOffer:
    is_minority: bool
    gateway_ids: tuple[int, ...]  # Best first.


@dataclass(frozen=True)
class Renew:
    pass


@dataclass(frozen=True)
class Refusal:
    message_number: int


DownlinkFrame = (
    Fragment | Ack | KeepaliveReply | RouteList | Unavailable | Resync | PathChallenge
    | GatewayOffer | Renew | Refusal
)
FrameT = TypeVar("FrameT")


def find_frame(frames: Sequence[DownlinkFrame], frame_class: type[FrameT]) -> FrameT | None:
    for frame in frames:
        if isinstance(frame, frame_class):
            return frame
    return None


def encode_frame(frame_type: FrameType, body: bytes = b"") -> bytes:
    return struct.pack("!BH", frame_type, len(body)) + body


def encode_fragment(fragment: Fragment) -> bytes:
    header = struct.pack(
        "!QQQBB", *fragment.message_id, fragment.deadline, fragment.index, fragment.count
    )
    return encode_frame(FrameType.FRAGMENT, header + fragment.content)


def encode_ack(ack: Ack) -> bytes:
    return encode_frame(FrameType.ACK, struct.pack("!QQQ", *ack.message_id, ack.missing_bitmap))


def encode_keepalive(timestamp: int, membership_digest: int) -> bytes:
    return encode_frame(FrameType.KEEPALIVE, struct.pack("!II", timestamp, membership_digest))


def encode_phone_status(other_proxy_id: int, is_quiet: bool) -> bytes:
    return encode_frame(FrameType.PHONE_STATUS, struct.pack("!I?", other_proxy_id >> 32, is_quiet))


def encode_gateway_name(
    gateway_id: int, quorum: int, is_retransmission: bool, priority: Priority
) -> bytes:
    body = struct.pack("!IB?B", gateway_id, quorum, is_retransmission, priority)
    return encode_frame(FrameType.GATEWAY_NAME, body)


def decode_downlink_plaintext(plaintext: bytes) -> tuple[int, list[DownlinkFrame]]:
    """Return the echo and the frames, without those of unknown or uplink-only types."""
    reader = Reader(plaintext)
    echo = reader.read_integer(8)
    frames: list[DownlinkFrame] = []
    for _ in range(MAX_FRAME_COUNT):
        if not reader.remaining:
            break
        frame_type = reader.read_integer(1)
        body = Reader(reader.read_bytes(reader.read_integer(2)))
        if frame := _decode_frame(frame_type, body):
            frames.append(frame)
    reader.check_end()
    return echo, frames


def _decode_frame(frame_type: int, body: Reader) -> DownlinkFrame | None:
    frame: DownlinkFrame
    match frame_type:
        case FrameType.FRAGMENT:
            frame = _decode_fragment(body)
        case FrameType.ACK:
            frame = Ack((body.read_integer(8), body.read_integer(8)), body.read_integer(8))
        case FrameType.KEEPALIVE_REPLY:
            frame = KeepaliveReply(body.read_integer(4), body.read_time(), body.read_flag())
        case FrameType.ROUTES:
            frame = body.read_route_list()
        case FrameType.UNAVAILABLE:
            frame = Unavailable()
        case FrameType.RESYNC:
            frame = Resync(body.read_integer(8))
        case FrameType.PATH_CHALLENGE:
            frame = PathChallenge(body.read_bytes(8), body.read_flag())
        case FrameType.GATEWAY_OFFER:  # Later versions may append fields.
            is_minority, gateway_ids = body.read_flag(), struct.unpack("!3I", body.read_bytes(12))
            return GatewayOffer(is_minority, tuple(filter(None, gateway_ids)))
        case FrameType.RENEW:
            frame = Renew()
        case FrameType.REFUSAL:
            frame = Refusal(body.read_integer(8))
        case _:
            return None
    body.check_end()
    return frame


def _decode_fragment(body: Reader) -> Fragment:
    message_id = body.read_integer(8), body.read_integer(8)
    deadline = body.read_time()
    index = body.read_integer(1)
    count = body.read_bounded_integer("fragment count", 1, index + 1, MAX_FRAGMENT_COUNT)
    size = len(body.remaining) if index == count - 1 else FRAGMENT_SIZE
    if not 1 <= size <= FRAGMENT_SIZE:
        raise ProtocolError(f"last fragment has {size} bytes, expected 1 to {FRAGMENT_SIZE}")
    return Fragment(message_id, deadline, index, count, body.read_bytes(size))
