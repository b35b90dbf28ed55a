"""Runs transactions of every kind of client, while clients restart and nodes fail at random."""

import asyncio
import collections
import contextlib
import itertools
import math
import random
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.platforms import is_bridge_built
from harness.ports import Address, PortAllocator
from harness.token_issuer import TokenIssuer
from promise_audit.capture import flip_random_bit, run_capture
from promise_audit.client_devices import Device, RunningClient
from promise_audit.client_record import ClientProcess, ClientRecord, DeviceKind, StateKind
from promise_audit.client_replays import KeepaliveReplayer, parse_saved_state
from promise_audit.random_faults import RandomFaults
from promise_audit.record import MAX_DELAY_S, Refusal
from promise_audit.recorder import CORE_CONNECT_DELAY_S, REGISTRATION_TIMEOUT_S, start_tasks
from promise_audit.sip_traffic import Phone, SipTraffic
from promise_audit.sip_wire import build_response, get_header, get_message_id
from promise_audit.user_agent import SendBytes, wait_for_event

DEVICE_COUNTS = {
    DeviceKind.AGENT: 6, DeviceKind.PYTHON: 10, DeviceKind.NATIVE: 4, DeviceKind.JAVA: 2,
    DeviceKind.TLS: 4, DeviceKind.WSS: 4,
}
CLONED_DEVICE_COUNT = 4
TRANSACTIONS_PER_S = 100
COPIED_FRACTION = 0.1  # Of the core's requests.
FAULT_PHASE_S = 100
FINAL_PHASE_S = 15
STATE_WEIGHTS = {StateKind.LATEST: 70, StateKind.BACKUP: 24, StateKind.DAMAGED: 6}


def start_client_cluster(
    start_cluster: Callable[..., Cluster], issuer: TokenIssuer, listener_count: int,
    core_transport: str = "tcp",
) -> Cluster:
    overrides = {
        "listener.client_authentication": "core", "listener.drain_period_s": 3,
        **issuer.make_overrides(),
    }
    return start_cluster(
        proxies=6, gateways=2, listeners=listener_count, proxy_workers=2, gateway_workers=2,
        listener_workers=2, core_transport=core_transport, overrides=overrides,
    )


def create_devices(
    cluster: Cluster, ports: PortAllocator, issuer: TokenIssuer, domain: str
) -> list[Device]:
    """Every second device with a flow has a token."""
    return [
        Device(
            cluster, ports, f"sip:{kind}{index}@{domain}", kind,
            issuer if index % 2 and kind not in (DeviceKind.TLS, DeviceKind.WSS) else None,
        )
        for kind, count in DEVICE_COUNTS.items()
        if kind != DeviceKind.JAVA or is_bridge_built(kind)
        for index in range(count)
    ]


def record_clients(
    start_cluster: Callable[..., Cluster], ports: PortAllocator, directory: Path, seed: int,
    run_faults: Callable[[RandomFaults, float], None],
) -> ClientRecord:
    """Also writes the record to record.json in the cluster's directory."""
    issuer = TokenIssuer(directory)
    cluster = start_client_cluster(start_cluster, issuer, listener_count=2)
    devices = create_devices(cluster, ports, issuer, "audit.test")
    record = ClientRecord(phones=[device.identity for device in devices])
    replayer = KeepaliveReplayer(record, [proxy.address for proxy in cluster.proxies])
    faults = RandomFaults(cluster, record, seed)
    asyncio.run(_record_events(
        cluster, devices, record, replayer, seed, lambda: run_faults(faults, FAULT_PHASE_S)
    ))
    replayer.record_keepalives(state for device in devices for state in device.saved_states)
    for device in devices:
        record.acknowledged_message_ids += map(get_message_id, device.acknowledged_messages)
    record.store_write_count = int(
        max(store.get_metric("sigedge_store_writes_total") for store in cluster.stores)
    )
    record.write_json(cluster.directory / "record.json")
    return record


class DeviceTraffic(SipTraffic):
    """A device with a flow registers only once, whatever its later processes resume."""

    def __init__(
        self, record: ClientRecord, tasks: asyncio.TaskGroup, cluster: Cluster, seed: int
    ) -> None:
        super().__init__(record, tasks, cluster.core_address)
        self.is_restarting = asyncio.Event()
        self.is_stopping = asyncio.Event()
        self._processes = record.processes
        self._copied_ids = record.copied_ids
        self._seed = seed
        self._listener_ports = [listener.address.port for listener in cluster.listeners]
        self._senders: dict[str, list[Phone]] = collections.defaultdict(list)

    async def run_device(self, device: Device, is_clone: bool = False) -> None:
        generator = random.Random(f"{self._seed} {device.identity} {is_clone}")
        while not self.is_stopping.is_set():
            (state_kind,) = generator.choices(list(STATE_WEIGHTS), list(STATE_WEIGHTS.values()))
            if is_clone:
                await wait_for_event(self.is_stopping, generator.uniform(10, 60))
                state_kind = StateKind.CLONE
            state = b""
            if not device.saved_states:
                if is_clone:
                    continue
                state_kind = StateKind.NONE
            elif state_kind == StateKind.BACKUP:
                state = generator.choice(device.saved_states)
            else:
                state = device.saved_states[-1]
            process = ClientProcess(
                device.identity, device.kind, state_kind, time.monotonic(),
                listener_port=0 if device.has_flow else generator.choice(self._listener_ports),
            )
            if state_kind == StateKind.DAMAGED:
                state = flip_random_bit(state, generator)[:generator.choice([None, 100])]
            elif state:
                process.first_flow_id = parse_saved_state(state)[0].hex()
            await self._run_process(device, process, state, generator)
            if process.ready_time == math.inf:
                await asyncio.sleep(1)
            await asyncio.sleep(generator.choice([0.05, 0.05, generator.uniform(0, 3)]))

    async def send_requests(self) -> None:
        identities = self._random.sample(self._record.phones, len(self._record.phones))
        weights = [(index + 1) ** -0.7 for index in range(len(identities))]
        send_time = time.monotonic()
        while True:
            send_time += self._random.expovariate(TRANSACTIONS_PER_S)
            if (delay_s := send_time - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            self._record.max_send_lag_s = max(self._record.max_send_lag_s, -delay_s)
            (identity,) = self._random.choices(identities, weights)
            if self._random.random() < 0.5:
                self._request_downlink(self._phones[identity])
            elif senders := self._senders[identity]:
                self._request_uplink(self._random.choice(senders))

    async def _run_process(
        self, device: Device, process: ClientProcess, state: bytes, generator: random.Random
    ) -> None:
        def handle_message(message: bytes, send_bytes: SendBytes) -> None:
            if message.startswith(b"OPTIONS "):  # An agent's probe.
                send_bytes(build_response(message))
                return
            if not message.startswith(b"SIP/"):
                process.request_ids.append(get_message_id(message))
            elif message.startswith(b"SIP/2.0 200") and "REGISTER" in get_header(message, "CSeq"):
                process.ready_time = min(process.ready_time, time.monotonic())
            self._handle_downlink(Phone(device.identity, "", send_bytes), message)

        self._processes.append(process)
        is_killed = generator.random() < 0.6
        async with contextlib.AsyncExitStack() as cleanup:
            with contextlib.suppress(OSError):
                client = await cleanup.enter_async_context(
                    device.run_client(process, state, handle_message, is_killed)
                )
                await self._use_client(device, process, client, generator)
            process.end_time = time.monotonic()
            state_count = len(device.saved_states)
        if len(device.saved_states) > state_count:
            process.last_flow_id = parse_saved_state(device.saved_states[-1])[0].hex()

    async def _use_client(
        self, device: Device, process: ClientProcess, client: RunningClient,
        generator: random.Random,
    ) -> None:
        phone = Phone(device.identity, str(device.stack_address), client.send_bytes)
        if device.has_flow:
            process.ready_time = time.monotonic()
        if device.identity not in self._phones:
            self._register_phone(phone)
        elif not device.has_flow:
            binding = self._phones[device.identity]
            self._register_phone(phone)
            self._phones[device.identity] = binding  # The first Path stays valid.
        else:
            self._request_uplink(phone)
            self._request_downlink(self._phones[device.identity])
        await self.is_restarting.wait()
        for round_index in range(generator.choice([1, 1, 2, 3])):
            if round_index and client.python_client:
                client.python_client.notify_sleep()
                start_time = time.monotonic()
                await asyncio.sleep(generator.uniform(0, 3))
                client.python_client.notify_wake()
                process.sleeps.append((start_time, time.monotonic()))
            self._senders[device.identity].append(phone)
            duration_s = generator.choice([generator.uniform(0, 1), generator.uniform(5, 15)])
            await wait_for_event(client.is_closed, 0 if self.is_stopping.is_set() else duration_s)
            self._senders[device.identity].remove(phone)

    def _send_downlink(self, request: bytes, gateway_port: int) -> None:
        is_copied = self._random.random() < COPIED_FRACTION
        if is_copied:
            self._copied_ids.append(get_message_id(request))
        for port in self._gateway_connections if is_copied else [gateway_port]:
            super()._send_downlink(request, port)

    def _record_refusal(self, message: bytes) -> bool:
        if not message.startswith(b"SIP/") or message.startswith(b"SIP/2.0 200"):
            return False
        reason = get_header(message, "Sigedge-Reason") or message[8:11].decode()
        self._record.refusals.append(Refusal(get_header(message, "Call-ID"), reason))
        return True


async def _record_events(
    cluster: Cluster, devices: Sequence[Device], record: ClientRecord, replayer: KeepaliveReplayer,
    seed: int, run_faults: Callable[[], None],
) -> None:
    proxies: list[Address] = [proxy.address for proxy in cluster.proxies]
    cloned_devices = [item for item in devices if item.kind == DeviceKind.PYTHON]
    async with asyncio.TaskGroup() as tasks:
        traffic = DeviceTraffic(record, tasks, cluster, seed)
        observers = start_tasks(
            tasks,
            run_capture(record, proxies, replayer.add_datagram), replayer.send_replays(),
            traffic.run_core_listener(),
            *(traffic.run_gateway_connection(gateway.address) for gateway in cluster.gateways),
        )
        await asyncio.sleep(CORE_CONNECT_DELAY_S)
        device_tasks = [
            *(tasks.create_task(traffic.run_device(device)) for device in devices),
            *(
                tasks.create_task(traffic.run_device(device, is_clone=True))
                for device in cloned_devices[:CLONED_DEVICE_COUNT]
            ),
        ]
        deadline = time.monotonic() + REGISTRATION_TIMEOUT_S
        while missing := set(record.phones) - {item.phone for item in record.deliveries}:
            assert time.monotonic() < deadline, f"{missing} have not registered: {record.refusals}"
            await asyncio.sleep(0.1)
        await asyncio.sleep(MAX_DELAY_S)
        traffic.is_restarting.set()
        sender_task = tasks.create_task(traffic.send_requests())
        await asyncio.gather(
            asyncio.to_thread(run_faults),
            asyncio.to_thread(_revoke_devices, cluster, devices, record, seed),
        )
        await asyncio.sleep(FINAL_PHASE_S)
        sender_task.cancel()
        traffic.is_stopping.set()
        await asyncio.wait(device_tasks)
        await asyncio.sleep(1)
        for task in observers:
            task.cancel()


def _revoke_devices(
    cluster: Cluster, devices: Sequence[Device], record: ClientRecord, seed: int
) -> None:
    """Revoke one device of each kind, at even intervals in the fault phase's second half."""
    generator, start_time = random.Random(seed), time.monotonic()
    groups = [list(group) for _, group in itertools.groupby(devices, lambda item: item.kind)]
    for index, group in enumerate(generator.sample(groups, len(groups))):
        due_time = start_time + FAULT_PHASE_S * (1 + index / len(groups)) / 2
        time.sleep(max(0, due_time - time.monotonic()))
        identity, first_time = generator.choice(group).identity, time.monotonic()
        record.revocations[identity] = first_time, math.inf
        command = "flow", "revoke", identity
        while cluster.run_admin_command(*command, expected_status=None).returncode != 0:
            time.sleep(1)
        record.revocations[identity] = first_time, time.monotonic()
