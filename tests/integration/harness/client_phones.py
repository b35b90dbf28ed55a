"""One scripted phone for each kind of client, so that a table of cases can run against all."""

import contextlib
import re
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.library_phone import LibraryPhone, make_phone_config
from harness.platforms import PLATFORMS, get_bridge_command
from harness.ports import PortAllocator
from harness.processes import ChildProcess
from harness.python_phone import PythonPhone
from harness.sip_socket import Binding, Peer, SipSocket, register_phone
from harness.waiting import wait_until

CLIENT_KINDS = ["agent", "library", "python", *PLATFORMS]


class PhoneFactory(contextlib.ExitStack):
    def __init__(self, cluster: Cluster, ports: PortAllocator, log_directory: Path) -> None:
        super().__init__()
        self._cluster = cluster
        self._ports = ports
        self._log_directory = log_directory

    def open_phone(self, kind: str, core: SipSocket) -> tuple[Any, Binding]:
        """Return a phone that is registered with `core`, and its binding."""
        if kind == "python":
            python_phone = PythonPhone(self._cluster, self, core)
            return python_phone, python_phone.binding
        phone: Any = LibraryPhone(self._cluster) if kind == "library" else self._open_socket(kind)
        return phone, register_phone(self.enter_context(phone), core)

    def _open_socket(self, kind: str) -> SipSocket:
        address = self._ports.allocate_address()
        if kind == "agent":
            agent = self._cluster.start_agent()
            self.callback(agent.kill)
            return SipSocket(address, Peer(agent.address, "tcp"))
        peer = Peer(self._ports.allocate_address())
        arguments = [*make_phone_config(self._cluster).values(), peer.address.port, address.port]
        command = [*get_bridge_command(kind), *arguments]
        bridge = self.enter_context(ChildProcess(command, self._log_directory / "bridge.log"))
        wait_until(lambda: re.search("routes=[23]", bridge.read_log()), "two routes answer", 180)
        return SipSocket(address, peer)
