"""What a node or host must remember, or learn again, when it restarts."""

import contextlib
import json
import shutil
import signal

import pytest

from harness.cluster import Cluster, back_up_plan
from harness.node import reload_node
from harness.processes import run_sigedge
from harness.waiting import wait_until


def test_node_does_not_start_with_a_key_ring_from_a_backup(start_cluster):
    cluster = start_cluster(proxies=1)
    path = cluster.credential_directory / "cluster-keys.toml"
    nodes = cluster.proxies + cluster.gateways
    backups = []
    for command in (["add"], ["activate", 2], ["remove", 1]):
        backups.append(path.read_text())
        run_sigedge("key", *command, "--file", path)
    for node in nodes:
        node.send_signal(signal.SIGHUP)
        wait_until(lambda: node.get_metric("sigedge_active_key_id") == 2, f"{node} has reloaded")
        node.kill()

    for backup, command, expected_error in [
        (backups[0], ["activate", 1], "all keys are older than the active key 2"),
        (backups[2], ["activate", 2], "key 1 has been retired or removed"),
    ]:
        path.write_text(backup)
        run_sigedge("key", *command, "--file", path)
        for node in nodes:
            flags = ("--config", node.config_path)
            result = run_sigedge(node.role, *flags, expected_status=1, timeout_s=30)
            assert expected_error in result.stderr

    for history_path in cluster.directory.glob("data/state/*/key-fingerprints.toml"):
        history_path.unlink()
    for node in nodes:
        node.restart(wait=False)
    cluster.wait_until_healthy()


def test_node_refuses_the_state_directory_of_another_cluster(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    cluster.supervisor.stop()
    flags = ("--core", cluster.core_address, "--hosts", "a=127.0.0.1", "--base-port", 0)
    run_sigedge("cluster", "plan", "--dir", tmp_path, *flags)
    shutil.copytree(cluster.directory / "data/state", tmp_path / "data/state")
    for role in ("proxy", "gateway", "store"):
        flags = ("--config", tmp_path / f"config/{role}-0.toml")
        result = run_sigedge(role, *flags, expected_status=1, timeout_s=30)
        assert "state_directory belongs to another cluster" in result.stderr


def test_store_without_its_state_waits_for_exclusions(start_cluster):
    cluster = start_cluster(proxies=1)
    stores = cluster.stores
    for node in (cluster.nodes["control:0"], *stores):
        node.kill()
    for stem in ("store-0", "store-1"):
        shutil.rmtree(cluster.directory / "data/state" / stem)

    def has_cluster_time(store):
        with contextlib.suppress(OSError):
            return store.get_metric("sigedge_store_time_confirmed") == 1

    # At their second start, the stores have saved each other's records.
    for _ in range(2):
        for store in stores[:2]:
            store.restart(wait=False)
        wait_until(lambda: all(map(has_cluster_time, stores[:2])), "the stores run", 120)
        for store in stores[:2]:
            assert "waiting for exclusions" in store.fetch_page("/ready")[1]
    stores[2].restart()
    for store in stores:
        store.wait_until_ready()


def test_stores_of_two_lost_zones_are_replaced_in_the_third(start_cluster):
    cluster = start_cluster(proxies=1, spare_stores=4)
    for store in cluster.stores[1:]:
        store.kill()
    # No move finishes until both stores are declared lost.
    for command in (["add", "store:3"], ["add", "store:6"], ["drain", "store:1", "--lost"]):
        arguments = (*command, "--timeout-s", 1)
        wait_until(
            lambda: "moves" in cluster.run_admin_command(*arguments, expected_status=None).stdout,
            f"{command} has changed the map",
        )
    cluster.run_admin_command("drain", "store:2", "--lost", "--timeout-s", 40)
    cluster.start_agent()


def plan_two_hosts(tmp_path, ports):
    """Return the plan, and a function that runs host "a", which has etcd, or "b"."""
    plan = tmp_path / "edge"
    run_sigedge(
        "cluster", "plan", "--dir", plan, "--core", ports.allocate_address(),
        "--hosts", "a=127.0.0.1/control+store+gateway+proxy:0,b=127.0.0.2/proxy:1+proxy:2",
        "--etcd-members", 1, "--gateways", 1, "--base-port", ports.allocate_base_port(),
        "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
    )
    for name in "ab":
        run_sigedge("cluster", "export", "--dir", plan, "--host", name, "--out", tmp_path / name)

    @contextlib.contextmanager
    def run_host(name):
        with contextlib.closing(Cluster(tmp_path / name, ports, host=name)) as host:
            host.wait_until_started()
            yield host

    return plan, run_host


def test_host_starts_a_drained_node_only_after_add(tmp_path, ports):
    plan, run_host = plan_two_hosts(tmp_path, ports)
    with run_host("a"):
        with run_host("b"):
            run_sigedge("drain", "proxy:2", "--dir", plan)
        with run_host("b") as host:
            assert list(host.nodes) == ["proxy:1"]
            host.run_admin_command("add", "proxy:2")
        with run_host("b") as host:
            assert list(host.nodes) == ["proxy:1", "proxy:2"]
    shutil.rmtree(tmp_path / "a/data")


def test_host_restarts_after_its_etcd_member_was_drained(start_cluster, tmp_path, ports):
    cluster = start_cluster(proxies=1, etcd_members=3)
    run_sigedge("drain", "control:2", "--dir", back_up_plan(cluster, tmp_path / "administrator"))
    cluster.nodes["control:2"].wait_for_exit()
    cluster.supervisor.stop()
    assert not json.loads((cluster.directory / "plan.json").read_text())["nodes"][2]["is_spare"]
    with contextlib.closing(Cluster(cluster.directory, ports, host="localhost")) as restarted:
        restarted.supervisor.wait_for_log("is ready. Press", timeout_s=150)
        restarted.start_agent()


def test_host_does_not_start_a_node_that_was_drained_while_stopped(cluster, tmp_path, ports):
    cluster.proxies[2].kill()
    administrator = back_up_plan(cluster, tmp_path / "administrator")
    run_sigedge("drain", "proxy:2", "--lost", "--dir", administrator)
    cluster.supervisor.stop()
    with contextlib.closing(Cluster(cluster.directory, ports, host="localhost")) as restarted:
        restarted.wait_until_started()
        assert "proxy:2" not in restarted.nodes
        wait_until(lambda: not cluster.proxies[2].is_ready(), "proxy:2 does not serve")
        restarted.run_admin_command("add", "proxy:2")
    with contextlib.closing(Cluster(cluster.directory, ports, host="localhost")) as restarted:
        restarted.wait_until_started()
        assert restarted.nodes["proxy:2"].is_ready()


def test_host_stops_a_drained_node_once_etcd_answers(tmp_path, ports):
    plan, run_host = plan_two_hosts(tmp_path, ports)
    with run_host("a") as etcd_host:
        with run_host("b"):
            pass
        run_sigedge("drain", "proxy:2", "--stopped", "--dir", plan)
        etcd_host.nodes["control:0"].kill()
        with run_host("b") as host:
            assert host.nodes["proxy:2"].is_ready()
            etcd_host.nodes["control:0"].restart()
            host.nodes["proxy:2"].wait_for_exit()
            assert host.nodes["proxy:1"].is_ready()
    shutil.rmtree(tmp_path / "a/data")


@pytest.mark.parametrize("removal", ["remove", "retire"])
def test_node_starts_after_a_key_rotation_was_undone_while_it_was_stopped(start_cluster, removal):
    cluster = start_cluster(proxies=2)
    running_proxy, stopped_proxy = cluster.proxies

    def change_key_ring(commands, nodes, active_key_id):
        for command in commands:
            run_sigedge("key", *command, "--file", path)
        for node in nodes:
            node.send_signal(signal.SIGHUP)
            wait_until(
                lambda: node.get_metric("sigedge_active_key_id") == active_key_id,
                f"{node} has activated key {active_key_id}",
            )

    path = cluster.credential_directory / "cluster-keys.toml"
    change_key_ring([["add"], ["activate", 2]], cluster.proxies, active_key_id=2)
    stopped_proxy.kill()
    change_key_ring([["activate", 1]], [running_proxy], active_key_id=1)
    change_key_ring([[removal, 2]], [running_proxy], active_key_id=1)
    stopped_proxy.restart()


def reload_after(cluster, *command):
    """Run a `key` command, and return whether the proxy and the gateway accept its ring."""
    run_sigedge("key", *command, "--file", cluster.credential_directory / "cluster-keys.toml")
    results = set()
    for node in cluster.proxies + cluster.gateways:
        results.add(reload_node(node))
    (result,) = results
    return result


@pytest.mark.parametrize("is_removed", [True, False])
def test_rotation_continues_from_a_restored_key_ring(start_cluster, is_removed):
    cluster = start_cluster(proxies=1)
    path = cluster.credential_directory / "cluster-keys.toml"
    first_ring = path.read_text()
    assert reload_after(cluster, "add") == 1
    second_ring = path.read_text()
    if is_removed:
        assert reload_after(cluster, "remove", 2) == 1
    path.write_text(first_ring)
    for command in (["activate", 1], ["add"], ["activate", 2]):
        assert reload_after(cluster, *command) == 1
    for node in cluster.proxies + cluster.gateways:
        node.restart()
        assert node.get_metric("sigedge_active_key_id") == 2
    path.write_text(second_ring)
    assert reload_after(cluster, "activate", 2) == 0


@pytest.mark.parametrize("is_removed", [True, False])
def test_two_backups_in_turn_do_not_restore_a_removed_key(start_cluster, is_removed):
    cluster = start_cluster(proxies=1)
    path = cluster.credential_directory / "cluster-keys.toml"
    backups = []
    for command in (["add"], ["remove", 2] if is_removed else ["activate", 1]):
        backups.append(path.read_text())
        assert reload_after(cluster, *command) == 1
    for backup, expected_result in zip(backups, (1, 0 if is_removed else 1)):
        path.write_text(backup)
        assert reload_after(cluster, "activate", 1) == expected_result


def test_two_backups_do_not_restore_a_key_that_a_node_never_held(start_cluster):
    cluster = start_cluster(proxies=1)
    path = cluster.credential_directory / "cluster-keys.toml"
    first_ring = path.read_text()
    run_sigedge("key", "add", "--file", path)
    second_ring = path.read_text()
    assert reload_after(cluster, "remove", 2) == 1
    path.write_text(first_ring)
    assert reload_after(cluster, "activate", 1) == 1
    path.write_text(second_ring)
    if reload_after(cluster, "activate", 1) == 1:
        pytest.fail("the nodes have loaded the removed key 2")


def test_backup_does_not_restore_the_newest_key_after_its_removal(start_cluster):
    cluster = start_cluster(proxies=1)
    path = cluster.credential_directory / "cluster-keys.toml"
    nodes = cluster.proxies + cluster.gateways
    run_sigedge("key", "add", "--file", path)
    backup = path.read_text()
    run_sigedge("key", "remove", 2, "--file", path)
    for node in nodes:
        node.send_signal(signal.SIGHUP)
        wait_until(lambda: node.get_metric("sigedge_reloads_total") == 1, f"{node} has reloaded")
    path.write_text(backup)
    run_sigedge("key", "activate", 2, "--file", path)
    for node in nodes:
        result = run_sigedge(node.role, "--config", node.config_path, "--check", expected_status=1)
        assert "key 2 has been retired or removed" in result.stderr


def test_store_with_outdated_state_refuses_an_excluded_proxy(start_cluster):
    def is_accepted_by_a_store():
        return cluster.proxies[1].get_metric("sigedge_unreachable_stores") < len(cluster.stores)

    cluster = start_cluster(proxies=2)
    store, *peers = cluster.stores
    store.kill()
    cluster.run_admin_command("exclude", "proxy:1", "--timeout-s", 60)
    for node in (cluster.nodes["control:0"], *peers):
        node.kill()
    wait_until(lambda: not is_accepted_by_a_store(), "proxy:1 reaches no store")
    store.restart(wait=False)
    with contextlib.suppress(TimeoutError):
        wait_until(is_accepted_by_a_store, f"proxy:1 reaches {store}", timeout_s=20)
    assert not is_accepted_by_a_store()
    peers[0].restart()
    wait_until(
        lambda: cluster.proxies[0].get_metric("sigedge_unreachable_stores") == 1,
        "proxy:0 reaches both running stores",
    )
    assert not is_accepted_by_a_store()
