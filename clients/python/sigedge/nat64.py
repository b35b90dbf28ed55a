"""IPv4-embedded IPv6 addresses (RFC 6052), through which an IPv6-only client reaches IPv4."""

from collections.abc import Sequence
from ipaddress import IPv4Address, IPv6Address

from sigedge.wire import Address, is_ipv6_address

WELL_KNOWN_PREFIX = IPv6Address("64:ff9b::").packed[:12]


def embed_address(prefix: bytes, ipv4_host: str) -> IPv6Address:
    packed = prefix + IPv4Address(ipv4_host).packed
    if len(packed) < 16:
        packed = (packed[:8] + b"\0" + packed[8:]).ljust(16, b"\0")
    return IPv6Address(packed)


def infer_prefix(configured: Sequence[Address], listed: Sequence[Address]) -> bytes | None:
    """Return the NAT64 prefix of a `configured` address that embeds a `listed` one."""
    for ipv6 in (IPv6Address(address[0]) for address in configured if is_ipv6_address(address)):
        if ipv6.packed.startswith(WELL_KNOWN_PREFIX):
            return WELL_KNOWN_PREFIX
        for host in (address[0] for address in listed if not is_ipv6_address(address)):
            for size in (12, 8, 7, 6, 5, 4):
                if embed_address(ipv6.packed[:size], host) == ipv6:
                    return ipv6.packed[:size]
    return None
