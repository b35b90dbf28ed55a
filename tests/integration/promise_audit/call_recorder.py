"""Runs calls through the shipped Kamailio configuration while nodes fail."""

import asyncio
import contextlib
import os
import signal
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence

from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.node import Node
from harness.ports import Address, PortAllocator
from harness.takeover import count_handshakes
from promise_audit.call_record import CallRecord
from promise_audit.call_traffic import CallTraffic, connect_to_agent, run_agent_phone
from promise_audit.core_process import CoreProcess
from promise_audit.fault_injector import FaultInjector, Target
from promise_audit.record import Effect

PHONE_COUNT = 40
CARRIER_SET = 5
# Exceeds the 7 s after which a core node gets new calls again.
FAULT_GAP_S = 10

FaultAndDuration = tuple[contextlib.AbstractContextManager[object], float]


def record_calls(start_cluster: Callable[..., Cluster], ports: PortAllocator) -> CallRecord:
    """Also writes the record to record.json in the cluster's directory."""
    # After an outage, 100 runnable threads of nodes would leave the recorder a fraction of a core.
    recorder_cpu, *node_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, node_cpus)
    carrier_address, *core_addresses = (ports.allocate_address() for _ in range(4))
    cluster = start_cluster(
        proxies=6, gateways=3, etcd_members=3, gateway_workers=2,
        core=",".join(map(str, core_addresses)),
    )
    record = CallRecord()
    with contextlib.ExitStack() as cleanup:
        cores = []
        for index, address in enumerate(core_addresses):
            cores.append(CoreProcess(cluster.directory, index, address))
            cleanup.callback(cores[-1].kill)
            cores[-1].wait_until_ready()
            cores[-1].node.add_destinations({CARRIER_SET: carrier_address})
        uris = [f"sip:phone{index}@{DOMAIN}" for index in range(PHONE_COUNT)]
        agent_addresses = {uri: cluster.start_agent(uri).address for uri in uris}

        def run_faults() -> None:
            os.sched_setaffinity(0, node_cpus)  # Of this thread, and the nodes that it restarts.
            _run_faults(cluster, cores, record)

        os.sched_setaffinity(0, [recorder_cpu])
        asyncio.run(
            _record_events(record, agent_addresses, carrier_address, core_addresses[0], run_faults)
        )
    record.extra_handshake_count = count_handshakes(cluster) - PHONE_COUNT
    record.write_json(cluster.directory / "record.json")
    return record


async def _record_events(
    record: CallRecord,
    agent_addresses: dict[str, Address],
    carrier_address: Address,
    core_address: Address,
    run_faults: Callable[[], None],
) -> None:
    async with asyncio.TaskGroup() as receivers:
        async with asyncio.TaskGroup() as calls:
            traffic = CallTraffic(record, calls)
            coroutines = [traffic.run_carrier(carrier_address, lambda: core_address)]
            for index, (uri, address) in enumerate(agent_addresses.items()):
                phone = traffic.add_phone(uri, ("udp", "tcp")[index % 2])
                phone_socket = connect_to_agent(address, phone.transport)
                coroutines.append(run_agent_phone(phone, phone_socket))
            receiver_tasks = [receivers.create_task(coroutine) for coroutine in coroutines]
            await asyncio.sleep(FAULT_GAP_S)  # Gateways and core nodes probe each other.
            await traffic.register_phones()
            caller_task = calls.create_task(traffic.place_calls(list(traffic.phones.values())))
            await asyncio.to_thread(run_faults)
            caller_task.cancel()
        for task in receiver_tasks:
            task.cancel()


def _run_faults(cluster: Cluster, cores: Sequence[CoreProcess], record: CallRecord) -> None:
    nodes: dict[str, Target] = {**cluster.nodes, **{core.name: core for core in cores}}
    injector = FaultInjector(nodes, record)
    time.sleep(2 * FAULT_GAP_S)
    for fault, duration_s in _generate_faults(injector, cluster, cores):
        with fault:
            time.sleep(duration_s)
        time.sleep(FAULT_GAP_S)
    injector.record_exits(list(nodes))


def _generate_faults(
    injector: FaultInjector, cluster: Cluster, cores: Sequence[CoreProcess]
) -> Iterator[FaultAndDuration]:
    yield injector.kill_nodes(["proxy:0"]), 3
    yield injector.pause_nodes(["proxy:1"]), 5

    yield _drain_gateway(injector, cluster.gateways[0]), 0
    yield injector.kill_nodes(["gateway:1"]), 5
    for name, duration_s in (("gateway:2", 1), ("gateway:0", 4), ("gateway:1", 12)):
        yield injector.pause_nodes([name], Effect.SILENT_GATEWAY), duration_s
    trunk_table = tomllib.loads(cluster.gateways[2].config_path.read_text())["trunk"]
    trunk_port = Address.parse(trunk_table["listen_address"]).port
    matches = _match_ports([trunk_port, trunk_port + 1])
    yield injector.isolate_nodes(["gateway:2"], matches, Effect.SILENT_GATEWAY), 8

    yield _refuse_requests(injector, cores[0]), 5
    yield injector.kill_nodes(["core:1"], Effect.CORE_FAILURE), 8
    yield injector.pause_nodes(["core:2"], Effect.CORE_FAILURE), 8
    zone = ["core:0", "gateway:0", "proxy:0", "proxy:3", "store:0", "control:0"]
    yield injector.kill_nodes(zone, Effect.CORE_FAILURE), 8

    names = [proxy.name for proxy in cluster.proxies]
    matches = _match_ports([proxy.address.port for proxy in cluster.proxies])
    for duration_s in (3, 20):
        yield injector.isolate_nodes(names, matches, Effect.NO_ROUTE), duration_s


def _match_ports(ports: Sequence[int]) -> list[str]:
    port_set = ",".join(map(str, ports))
    return [f"th {field_name} {{{port_set}}}" for field_name in ("sport", "dport")]


@contextlib.contextmanager
def _drain_gateway(injector: FaultInjector, gateway: Node) -> Iterator[None]:
    with injector.record_fault("drain", [gateway.name]):
        gateway.send_signal(signal.SIGTERM)
        gateway.wait_for_exit(timeout_s=90)
        yield
        gateway.restart()


@contextlib.contextmanager
def _refuse_requests(injector: FaultInjector, core: CoreProcess) -> Iterator[None]:
    with injector.record_fault("maintain", [core.name], Effect.CORE_REFUSAL):
        core.node.run_rpc("cfg.set", "sigedge", "maintenance", 1)
        yield
        core.node.run_rpc("cfg.set", "sigedge", "maintenance", 0)
