"""Network namespaces: one for each module, and one for a test that alters the network."""

import contextlib
import ctypes
import functools
import os
import socket
import struct
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, ParamSpec

import pytest

from harness.ports import Address
from harness.processes import REPOSITORY_ROOT, run_command

Parameters = ParamSpec("Parameters")

NAMESPACE_VARIABLE = "SIGEDGE_TEST_NAMESPACE"
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def _call_libc(name: str, *arguments: int) -> None:
    # os.unshare and os.setns require Python 3.12.
    if getattr(LIBC, name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name}{arguments}: {os.strerror(error_number)}")


def enter_user_namespace() -> None:
    """Become root of a new user namespace. The process must have only one thread."""
    user_id, group_id = os.geteuid(), os.getegid()
    _call_libc("unshare", CLONE_NEWUSER)
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")


def enter_network_namespace() -> None:
    """Move this thread, and the threads and processes that it starts, to an empty network."""
    _call_libc("unshare", CLONE_NEWNET)
    run_command("ip", "link", "set", "lo", "up")
    # A new namespace inherits these. The tests answer ARP for addresses of other interfaces.
    for interface in ("all", "default"):
        Path(f"/proc/sys/net/ipv4/conf/{interface}/arp_ignore").write_text("0")


class NetworkNamespace:
    """The initially empty network of one simulated machine."""

    def __init__(self) -> None:
        with _restore_network_namespace():
            enter_network_namespace()
            self._descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self.command_prefix = ["nsenter", f"--net={self.path}"]

    @contextlib.contextmanager
    def enter_thread(self) -> Iterator[None]:
        """Sockets, threads and processes that the `with` block creates stay in this namespace."""
        with _restore_network_namespace():
            _call_libc("setns", self._descriptor, CLONE_NEWNET)
            yield

    def run_commands(self, *commands: str) -> None:
        with self.enter_thread():
            for command in commands:
                run_command(*command.split())

    def close(self) -> None:
        os.close(self._descriptor)


@contextlib.contextmanager
def _restore_network_namespace() -> Iterator[None]:
    with open("/proc/thread-self/ns/net", "rb", buffering=0) as original:
        try:
            yield
        finally:
            _call_libc("setns", original.fileno(), CLONE_NEWNET)


def run_in_network_namespace(test: Callable[Parameters, None]) -> Callable[Parameters, None]:
    """Run `test` in a second pytest process, which shares no network or mount with other tests.

    Its fixtures are set up in both processes, so use `start_cluster` instead of `cluster`.
    An xfail mark needs `raises`, or it also hides that the test has passed in the second process.
    """

    @functools.wraps(test)
    def run_test(*arguments: Parameters.args, **keywords: Parameters.kwargs) -> None:
        if NAMESPACE_VARIABLE in os.environ:
            return test(*arguments, **keywords)
        test_id = os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)")
        result = subprocess.run(
            ["unshare", "--mount", sys.executable, "-m", "pytest",
             test_id, "--quiet", "--capture=no", "-m", "", "-p", "no:cacheprovider"],
            cwd=REPOSITORY_ROOT,
            env={**os.environ, NAMESPACE_VARIABLE: "1"},
            stdout=subprocess.PIPE,
            text=True,
            errors="replace",
        )
        print(result.stdout)
        if result.returncode != 0:
            pytest.fail("the test failed in its namespace; see the captured output")
        summary = result.stdout.splitlines()[-1]
        if "1 skipped" in summary:
            pytest.skip("the test was skipped in its namespace")
        if "1 xfailed" in summary:
            pytest.xfail("the test failed as expected in its namespace")
            pytest.fail("the test failed in its namespace")  # Only with --runxfail.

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


@contextlib.contextmanager
def drop_tcp_ports(ports: Iterable[int]) -> Iterator[None]:
    """Drop the segments from and to `ports`, in the module's own network namespace."""
    port_set = f"{{ {', '.join(map(str, ports))} }}"
    rules = f"tcp dport {port_set} drop; tcp sport {port_set} drop;"
    chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
    run_command("nft", f"table ip dropped_ports {{ {chain}; }}")
    try:
        yield
    finally:
        run_command("nft", "delete table ip dropped_ports")


def replace_system_file(directory: Path, name: str, text: str) -> None:
    (directory / name).write_text(text)
    configure_network(f"mount --bind {directory / name} /etc/{name}")
