"""Devices whose client can be started and stopped, each time from any saved state."""

import asyncio
import contextlib
import os
import re
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import sigedge
from harness.cluster import Cluster
from harness.library_phone import make_phone_config
from harness.listener_client import ListenerClient, make_tls_context
from harness.platforms import get_bridge_command
from harness.ports import PortAllocator
from harness.processes import ChildProcess
from harness.token_issuer import TokenIssuer
from promise_audit.client_record import ClientProcess, DeviceKind
from promise_audit.sip_wire import build_response
from promise_audit.user_agent import SendBytes, UserAgent

HandleMessage = Callable[[bytes, SendBytes], None]

TOKEN_LIFETIME_S = 3600
CLOSE_OPCODE = 8


class RunningClient(NamedTuple):
    send_bytes: SendBytes
    is_closed: asyncio.Event  # By a listener.
    python_client: sigedge.Client | None = None


class PollingListenerClient(ListenerClient):
    """For a non-blocking socket."""

    def poll_messages(self) -> Iterator[bytes]:
        while True:
            buffer = self._buffer
            try:
                yield self.receive_message(timeout_s=0).data
            except BlockingIOError:
                self._buffer = buffer
                try:
                    super()._fill_buffer()
                except ssl.SSLWantReadError:
                    return

    def read_frame(self) -> tuple[int, bytes]:
        opcode, payload = super().read_frame()
        if opcode == CLOSE_OPCODE:
            raise ConnectionResetError(f"the listener has sent a close frame with {payload!r}")
        return opcode, payload

    def _fill_buffer(self) -> None:
        if self.socket.gettimeout() == 0:
            raise BlockingIOError
        super()._fill_buffer()


class Device:
    def __init__(
        self, cluster: Cluster, ports: PortAllocator, identity: str, kind: DeviceKind,
        issuer: TokenIssuer | None,
    ) -> None:
        """With an `issuer`, it logs in with a token."""
        self.identity = identity
        self.kind = kind
        self.has_flow = kind not in (DeviceKind.TLS, DeviceKind.WSS)
        self.saved_states: list[bytes] = []  # One for each process that has ended with a state.
        self.acknowledged_messages: list[bytes] = []
        self.stack_address = ports.allocate_address()
        self._client_address = self.stack_address._replace(port=self.stack_address.port + 1)
        self._cluster = cluster
        self._prefix = cluster.directory / identity.removeprefix("sip:").partition("@")[0]
        self._instance_id = os.urandom(16)
        self._token = issuer and issuer.make_token(identity, exp=time.time() + TOKEN_LIFETIME_S)
        self._token_path = self._prefix.with_suffix(".jwt")
        if self._token:
            self._token_path.write_text(self._token)
            self._config_path = cluster.write_token_agent_config(self._token_path)
        else:
            self._credential = cluster.issue_phone_credential(identity)
            self._config_path = cluster.write_agent_config(*self._credential)
        if not self.has_flow:
            self._tls_context = make_tls_context(cluster, self._credential)
            self._tls_session: ssl.SSLSession | None = None

    def run_client(
        self, process: ClientProcess, state: bytes, handle_message: HandleMessage, is_killed: bool
    ) -> contextlib.AbstractAsyncContextManager[RunningClient]:
        """Entering raises OSError if a listener or the Python client's handshake fails."""
        if not self.has_flow:
            return self._connect_to_listener(process, handle_message)
        if self.kind == DeviceKind.PYTHON:
            return self._run_python(state, handle_message)
        return self._run_child(state, handle_message, is_killed)

    @contextlib.asynccontextmanager
    async def run_for_party(
        self, party: UserAgent, process: ClientProcess, state: bytes, is_killed: bool
    ) -> AsyncIterator[RunningClient]:
        """As `run_client`. `party` outlives the client, and its messages are then dropped."""

        def handle_message(message: bytes, send_bytes: SendBytes) -> None:
            if message.startswith(b"OPTIONS "):  # An agent's probe.
                send_bytes(build_response(message))
            else:
                party.handle_message(message, lambda response: party.send_bytes(response))

        party.host_port = str(self.stack_address)
        async with self.run_client(process, state, handle_message, is_killed) as client:
            party.send_bytes = client.send_bytes
            try:
                yield client
            finally:
                party.send_bytes = lambda _message: None

    def _make_command(self, state_path: Path) -> list[object]:
        if self.kind == DeviceKind.AGENT:
            return [
                self._cluster.executable, "agent", "--config", self._config_path,
                "--listen", self._client_address, "--state-file", state_path,
            ]
        certificate, key = ("--token", self._token_path) if self._token else self._credential
        config = make_phone_config(self._cluster) | {"certificate": certificate, "key": key}
        ports = self._client_address.port, self.stack_address.port
        return [*get_bridge_command(self.kind), *config.values(), *ports, state_path]

    @contextlib.asynccontextmanager
    async def _run_child(
        self, state: bytes, handle_message: HandleMessage, is_killed: bool
    ) -> AsyncIterator[RunningClient]:
        def send_bytes(message: bytes) -> None:
            stack.sendto(message, self._client_address)

        def read_messages() -> None:
            with contextlib.suppress(BlockingIOError):
                while True:
                    handle_message(stack.recv(65536), send_bytes)

        def is_listening() -> bool:
            text = "".join(Path(f"/proc/self/net/{name}").read_text() for name in ("udp", "udp6"))
            return bool(re.search(rf"(?m)^ *\d+: \w+:{self._client_address.port:04X} ", text))

        loop = asyncio.get_running_loop()
        state_path = self._prefix.with_suffix(".state")
        state_path.unlink(missing_ok=True)
        if state:
            state_path.write_bytes(state)
        with (
            socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as stack,
            contextlib.ExitStack() as cleanup,
        ):
            stack.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            stack.bind(self.stack_address)
            loop.add_reader(stack, read_messages)
            cleanup.callback(loop.remove_reader, stack)
            command, log_path = self._make_command(state_path), self._prefix.with_suffix(".log")
            child = cleanup.enter_context(await asyncio.to_thread(ChildProcess, command, log_path))
            while child.check_running() and not is_listening():
                await asyncio.sleep(0.02)
            yield RunningClient(send_bytes, asyncio.Event())
            child.check_running()
            (child.kill if is_killed else child.terminate)()
            while child.poll() is None:
                await asyncio.sleep(0.02)
            read_messages()
        # A kill can interrupt an example's write after it has emptied the file.
        if state_path.exists() and (new_state := state_path.read_bytes()) not in (state, b""):
            self.saved_states.append(new_state)

    @contextlib.asynccontextmanager
    async def _run_python(
        self, state: bytes, handle_message: HandleMessage
    ) -> AsyncIterator[RunningClient]:
        async def get_token(_was_refused: bool) -> str:
            return str(self._token)

        async def send_and_record(message: bytes) -> None:
            with contextlib.suppress(TimeoutError, ConnectionError):
                await client.send_message(message)
                self.acknowledged_messages.append(message)

        def send_bytes(message: bytes) -> None:
            tasks.create_task(send_and_record(message))

        async def receive_messages() -> None:
            with contextlib.suppress(ConnectionError):
                while True:
                    handle_message(await client.receive_message(), send_bytes)

        certificate_path, key_path = (None, None) if self._token else self._credential
        config = sigedge.Config(
            proxy_addresses=[proxy.address for proxy in self._cluster.proxies],
            service_name=self._cluster.service_name,
            authority_path=self._cluster.credential_directory / "node-ca.crt",
            certificate_path=certificate_path, key_path=key_path, instance_id=self._instance_id,
            token_provider=get_token if self._token else None, user=self.identity,
        )
        client = sigedge.Client(config, connect_timeout_s=10, saved_state=state)
        await client.__aenter__()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(receive_messages())
            try:
                yield RunningClient(send_bytes, asyncio.Event(), client)
            finally:
                await client.__aexit__()
        if new_state := client.save_state():
            self.saved_states.append(new_state)

    @contextlib.asynccontextmanager
    async def _connect_to_listener(
        self, process: ClientProcess, handle_message: HandleMessage
    ) -> AsyncIterator[RunningClient]:
        def send_bytes(message: bytes) -> None:
            try:
                client.send_bytes(message)
            except OSError:
                is_closed.set()

        def read_messages() -> None:
            try:
                for message in client.poll_messages():
                    handle_message(message, send_bytes)
            except OSError:
                loop.remove_reader(client.socket)
                is_closed.set()

        loop, is_closed = asyncio.get_running_loop(), asyncio.Event()
        listener = next(
            node for node in self._cluster.listeners if node.address.port == process.listener_port
        )
        with PollingListenerClient(self._tls_context, self._prefix.name, self.kind) as client:
            client.session = self._tls_session
            await asyncio.to_thread(client.connect, listener)
            client.socket.setblocking(False)
            loop.add_reader(client.socket, read_messages)
            try:
                yield RunningClient(send_bytes, is_closed)
            finally:
                loop.remove_reader(client.socket)
        self._tls_session = client.session
