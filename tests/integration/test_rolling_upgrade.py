"""Upgrades a cluster of an earlier release node by node, under load. Run scripts/test-upgrade."""

import asyncio
import collections
import os
import signal
import time
from pathlib import Path

import pytest

import sigedge
from harness.processes import SIGEDGE
from harness.takeover import count_handshakes
from promise_audit.record import MAX_DELAY_S, Record
from promise_audit.recorder import LIBRARY_IDENTITY, start_traffic

RELEASED_TREE = Path(os.environ.get("SIGEDGE_RELEASED_TREE", ""))
AGENT_COUNT = 12

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif("SIGEDGE_RELEASED_TREE" not in os.environ, reason="needs an earlier build"),
]


def restart_in_turn(cluster, traffic, roles):
    for node in (node for role in roles for node in cluster.get_nodes(role)):
        # A core stops selecting a gateway whose probes get 503.
        traffic.avoided_gateway_port = node.address.port
        node.send_signal(signal.SIGTERM)
        node.wait_for_exit()
        node.command[0] = str(SIGEDGE)
        node.restart()
        cluster.wait_until_healthy()
        traffic.avoided_gateway_port = None
        time.sleep(2)  # Each mix of versions carries traffic.


def upgrade_cluster(cluster, traffic, roles):
    cluster.executable = SIGEDGE
    restart_in_turn(cluster, traffic, roles)
    cluster.run_admin_command("cluster", "upgrade")
    restart_in_turn(cluster, traffic, roles)


async def record_upgrade(cluster, agent_addresses, roles):
    record = Record(phones=[LIBRARY_IDENTITY, *agent_addresses])
    async with asyncio.TaskGroup() as tasks:
        proxies = [proxy.address for proxy in cluster.proxies]
        traffic, receiver_tasks = await start_traffic(
            cluster, proxies, agent_addresses, record, tasks
        )
        sender_task = tasks.create_task(traffic.send_requests())
        await asyncio.to_thread(upgrade_cluster, cluster, traffic, roles)
        sender_task.cancel()
        traffic.send_to_all_phones()
        await asyncio.sleep(MAX_DELAY_S)
        record.write_json(cluster.directory / "record.json")
        for task in receiver_tasks:
            task.cancel()
    return record


@pytest.mark.parametrize("order", ["store-proxy-gateway", "gateway-proxy-store"])
def test_upgrade_loses_no_message_and_needs_no_handshake(start_cluster, order):
    assert Path(sigedge.__file__).is_relative_to(RELEASED_TREE)
    cluster = start_cluster(
        executable=RELEASED_TREE / "build/release/bin/sigedge",
        gateways=2, proxy_workers=2, gateway_workers=2, core_transport="tcp",
    )
    identities = [f"sip:phone{index}@audit.test" for index in range(AGENT_COUNT)]
    agent_addresses = {identity: cluster.start_agent(identity).address for identity in identities}
    record = asyncio.run(record_upgrade(cluster, agent_addresses, order.split("-")))

    send_times = {message.message_id: message.time for message in record.sent_messages}
    delivery_counts = collections.Counter(entry.message_id for entry in record.deliveries)
    assert {key: delivery_counts[key] for key in send_times if delivery_counts[key] != 1} == {}
    max_delay_s = max(entry.time - send_times[entry.message_id] for entry in record.deliveries)
    print(f"{len(send_times)} messages were delivered once, within {max_delay_s:.3f} s")
    assert max_delay_s < MAX_DELAY_S
    assert count_handshakes(cluster) == AGENT_COUNT
    for store in cluster.stores:
        assert store.get_metric("sigedge_store_records") == len(record.phones)
