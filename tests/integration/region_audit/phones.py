"""The kinds of clients that promise_audit.network_phones lacks."""

import asyncio
import contextlib
import itertools
import re
import socket
import ssl
import time
from collections.abc import Callable
from enum import StrEnum, auto
from typing import cast

from harness.kamailio import DOMAIN
from harness.processes import SIGEDGE, ChildProcess
from promise_audit.access_network import AccessLink
from promise_audit.call_traffic import connect_to_agent, run_agent_phone
from promise_audit.deployment import Deployment
from promise_audit.network_phones import AGENT_ADDRESS, ClientKind, NetworkPhone
from promise_audit.sip_wire import get_header
from promise_audit.user_agent import ClientTransaction, Dialog, UserAgent
from region_audit.deployment import RegionDeployment
from region_audit.record import REGION_COUNT, Phone, RegionRecord

LISTENER_PING_INTERVAL_S = 2
LISTENER_TIMEOUT_S = 5


class PhoneKind(StrEnum):
    UDP_AGENT = auto()
    TCP_AGENT = auto()
    C_LIBRARY = auto()
    TOKEN = auto()
    RESUMED = auto()
    LISTENER = auto()


class RegionPhone:
    """Registers once, and again only after a new connection to a listener."""

    def __init__(
        self, deployment: RegionDeployment, record: RegionRecord, party: UserAgent,
        link: AccessLink, kind: PhoneKind, region: int,
    ) -> None:
        self.party = party
        self.kind = kind
        self.is_registered = asyncio.Event()
        self.record = Phone(region, kind != PhoneKind.LISTENER, kind == PhoneKind.RESUMED)
        # It reads only the deployment's plan directory and executable.
        self._client = NetworkPhone(cast(Deployment, deployment), record, party, link, SIGEDGE)
        self._deployment = deployment
        self._namespace = link.namespace
        self._path = deployment.plan_directory / party.uri.removeprefix("sip:").partition("@")[0]
        self._cseq_numbers = itertools.count(1)
        if kind == PhoneKind.TOKEN:
            token_path, config_path = (self._path.with_suffix(end) for end in (".jwt", ".toml"))
            token_path.write_text(deployment.issuer.make_token(party.uri, exp=time.time() + 3600))
            text = re.sub(r"(?m)^(certificate|key) = .*\n", "", config_path.read_text())
            config_path.write_text(f'token_file = "{token_path}"\n{text}')

    async def save_flow(self) -> None:
        """Run the agent until it has written its state file."""
        with self._start_agent() as agent:
            while agent.check_running() and not self._path.with_suffix(".state").exists():
                await asyncio.sleep(0.1)
            agent.kill()

    async def run_client(self) -> None:
        self.record.start_time = time.monotonic()
        if self.kind == PhoneKind.LISTENER:
            return await self._run_listener_client()
        async with asyncio.TaskGroup() as tasks:
            if self.kind == PhoneKind.RESUMED:
                tasks.create_task(self._run_resumed_agent())
            else:
                kind = ClientKind.TCP_AGENT if self.kind == PhoneKind.TOKEN else self.kind
                tasks.create_task(self._client.run_client(ClientKind(kind)))
            await self._client.can_send.wait()
            await self._register_contact()

    def _start_agent(self) -> ChildProcess:
        return ChildProcess(
            [*self._namespace.command_prefix, SIGEDGE, "agent", "--config",
             self._path.with_suffix(".toml"), "--state-file", self._path.with_suffix(".state")],
            self._path.with_suffix(".log"),
        )

    async def _run_resumed_agent(self) -> None:
        with self._start_agent() as agent:
            try:
                while agent.check_running() and "answering_routes" not in agent.read_log():
                    await asyncio.sleep(0.1)
                with self._namespace.enter_thread():
                    phone_socket = connect_to_agent(AGENT_ADDRESS, self.party.transport)
                self._client.can_send.set()
                await run_agent_phone(self.party, phone_socket)
            finally:
                agent.kill()

    async def _register_contact(self) -> None:
        await asyncio.sleep(0)  # The transport sets `send_bytes`.
        uri = self.party.uri
        while True:
            dialog = Dialog(uri, f"<{uri}>;tag=1", f"<{uri}>", f"sip:{DOMAIN}")
            request = ClientTransaction(dialog, f"{next(self._cseq_numbers)} REGISTER")
            await self.party.run_transaction(request)
            if request.status_code == 200:
                self.record.registration_times.append(time.monotonic())
                return self.is_registered.set()
            await asyncio.sleep(1)

    async def _run_listener_client(self) -> None:
        """Try the regions in turn, as a desk phone tries the addresses of a name."""
        authority_path = self._deployment.plan_directory / "credentials/node-ca.crt"
        context = ssl.create_default_context(cafile=authority_path)
        context.load_cert_chain(self._path.with_suffix(".crt"), self._path.with_suffix(".key"))
        for index in itertools.count(self.record.region):
            (listener,) = self._deployment.list_nodes(index % REGION_COUNT, "listener")
            with self._namespace.enter_thread():
                stream = socket.socket()
            stream.setblocking(False)
            with contextlib.suppress(OSError, EOFError), contextlib.closing(stream):
                async with asyncio.timeout(LISTENER_TIMEOUT_S):
                    await asyncio.get_running_loop().sock_connect(stream, listener.address)
                    reader, writer = await asyncio.open_connection(
                        sock=stream, ssl=context, server_hostname="edge.sigedge.test"
                    )
                await self._run_connection(reader, writer)

    async def _run_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        def send_bytes(message: bytes) -> None:
            if not writer.is_closing():
                writer.write(message)

        self.party.send_bytes = send_bytes
        tasks = [
            asyncio.create_task(self._register_contact()),
            asyncio.create_task(_send_pings(send_bytes)),
        ]
        try:
            while True:
                async with asyncio.timeout(LISTENER_TIMEOUT_S):
                    if (message := await reader.readuntil(b"\r\n")) == b"\r\n":
                        continue
                    message += await reader.readuntil(b"\r\n\r\n")
                    message += await reader.readexactly(int(get_header(message, "Content-Length")))
                self.party.handle_message(message, lambda data: self.party.send_bytes(data))
        finally:
            writer.transport.abort()
            for task in tasks:
                task.cancel()
            await asyncio.sleep(0)  # The transport releases its descriptor.


async def _send_pings(send_bytes: Callable[[bytes], None]) -> None:
    while True:
        await asyncio.sleep(LISTENER_PING_INTERVAL_S)
        send_bytes(b"\r\n\r\n")
