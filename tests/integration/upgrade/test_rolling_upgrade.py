"""Upgrades a cluster of an earlier release node by node, under load. Run scripts/test-upgrade."""

import asyncio
import collections
import signal
import time
from pathlib import Path

import pytest

import sigedge
from harness.processes import SIGEDGE
from harness.releases import (
    OLDEST_PHONE_TREE, PHONE_EXECUTABLES, RELEASED_SIGEDGE, RELEASED_TREE, UPGRADE_ORDERS,
    require_release,
)
from harness.takeover import count_handshakes, find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until
from promise_audit.checks import MAX_SEND_LAG_S
from promise_audit.record import MAX_DELAY_S, Record
from promise_audit.recorder import LIBRARY_IDENTITY, start_traffic

AGENT_COUNT = 24
REVOKED_IDENTITY = "sip:stolen@audit.test"

pytestmark = [pytest.mark.slow, require_release()]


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


@pytest.mark.parametrize("order", [*UPGRADE_ORDERS, "store-proxy-gateway"])
@pytest.mark.usefixtures("disable_garbage_collection")
def test_upgrade_loses_no_message_and_needs_no_handshake(start_cluster, order):
    assert {RELEASED_TREE, OLDEST_PHONE_TREE} & set(Path(sigedge.__file__).parents)
    cluster = start_cluster(
        executable=RELEASED_SIGEDGE,
        gateways=2, proxy_workers=2, gateway_workers=2, core_transport="tcp",
    )
    agent_addresses = {}
    for index in range(AGENT_COUNT):
        cluster.executable = PHONE_EXECUTABLES[index % len(PHONE_EXECUTABLES)]
        identity = f"sip:phone{index}@audit.test"
        agent_addresses[identity] = cluster.start_agent(identity).address
    record = asyncio.run(record_upgrade(cluster, agent_addresses, order.split("-")))

    assert record.max_send_lag_s <= MAX_SEND_LAG_S, "invalid run: the recorder lacked CPU time"
    send_times = {message.message_id: message.time for message in record.sent_messages}
    delivery_counts = collections.Counter(entry.message_id for entry in record.deliveries)
    assert {key: delivery_counts[key] for key in send_times if delivery_counts[key] != 1} == {}
    max_delay_s = max(entry.time - send_times[entry.message_id] for entry in record.deliveries)
    print(f"{len(send_times)} messages were delivered once, within {max_delay_s:.3f} s")
    assert max_delay_s < MAX_DELAY_S
    assert count_handshakes(cluster) == AGENT_COUNT
    for store in cluster.stores:
        assert store.get_metric("sigedge_store_records") == len(record.phones)


def check_restarts_from_saved_files(start_cluster, agent_executable, node_executables):
    # Without etcd and periodic keepalives, the nodes have nothing but their files.
    cluster = start_cluster(
        executable=RELEASED_SIGEDGE, proxy_workers=2, keepalive_interval_s=3600
    )
    cluster.run_admin_command("flow", "revoke", REVOKED_IDENTITY)
    cluster.executable = agent_executable
    agent = cluster.start_agent()
    servers = cluster.stores + cluster.gateways + cluster.proxies
    with RegisteredPhone(cluster, agent) as phone:
        cluster.nodes["control:0"].kill()
        for executable in node_executables:
            find_serving_proxy(cluster, agent)
            for proxy in cluster.proxies:
                proxy.wait_for_worker_metrics()  # Hints are written at the same interval.
            for node in servers:
                node.pause()  # No node reacts to the exit of another.
            for node in servers:
                node.kill()
            for node in servers:
                node.command[0] = str(executable)
                node.restart(wait=False)
            for node in servers:
                node.wait_until_ready()

            request = phone.binding.make_request(phone.core)
            phone.core.send_message(request)
            phone.socket.receive_message(like=request, timeout_s=MAX_DELAY_S)
            phone.exchange_messages()
            assert count_handshakes(cluster) == 1

            revoked_agent = cluster.start_agent(REVOKED_IDENTITY, wait=False)
            wait_until(lambda: "revoked" in revoked_agent.read_log(), "the handshake is denied")
            assert not revoked_agent.is_ready()
            revoked_agent.kill()


def test_saved_state_and_hints_work_after_upgrade(start_cluster):
    check_restarts_from_saved_files(start_cluster, RELEASED_SIGEDGE, [SIGEDGE])


@pytest.mark.parametrize("agent_executable", [RELEASED_SIGEDGE, SIGEDGE], ids=["released", "new"])
def test_saved_state_and_hints_work_after_rollback(start_cluster, agent_executable):
    check_restarts_from_saved_files(start_cluster, agent_executable, [SIGEDGE, RELEASED_SIGEDGE])
