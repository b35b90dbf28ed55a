"""Nodes with wrong wall clocks."""

import pytest

from harness.node import restart_together
from harness.preload import build_clock_prefix
from harness.processes import run_sigedge
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until
from store.test_store import wait_for_records


def test_nodes_whose_wall_clock_is_a_year_behind_join_and_serve(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    prefix = build_clock_prefix(tmp_path, offset_s=-365 * 24 * 3600)
    for node in (cluster.stores[0], cluster.gateways[0], cluster.proxies[0]):
        node.command = [*prefix, *node.command]
        node.restart()
    cluster.wait_until_healthy()
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        phone.exchange_messages()


def test_restore_readmits_no_flow_from_a_time_that_was_ahead(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    nodes = cluster.stores + cluster.proxies
    restart_together(nodes, build_clock_prefix(tmp_path, offset_s=7200))
    for verb in ("revoke", "restore"):
        cluster.run_admin_command("flow", verb, "bob")
    for identity in ("alice", "bob"):
        cluster.start_agent(identity).close()
    restart_together(nodes)
    cluster.run_admin_command("flow", "revoke", "alice")
    cluster.run_admin_command("flow", "restore", "bob")
    result = cluster.run_admin_command("flow", "restore", "alice", expected_status=1)
    assert "a revoked flow is dated" in result.stderr
    for command in (["add"], ["activate", 2], ["retire", 1]):
        run_sigedge("key", *command, "--file", cluster.credential_directory / "cluster-keys.toml")
    cluster.run_admin_command("flow", "restore", "alice")


def test_proxy_takes_a_new_epoch_after_a_gateways_time_has_stepped_back(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    (proxy,) = cluster.proxies
    restart_together(cluster.stores + [proxy], build_clock_prefix(tmp_path, offset_s=-240))
    wait_until(
        lambda: proxy.get_metric("sigedge_epoch_changes_total"),
        "the proxy has invalidated the datagrams from before the step", timeout_s=120,
    )


def resume_and_wait_for_offsets(cluster, paused_nodes, expected_offsets_s):
    """An offset is a store's cluster time minus its wall clock."""

    def read_offsets_s():
        return [store.get_metric("sigedge_store_clock_offset_seconds") for store in cluster.stores]

    for node in paused_nodes:
        node.resume()
    wait_until(
        lambda: read_offsets_s() == pytest.approx(expected_offsets_s, abs=5),
        "every store has the right time",
    )


def check_correction_reaches_paused_nodes(cluster, tmp_path):
    restart_together(cluster.stores + cluster.proxies, build_clock_prefix(tmp_path, offset_s=3600))
    stores, paused_nodes = cluster.stores[:2], [cluster.stores[2], *cluster.proxies]
    for node in paused_nodes:
        node.pause()
    paths = [store.data_directory / "correct-time" for store in stores]
    for path in paths:
        path.touch()
    restart_together(stores)
    resume_and_wait_for_offsets(cluster, paused_nodes, [0, 0, -3600])
    wait_until(lambda: not any(path.exists() for path in paths), "each store has deleted its file")


def test_nodes_that_run_through_a_correction_take_the_corrected_time(start_cluster, tmp_path):
    check_correction_reaches_paused_nodes(start_cluster(proxies=1), tmp_path)


def test_corrected_time_outranks_restarted_stores_despite_a_future_record(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    prefix = build_clock_prefix(tmp_path, offset_s=7200)
    restart_together(cluster.stores + cluster.proxies, prefix)
    cluster.start_agent().close()
    wait_for_records(cluster.stores, 3)
    cluster.proxies[0].kill()
    restart_together(cluster.stores)
    *stores, running_store = cluster.stores
    for store in stores:
        wait_until((store.data_directory / "time-bound").exists, f"{store} has saved its time")
    running_store.pause()
    restart_together(stores, prefix)
    resume_and_wait_for_offsets(cluster, [running_store], [-7200, -7200, 0])


def test_one_restarted_store_passes_a_correction_to_the_nodes_that_missed_it(
    start_cluster, tmp_path
):
    cluster = start_cluster(proxies=2)
    restart_together(cluster.stores + cluster.proxies, build_clock_prefix(tmp_path, offset_s=-3600))
    first, second, last = cluster.stores
    paused_nodes = [last, *cluster.proxies]
    for node in paused_nodes:
        node.pause()
    paths = [store.data_directory / "correct-time" for store in (first, second)]
    for path in paths:
        path.touch()
    restart_together([first, second])
    wait_until(lambda: not any(path.exists() for path in paths), "each store has deleted its file")
    restart_together([first, second])
    second.kill()
    for node in paused_nodes:
        node.resume()
    wait_until(
        lambda: last.get_metric("sigedge_store_clock_offset_seconds") == pytest.approx(3600, abs=5),
        f"{last} has the corrected time",
    )
    assert first.get_metric("sigedge_store_clock_offset_seconds") == pytest.approx(0, abs=5)
