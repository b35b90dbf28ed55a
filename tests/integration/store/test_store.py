"""Flow records on the running cluster, while stores fail, lose their disks and are replaced."""

import contextlib
import os
import shutil
import time
from pathlib import Path

import pytest

from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.takeover import count_handshakes, find_serving_proxy
from harness.waiting import wait_until

WRITE_QUORUM_TIMEOUT_S = 10


class Phones:
    """Scripted phones, each with its own agent, and the core that they talk to."""

    def __init__(self, cluster, ports, resources):
        self._cluster = cluster
        self._ports = ports
        self._resources = resources
        self._core = resources.enter_context(
            SipSocket(cluster.core_address, Peer(cluster.gateways[0].address))
        )
        self._registrations = []

    def add_phones(self, count):
        agents = [self._cluster.start_agent(wait=False) for _ in range(count)]
        for agent in agents:
            self.register_agent(agent)
        return agents

    def register_agent(self, agent):
        agent.wait_until_ready()
        phone = SipSocket(self._ports.allocate_address(), Peer(agent.address))
        self._resources.enter_context(phone)
        self._registrations.append((phone, register_phone(phone, self._core)))

    def exchange_messages(self):
        for phone, binding in self._registrations:
            complete_transaction(phone, self._core, phone.make_request())
            complete_transaction(self._core, phone, binding.make_request(self._core))

    def check_flows_load_from_stores(self):
        handshake_count = count_handshakes(self._cluster)
        restart_together(self._cluster.proxies)
        self.exchange_messages()
        assert count_handshakes(self._cluster) == handshake_count


@pytest.fixture
def phones(cluster, ports):
    with contextlib.ExitStack() as resources:
        yield Phones(cluster, ports, resources)


def restart_together(nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.restart(wait=False)
    for node in nodes:
        node.wait_until_ready()


def replace_disk(node, snapshot_directory=None):
    node.kill()
    shutil.rmtree(node.data_directory)
    if snapshot_directory:
        shutil.copytree(snapshot_directory, node.data_directory)


def take_disk_snapshot(node, snapshot_directory):
    node.kill()
    shutil.copytree(node.data_directory, snapshot_directory)
    node.restart()
    return snapshot_directory


def count_records(store):
    return store.get_metric("sigedge_store_records")


def wait_for_records(stores, expected_count):
    wait_until(
        lambda: sum(map(count_records, stores)) == expected_count,
        f"{stores} have {expected_count} records in total",
    )


def start_refused_agent(cluster):
    agent = cluster.start_agent(wait=False)
    wait_until(
        lambda: cluster.sum_metric("proxy", "sigedge_handshake_refusals_total", reason="store")
        and agent.get_metric("sigedge_agent_handshakes_total", result="refused"),
        f"{agent} has received a retry hint",
    )
    assert not agent.is_ready()
    return agent


def restart_on_small_disk(store, is_full=False):
    """Restart `store` on a private, empty tmpfs, and return the path of that file system."""
    fill_command = 'fallocate --length 8M "$0/filler"' if is_full else "true"
    store.command = [
        "unshare", "--map-root-user", "--mount", "sh", "-c",
        f'mount -t tmpfs -o size=8m tmpfs "$0" && {fill_command} && exec "$@"',
        str(store.data_directory), *store.command,
    ]
    store.restart(wait=not is_full)
    return Path(f"/proc/{store.pid}/root{store.data_directory}")


def fill_disk(directory):
    with pytest.raises(OSError, match="No space left"):
        (directory / "filler").write_bytes(bytes(8 << 20))


def test_one_store_down_changes_nothing_and_two_refuse_only_handshakes(cluster, phones):
    cluster.stores[0].kill()
    agents = phones.add_phones(2)
    phones.check_flows_load_from_stores()

    serving_proxy = find_serving_proxy(cluster, agents[0])
    cluster.stores[1].pause()
    late_agent = start_refused_agent(cluster)
    phones.exchange_messages()
    serving_proxy.kill()
    phones.exchange_messages()

    cluster.stores[1].resume()
    phones.register_agent(late_agent)
    assert cluster.sum_metric("agent", "sigedge_agent_handshakes_total", result="established") == 3


def test_only_a_starting_proxy_waits_for_a_write_quorum_to_be_ready(cluster):
    starting_proxy, running_proxy, _ = cluster.proxies
    for store in cluster.stores[1:]:
        store.kill()
    started_at = time.monotonic()
    starting_proxy.restart()
    assert time.monotonic() - started_at >= WRITE_QUORUM_TIMEOUT_S
    wait_until(lambda: "no write quorum" in starting_proxy.read_log(), "the cause is logged")
    assert running_proxy.is_ready()


def test_rolled_back_or_wiped_store_is_ready_only_after_catching_up(cluster, phones, tmp_path):
    store, *peers = cluster.stores
    phones.add_phones(1)
    old_disk = take_disk_snapshot(store, tmp_path / "snapshot")
    phones.add_phones(3)

    for snapshot_directory in [old_disk, None]:
        replace_disk(store, snapshot_directory)
        for peer in peers:
            peer.pause()
        store.restart(wait=False)
        # This exceeds the 3 s after which a silent peer counts as unreachable.
        with pytest.raises(TimeoutError):
            store.wait_until_ready(timeout_s=4)
        for peer in peers:
            peer.resume()
        store.wait_until_ready()
        assert count_records(store) == count_records(peers[0]) >= 4
        assert store.get_metric("sigedge_store_writes_total") == 0

    for peer in peers:
        peer.kill()
    phones.check_flows_load_from_stores()


def test_flows_survive_restart_of_every_process_also_without_one_store(cluster, phones):
    phones.add_phones(2)
    handshake_count = count_handshakes(cluster)
    nodes = [node for node in cluster.nodes.values() if node.role != "agent"]
    restart_together(nodes)
    phones.exchange_messages()

    cluster.stores[0].kill()
    restart_together([node for node in nodes if node is not cluster.stores[0]])
    phones.exchange_messages()
    assert count_handshakes(cluster) == handshake_count


def test_handshakes_takeovers_and_store_recovery_work_without_etcd(cluster, phones):
    cluster.nodes["control:0"].kill()
    [agent] = phones.add_phones(1)
    find_serving_proxy(cluster, agent).kill()
    phones.exchange_messages()

    replace_disk(cluster.stores[0])
    restart_together(cluster.stores)
    phones.add_phones(1)
    phones.exchange_messages()
    assert agent.get_metric("sigedge_agent_handshakes_total", result="established") == 1


def test_corrupt_file_is_quarantined_and_its_records_are_copied_again(cluster, phones):
    store, *peers = cluster.stores
    phones.add_phones(4)
    wait_for_records([store], 4)
    store.restart()  # This moves the records from the log to a table file, the newest one.
    with max(store.data_directory.glob("records/*.sst")).open("r+b") as table_file:
        table_file.write(b"corrupt")

    wait_until(lambda: store.get_metric("sigedge_store_quarantines_total"), "a scrub has failed")
    store.wait_until_ready()
    assert count_records(store) == 4
    assert list(store.data_directory.glob("quarantine/*.sst"))

    store.kill()
    [manifest_path] = store.data_directory.glob("records/MANIFEST-*")
    os.truncate(manifest_path, 10)
    store.restart()
    for peer in peers:
        peer.kill()
    phones.check_flows_load_from_stores()


def test_full_disks_refuse_handshakes_and_serve_reads_until_freed(cluster, phones):
    disks = [restart_on_small_disk(store) for store in cluster.stores[:2]]
    fill_disk(disks[0])
    phones.add_phones(2)
    wait_until(
        lambda: cluster.stores[0].get_metric("sigedge_store_writable") == 0,
        "a write has failed on store:0",
    )

    fill_disk(disks[1])
    cluster.stores[2].kill()
    phones.check_flows_load_from_stores()
    late_agent = start_refused_agent(cluster)

    for disk in disks:
        (disk / "filler").unlink()
    phones.register_agent(late_agent)
    wait_until(lambda: count_records(cluster.stores[0]) >= 3, "store:0 has been repaired")


def test_store_recovers_from_a_start_and_a_write_that_failed_on_a_full_disk(cluster, phones):
    store = cluster.stores[1]
    disk = restart_on_small_disk(store, is_full=True)
    wait_until(lambda: "waiting for free disk space" in store.read_log(), "the start has failed")
    (disk / "filler").unlink()
    store.wait_until_ready()

    fill_disk(disk)
    # Unlike records, partition maps are written without regard to the free space.
    cluster.run_admin_command("add", "store:3")
    wait_until(lambda: "commit failed" in store.read_log(), "a commit has failed")

    (disk / "filler").unlink()
    cluster.stores[2].kill()
    phones.add_phones(1)
    assert store.get_metric("sigedge_store_quarantines_total") == 0


def test_stores_are_added_drained_and_replaced_without_a_handshake(cluster, phones):
    phones.add_phones(4)
    for name in ["store:3", "store:4", "store:5"]:
        assert "Partition moves remaining: 0" in cluster.run_admin_command("add", name).stdout
    cluster.load_nodes()
    wait_for_records(cluster.stores, 3 * 4)

    cluster.run_admin_command("drain", "store:0")
    cluster.stores[0].wait_for_exit()
    cluster.run_admin_command("drain", "store:1")
    cluster.stores[2].kill()
    cluster.stores[3].restart()
    cluster.run_admin_command("drain", "store:2", "--lost")
    assert [count_records(store) for store in cluster.stores[3:]] == [4, 4, 4]
    phones.check_flows_load_from_stores()
    phones.add_phones(1)

    result = cluster.run_admin_command("drain", "store:3", expected_status=1)
    assert "active store count is 2, expected at least 3" in result.stderr


def test_stores_restore_the_partition_map_to_an_old_etcd(cluster, phones, tmp_path):
    etcd = cluster.nodes["control:0"]
    phones.add_phones(2)
    old_disk = take_disk_snapshot(etcd, tmp_path / "snapshot")
    cluster.run_admin_command("add", "store:3")
    cluster.load_nodes()

    replace_disk(etcd, old_disk)
    shutil.rmtree(old_disk)
    restart_together([node for node in cluster.nodes.values() if node.role != "agent"])
    cluster.wait_until_healthy()
    cluster.run_admin_command("drain", "store:0")
    assert count_records(cluster.stores[3]) == 2
    phones.check_flows_load_from_stores()


@pytest.mark.slow
def test_phones_recover_by_themselves_after_all_disks_are_lost(cluster, phones):
    [agent] = phones.add_phones(1)
    for store in cluster.stores:
        replace_disk(store)
    restart_together(cluster.stores)
    phones.exchange_messages()

    restart_together(cluster.proxies)
    wait_until(
        lambda: agent.get_metric("sigedge_agent_handshakes_total", result="established") == 2,
        f"{agent} has replaced its flow after 60 to 90 s of silence",
        timeout_s=150,
        interval_s=1,
    )
    assert cluster.sum_metric("store", "sigedge_store_reads_total", result="absent") >= 2
    phones.exchange_messages()
