"""`sigedge cluster up --host` with nodes that are late, fail or are added again."""

import contextlib
import shutil

from harness.cluster import Cluster
from harness.processes import run_sigedge


def test_restarted_host_keeps_its_other_nodes_if_one_exits(start_cluster, ports):
    cluster = start_cluster(proxies=2)
    cluster.supervisor.stop()
    config_path = cluster.proxies[1].config_path
    text = config_path.read_text()
    config_path.write_text("invalid")
    with contextlib.closing(Cluster(cluster.directory, ports, host="localhost")) as host:
        host.supervisor.wait_for_log("keep running: proxy:1 exited")
        host.start_agent()
        config_path.write_text(text)
        host.run_admin_command("add", "proxy:1", "--timeout-s", 60)
        host.wait_until_started()


def test_hosts_start_further_apart_than_their_timeout(tmp_path, ports):
    plan = tmp_path / "edge"
    run_sigedge(
        "cluster", "plan", "--dir", plan, "--core", ports.allocate_address(),
        "--hosts", "a=127.0.0.1/store+proxy,b=127.0.0.2/control+gateway", "--proxies", 1,
        "--etcd-members", 1, "--gateways", 1, "--base-port", ports.allocate_base_port(),
        "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
    )
    for name in "ab":
        run_sigedge("cluster", "export", "--dir", plan, "--host", name, "--out", tmp_path / name)
    with contextlib.closing(Cluster(tmp_path / "a", ports, host="a", timeout_s=1)) as early_host:
        early_host.supervisor.wait_for_log("keep running: timeout")
        with contextlib.closing(Cluster(tmp_path / "b", ports, host="b")):
            early_host.wait_until_started()
            assert early_host.proxies[0].is_ready()
    shutil.rmtree(tmp_path / "b/data")


def test_add_starts_a_node_after_an_export_has_replaced_the_plan(start_cluster):
    cluster = start_cluster(proxies=2)
    plan_path = cluster.directory / "plan.json"
    exported_text = plan_path.read_text()
    for _ in range(2):
        with contextlib.closing(cluster.nodes.pop("proxy:1")) as proxy:
            proxy.kill()
        plan_path.write_text(exported_text)
        cluster.run_admin_command("add", "proxy:1", "--timeout-s", 30)
        cluster.load_nodes()
        assert cluster.nodes["proxy:1"].pid != proxy.pid


def test_host_restarts_with_a_byte_order_mark_in_its_authority(start_cluster, ports):
    cluster = start_cluster(proxies=1)
    cluster.supervisor.stop()
    path = cluster.credential_directory / "node-ca.crt"
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes())
    with contextlib.closing(Cluster(cluster.directory, ports, host="localhost")) as host:
        host.wait_until_started()
        host.wait_until_healthy()
