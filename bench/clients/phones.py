"""The five interfaces, each as a stream of SIP messages and the process that carries it."""

import asyncio
import re
import ssl
import sys
from collections.abc import Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.ports import Address
from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, SIGEDGE, run_command

SOURCE_DIRECTORY = Path(__file__).parent
STREAM_LIMIT = 1 << 20


async def read_sip_message(reader: asyncio.StreamReader) -> bytes:
    head = await reader.readuntil(b"\r\n\r\n")
    size = re.search(rb"\r\nContent-Length: *(\d+)", head)
    return head + await reader.readexactly(int(size[1]) if size else 0)


class Phone:
    restart_modes: Sequence[str] = "certificate", "resume", "token"
    pid: int
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def __init__(self, cluster: Cluster, token: str) -> None:
        self.cluster, self.token = cluster, token
        names = "phone.crt", "phone.key", "node-ca.crt"
        self.credential_paths = [cluster.credential_directory / name for name in names]
        self.process: asyncio.subprocess.Process | None = None

    async def restart(self, mode: str) -> None:
        """The first call starts it."""
        raise NotImplementedError

    async def stop(self) -> None:
        if self.process:
            self.process.terminate()
            await self.process.wait()

    def send_message(self, message: bytes) -> None:
        self.writer.write(message)

    async def receive_message(self) -> bytes:
        return await read_sip_message(self.reader)


class PipePhone(Phone):
    def build_command(self) -> list[object]:
        raise NotImplementedError

    async def restart(self, mode: str) -> None:
        if self.process:
            return self.send_message(mode[0].encode())
        arguments = [
            *self.build_command(), self.cluster.proxies[0].address, self.cluster.service_name,
            *self.credential_paths, self.token,
        ]
        self.process = await asyncio.create_subprocess_exec(
            *map(str, arguments), stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
        )
        assert self.process.stdout and self.process.stdin
        self.pid = self.process.pid
        self.reader, self.writer = self.process.stdout, self.process.stdin

    def send_message(self, message: bytes) -> None:
        self.writer.write(len(message).to_bytes(4, "little") + message)

    async def receive_message(self) -> bytes:
        size = int.from_bytes(await self.reader.readexactly(4), "little")
        return await self.reader.readexactly(size)


class CPhone(PipePhone):
    def build_command(self) -> list[object]:
        path = self.cluster.directory / "pipe_client"
        library_directory = BINARY_DIRECTORY / "../lib"
        run_command(
            "cc", "-O2", SOURCE_DIRECTORY / "pipe_client.c", "-I", REPOSITORY_ROOT / "include",
            "-L", library_directory, f"-Wl,-rpath,{library_directory}", "-lsigedge", "-o", path,
        )
        return [path]


class JavaPhone(PipePhone):
    def build_command(self) -> list[object]:
        directory = BINARY_DIRECTORY / "../../platforms/java/java"
        class_path = f"{directory}/sigedge.jar:{self.cluster.directory}"
        run_command(
            "javac", "-cp", class_path, "-d", self.cluster.directory,
            SOURCE_DIRECTORY / "PipeClient.java",
        )
        return ["java", f"-Djava.library.path={directory}", "-cp", class_path, "PipeClient"]


class PythonPhone(PipePhone):
    def build_command(self) -> list[object]:
        library_path = BINARY_DIRECTORY / "../lib/libsigedge.so.0"
        return [
            "env", f"SIGEDGE_LIBRARY={library_path}", sys.executable,
            SOURCE_DIRECTORY / "pipe_client.py",
        ]


class AgentPhone(Phone):
    address = Address("127.0.0.1", 5070)

    async def restart(self, mode: str) -> None:
        await self.stop()
        state_path, token_path = (self.cluster.directory / name for name in ("state", "token"))
        config_path = self.cluster.agent_config_path
        if mode == "token":
            token_path.write_text(self.token)
            config_path = self.cluster.write_token_agent_config(token_path)
        if mode != "resume":
            state_path.unlink(missing_ok=True)
        self.process = await asyncio.create_subprocess_exec(
            SIGEDGE, "agent", "--config", config_path, "--listen", str(self.address),
            "--state-file", state_path, stderr=asyncio.subprocess.PIPE,
        )
        assert self.process.stderr
        await self.process.stderr.readuntil(b"agent started")
        self.pid = self.process.pid
        self.reader, self.writer = await asyncio.open_connection(*self.address, limit=STREAM_LIMIT)


class ListenerPhone(Phone):
    restart_modes = ("certificate",)

    def __init__(self, cluster: Cluster, token: str) -> None:
        super().__init__(cluster, token)
        self.context = ssl.create_default_context(cafile=self.credential_paths[2])
        self.context.load_cert_chain(self.credential_paths[0], self.credential_paths[1])

    async def restart(self, mode: str) -> None:
        if hasattr(self, "writer"):
            self.writer.close()
        listener = self.cluster.listeners[0]
        self.pid = listener.pid
        self.reader, self.writer = await asyncio.open_connection(
            *listener.address, ssl=self.context, server_hostname=self.cluster.service_name,
            limit=STREAM_LIMIT,
        )


PHONE_TYPES = {
    "c": CPhone, "java": JavaPhone, "python": PythonPhone, "agent": AgentPhone,
    "listener": ListenerPhone,
}
