"""Socket addresses and free ports."""

import contextlib
import random
import socket
from typing import NamedTuple

# These equal the constants of src/cluster/port_reservation.cc, which describes the scheme.
FIRST_PORT = 16384
PORT_LIMIT = 32768
BLOCK_SIZE = 16


class Address(NamedTuple):
    """Usable as a `socket` address; `str` gives HOST:PORT."""

    host: str
    port: int

    @classmethod
    def parse(cls, text: str) -> "Address":
        host, _, port = text.rpartition(":")
        return cls(host.strip("[]"), int(port))

    @property
    def family(self) -> socket.AddressFamily:
        return socket.AF_INET6 if ":" in self.host else socket.AF_INET

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class PortAllocator:
    """Allocates loopback ports that no other test, cluster or outgoing connection will take."""

    def __init__(self) -> None:
        self._reservations = contextlib.ExitStack()

    def allocate_address(self, host: str = "127.0.0.1") -> Address:
        """Return an address whose port, and the next 15, are free for both TCP and UDP."""
        blocks = range(FIRST_PORT, PORT_LIMIT, BLOCK_SIZE)
        for block_start in random.sample(blocks, len(blocks)):
            with contextlib.suppress(OSError), contextlib.ExitStack() as reservation:
                lock = reservation.enter_context(socket.socket(socket.AF_UNIX))
                lock.bind(f"\0sigedge-ports-{block_start}")
                for port in range(block_start, block_start + BLOCK_SIZE):
                    _check_bindable(Address(host, port))
                self._reservations.push(reservation.pop_all())
                return Address(host, block_start)
        raise OSError(f"no free port on {host} in [{FIRST_PORT}, {PORT_LIMIT})")

    def close(self) -> None:
        self._reservations.close()


def _check_bindable(address: Address) -> None:
    for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        with socket.socket(address.family, socket_type) as probe:
            probe.bind(address)
