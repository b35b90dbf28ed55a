"""Runs calls through Kamailio while clients restart, keys rotate, and nodes fail at random."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from harness.call_setup import run_core
from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.listener_client import write_subscriber_table
from harness.ports import PortAllocator
from harness.token_issuer import TokenIssuer
from promise_audit.call_record import CallRecord
from promise_audit.call_traffic import CallTraffic, register_phone
from promise_audit.client_devices import Device
from promise_audit.client_record import ClientProcess, DeviceKind, StateKind
from promise_audit.client_recorder import FAULT_PHASE_S, create_devices, start_client_cluster
from promise_audit.client_replays import parse_saved_state
from promise_audit.network_recorder import CALL_WEIGHTS
from promise_audit.pushed_calls import PUSH_RELAY_SET, PushedCalls
from promise_audit.random_faults import RandomFaults
from promise_audit.record import KEEPALIVE_INTERVAL_S, MAX_DELAY_S
from promise_audit.recorder import REGISTRATION_TIMEOUT_S
from promise_audit.softphone_calls import PASSWORDS, open_softphone_calls
from promise_audit.user_agent import UserAgent, wait_for_event

CALLS_PER_S = 10
LIFETIME_RANGE_S = (10, 50)
PRIVATE_FRACTION = 0.3
# Gateways and the core node probe each other.
WARM_UP_S = 10


@dataclass
class ClientCallRecord(CallRecord):
    processes: list[ClientProcess] = field(default_factory=list)
    pushed_call_ids: list[str] = field(default_factory=list)
    softphone_call_count: int = 0
    renewed_phones: list[str] = field(default_factory=list)


def record_client_calls(
    start_cluster: Callable[..., Cluster], ports: PortAllocator, directory: Path, seed: int,
    core_transport: str,
) -> ClientCallRecord:
    """Raises an error if a softphone's call fails. Their listener has no fault."""
    issuer = TokenIssuer(directory)
    cluster = start_client_cluster(
        start_cluster, issuer, listener_count=3, core_transport=core_transport
    )
    write_subscriber_table(cluster, PASSWORDS)
    devices = create_devices(cluster, ports, issuer, DOMAIN)
    record = ClientCallRecord()
    faults = RandomFaults(cluster, record, seed)
    pushed_calls = PushedCalls(
        cluster, ports, issuer, record.pushed_call_ids, record.processes, seed
    )
    with run_core(cluster) as core, open_softphone_calls(cluster, ports) as softphone_calls:
        core.add_destinations({PUSH_RELAY_SET: pushed_calls.relay_address})
        try:
            asyncio.run(_record_events(
                cluster, devices, record, softphone_calls, pushed_calls, faults, seed
            ))
        finally:
            record.renewed_phones = [
                device.identity for device in devices
                if len({parse_saved_state(state) for state in device.saved_states}) > 1
            ]
            record.write_json(cluster.directory / "record.json")
    return record


async def _record_events(
    cluster: Cluster, devices: Sequence[Device], record: ClientCallRecord,
    softphone_calls: Iterator[None], pushed_calls: PushedCalls, faults: RandomFaults, seed: int,
) -> None:
    def run_softphones() -> None:
        while not caller_task.done():
            next(softphone_calls)
            record.softphone_call_count += 1

    async with asyncio.TaskGroup() as clients:
        async with asyncio.TaskGroup() as calls:
            traffic = CallTraffic(record, calls)
            await asyncio.sleep(WARM_UP_S)
            client_tasks = [
                clients.create_task(_run_device(
                    cluster, device, record, random.Random(f"{seed} {device.identity}"),
                    traffic.add_phone(device.identity, "udp" if device.has_flow else device.kind),
                ))
                for device in devices
            ]
            async with asyncio.timeout(REGISTRATION_TIMEOUT_S):
                while sum(item.ready_time < math.inf for item in record.processes) < len(devices):
                    await asyncio.sleep(0.1)
            phones = list(traffic.phones.values())
            caller_task = calls.create_task(_place_calls(traffic, phones, random.Random(seed)))
            calls.create_task(pushed_calls.place_calls(traffic, record, caller_task.done))
            calls.create_task(asyncio.to_thread(run_softphones))
            await asyncio.gather(
                asyncio.to_thread(faults.run_tolerated_faults, FAULT_PHASE_S, "listener:0"),
                asyncio.to_thread(_rotate_credentials, cluster, faults),
            )
            caller_task.cancel()
        for task in client_tasks:
            task.cancel()


def _rotate_credentials(cluster: Cluster, faults: RandomFaults) -> None:
    """Follow docs/credentials.md#rotation, as far as it promises no loss."""
    commands = "cert renew", "key add", "key activate 2", "key deprecate 1"
    for command in commands:
        # Each device's first process ends with a state under the old key.
        time.sleep(LIFETIME_RANGE_S[1] / len(commands))
        cluster.run_admin_command(*command.split())
        faults.reload_nodes("gateway", "listener", "store")
        faults.reload_nodes("proxy")
    time.sleep(KEEPALIVE_INTERVAL_S)  # A keepalive's reply requests the renewal.


async def _place_calls(
    traffic: CallTraffic, phones: Sequence[UserAgent], generator: random.Random
) -> None:
    start_time = time.monotonic()
    while True:
        start_time += generator.expovariate(CALLS_PER_S)
        await asyncio.sleep(start_time - time.monotonic())
        caller, callee = generator.sample(phones, 2)
        (outcome,) = generator.choices(list(CALL_WEIGHTS), list(CALL_WEIGHTS.values()))
        is_private = generator.random() < PRIVATE_FRACTION
        private_party = generator.choice([caller, callee]).uri if is_private else ""
        traffic.start_call(caller, callee, outcome, start_time, private_party)


async def _run_device(
    cluster: Cluster, device: Device, record: ClientCallRecord, generator: random.Random,
    party: UserAgent,
) -> None:
    """The SIP stack outlives each process. Only a listener's client registers again."""
    party.repeats_privacy = device.has_flow and device.kind != DeviceKind.AGENT
    for number in itertools.count(1):
        state = device.saved_states[-1] if device.saved_states else b""
        port = 0 if device.has_flow else generator.choice(cluster.listeners).address.port
        process = ClientProcess(
            device.identity, device.kind, StateKind.LATEST if state else StateKind.NONE,
            time.monotonic(), listener_port=port,
        )
        record.processes.append(process)
        with contextlib.suppress(OSError):
            is_killed = generator.random() < 0.6
            async with device.run_for_party(party, process, state, is_killed) as client:
                try:
                    if number == 1 or not device.has_flow:
                        await asyncio.wait_for(register_phone(party, number), MAX_DELAY_S)
                    process.ready_time = time.monotonic()
                    await wait_for_event(client.is_closed, generator.uniform(*LIFETIME_RANGE_S))
                finally:
                    process.end_time = time.monotonic()
        await asyncio.sleep(0.05)
