"""Runs calls of agents and library phones over an access network while a deployment fails."""

import asyncio
import contextlib
import itertools
import socket
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.kamailio import DOMAIN
from harness.network_namespace import NetworkNamespace
from harness.processes import SIGEDGE
from promise_audit.access_network import AccessNetwork
from promise_audit.call_record import Outcome
from promise_audit.call_traffic import OUTCOME_WEIGHTS, CallTraffic
from promise_audit.deployment import CARRIER_ADDRESS, Deployment, get_host_ip
from promise_audit.fault_injector import FaultInjector, Target
from promise_audit.mutations import assert_checks_pass_and_can_fail
from promise_audit.network_checks import NETWORK_CHECKS, RECOVERY_S, format_network_summary
from promise_audit.network_faults import FAULT_DURATION_S, RunFault
from promise_audit.network_mutations import generate_network_mutations
from promise_audit.network_phones import AUDIT_ID_PATTERN, ClientKind, NetworkPhone
from promise_audit.network_record import NetworkRecord
from promise_audit.record import KEEPALIVE_INTERVAL_S, TIMESTAMP_ERROR_S

BUSY_PHONE_COUNT = 24
IDLE_PHONE_COUNT = 24
CALLS_PER_S = 12
CALL_WEIGHTS = {**OUTCOME_WEIGHTS, Outcome.ACCEPTED: 50}
WARM_UP_S = 15
CONNECT_TIMEOUT_S = 60
MAX_AUDIT_HEADER_SIZE = 128


@dataclass(frozen=True)
class NetworkCase:
    run_fault: RunFault
    proxy_count: int = 3
    core_zones: Sequence[int] = (0, 1, 2)
    has_radio_gaps: bool = False
    loss_probability: float = 0.01
    blocks_udp: bool = False
    change_access: Callable[[AccessNetwork], Awaitable[None]] | None = None  # Beside `run_fault`.
    checked_after_fault_s: float = 60
    registration_interval_s: float = 3600
    node_executable: Path = SIGEDGE
    phone_executables: Sequence[Path] = (SIGEDGE,)


def audit_case(case: NetworkCase, directory: Path) -> None:
    record = record_case(case, directory)
    print(f"logs and record: {directory}\n{format_network_summary(record)}")
    assert_checks_pass_and_can_fail(record, NETWORK_CHECKS, generate_network_mutations(record))


def record_case(case: NetworkCase, directory: Path) -> NetworkRecord:
    """Also writes the record to record.json in `directory`, which keeps the logs."""
    record = NetworkRecord(has_released_proxies=case.node_executable != SIGEDGE)
    with Deployment(directory, case.node_executable, case.proxy_count, case.core_zones) as nodes:
        nodes.start_nodes()
        for name in nodes.list_names("proxy"):
            record.proxy_zones[get_host_ip(name)] = nodes.zones[name]
        asyncio.run(_record_events(case, nodes, record))
    record.extra_handshake_count = sum(
        len({packet.flow_id for packet in link.packets}) - 1
        for link in record.links.values()
    )
    record.write_json(directory / "record.json")
    return record


async def _record_events(case: NetworkCase, deployment: Deployment, record: NetworkRecord) -> None:
    targets: dict[str, Target] = {**deployment.nodes}
    targets |= {core.name: core for core in deployment.cores}
    injector = FaultInjector(targets, record)
    async with contextlib.AsyncExitStack() as resources:
        network = resources.enter_context(AccessNetwork(record, case.loss_probability))
        receivers = await resources.enter_async_context(asyncio.TaskGroup())
        async with asyncio.TaskGroup() as calls:
            traffic = CallTraffic(record, calls)
            phones = _create_phones(case, deployment, record, network, traffic)
            if case.blocks_udp:
                network.set_filter(blocks_udp=True)
            for coroutine in (
                traffic.run_carrier(CARRIER_ADDRESS, lambda: deployment.carrier_core.address),
                traffic.renew_registrations(case.registration_interval_s),
                *(phone.run_client(kind) for phone, kind in phones.items()),
                *(_capture_ids(deployment.hosts[core.name], record) for core in deployment.cores),
            ):
                resources.callback(receivers.create_task(coroutine).cancel)
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await asyncio.gather(*(phone.can_send.wait() for phone in phones))
                await traffic.register_phones()

            if case.blocks_udp:  # A phone that starts on TCP gets its third route a round later.
                await asyncio.sleep(KEEPALIVE_INTERVAL_S)
            fault_time = time.monotonic() + WARM_UP_S
            if case.has_radio_gaps:
                network.schedule_gaps(time.monotonic(), fault_time + FAULT_DURATION_S + WARM_UP_S)
            callers = [traffic.carrier, *list(traffic.phones.values())[:BUSY_PHONE_COUNT]]
            caller_task = calls.create_task(traffic.place_calls(callers, CALLS_PER_S, CALL_WEIGHTS))
            calls.create_task(_call_idle_phones(traffic, record.idle_phones, fault_time))
            await asyncio.sleep(WARM_UP_S)
            await asyncio.gather(
                asyncio.to_thread(case.run_fault, deployment, injector),
                case.change_access(network) if case.change_access else asyncio.sleep(0),
            )
            await asyncio.sleep(case.checked_after_fault_s)
            caller_task.cancel()
        await asyncio.sleep(TIMESTAMP_ERROR_S)  # The captures read the last segments.
        record.end_time = time.monotonic()
        injector.record_exits(list(targets))


def _create_phones(
    case: NetworkCase, deployment: Deployment, record: NetworkRecord, network: AccessNetwork,
    traffic: CallTraffic,
) -> dict[NetworkPhone, ClientKind]:
    phones = {}
    kinds = ClientKind.__members__.values()
    variants = itertools.cycle(itertools.product(case.phone_executables, kinds))
    for index, (executable, kind) in zip(range(BUSY_PHONE_COUNT + IDLE_PHONE_COUNT), variants):
        uri = f"sip:{kind}{index}@{DOMAIN}"
        party = traffic.add_phone(uri, "udp" if kind == ClientKind.UDP_AGENT else "tcp")
        phones[NetworkPhone(deployment, record, party, network.add_link(uri), executable)] = kind
        if index >= BUSY_PHONE_COUNT:
            record.idle_phones.append(uri)
        if executable != SIGEDGE and kind != ClientKind.PYTHON:
            record.released_phones.append(uri)
    return phones


async def _call_idle_phones(traffic: CallTraffic, uris: Sequence[str], fault_time: float) -> None:
    """Give each phone one call, so that no message has told it of the fault or of its end."""
    first_time = fault_time + RECOVERY_S + TIMESTAMP_ERROR_S
    for index, uri in enumerate(uris):
        # A group has one phone of each kind.
        delay_s, is_caller = [
            (0, False), (0, False), (0, True), (FAULT_DURATION_S / 2, False),
            (FAULT_DURATION_S - RECOVERY_S, False), (1.5 * FAULT_DURATION_S, False),
        ][index // len(ClientKind)]
        await asyncio.sleep(first_time + delay_s - time.monotonic())
        parties = traffic.phones[uri], traffic.carrier
        caller, callee = parties if is_caller else reversed(parties)
        traffic.start_call(caller, callee, Outcome.ANSWERED, first_time + delay_s)


async def _capture_ids(core_host: NetworkNamespace, record: NetworkRecord) -> None:
    """Record the Audit-Id headers in the TCP segments that reach `core_host`."""
    with core_host.enter_thread():
        capture = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
    stream_ends: dict[bytes, bytes] = {}  # By addresses and ports. A header can span segments.
    with capture:
        capture.setblocking(False)
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        while True:
            await asyncio.sleep(0.05)
            with contextlib.suppress(BlockingIOError):
                while packet := capture.recv(65536):
                    stream, payload = packet[12:24], packet[20 + 4 * (packet[32] >> 4):]
                    data = stream_ends.get(stream, b"") + payload
                    stream_ends[stream] = data[-MAX_AUDIT_HEADER_SIZE:].rpartition(b"\r")[2]
                    record.core_received_ids += map(bytes.decode, AUDIT_ID_PATTERN.findall(data))
