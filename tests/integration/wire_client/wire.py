"""The field types that handshake messages and frames share."""

from dataclasses import dataclass
from ipaddress import IPv6Address

Address = tuple[str, int]

FLOW_ID_SIZE = 16
EPOCH_SIZE = 12
MAX_ROUTE_COUNT = 8


class ProtocolError(Exception):
    """Received bytes are malformed or not authentic."""


@dataclass(frozen=True)
class RouteEntry:
    proxy_id: int
    address: Address
    epoch: bytes


@dataclass(frozen=True)
class RouteList:
    membership_digest: int
    entries: tuple[RouteEntry, ...]


class Reader:
    """Decodes consecutive fields. A truncated or out-of-range field raises ProtocolError."""

    def __init__(self, data: bytes) -> None:
        self.remaining = data

    def read_bytes(self, size: int) -> bytes:
        if size > len(self.remaining):
            raise ProtocolError(f"field has {len(self.remaining)} bytes, expected {size}")
        value, self.remaining = self.remaining[:size], self.remaining[size:]
        return value

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "big")

    def read_bounded_integer(self, name: str, size: int, minimum: int, maximum: int) -> int:
        value = self.read_integer(size)
        if not minimum <= value <= maximum:
            raise ProtocolError(f"{name} is {value}, expected {minimum} to {maximum}")
        return value

    def read_flag(self) -> bool:
        return bool(self.read_bounded_integer("flag", 1, 0, 1))

    def read_time(self) -> int:
        return self.read_bounded_integer("time", 8, 0, 2**62 - 1)

    def read_address(self) -> Address:
        host = IPv6Address(self.read_bytes(16))
        return str(host.ipv4_mapped or host), self.read_integer(2)

    def read_route_list(self) -> RouteList:
        digest = self.read_bounded_integer("membership digest", 4, 1, 2**32 - 1)
        entry_count = self.read_bounded_integer("entry count", 1, 0, MAX_ROUTE_COUNT)
        entries = tuple(
            RouteEntry(self.read_integer(8), self.read_address(), self.read_bytes(EPOCH_SIZE))
            for _ in range(entry_count)
        )
        return RouteList(digest, entries)

    def check_end(self) -> None:
        if self.remaining:
            raise ProtocolError(f"{len(self.remaining)} bytes follow the last field, expected 0")
