"""Socket addresses and free ports."""

import contextlib
import random
import socket
from pathlib import Path
from typing import NamedTuple

# src/cluster/plan/port_reservation.cc describes the scheme, and has the same block size.
BLOCK_SIZE = 16
CLUSTER_PORT_COUNT = 8 * BLOCK_SIZE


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

    def allocate_address(self, host: str = "127.0.0.1", port_count: int = BLOCK_SIZE) -> Address:
        """Return the first of `port_count` consecutive ports that are free for TCP and UDP."""
        port_limit = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
        first_ports = range(0, port_limit - port_count, BLOCK_SIZE)
        first_ports = first_ports[len(first_ports) // 2:]
        for first_port in random.sample(first_ports, len(first_ports)):
            with contextlib.suppress(OSError), contextlib.ExitStack() as reservation:
                ports = range(first_port, first_port + port_count)
                for block_start in ports[::BLOCK_SIZE]:
                    lock = reservation.enter_context(socket.socket(socket.AF_UNIX))
                    lock.bind(f"\0sigedge-ports-{block_start}")
                for port in ports:
                    _check_bindable(Address(host, port))
                self._reservations.push(reservation.pop_all())
                return Address(host, first_port)
        raise OSError(f"cannot find {port_count} free ports on {host} below {port_limit}")

    def allocate_base_port(self, host: str = "127.0.0.1", cell_count: int = 1) -> int:
        """Return a value for --base-port.

        sigedge reserves the ports that it selects only until the selecting command exits. These
        stay reserved between `cluster plan` and `cluster up`, and while an added node restarts.
        """
        return self.allocate_address(host, cell_count * CLUSTER_PORT_COUNT).port

    def close(self) -> None:
        self._reservations.close()


def _check_bindable(address: Address) -> None:
    for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        with socket.socket(address.family, socket_type) as probe:
            probe.bind(address)
