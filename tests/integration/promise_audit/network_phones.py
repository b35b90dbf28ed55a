"""Connects the audit's user agents to a deployment through each kind of client."""

import asyncio
import contextlib
import ctypes
import hashlib
import os
import re
import socket
import tomllib
from enum import StrEnum, auto
from pathlib import Path

import sigedge
from harness.library_phone import Callback, ConfigStruct, EventStruct, EventType
from harness.ports import Address
from harness.processes import ChildProcess, run_command
from promise_audit.access_network import AccessLink
from promise_audit.call_traffic import connect_to_agent, run_agent_phone
from promise_audit.deployment import Deployment
from promise_audit.network_record import NetworkRecord
from promise_audit.sip_wire import get_header
from promise_audit.threaded_client import ThreadedClient
from promise_audit.user_agent import UserAgent

AGENT_ADDRESS = Address("127.0.0.1", 5060)
AUDIT_ID_PATTERN = re.compile(rb"\nAudit-Id: ([^\r]*)\r")


class ClientKind(StrEnum):
    UDP_AGENT = auto()
    TCP_AGENT = auto()
    C_LIBRARY = auto()
    PYTHON = auto()


def add_audit_id(message: bytes) -> tuple[str, bytes]:
    """Return an ID that only retransmissions of `message` share, and `message` with that ID."""
    kind = message[8:11].decode() if message.startswith(b"SIP/") else "request"
    digest = hashlib.sha256(message).hexdigest()[:8]
    audit_id = f"{get_header(message, 'Call-ID')} {get_header(message, 'CSeq')} {kind} {digest}"
    return audit_id, message.replace(b"\r\n\r\n", f"\r\nAudit-Id: {audit_id}\r\n\r\n".encode(), 1)


class NetworkPhone:
    """Its client is from the build that has `executable`, or else the imported Python package."""

    def __init__(
        self, deployment: Deployment, record: NetworkRecord, party: UserAgent, link: AccessLink,
        executable: Path,
    ) -> None:
        self.can_send = asyncio.Event()
        self._record = record
        self._party = party
        self._namespace = link.namespace
        self._executable = executable
        party.host_port = f"{socket.inet_ntoa(link.ip)}:5060"

        directory = deployment.plan_directory
        name = party.uri.removeprefix("sip:").partition("@")[0]
        run_command(
            deployment.executable, "cert", "phone", party.uri,
            "--authority", directory / "credentials/phone-ca", "--out", directory / name,
        )
        text = (directory / "agent.toml").read_text().replace("credentials/phone.", f"{name}.")
        self._config_path = directory / f"{name}.toml"
        self._config_path.write_text(text)
        self._config = tomllib.loads(text)
        self._credentials = {key: directory / path for key, path in self._config["tls"].items()}

    async def run_client(self, kind: ClientKind) -> None:
        runners = {ClientKind.C_LIBRARY: self._run_library, ClientKind.PYTHON: self._run_python}
        await runners.get(kind, self._run_agent)()

    async def _run_agent(self) -> None:
        command = [*self._namespace.command_prefix, self._executable, "agent"]
        log_path = self._config_path.with_suffix(".log")
        with ChildProcess([*command, "--config", self._config_path], log_path) as agent:
            try:
                while agent.check_running() and "answering_routes" not in agent.read_log():
                    await asyncio.sleep(0.2)
                with self._namespace.enter_thread():
                    phone_socket = connect_to_agent(AGENT_ADDRESS, self._party.transport)
                self.can_send.set()
                await run_agent_phone(self._party, phone_socket)
            finally:
                agent.kill()

    async def _run_library(self) -> None:
        loop = asyncio.get_running_loop()
        library = ctypes.CDLL(str(self._executable.parents[1] / "lib/libsigedge.so"))
        library.sigedge_open.restype = ctypes.c_void_p
        audit_ids: dict[int, str] = {}

        def handle_event(event: EventStruct) -> None:
            if event.type == EventType.MESSAGE:
                message = ctypes.string_at(event.message, event.message_size)
                loop.call_soon(self._party.handle_message, message, send_message)
            elif event.type == EventType.SEND_ACKNOWLEDGED:
                self._record.acknowledged_ids.append(audit_ids[event.message_id])

        def send_message(message: bytes) -> None:
            audit_id, message = add_audit_id(message)
            size, message_id = ctypes.c_size_t(len(message)), ctypes.c_uint64()
            with self._namespace.enter_thread():
                result = library.sigedge_send(client, message, size, ctypes.byref(message_id))
            assert result == 0, f"sigedge_send returned {result}, expected 0"
            audit_ids[message_id.value] = audit_id

        def process_events() -> None:
            with self._namespace.enter_thread():
                library.sigedge_process(client)

        config = ConfigStruct(
            struct_size=ConfigStruct.sign.offset,  # The first release has no later member.
            proxies=",".join(self._config["proxies"]).encode(),
            service_name=self._config["service_name"].encode(),
            instance=b"audit",
            **{key: bytes(path) for key, path in self._credentials.items()},
        )
        callback = Callback(lambda _client, event, _data: handle_event(event.contents))
        error = ctypes.create_string_buffer(512)
        with self._namespace.enter_thread():
            client = ctypes.c_void_p(library.sigedge_open(
                ctypes.byref(config), callback, None, error, ctypes.c_size_t(len(error))
            ))
        assert client, error.value.decode()
        loop.add_reader(library.sigedge_get_fd(client), process_events)
        self._party.send_bytes = send_message
        self.can_send.set()
        try:
            await loop.create_future()
        finally:
            loop.remove_reader(library.sigedge_get_fd(client))
            await asyncio.sleep(0)  # Messages that were already received can still be answered.
            library.sigedge_close(client)

    async def _run_python(self) -> None:
        async def send_and_record(audit_id: str, message: bytes) -> None:
            with contextlib.suppress(TimeoutError):
                await client.send_message(message)
                self._record.acknowledged_ids.append(audit_id)

        def send_message(message: bytes) -> None:
            sends.create_task(send_and_record(*add_audit_id(message)))

        config = sigedge.Config(
            proxy_addresses=[Address.parse(text) for text in self._config["proxies"]],
            service_name=self._config["service_name"],
            authority_path=self._credentials["authority"],
            certificate_path=self._credentials["certificate"],
            key_path=self._credentials["key"],
            instance_id=os.urandom(16),
        )
        async with ThreadedClient(config, self._namespace) as client, asyncio.TaskGroup() as sends:
            self._party.send_bytes = send_message
            self.can_send.set()
            await client.receive_messages(
                lambda message: self._party.handle_message(message, send_message)
            )
