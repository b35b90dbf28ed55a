"""Drains and restarts while etcd is down or unreachable."""

import contextlib
import json
import shutil
import threading

import pytest

from harness.cluster import Cluster
from harness.etcd import run_etcdctl
from harness.node import restart_together
from harness.processes import run_sigedge
from harness.waiting import wait_until


def test_drain_succeeds_only_once_an_unregistered_proxy_has_stopped(start_cluster, ports):
    cluster = start_cluster(proxies=2, overrides={"proxy:1.control.lease_ttl_s": 5})
    proxy, etcd = cluster.proxies[1], cluster.nodes["control:0"]
    text = proxy.config_path.read_text()
    proxy.config_path.write_text(text.replace(str(etcd.address), str(ports.allocate_address())))
    proxy.restart(wait=False)
    wait_until(lambda: proxy.read_log().count("message=started") == 2, "the proxy has started")
    wait_until(
        lambda: not run_etcdctl(cluster, "get", "/sigedge/proxy/proxy:1").stdout,
        "the lease has expired", interval_s=0.5,
    )

    def drain_proxy(*flags, expected_status):
        result = cluster.run_admin_command("drain", proxy, *flags, expected_status=expected_status)
        planned_proxy = json.loads((cluster.directory / "plan.json").read_text())["nodes"][-1]
        assert planned_proxy["is_spare"] == (expected_status == 0)
        return result.stdout + result.stderr

    assert "is running" in drain_proxy("--timeout-s", 1, expected_status=1)
    assert "is running" in drain_proxy("--lost", expected_status=1)
    proxy.pause()
    assert "may be running" in drain_proxy("--timeout-s", 1, expected_status=1)
    proxy.kill()
    assert "is not running" in drain_proxy(expected_status=0)


def test_drain_continues_once_the_node_has_registered_again(start_cluster):
    cluster = start_cluster(proxies=2, overrides={"proxy:1.control.lease_ttl_s": 5})
    proxy = cluster.proxies[1]
    proxy.pause()
    wait_until(
        lambda: not run_etcdctl(cluster, "get", "/sigedge/proxy/proxy:1").stdout,
        "the lease has expired", interval_s=0.5,
    )
    threading.Timer(1, proxy.resume).start()
    assert "proxy:1 has drained" in cluster.run_admin_command("drain", proxy).stdout


def test_store_without_a_state_directory_fetches_exclusions_from_its_peers(start_cluster):
    cluster = start_cluster(proxies=2)
    cluster.run_admin_command("exclude", "proxy:1")
    store = cluster.stores[1]
    digest = store.get_metric("sigedge_admin_records_digest")
    for node in (cluster.nodes["control:0"], store):
        node.kill()
    shutil.rmtree(cluster.directory / "data/state/store-1")
    store.restart()
    wait_until(
        lambda: store.get_metric("sigedge_admin_records_digest") == digest,
        "the store has the exclusion",
    )


def test_host_restarts_its_nodes_while_etcd_is_down(tmp_path, ports):
    plan_path, export_path = tmp_path / "edge", tmp_path / "a"
    run_sigedge(
        "cluster", "plan", "--dir", plan_path, "--core", ports.allocate_address(),
        "--hosts", "a=127.0.0.2/control,b=127.0.0.1/proxy+store+gateway",
        "--etcd-members", 1, "--proxies", 1, "--gateways", 1,
        "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
        "--base-port", ports.allocate_base_port(),
    )
    run_sigedge("cluster", "export", "--dir", plan_path, "--host", "a", "--out", export_path)
    with contextlib.ExitStack() as cleanup:

        def start_host(directory, name):
            cleanup.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            return cleanup.enter_context(contextlib.closing(Cluster(directory, ports, host=name)))

        hosts = [start_host(export_path, "a"), start_host(plan_path, "b")]
        for host in hosts:
            host.wait_until_started()
        hosts[1].start_agent().kill()
        for host in hosts:
            host.supervisor.stop()

        host = start_host(plan_path, "b")
        host.wait_until_started()
        assert "Warning: the nodes run on their saved state" in host.supervisor.read_log()
        assert host.start_agent().is_ready()


def test_exclusion_during_an_outage_needs_no_rebuild_of_etcd(start_cluster):
    cluster = start_cluster(proxies=1, stores=4)
    etcd = cluster.nodes["control:0"]
    etcd.kill()
    output = cluster.run_admin_command("exclude", "store:3").stdout
    assert "rebuild etcd" not in output
    assert "Repeat this command once etcd answers" in output
    etcd.restart()
    assert "this command" not in cluster.run_admin_command("exclude", "store:3").stdout
    for command in ("user add root:password", "user grant-role root root", "auth enable"):
        run_etcdctl(cluster, *command.split())
    assert "rebuild etcd" in cluster.run_admin_command("exclude", "store:3").stdout


def restart_without_etcd_and_first_zone(cluster, gateways=()):
    for node in (cluster.nodes["control:0"], *gateways, *cluster.proxies, *cluster.stores):
        node.kill()
    for node in (*cluster.stores[1:], *gateways, *cluster.proxies):
        node.restart(wait=False)
    for store in cluster.stores[1:]:
        store.wait_until_ready(timeout_s=120)


def test_proxy_starts_from_two_restarted_zones(start_cluster):
    cluster = start_cluster(proxies=1)
    restart_without_etcd_and_first_zone(cluster)
    cluster.proxies[0].wait_until_ready(timeout_s=20)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception,
    reason="two zones cannot show that they have every revocation",
)
def test_proxy_starts_from_two_zones_after_every_process_has_stopped(start_cluster):
    cluster = start_cluster(proxies=1)
    (proxy,) = cluster.proxies
    restart_without_etcd_and_first_zone(cluster, cluster.gateways)
    try:
        proxy.wait_until_ready(timeout_s=8)
    except TimeoutError:
        assert "waiting for revocations" in proxy.fetch_page("/ready")[1]
        pytest.fail("proxy:0 is waiting for revocations after 8 s")


@pytest.mark.slow
def test_revocation_needs_no_store_that_is_up_to_date(start_cluster):
    cluster = start_cluster(proxies=2)
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    for node in (cluster.nodes["control:0"], *cluster.stores):
        node.kill()
    cluster.run_admin_command("exclude", "proxy:1", expected_status=1)
    problem = "the exclusion of proxy:1 is unfinished; repeat `sigedge exclude proxy:1`"
    problems = cluster.list_problems()
    restart_together(cluster.stores[1:])
    result = cluster.run_admin_command("flow", "revoke", "alice", expected_status=1)
    # The other nodes still know proxy:1, which the plan no longer has.
    assert "the change is stored" in result.stderr
    assert "not confirmed by the proxies outside the plan" in result.stderr
    probe = ("probe", "--config", config_path)
    cluster.run_admin_command("exclude", "proxy:1")
    # A proxy gives only retry hints until the stores are writable.
    cluster.nodes.pop("proxy:1").close()
    cluster.stores[0].restart()
    wait_until(lambda: "revoked" in run_sigedge(*probe, expected_status=1).stderr, "a denial")
    assert problem in problems and problem not in cluster.list_problems()


@pytest.mark.parametrize("source_name", ["control:0", "store:0"])
def test_waiting_proxy_starts_once_a_third_source_returns(start_cluster, source_name):
    cluster = start_cluster(proxies=1)
    restart_without_etcd_and_first_zone(cluster, cluster.gateways)
    cluster.nodes[source_name].restart()
    cluster.proxies[0].wait_until_ready()
