"""Stores with stalled, failing or nearly full disks, and what `sigedge status` reports."""

import json
import shutil
import time

import pytest

from harness.cluster import wait_for_problem
from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.preload import build_fault_prefix
from harness.processes import run_sigedge
from harness.waiting import wait_until
from store.test_store import restart_on_small_disk, wait_for_records


def restart_with_faults(stores, fault_directory):
    prefix = build_fault_prefix(fault_directory)
    for store in stores:
        store.command = [*prefix, *store.command]
        store.restart()


def wait_for_complete_partitions(stores):
    for store in stores:
        wait_until(
            lambda: store.get_metric("sigedge_store_partitions", state="complete") == 64,
            f"{store} has synced with both peers",
        )


def fill_disk_to_reserve(path):
    """Leave 300 kB free, which is below the 5% of the disk that a store reserves."""
    path.write_bytes(bytes(shutil.disk_usage(path.parent).free - 300_000))


def test_stalled_disk_fails_status_and_readiness(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    store = cluster.stores[0]
    restart_with_faults([store], tmp_path)
    (tmp_path / "sync").touch()
    wait_for_problem(cluster, "store:0 is not ready")
    assert "the disk has not finished a write" in store.fetch_page("/ready")[1]
    assert store.get_metric("sigedge_store_writable") == 0
    (tmp_path / "sync").unlink()
    cluster.wait_until_healthy()


@pytest.mark.slow
def test_stalled_state_directory_fails_status(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    (proxy,) = cluster.proxies
    restart_with_faults([proxy], tmp_path)
    (tmp_path / "sync").touch()
    wait_until(lambda: proxy.get_metric("sigedge_state_writable") == 0, "the write has timed out")
    wait_for_problem(cluster, "proxy:0 cannot save")
    (tmp_path / "sync").unlink()
    cluster.wait_until_healthy()


def test_io_error_at_the_start_quarantines_nothing(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    store = cluster.stores[0]
    restart_with_faults([store], tmp_path)  # The restart writes a table file.
    store.kill()
    (tmp_path / "stat").touch()
    store.restart(wait=False)
    wait_until(lambda: store.is_ready() or not store.is_running(), f"{store} has opened its disk")
    assert not (tmp_path / "stat").exists()
    assert not (store.data_directory / "quarantine").exists()
    store.restart()


@run_in_network_namespace
def test_status_reports_a_proxy_that_reaches_only_some_quorums(start_cluster):
    cluster = start_cluster(proxies=1, stores=5)
    drop_packets(*(f"tcp dport {store.address.port}" for store in cluster.stores[3:]))
    wait_for_problem(cluster, "proxy:0 cannot reach 2 of the stores")
    assert cluster.proxies[0].get_metric("sigedge_store_write_quorum") == 1
    assert cluster.proxies[0].get_metric("sigedge_unwritable_partitions") > 0
    drop_packets()
    cluster.wait_until_healthy()


def test_status_reports_a_serving_spare_and_a_role_without_nodes(start_cluster):
    cluster = start_cluster(proxies=1)
    plan_path = cluster.directory / "plan.json"
    plan = json.loads(plan_path.read_text())
    next(node for node in plan["nodes"] if node["name"] == "proxy:0")["is_spare"] = True
    plan_path.write_text(json.dumps(plan))
    wait_for_problem(cluster, "proxy:0 serves, but is a spare in the plan")
    wait_for_problem(cluster, "the plan has no active proxy")


@pytest.mark.parametrize("is_permanent", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_only_a_permanent_read_error_quarantines(start_cluster, tmp_path, is_permanent):
    cluster = start_cluster(proxies=1)
    store = cluster.stores[0]
    cluster.start_agent()
    wait_for_records([store], 1)
    restart_with_faults([store], tmp_path)  # This moves the record to a table file.
    (tmp_path / "read").touch()
    expected_text = "moving it to quarantine" if is_permanent else "Input/output error"
    wait_until(lambda: expected_text in store.read_log(), "the scrub has failed", timeout_s=120)
    (tmp_path / "read").unlink()
    cluster.start_agent()
    wait_for_records([store], 2)
    store.wait_until_ready()
    assert (store.data_directory / "quarantine").exists() == is_permanent


@pytest.mark.slow
def test_long_read_outage_of_two_replicas_discards_no_database(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    cluster.start_agent()
    wait_for_records(cluster.stores, 3)
    restart_with_faults(cluster.stores[:2], tmp_path)
    (tmp_path / "read").touch()
    time.sleep(75)  # One store with such an error quarantines after 60 s.
    (tmp_path / "read").unlink()
    cluster.wait_until_healthy()
    assert cluster.sum_metric("store", "sigedge_store_quarantines_total") == 0


@pytest.mark.slow
def test_two_replicas_with_permanent_read_errors_rebuild_from_the_third(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    cluster.start_agent()
    wait_for_records(cluster.stores, 3)
    stores = cluster.stores[:2]
    restart_with_faults(stores, tmp_path)
    for store in stores:
        for path in store.data_directory.glob("records/*.sst"):
            path.chmod(0o1600)
    wait_until(
        lambda: all((store.data_directory / "quarantine").exists() for store in stores),
        "both stores have quarantined their databases", timeout_s=180, interval_s=1,
    )
    cluster.wait_until_healthy()
    wait_for_records(cluster.stores, 3)


def test_store_refuses_the_disk_of_another_store(start_cluster):
    store, other_store, _ = start_cluster(proxies=1).stores
    for node in (store, other_store):
        node.kill()
    shutil.rmtree(store.data_directory)
    other_store.data_directory.rename(store.data_directory)
    result = run_sigedge("store", "--config", store.config_path, expected_status=1, timeout_s=30)
    assert "data_directory belongs to another store" in result.stderr


def test_quarantine_is_deleted_when_the_store_needs_its_space(start_cluster):
    cluster = start_cluster(proxies=1)
    store = cluster.stores[0]
    quarantine_directory = restart_on_small_disk(store) / "quarantine"
    quarantine_directory.mkdir()
    store.pause()
    fill_disk_to_reserve(quarantine_directory / "000001.sst")
    store.resume()
    cluster.start_agent()
    wait_for_records([store], 1)
    assert not quarantine_directory.exists()


def restart_with_bad_sectors(cluster, stores, fault_directory):
    cluster.start_agent()
    wait_for_records(cluster.stores, 3)
    restart_with_faults(stores, fault_directory)  # This moves the record to a table file.
    for store in stores:
        store.kill()
        for path in store.data_directory.glob("records/*.sst"):
            path.chmod(0o1600)
        store.restart(wait=False)
        store.wait_for_log("Input/output error")


@pytest.mark.slow
def test_store_that_starts_with_a_permanent_read_error_rebuilds(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    store = cluster.stores[0]
    wait_for_complete_partitions(cluster.stores)
    restart_with_bad_sectors(cluster, [store], tmp_path)
    store.wait_until_ready(timeout_s=90)  # It quarantines after 60 s.
    wait_for_records([store], 1)


@pytest.mark.slow
def test_two_stores_that_start_during_a_read_outage_keep_their_databases(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    wait_for_complete_partitions(cluster.stores)
    restart_with_bad_sectors(cluster, cluster.stores[:2], tmp_path)
    time.sleep(75)
    for store in cluster.stores[:2]:
        for path in store.data_directory.glob("records/*.sst"):
            path.chmod(0o600)
    cluster.wait_until_healthy()
    assert cluster.sum_metric("store", "sigedge_store_quarantines_total") == 0
