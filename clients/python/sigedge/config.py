"""The configuration of a Client."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

Address = tuple[str, int]

INSTANCE_ID_SIZE = 16


@dataclass(frozen=True, kw_only=True)
class Config:
    """`authority_path` is the PEM certificate of the authority that issues proxies' certificates.

    `instance_id` has 16 bytes. It must differ between devices that share an identity, and should
    stay the same across restarts.

    `token_provider` replaces `certificate_path` and `key_path`, and returns the JWT of each
    handshake. That may be a cached one, unless its argument says that the last one was refused.
    Saved state then needs `user`, which is any name of the tokens' owner.
    """

    proxy_addresses: Sequence[Address]
    service_name: str
    authority_path: Path | str
    certificate_path: Path | str | None = None
    key_path: Path | str | None = None
    token_provider: Callable[[bool], Awaitable[str]] | None = None
    instance_id: bytes
    user: str | None = None
    disable_tcp_fallback: bool = False
    tls_port: int | None = None

    def __post_init__(self) -> None:
        if len(self.instance_id) != INSTANCE_ID_SIZE:
            raise ValueError(
                f"instance_id has {len(self.instance_id)} bytes, expected {INSTANCE_ID_SIZE}"
            )
        if not self.proxy_addresses:
            raise ValueError("proxy_addresses is empty, expected at least one (host, port)")
        if self.tls_port is not None and not 1 <= self.tls_port <= 65535:
            raise ValueError(f"tls_port is {self.tls_port}, expected 1 to 65535")
        for _, port in self.proxy_addresses:
            if not 1 <= port <= 65535:
                raise ValueError(f"proxy_addresses has port {port}, expected 1 to 65535")
