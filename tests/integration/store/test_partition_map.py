"""One version of the partition map has one content, whatever etcd and the stores have lost."""

import contextlib
import json
import shutil
import subprocess

import pytest

from harness.cluster import Cluster
from harness.processes import SIGEDGE, ChildProcess, run_sigedge
from harness.waiting import wait_until
from credentials.test_node_exclusion import remove_upgrade
from store.test_store import Phones, replace_disk, take_disk_snapshot
from credentials.test_theft_responses import read_map


@pytest.fixture
def open_phones(ports):
    with contextlib.ExitStack() as resources:
        yield lambda cluster: Phones(cluster, ports, resources)


def list_servers(cluster):
    return cluster.get_nodes("control") + cluster.stores + cluster.gateways + cluster.proxies


def kill_servers(cluster):
    for node in list_servers(cluster):
        node.kill()


def start_servers(cluster):
    for node in list_servers(cluster):
        if not node.is_running():
            node.restart(wait=node.role == "control")


def wait_for_map_version(node, metric_name, timeout_s):
    """Wait until the gauge `metric_name` of `node` is above 1."""

    def has_later_map():
        with contextlib.suppress(OSError):
            return node.get_metric(metric_name) > 1

    wait_until(has_later_map, f"{node} has a later map than the first", timeout_s)


def delete_store_lists(cluster):
    """Leave the files as they are if a store has signed the first map."""
    for path in cluster.directory.rglob("admin-records"):
        path.unlink()


@pytest.mark.parametrize("change", ["exclusion", "address", "pending_add"])
def test_init_recovers_the_map_after_the_plans_stores_have_changed(start_cluster, ports, change):
    cluster = start_cluster(proxies=1, stores=4)
    expected_map = read_map(cluster)
    etcd, store = cluster.nodes["control:0"], cluster.stores[0]
    etcd.kill()
    if change == "exclusion":
        cluster.nodes.pop(store.name).close()
        cluster.run_admin_command("exclude", store.name)
    kill_servers(cluster)
    cluster.supervisor.stop()
    if change == "address":
        address = ports.allocate_address()
        for path in (store.config_path, cluster.directory / "plan.json"):
            path.write_text(path.read_text().replace(f'"{store.address}"', f'"{address}"'))
    if change == "pending_add":
        delete_store_lists(cluster)
        cluster.run_admin_command("add", "store", "--no-wait")
    replace_disk(etcd)
    etcd.restart()

    command = [SIGEDGE, "cluster", "init", "--dir", cluster.directory]
    with ChildProcess(command, cluster.directory / "init.log") as init:
        with pytest.raises(subprocess.TimeoutExpired):
            init.wait(timeout=2)
    start_servers(cluster)
    cluster.run_admin_command("cluster", "init")
    assert read_map(cluster) == expected_map


def test_host_without_the_admin_key_waits_for_every_store(tmp_path, ports):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path / "edge", "--core", ports.allocate_address(),
        "--hosts", "a=127.0.0.1/control+proxy+gateway+store:0+store:1,b=127.0.0.2/store:2",
        "--etcd-members", 1, "--proxies", 1, "--gateways", 1,
        "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
        "--base-port", ports.allocate_base_port(),
    )
    with contextlib.ExitStack() as cleanup:

        def start_host(name):
            directory = tmp_path / name
            flags = ("--dir", tmp_path / "edge", "--host", name, "--out", directory)
            run_sigedge("cluster", "export", *flags)
            cleanup.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            return cleanup.enter_context(contextlib.closing(Cluster(directory, ports, host=name)))

        def read_store_logs():
            return "".join(path.read_text() for path in tmp_path.glob("a/logs/store-*.log"))

        first_host = start_host("a")
        wait_until(lambda: read_store_logs().count("message=started") == 2, "two stores run")
        with pytest.raises(TimeoutError):
            wait_until(lambda: "map adopted" in read_store_logs(), "a map exists", timeout_s=3)
        for host in (start_host("b"), first_host):
            host.wait_until_started()


def test_init_supersedes_the_map_that_proxies_have_saved(start_cluster):
    cluster = start_cluster(proxies=1, stores=4)
    for name in ("store:4", "store:5"):
        cluster.run_admin_command("add", name)
    cluster.load_nodes()
    lost_version = cluster.stores[-1].get_metric("sigedge_store_map_version")
    kill_servers(cluster)
    for node in cluster.get_nodes("control") + cluster.stores:
        replace_disk(node)
    cluster.nodes.pop("store:0").close()
    start_servers(cluster)

    cluster.run_admin_command("cluster", "init", expected_status=1)
    cluster.run_admin_command("drain", "store:0", "--lost")
    cluster.run_admin_command("cluster", "init")
    cluster.wait_until_healthy()
    assert cluster.stores[0].get_metric("sigedge_store_map_version") > lost_version
    for _ in range(8):
        cluster.start_agent().close()


def test_status_reports_conflicting_maps_and_init_keeps_the_stores_map(start_cluster, open_phones):
    cluster = start_cluster(proxies=1, stores=4)
    phones = open_phones(cluster)
    phones.add_phones(4)

    # The cluster starts once with its disks unmounted, from an edited copy of the new plan.
    kill_servers(cluster)
    data_directory = cluster.directory / "data"
    disks = data_directory.rename(cluster.directory / "disks")
    delete_store_lists(cluster)
    plan_path = cluster.directory / "plan.json"
    plan = json.loads(plan_path.read_text())
    next(node for node in plan["nodes"] if node["name"] == "store:3")["zone_index"] = 1
    plan_path.write_text(json.dumps(plan))
    start_servers(cluster)
    cluster.run_admin_command("cluster", "init")
    for store in cluster.stores:
        store.kill()
    for store in cluster.stores:
        shutil.rmtree(store.data_directory, ignore_errors=True)
        (disks / store.data_directory.name).rename(store.data_directory)
    shutil.rmtree(disks)
    start_servers(cluster)

    expected_problem = "store:0 has a partition map 1 that etcd's map 1 is not derived from"
    wait_until(lambda: expected_problem in " ".join(cluster.list_problems()), expected_problem)
    cluster.run_admin_command("cluster", "init")
    cluster.wait_until_healthy()
    phones.check_flows_load_from_stores()


def test_drain_after_an_etcd_restore_moves_the_stores_partitions(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    etcd = cluster.nodes["control:0"]
    snapshot_directory = take_disk_snapshot(etcd, tmp_path / "snapshot")
    cluster.run_admin_command("add", "store:3")
    cluster.load_nodes()
    nodes = cluster.stores + cluster.gateways + cluster.proxies
    for node in nodes:
        node.pause()
    replace_disk(etcd, snapshot_directory)
    shutil.rmtree(snapshot_directory)
    etcd.restart()

    result = cluster.run_admin_command("drain", "store:3", expected_status=1)
    assert "cannot verify partition map 1" in result.stderr
    for node in nodes:
        node.resume()
    cluster.wait_until_healthy()
    cluster.run_admin_command("drain", "store:3")
    assert b"store:3" not in read_map(cluster)


def test_restored_plan_does_not_readdress_a_running_store(start_cluster):
    cluster = start_cluster(proxies=1)
    plan_path = cluster.directory / "plan.json"
    backup = plan_path.read_text()
    cluster.run_admin_command("add", "store")
    cluster.load_nodes()
    expected_map = read_map(cluster)
    # This is the result of the backup and `add store --host`.
    address = cluster.nodes["store:3"].address
    readdressed_plan = plan_path.read_text().replace(f'"{address}"', f'"127.0.0.2:{address.port}"')

    plan_path.write_text(readdressed_plan)
    result = cluster.run_admin_command("add", "store:3", expected_status=1)
    assert f"another store:3 is running at {address}" in result.stderr
    assert read_map(cluster) == expected_map
    plan_path.write_text(backup)
    assert cluster.list_edge_problems() == [
        "the partition map has store:3, which the plan lacks; use the cluster's current plan"
    ]


@pytest.fixture
def foreign_disk_count():
    return 1


@pytest.fixture
def cluster_with_foreign_disk(start_cluster, tmp_path, foreign_disk_count):
    """The first `foreign_disk_count` stores are stopped.

    They have the unlabelled disks of a cluster with equal names and addresses.
    """
    cluster = start_cluster(proxies=1)
    plan_path = cluster.directory / "plan.json"
    first_plan = plan_path.read_text()
    cluster.run_admin_command("add", "store:3")
    cluster.load_nodes()
    kill_servers(cluster)
    cluster.supervisor.stop()
    cluster.nodes.pop("store:3").close()
    other_disks = []
    for index, store in enumerate(cluster.stores[:foreign_disk_count]):
        (store.data_directory / "cluster-id").unlink()
        other_disks.append(shutil.move(store.data_directory, tmp_path / f"disk-{index}"))

    plan_path.write_text(first_plan)
    remove_upgrade(cluster)
    start_servers(cluster)
    cluster.run_admin_command("cluster", "init")
    cluster.wait_until_healthy()
    for store, other_disk in zip(cluster.stores, other_disks):
        replace_disk(store, other_disk)
    return cluster


def test_store_refuses_a_foreign_disk_with_equal_addresses(cluster_with_foreign_disk):
    store, *peers = cluster_with_foreign_disk.stores
    result = run_sigedge("store", "--config", store.config_path, expected_status=1, timeout_s=30)
    assert "data_directory belongs to another cluster" in result.stderr
    assert [peer.get_metric("sigedge_store_map_version") for peer in peers] == [1, 1]


@pytest.mark.parametrize("is_etcd_running", [True, False])
def test_peers_that_start_later_refuse_the_map_of_a_foreign_disk(
    cluster_with_foreign_disk, is_etcd_running
):
    cluster = cluster_with_foreign_disk
    store, *peers = cluster.stores
    for node in peers if is_etcd_running else peers + cluster.get_nodes("control"):
        node.kill()
    store.restart(wait=False)
    with pytest.raises(TimeoutError):
        wait_for_map_version(store, "sigedge_store_map_version", timeout_s=4)
    for peer in peers:
        peer.restart(wait=False)
    store.wait_for_exit()
    assert "data_directory belongs to another cluster" in store.read_log()
    assert [peer.get_metric("sigedge_store_map_version") for peer in peers] == [1, 1]


@pytest.mark.parametrize("started_count", [4, 3])
def test_unlabelled_stores_verify_each_other_without_etcd(start_cluster, started_count):
    cluster = start_cluster(proxies=1)
    cluster.run_admin_command("add", "store:3")
    cluster.load_nodes()
    for node in cluster.get_nodes("control") + cluster.stores:
        node.kill()
    for store in cluster.stores[:started_count]:
        (store.data_directory / "cluster-id").unlink()
        store.restart(wait=False)
    for store in cluster.stores[:started_count]:
        store.wait_until_ready()


@pytest.fixture
def cluster_with_stale_plan(start_cluster):
    """The plan lacks the stopped store:3, and etcd and the other stores run on empty disks."""
    cluster = start_cluster(proxies=1)
    plan_path = cluster.directory / "plan.json"
    stale_plan = plan_path.read_text()
    cluster.run_admin_command("add", "store:3")
    cluster.load_nodes()
    cluster.supervisor.stop()
    kill_servers(cluster)
    plan_path.write_text(stale_plan)
    delete_store_lists(cluster)
    for node in cluster.get_nodes("control") + cluster.stores[:3]:
        replace_disk(node)
    for node in list_servers(cluster):
        if node.name != "store:3":
            node.restart(wait=node.role == "control")
    return cluster


@pytest.mark.slow
def test_stale_plan_whose_stores_are_all_empty_publishes_no_map(
    cluster_with_stale_plan, open_phones
):
    cluster = cluster_with_stale_plan
    result = cluster.run_admin_command("cluster", "init", expected_status=1)
    assert "cluster init --lost" in result.stderr

    # Even after a wrong statement, the earlier map does not return.
    cluster.run_admin_command("cluster", "init", "--lost")
    cluster.wait_until_healthy()
    phones = open_phones(cluster)
    phones.add_phones(4)
    store = cluster.nodes["store:3"]
    store.restart(wait=False)
    expected_version = cluster.stores[0].get_metric("sigedge_store_map_version")
    wait_until(
        lambda: f'adopted" version={expected_version:.0f}' in store.read_log(),
        f"{store} has adopted the new map",
    )
    phones.check_flows_load_from_stores()


@pytest.mark.slow
def test_plan_from_before_the_first_start_publishes_no_map(cluster_with_stale_plan):
    (cluster_with_stale_plan.directory / "initialized").unlink()
    result = cluster_with_stale_plan.run_admin_command("cluster", "init", expected_status=1)
    assert "cluster init --lost" in result.stderr


def hide_added_store_and_first_start(cluster):
    shutil.rmtree(cluster.nodes["store:3"].data_directory)
    (cluster.directory / "initialized").unlink()


@pytest.mark.slow
def test_first_plan_publishes_no_map_while_the_added_store_is_elsewhere(cluster_with_stale_plan):
    cluster = cluster_with_stale_plan
    hide_added_store_and_first_start(cluster)
    wait_for_map_version(cluster.proxies[0], "sigedge_control_map_version", timeout_s=30)
    result = cluster.run_admin_command("cluster", "init", expected_status=1)
    assert "cluster init --lost" in result.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="every input equals that of the first start"
)
def test_first_plan_publishes_no_map_while_no_running_node_has_state(cluster_with_stale_plan):
    cluster = cluster_with_stale_plan
    hide_added_store_and_first_start(cluster)
    kill_servers(cluster)
    for path in cluster.directory.rglob("partition-map"):
        path.unlink()
    cluster.nodes.pop("store:3").close()
    start_servers(cluster)
    cluster.run_admin_command("cluster", "init", expected_status=1)


def test_host_that_has_lost_its_disk_publishes_no_map(tmp_path, ports):
    plan, export = tmp_path / "edge", tmp_path / "a"
    run_sigedge(
        "cluster", "plan", "--dir", plan, "--core", ports.allocate_address(),
        "--hosts", "a=127.0.0.1", "--etcd-members", 1, "--proxies", 1, "--gateways", 1,
        "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
        "--base-port", ports.allocate_base_port(),
    )

    @contextlib.contextmanager
    def run_host_on_empty_disk():
        run_sigedge("cluster", "export", "--dir", plan, "--host", "a", "--out", export)
        with contextlib.closing(Cluster(export, ports, host="a")) as host:
            yield host
        shutil.rmtree(export / "data")

    def count_store_messages(text):
        return sum(path.read_text().count(text) for path in export.glob("logs/store-*.log"))

    with run_host_on_empty_disk() as host:
        host.wait_until_started()
    with run_host_on_empty_disk() as host:
        wait_until(lambda: count_store_messages("message=started") == 6, "the stores run again")
        with pytest.raises(TimeoutError):
            wait_until(lambda: count_store_messages("map adopted") > 3, "a map exists", timeout_s=3)
        host.supervisor.wait_for_log("Warning: the cluster has had a partition map")
        run_sigedge("cluster", "init", "--lost", "--dir", plan)
        host.wait_until_started()


@pytest.mark.parametrize("foreign_disk_count", [2])
@pytest.mark.parametrize(
    "stopped_names",
    [
        [],
        ["control:0"],
        ["store:2"],
        pytest.param(
            ["control:0", "store:2"],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="every input equals that of a restart"
            ),
        ),
    ],
    ids=str,
)
def test_stores_refuse_two_foreign_disks(cluster_with_foreign_disk, stopped_names):
    cluster = cluster_with_foreign_disk
    for name in stopped_names:
        cluster.nodes[name].kill()
    for store in cluster.stores[:2]:
        store.restart(wait=False)
    with contextlib.suppress(TimeoutError):
        wait_for_map_version(cluster.stores[0], "sigedge_store_map_version", timeout_s=5)
    for store in cluster.stores:
        assert not store.is_running() or store.get_metric("sigedge_store_map_version") <= 1


def test_unlabelled_stores_start_although_one_and_etcd_have_missed_a_change(
    start_cluster, tmp_path
):
    cluster = start_cluster(proxies=1)
    restored_nodes = [cluster.nodes["control:0"], cluster.stores[2]]
    for node in restored_nodes:
        take_disk_snapshot(node, tmp_path / node.role)
    cluster.wait_until_healthy()
    cluster.run_admin_command("add", "store:3")
    cluster.load_nodes()
    kill_servers(cluster)
    for node in restored_nodes:
        replace_disk(node, tmp_path / node.role)
    for store in cluster.stores:
        (store.data_directory / "cluster-id").unlink()
    start_servers(cluster)
    cluster.wait_until_healthy()


def test_new_cluster_serves_with_two_of_three_stores(start_cluster):
    cluster = start_cluster(proxies=1)
    cluster.supervisor.stop()
    kill_servers(cluster)
    delete_store_lists(cluster)
    (cluster.directory / "initialized").unlink()
    for node in cluster.get_nodes("control") + cluster.stores:
        replace_disk(node)
    cluster.nodes.pop("store:2").close()
    start_servers(cluster)
    cluster.run_admin_command("cluster", "init")
    cluster.proxies[0].wait_until_ready()
