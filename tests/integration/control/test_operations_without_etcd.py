"""Drains and restarts while a node or a host cannot reach etcd."""

import contextlib
import json
import shutil
import threading

from harness.cluster import Cluster
from harness.etcd import run_etcdctl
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
