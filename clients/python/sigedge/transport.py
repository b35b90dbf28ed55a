"""The client's UDP sockets."""

import asyncio
import logging
import socket
from collections.abc import Callable

from sigedge.datagram import MAX_DATAGRAM_SIZE
from sigedge.wire import Address, is_ipv6_address

logger = logging.getLogger(__name__)


class UdpTransport:
    """One unconnected socket per address family. A socket error is treated as datagram loss."""

    def __init__(self, handle_datagram: Callable[[bytes, bool], None]) -> None:
        """`handle_datagram` receives each datagram, and whether it arrived over IPv6."""
        self._handle_datagram = handle_datagram
        self._sockets: dict[socket.AddressFamily, socket.socket] = {}

    def close(self) -> None:
        while self._sockets:
            _, udp_socket = self._sockets.popitem()
            asyncio.get_running_loop().remove_reader(udp_socket)
            udp_socket.close()

    def send_datagram(self, datagram: bytes, address: Address) -> None:
        family = socket.AF_INET6 if is_ipv6_address(address) else socket.AF_INET
        try:
            if family not in self._sockets:
                udp_socket = self._sockets[family] = socket.socket(family, socket.SOCK_DGRAM)
                udp_socket.setblocking(False)
                asyncio.get_running_loop().add_reader(udp_socket, self._read_datagram, udp_socket)
            self._sockets[family].sendto(datagram, address)
        except OSError as error:
            logger.debug("cannot send a datagram to %s: %s", address, error)

    def _read_datagram(self, udp_socket: socket.socket) -> None:
        try:
            datagram = udp_socket.recv(MAX_DATAGRAM_SIZE + 1)
        except OSError as error:
            logger.debug("cannot receive a datagram: %s", error)
        else:
            self._handle_datagram(datagram, udp_socket.family == socket.AF_INET6)
