"""Times the same transactions through the C, Java and Python clients, the agent and the listener.

Usage, as root, after `scripts/build` and `scripts/test-platforms java`:
    PYTHONPATH=tests/integration:clients/python /usr/bin/python3 bench/clients/measure_clients.py

This process is the phone's SIP stack and the core. A library runs in a child, whose standard input
and output carry each message after its size in 4 bytes. A message of one byte restarts the client:
"c" with a certificate, "t" with a token, and "r" from its saved state. The CPU time is that of the
child, the agent or the listener. The rate limits are raised, so that they do not set the pace.
"""

import argparse
import asyncio
import contextlib
import ctypes
import random
import re
import tempfile
import time
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.network_namespace import enter_network_namespace
from harness.ports import PortAllocator
from harness.processes import run_command
from harness.token_issuer import TokenIssuer
from phones import PHONE_TYPES, STREAM_LIMIT, Phone, read_sip_message

RAISED_LIMITS = {
    "proxy.flow.datagram_rate_per_s": 1_000_000, "proxy.flow.datagram_burst": 100_000,
    "proxy.handshake.identity_rate_per_s": 1000,
    "listener.limits.identity_input_rate_per_s": 1_000_000,
}
CONTACT = "Contact: <sip:phone@127.0.0.1:5071;transport=tcp>"
TIMEOUT_S = 15


def get_header(message: bytes, name: str) -> str:
    match = re.search(rb"\r\n%s: *([^\r]*)" % name.encode(), message)
    return match[1].decode() if match else ""


def get_body(message: bytes) -> bytes:
    return message.partition(b"\r\n\r\n")[2]


def make_request(method: str, uri: str, headers: Sequence[str], body: bytes, to_uri: str) -> bytes:
    call_id = uuid.uuid4().hex
    lines = [
        f"{method} {uri} SIP/2.0", f"Via: SIP/2.0/TCP 127.0.0.1:5071;branch=z9hG4bK{call_id}",
        "Max-Forwards: 70", f"From: <{to_uri}>;tag=a", f"To: <{to_uri}>", f"Call-ID: {call_id}",
        f"CSeq: 1 {method}", *headers, f"Content-Length: {len(body)}", "", "",
    ]
    return "\r\n".join(lines).encode() + body


def make_response(request: bytes, status: str) -> bytes:
    head = request.partition(b"\r\n\r\n")[0]
    lines = re.findall(rb"\r\n(?:Via|From|Call-ID|CSeq|Contact|Path|Expires):[^\r]*", head)
    to_line = f"\r\nTo: {get_header(head, 'To').removesuffix(';tag=b')};tag=b"
    return b"SIP/2.0 %s%s%s\r\nContent-Length: 0\r\n\r\n" % (
        status.encode(), b"".join(lines), to_line.encode()
    )


def read_cpu_time_s(pid: int) -> float:
    clock_id = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id))
    return time.clock_gettime(clock_id.value)


class Measurement:
    def __init__(self, name: str, phone: Phone) -> None:
        self.name, self.phone = name, phone
        self.pending: dict[str, tuple[bytes, asyncio.Future[bytes]]] = {}
        self.ringing_invites: list[bytes] = []
        self.receiver: asyncio.Task[None] | None = None

    def handle_message(self, message: bytes, send_message: Callable[[bytes], object]) -> None:
        body, result = self.pending.get(get_header(message, "Call-ID"), (None, None))
        if message.startswith(b"SIP/2.0 "):
            if result and not result.done() and not message.startswith(b"SIP/2.0 100"):
                result.set_result(message)
        elif message.startswith(b"INVITE "):
            self.ringing_invites.append(message)
            send_message(make_response(message, "180 Ringing"))
        elif not message.startswith(b"ACK "):
            is_intact = body is None or body == get_body(message)
            send_message(make_response(message, "200 OK" if is_intact else "400 Another Body"))

    async def serve_core(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.core_writer = writer
        with contextlib.suppress(asyncio.IncompleteReadError, OSError, asyncio.CancelledError):
            while message := await read_sip_message(reader):
                self.handle_message(message, writer.write)

    async def serve_phone(self) -> None:
        with contextlib.suppress(asyncio.IncompleteReadError, OSError):
            while message := await self.phone.receive_message():
                self.handle_message(message, self.phone.send_message)

    async def restart_phone(self, mode: str) -> None:
        reader = getattr(self.phone, "reader", None)
        await self.phone.restart(mode)
        if self.phone.reader is not reader:
            self.receiver = asyncio.create_task(self.serve_phone())

    async def complete_request(
        self, method: str = "MESSAGE", headers: Sequence[str] = (), body: bytes = b"",
        is_incoming: bool = False, user: str = "phone",
    ) -> bytes:
        uri, to_uri = "sip:sigedge.test", f"sip:{user}@sigedge.test"
        if is_incoming:
            uri = get_header(self.binding, "Contact").partition(">")[0].lstrip("<")
            headers = [f"Route: {get_header(self.binding, 'Path')}", *headers]
        request = make_request(method, uri, headers, body, to_uri)
        call_id = get_header(request, "Call-ID")
        result = asyncio.get_running_loop().create_future()
        self.pending[call_id] = body, result
        (self.core_writer.write if is_incoming else self.phone.send_message)(request)
        response: bytes = await asyncio.wait_for(result, TIMEOUT_S)
        del self.pending[call_id]
        assert response[8:11] in (b"180", b"200"), response[:400]
        return response

    def print_row(self, label: str, times_s: list[float], wall_s: float, cpu_s: float) -> None:
        times_s.sort()
        count = len(times_s)
        print(
            f"{label:44}{self.name:9}{1e3 * times_s[count // 2]:9.2f}"
            f"{1e3 * times_s[count * 99 // 100]:9.2f}{count / wall_s:9.0f}"
            f"{1e6 * cpu_s / count:9.0f}",
            flush=True,
        )

    async def time_requests(
        self, label: str, count: int, window: int = 1, method: str = "MESSAGE",
        headers: Sequence[str] = (), size: int = 0, is_incoming: bool = False,
    ) -> None:
        """Bodies have half of `size` to all of it."""

        async def send_requests() -> None:
            for index in indexes:
                body, sent_at = random.randbytes(random.randint(size // 2, size)), time.monotonic()
                await self.complete_request(method, headers, body, is_incoming, f"user{index}")
                times_s.append(time.monotonic() - sent_at)

        indexes = iter(range(count))
        times_s: list[float] = []
        start_time, start_cpu_s = time.monotonic(), read_cpu_time_s(self.phone.pid)
        await asyncio.gather(*(send_requests() for _ in range(window)))
        self.print_row(
            f"{label}, {'in' if is_incoming else 'out'}, {window} at a time", times_s,
            time.monotonic() - start_time, read_cpu_time_s(self.phone.pid) - start_cpu_s,
        )

    async def time_restarts(self, mode: str) -> None:
        times_s, cpu_s = [], 0.0
        for _ in range(20):
            await asyncio.sleep(0.1)
            pid, start_cpu_s = self.phone.pid, read_cpu_time_s(self.phone.pid)
            start_time = time.monotonic()
            await self.restart_phone(mode)
            await self.complete_request()
            times_s.append(time.monotonic() - start_time)
            cpu_s += read_cpu_time_s(self.phone.pid) - (start_cpu_s if pid == self.phone.pid else 0)
        self.print_row(f"restart and a request, {mode}", times_s, sum(times_s), cpu_s)

    async def run_workloads(self, times_restarts: bool) -> None:
        await self.restart_phone("certificate")
        await self.complete_request()
        for mode in self.phone.restart_modes if times_restarts else ():
            await self.time_restarts(mode)
        self.binding = await self.complete_request("REGISTER", [CONTACT])
        headers = [f"X-Field-{index}: {uuid.uuid4()};a=b" for index in range(200)]
        for is_incoming in False, True:
            for window in 1, 100:
                count = 500 if window == 1 else 5000
                await self.time_requests("200 B", count, window, size=200, is_incoming=is_incoming)
            for window in 1, 20:
                await self.time_requests("60 kB", 200, window, size=60_000, is_incoming=is_incoming)
            await self.time_requests("200 headers", 200, headers=headers, is_incoming=is_incoming)
        await self.time_requests("8,000 users", 8000, 20, "REGISTER", [CONTACT, "Expires: 600"])
        await self.time_requests("3,000 calls ring", 3000, 20, "INVITE", size=900, is_incoming=True)
        await self.time_requests("200 B beside those", 500, size=200)


async def measure_phone(cluster: Cluster, name: str, token: str, times_restarts: bool) -> None:
    measurement = Measurement(name, PHONE_TYPES[name](cluster, token))
    async with await asyncio.start_server(
        measurement.serve_core, *cluster.core_address, limit=STREAM_LIMIT
    ):
        try:
            await measurement.run_workloads(times_restarts)
        finally:
            await measurement.phone.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=(__doc__ or "").partition("\n")[0])
    parser.add_argument("--interfaces", nargs="+", choices=PHONE_TYPES, default=list(PHONE_TYPES))
    parser.add_argument("--block-udp", action="store_true", help="measure the TCP fallback")
    arguments = parser.parse_args()
    enter_network_namespace()
    if arguments.block_udp:
        rule = "type filter hook input priority 0; meta l4proto udp drop"
        run_command("nft", f"table inet bench {{ chain input {{ {rule}; }}; }}")
    print(f"{'':53}   p50 ms   p99 ms    per s   CPU us")
    for name in arguments.interfaces:
        with contextlib.ExitStack() as resources:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
            ports = resources.enter_context(contextlib.closing(PortAllocator()))
            issuer = TokenIssuer(directory)
            overrides = RAISED_LIMITS | issuer.make_overrides()
            cluster = Cluster(directory / "cluster", ports, overrides, listeners=1)
            resources.callback(cluster.close)
            cluster.wait_until_started()
            token = issuer.make_token("sip:phone@sigedge.test")
            asyncio.run(measure_phone(cluster, name, token, not arguments.block_udp))


if __name__ == "__main__":
    main()
