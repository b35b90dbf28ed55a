"""Runs traffic, capture, probes and faults together, and returns their record."""

import asyncio
import contextlib
import json
import os
from collections.abc import Callable, Coroutine, Sequence

import sigedge
from harness.cluster import Cluster
from harness.ports import Address
from promise_audit.capture import run_capture
from promise_audit.fault_schedule import PROXY_COUNT, FaultSchedule, get_data_directory
from promise_audit.probes import Prober
from promise_audit.record import MAX_DELAY_S, Record
from promise_audit.sip_traffic import SipTraffic

BUSY_AGENT_COUNT = 12
# About four have their routes on any two proxies of different zones.
IDLE_AGENT_COUNT = 64
LIBRARY_IDENTITY = "sip:library@audit.test"
REGISTRATION_TIMEOUT_S = 30
# Gateways retry every 200 ms. Until they reach the core they have failed, and may duplicate.
CORE_CONNECT_DELAY_S = 1


def record_run(start_cluster: Callable[..., Cluster]) -> Record:
    """Also writes the record to record.json in the cluster's directory."""
    cluster = start_cluster(
        proxies=PROXY_COUNT, spare_proxies=1, spare_stores=1, gateways=2, etcd_members=3,
        proxy_workers=2, gateway_workers=2, core_transport="tcp",
    )
    agent_count = BUSY_AGENT_COUNT + IDLE_AGENT_COUNT
    identities = [f"sip:phone{index}@audit.test" for index in range(agent_count)]
    agent_addresses = {identity: cluster.start_agent(identity).address for identity in identities}
    # Traffic decreases in this order.
    phones = [*identities[:2], LIBRARY_IDENTITY, *identities[2:]]
    record = Record(phones=phones, idle_phones=identities[BUSY_AGENT_COUNT:])
    asyncio.run(_record_events(cluster, agent_addresses, record))
    record.write_json(cluster.directory / "record.json")
    return record


async def _record_events(
    cluster: Cluster, agent_addresses: dict[str, Address], record: Record
) -> None:
    planned_nodes = json.loads((cluster.directory / "plan.json").read_text())["nodes"]
    proxies = [Address.parse(node["address"]) for node in planned_nodes if node["role"] == "proxy"]
    store_directories = [
        get_data_directory(cluster.stores[0]).with_name(node["name"].replace(":", "-"))
        for node in planned_nodes
        if node["role"] == "store"
    ]
    probe_config = _make_client_config(cluster, "sip:probe@audit.test", proxies)
    loop = asyncio.get_running_loop()

    with contextlib.closing(Prober(record, probe_config, store_directories)) as prober:
        async with asyncio.TaskGroup() as tasks:
            capture_task = tasks.create_task(run_capture(record, proxies))
            traffic, receiver_tasks = await start_traffic(
                cluster, proxies, agent_addresses, record, tasks
            )
            sender_tasks = start_tasks(
                tasks, traffic.send_requests(), prober.run_handshakes(tasks), prober.send_probes()
            )
            schedule = FaultSchedule(
                cluster, record, lambda: loop.call_soon_threadsafe(traffic.send_to_all_phones)
            )
            await asyncio.to_thread(schedule.run_faults)
            for task in sender_tasks:
                task.cancel()
            await asyncio.gather(
                prober.record_surviving_flows(cluster.proxies[0].address),
                asyncio.sleep(MAX_DELAY_S),
            )
            for task in [capture_task, *receiver_tasks]:
                task.cancel()


async def start_traffic(
    cluster: Cluster,
    proxies: Sequence[Address],
    agent_addresses: dict[str, Address],
    record: Record,
    tasks: asyncio.TaskGroup,
) -> tuple[SipTraffic, list[asyncio.Task[None]]]:
    """Start the core and the phones, and return their tasks once every phone has registered."""
    library_config = _make_client_config(cluster, LIBRARY_IDENTITY, proxies)
    traffic = SipTraffic(record, tasks, cluster.core_address)
    receiver_tasks = start_tasks(
        tasks,
        traffic.run_core_listener(),
        *(traffic.run_gateway_connection(gateway.address) for gateway in cluster.gateways),
    )
    await asyncio.sleep(CORE_CONNECT_DELAY_S)
    receiver_tasks += start_tasks(
        tasks,
        traffic.run_library_phone(LIBRARY_IDENTITY, library_config),
        *(traffic.run_agent_phone(*entry) for entry in agent_addresses.items()),
    )
    async with asyncio.timeout(REGISTRATION_TIMEOUT_S):
        while traffic.count_registered_phones() < len(record.phones):
            await asyncio.sleep(0.1)
    return traffic, receiver_tasks


def start_tasks(
    tasks: asyncio.TaskGroup, *coroutines: Coroutine[None, None, None]
) -> list[asyncio.Task[None]]:
    return [tasks.create_task(coroutine) for coroutine in coroutines]


def _make_client_config(
    cluster: Cluster, identity: str, proxies: Sequence[Address]
) -> sigedge.Config:
    certificate_path, key_path = cluster.issue_phone_credential(identity)
    return sigedge.Config(
        proxy_addresses=proxies,
        service_name=cluster.service_name,
        authority_path=cluster.credential_directory / "node-ca.crt",
        certificate_path=certificate_path,
        key_path=key_path,
        instance_id=os.urandom(16),
    )
