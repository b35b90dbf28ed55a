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
    """With a `token_path`, its phones log in with the token that the file then has."""

    def __init__(
        self,
        cluster: Cluster,
        ports: PortAllocator,
        log_directory: Path,
        token_path: Path | None = None,
        tls_port: int | None = None,
    ) -> None:
        super().__init__()
        self._options: dict[str, Any] = {"tls_port": tls_port} if tls_port else {}
        self._token_path = token_path
        self._cluster = cluster
        self._ports = ports
        self._log_directory = log_directory

    def open_phone(self, kind: str, core: SipSocket) -> tuple[Any, Binding]:
        """Return a phone that is registered with `core`, and its binding."""
        if kind == "python":
            python_phone = PythonPhone(self._cluster, self, core, **self._make_python_overrides())
            return python_phone, python_phone.binding
        phone: Any = self._open_library() if kind == "library" else self._open_socket(kind)
        return phone, register_phone(self.enter_context(phone), core)

    def _read_token(self, _was_refused: bool) -> str:
        assert self._token_path
        return self._token_path.read_text()

    def _make_python_overrides(self) -> dict[str, Any]:
        async def get_token(was_refused: bool) -> str:
            return self._read_token(was_refused)

        if not self._token_path:
            return self._options
        return dict(self._options, certificate_path=None, key_path=None, token_provider=get_token)

    def _open_library(self) -> LibraryPhone:
        get_token = self._read_token if self._token_path else None
        return LibraryPhone(self._cluster, get_token, **self._options)

    def _open_socket(self, kind: str) -> SipSocket:
        address = self._ports.allocate_address()
        if kind == "agent":
            path = self._token_path and self._cluster.write_token_agent_config(self._token_path)
            if self._options:
                text = (path or self._cluster.agent_config_path).read_text()
                path = self._cluster.directory / "agent-tls.toml"
                path.write_text(f"tls_port = {self._options['tls_port']}\n{text}")
            agent = self._cluster.start_agent(config_path=path)
            self.callback(agent.kill)
            return SipSocket(address, Peer(agent.address, "tcp"))
        peer = Peer(self._ports.allocate_address())
        config = make_phone_config(self._cluster)
        if self._token_path:
            config |= {"certificate": "--token", "key": self._token_path}
        arguments = [*config.values(), peer.address.port, address.port]
        variables = [f"{name.upper()}={value}" for name, value in self._options.items()]
        command = ["env", *variables, *get_bridge_command(kind), *arguments]
        bridge = self.enter_context(ChildProcess(command, self._log_directory / "bridge.log"))
        wait_until(lambda: re.search("routes=[23]", bridge.read_log()), "two routes answer", 180)
        return SipSocket(address, peer)
