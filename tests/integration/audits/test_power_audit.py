"""P1 across power losses: the stores die together, and their logs lose what was not synced."""

import asyncio
import contextlib
import os
import random

import pytest

from harness.preload import build_sync_prefix
from promise_audit.fault_schedule import get_data_directory
from promise_audit.store_files import contains_flow_id, read_store_files
from wire_client import handshake

ROUND_COUNT = 12
CONCURRENT_HANDSHAKE_COUNT = 16


def drop_unsynced_data(store, synced_path):
    """Return the number of dropped bytes."""
    sizes = dict(reversed(line.split(" ", 1)) for line in synced_path.read_text().splitlines())
    dropped_count = 0
    for path in get_data_directory(store).glob("records/*.log"):
        dropped_count += path.stat().st_size - int(sizes.get(str(path), 0))
        os.truncate(path, int(sizes.get(str(path), 0)))
    return dropped_count


async def request_flows_until_crash(cluster, crashing_stores, delay_s):
    """Return the IDs of the granted flows."""

    async def request_flows(address):
        while True:
            with contextlib.suppress(OSError):
                grant, _ = await handshake.request_flow(
                    context, address, cluster.service_name, os.urandom(16)
                )
                flow_ids.append(grant.flow_id.hex())
            await asyncio.sleep(0.01)

    flow_ids = []
    directory = cluster.credential_directory
    context = handshake.create_tls_context(
        directory / "phone.crt", directory / "phone.key", directory / "node-ca.crt"
    )
    tasks = [
        asyncio.create_task(request_flows(cluster.proxies[index % len(cluster.proxies)].address))
        for index in range(CONCURRENT_HANDSHAKE_COUNT)
    ]
    async with asyncio.timeout(60):
        while len(flow_ids) < CONCURRENT_HANDSHAKE_COUNT:
            await asyncio.sleep(0.01)
    await asyncio.sleep(delay_s)
    for store in crashing_stores:
        store.pause()
    for store in crashing_stores:
        store.kill()
    await asyncio.sleep(0.2)  # Grants of confirmed records are still under way.
    for task in tasks:
        task.cancel()
    return flow_ids


@pytest.mark.slow
def test_granted_records_are_synced_on_two_stores(start_cluster, tmp_path):
    cluster, generator = start_cluster(), random.Random(1)
    prefix = build_sync_prefix(tmp_path)
    for store in cluster.stores:
        store.command[:0] = prefix
        store.restart()
    flow_ids, dropped_count = [], 0
    for _ in range(ROUND_COUNT):
        # Without the third store, no confirmation is redundant.
        stores = generator.sample(cluster.stores, generator.choice([2, 3]))
        for store in set(cluster.stores) - set(stores):
            store.kill()
        flow_ids += asyncio.run(request_flows_until_crash(cluster, stores, generator.random()))
        for store in cluster.stores:
            dropped_count += drop_unsynced_data(store, tmp_path / "synced")
        contents = [read_store_files(get_data_directory(store)) for store in cluster.stores]
        assert [
            flow_id for flow_id in flow_ids
            if sum(contains_flow_id(content, flow_id) for content in contents) < 2
        ] == []
        for store in cluster.stores:
            store.restart(wait=False)
        for store in cluster.stores:
            store.wait_until_ready()
    print(f"{len(flow_ids)} flows were granted, and {dropped_count} unsynced bytes dropped")
    assert dropped_count > 0
    for store in cluster.stores:
        assert store.get_metric("sigedge_store_records") >= len(flow_ids)
