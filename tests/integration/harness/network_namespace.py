"""A private network for a test that filters, captures or reroutes packets."""

import functools
import os
import socket
import struct
import subprocess
import sys
from collections.abc import Callable
from typing import NamedTuple, ParamSpec

from harness.ports import Address
from harness.processes import REPOSITORY_ROOT, run_command

Parameters = ParamSpec("Parameters")

NAMESPACE_VARIABLE = "SIGEDGE_TEST_NAMESPACE"


def run_in_network_namespace(test: Callable[Parameters, None]) -> Callable[Parameters, None]:
    """Run `test` in a second pytest process, in a network namespace that needs no privileges.

    Its fixtures are set up in both processes, so use `start_cluster` instead of `cluster`.
    """

    @functools.wraps(test)
    def run_test(*arguments: Parameters.args, **keywords: Parameters.kwargs) -> None:
        if NAMESPACE_VARIABLE in os.environ:
            configure_network("ip link set lo up")
            return test(*arguments, **keywords)
        test_id = os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)")
        result = subprocess.run(
            ["unshare", "--map-root-user", "--net", "--mount", sys.executable, "-m", "pytest",
             test_id, "--quiet", "--capture=no", "-m", "", "-p", "no:cacheprovider"],
            cwd=REPOSITORY_ROOT,
            env={**os.environ, NAMESPACE_VARIABLE: "1", "PATH": f"{os.environ['PATH']}:/usr/sbin"},
        )
        assert result.returncode == 0, "the test failed in its namespace; see the captured output"

    return run_test


def configure_network(command: str) -> None:
    """Run an ip, nft or mount `command` in the test's namespace."""
    assert NAMESPACE_VARIABLE in os.environ, "expected a test with @run_in_network_namespace"
    run_command(*command.split())


def drop_packets(*matches: str) -> None:
    """Silently drop the packets that any nftables expression in `matches` selects, and no other."""
    configure_network("nft flush ruleset")
    configure_network("nft add table inet test")
    configure_network("nft add chain inet test input { type filter hook input priority 0 ; }")
    for match in matches:
        configure_network(f"nft add rule inet test input {match} drop")


class CapturedDatagram(NamedTuple):
    source: Address
    destination: Address
    payload: bytes


class DatagramCapture(socket.socket):
    """Records the IPv4 UDP datagrams in the test's namespace."""

    def __init__(self) -> None:
        assert NAMESPACE_VARIABLE in os.environ, "expected a test with @run_in_network_namespace"
        super().__init__(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
        self.setblocking(False)

    def read_datagrams(self) -> list[CapturedDatagram]:
        """Return the datagrams since the previous call."""
        datagrams: list[CapturedDatagram] = []
        while True:
            try:
                packet = self.recv(65536)
            except BlockingIOError:
                return datagrams
            source_ip, destination_ip, source_port, destination_port = struct.unpack_from(
                "!12x4s4sHH", packet
            )
            source = Address(socket.inet_ntoa(source_ip), source_port)
            destination = Address(socket.inet_ntoa(destination_ip), destination_port)
            datagrams.append(CapturedDatagram(source, destination, packet[28:]))
