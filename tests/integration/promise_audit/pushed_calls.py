"""Calls to apps that sleep, have exited or were killed, and that a push then wakes."""

import asyncio
import collections
import contextlib
import random
import socket
import time
from collections.abc import Callable

from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.ports import PortAllocator
from harness.pushed_app import PUSH_PARAMETERS
from harness.token_issuer import TokenIssuer
from promise_audit.call_record import CallRecord, Outcome
from promise_audit.call_traffic import CallTraffic, register_phone
from promise_audit.client_devices import Device, RunningClient
from promise_audit.client_record import ClientProcess, DeviceKind, StateKind
from promise_audit.sip_wire import build_response, get_header
from promise_audit.user_agent import UserAgent, wait_for_event

PUSH_RELAY_SET = 6
APP_KINDS = [DeviceKind.PYTHON] * 6 + [DeviceKind.AGENT, DeviceKind.NATIVE] * 2
PUSH_TIMEOUT_S = 10
MAX_PUSH_DELAY_S = 3


class PushedCalls:
    def __init__(
        self, cluster: Cluster, ports: PortAllocator, issuer: TokenIssuer, call_ids: list[str],
        processes: list[ClientProcess], seed: int,
    ) -> None:
        """Appends to `call_ids` and `processes`."""
        self.relay_address = ports.allocate_address()
        self._caller = Device(cluster, ports, f"sip:caller@{DOMAIN}", DeviceKind.PYTHON, None)
        self._apps = [
            Device(cluster, ports, f"sip:app{index}@{DOMAIN}", kind, issuer if index % 2 else None)
            for index, kind in enumerate(APP_KINDS)
        ]
        self._call_ids = call_ids
        self._processes = processes
        self._seed = seed
        self._pushes: dict[str, asyncio.Event] = collections.defaultdict(asyncio.Event)

    async def place_calls(
        self, traffic: CallTraffic, record: CallRecord, has_ended: Callable[[], bool]
    ) -> None:
        """Each app has one call at a time, which it rejects after ringing."""

        async def call_app(app: Device) -> None:
            generator = random.Random(f"{self._seed} {app.identity}")
            party = traffic.add_phone(app.identity, "udp" if app.kind == "agent" else "tcp")
            party.contact_parameters = PUSH_PARAMETERS
            async with contextlib.AsyncExitStack() as running:
                client = await self._start_client(running, app, party, generator)
                await register_phone(party, 1)
                while not has_ended():
                    await asyncio.sleep(1)  # It saves its state, and gets the last ACK.
                    sleeping_client = client.python_client if generator.random() < 0.6 else None
                    if sleeping_client:
                        sleeping_client.notify_sleep()
                    else:
                        await running.aclose()
                    await asyncio.sleep(generator.uniform(0, 3))
                    traffic.start_call(caller, party, Outcome.BUSY, time.monotonic())
                    self._call_ids.append(call_id := record.calls[-1].call_id)
                    assert await wait_for_event(self._pushes[call_id], PUSH_TIMEOUT_S), call_id
                    await asyncio.sleep(generator.uniform(0, MAX_PUSH_DELAY_S))
                    if sleeping_client:
                        sleeping_client.notify_wake()
                    else:
                        client = await self._start_client(running, app, party, generator)
                    while all(entry.call_id != call_id for entry in record.transactions):
                        await asyncio.sleep(0.5)

        caller = traffic.add_phone(self._caller.identity, "tcp")
        async with contextlib.AsyncExitStack() as resources:
            relay = resources.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            relay.bind(self.relay_address)
            asyncio.get_running_loop().add_reader(relay, self._receive_push, relay)
            resources.callback(asyncio.get_running_loop().remove_reader, relay)
            await self._start_client(resources, self._caller, caller, random.Random(self._seed))
            await register_phone(caller, 1)
            await asyncio.gather(*map(call_app, self._apps))

    def _receive_push(self, relay: socket.socket) -> None:
        request, source = relay.recvfrom(65536)
        relay.sendto(build_response(request), source)
        if "MESSAGE" in get_header(request, "CSeq"):
            self._pushes[request.partition(b"\r\n\r\n")[2].decode()].set()

    async def _start_client(
        self, stack: contextlib.AsyncExitStack, device: Device, party: UserAgent,
        generator: random.Random,
    ) -> RunningClient:
        process = ClientProcess(device.identity, device.kind, StateKind.LATEST, time.monotonic())
        self._processes.append(process)
        state = device.saved_states[-1] if device.saved_states else b""
        client = device.run_for_party(party, process, state, is_killed=generator.random() < 0.6)
        return await stack.enter_async_context(client)
