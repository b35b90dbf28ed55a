"""`sigedge cell` on running nodes."""

import contextlib
import re
import shutil
import signal
import tomllib

import pytest

from harness.cluster import Cluster
from harness.processes import SIGEDGE, ChildProcess, run_sigedge
from harness.releases import RELEASED_SIGEDGE, require_release
from harness.takeover import find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until
from regions.test_cells import read_cell_map, read_status

REVOKED_IDENTITY = "sip:mallory@sigedge.test"


def count_handshakes(agent):
    return agent.get_metric("sigedge_agent_handshakes_total", result="established")


def assert_refused(cluster, message, *arguments):
    assert message in cluster.run_admin_command("cell", *arguments, expected_status=1).stderr


def restart_from_plan(cluster, node):
    """Start the node as a service manager does. A proxy first drains."""
    node.command = [str(SIGEDGE), "cluster", "exec", node.name, "--dir", str(cluster.directory)]
    if node.role == "proxy":
        node.send_signal(signal.SIGTERM)
        node.wait_for_exit()
    node.restart()
    cluster.wait_until_healthy()


@pytest.mark.parametrize(
    "executable",
    [SIGEDGE, pytest.param(RELEASED_SIGEDGE, marks=[require_release(), pytest.mark.slow])],
    ids=["current", "released"],
)
def test_running_cluster_becomes_cell_0_without_a_handshake(start_cluster, executable):
    cluster = start_cluster(executable=executable, gateways=2, keepalive_interval_s=1)
    agent = cluster.start_agent()
    cluster.run_admin_command("flow", "revoke", REVOKED_IDENTITY)
    cluster.executable = SIGEDGE
    with RegisteredPhone(cluster, agent) as phone:
        cluster.run_admin_command("cell", "init", "west-a", "--region", "west")
        for node in cluster.gateways:
            restart_from_plan(cluster, node)
            phone.exchange_messages()
        with phone.run_traffic():
            assert_refused(cluster, "store:0 has no cell map", "add", "east-a", "--region", "east")
            for node in cluster.stores + cluster.proxies:
                restart_from_plan(cluster, node)
            assert_refused(cluster, "control:0 would admit", "add", "east-a", "--region", "east")
            restart_from_plan(cluster, cluster.nodes["control:0"])
    assert count_handshakes(agent) == 1
    assert [(cell["name"], cell["ready_nodes"]) for cell in read_status(cluster)["cells"]] == [
        ("west-a", 9)
    ]


def test_cell_is_added_takes_over_and_the_old_one_is_removed(start_cluster):
    cluster = start_cluster(regions=1, proxies=2, keepalive_interval_s=1)
    agent = cluster.start_agent()
    cluster.run_admin_command("flow", "revoke", REVOKED_IDENTITY)
    for proxy in cluster.proxies:
        proxy.config_path.write_text('log_level = "debug"\n' + proxy.config_path.read_text())

    cluster.run_admin_command("cell", "add", "east-a", "--region", "east", "--partner", "cell-0")
    cluster.load_nodes()
    assert 'log_level = "debug"' in cluster.nodes["proxy:2"].config_path.read_text()
    assert len({proxy.get_metric("sigedge_admin_records_digest") for proxy in cluster.proxies}) == 1
    cluster.run_admin_command("cell", "set", "cell-0", "--partner", "east-a")
    wait_until(lambda: not cluster.list_warnings(), "each cell has the map, and its partner copies")

    assert_refused(cluster, "it is the partner of east-a", "remove", "cell-0")
    cluster.run_admin_command("cell", "set", "east-a", "--partner", "none")
    assert_refused(cluster, "its weight is 100", "remove", "cell-0")
    assert_refused(cluster, "it is running", "remove", "cell-0", "--lost")
    assert_refused(cluster, "expected a new name", "add", "east-a", "--region", "east")
    cluster.run_admin_command("cell", "drain", "cell-0", "--no-wait")
    assert_refused(cluster, "every cell has weight 0", "drain", "east-a")
    cluster.run_admin_command("cell", "drain", "cell-0")
    assert find_serving_proxy(cluster, agent).cell_id == 1
    cluster.run_admin_command("cell", "remove", "cell-0")
    for node in cluster.get_cell_nodes(0):
        node.wait_for_exit()

    assert [cell["name"] for cell in read_cell_map(cluster)] == ["east-a"]
    cluster.wait_until_healthy()
    cluster.start_agent()
    config_path = cluster.write_cell_agent_config(1, REVOKED_IDENTITY)
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr
    cluster.run_admin_command("flow", "restore", REVOKED_IDENTITY)
    cluster.start_agent(config_path=config_path)


def test_added_cell_brings_its_hosts_and_core_nodes(tmp_path):
    """No node runs, and nothing listens at these ports."""

    def run_plan_command(*arguments, expected_status=0):
        return run_sigedge(*arguments, "--dir", tmp_path, expected_status=expected_status)

    run_plan_command("cluster", "plan", "--hosts", "west0=127.0.0.2", "--core", "127.0.0.4:5060")
    add_command = ["cell", "add", "east-a", "--region", "east", "--no-wait"]
    assert "cell init" in run_plan_command(*add_command, expected_status=1).stderr
    for _ in range(2):
        run_plan_command("cell", "init", "west-a", "--region", "west")
    assert "--hosts is missing" in run_plan_command(*add_command, expected_status=1).stderr
    run_plan_command(*add_command, "--hosts", "east0=127.0.0.3", "--core", "127.0.0.5:5060")

    cells = tomllib.loads((tmp_path / "cells.toml").read_text())["cell"]
    assert [(cell["name"], cell["weight"]) for cell in cells] == [("west-a", 100), ("east-a", 0)]
    for index, (gateway_ip, peer_ip) in enumerate([(2, 5), (3, 4)]):
        text = (tmp_path / f"kamailio/core-{index}/dispatcher.list").read_text()
        assert set(re.findall(r"(?m)^(\d) sip:127.0.0.(\d)", text)) == {
            ("1", str(gateway_ip)), ("2", str(gateway_ip)), ("3", str(peer_ip)),
        }
    for name in ("proxy-0", "proxy-3", "gateway-0", "gateway-3", "store-3"):
        run_sigedge(name.split("-")[0], "--config", tmp_path / f"config/{name}.toml", "--check")


def test_cell_on_its_own_host_serves_only_once_it_has_the_revocations(tmp_path, ports):
    plan = tmp_path / "plan"
    run_sigedge(
        "cluster", "plan", "--dir", plan, "--regions", "west", "--hosts", "west0=127.0.0.2",
        "--proxies", 1, "--gateways", 1, "--etcd-members", 1, "--gateway-workers", 1,
        "--base-port", ports.allocate_base_port(), "--core", ports.allocate_address(),
    )
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path / "data")

        def start_host(name, **flags):
            directory = tmp_path / name
            run_sigedge("cluster", "export", "--dir", plan, "--host", name, "--out", directory)
            host = Cluster(directory, ports, host=name, data_dir=tmp_path / "data" / name, **flags)
            cleanup.callback(host.close)
            return host

        west = start_host("west0")
        west.wait_until_started()
        backup = shutil.copytree(plan, tmp_path / "backup")
        run_sigedge("flow", "revoke", REVOKED_IDENTITY, "--dir", backup)
        add_command = ["cell", "add", "east-a", "--region", "east", "--hosts", "east0=127.0.0.3"]
        run_sigedge(*add_command, "--partner", "cell-0", "--no-wait", "--dir", plan)
        east = start_host("east0", timeout_s=3)
        east.supervisor.wait_for_log("the start is incomplete")
        east.load_nodes()
        assert not east.proxies[0].is_ready()

        run_sigedge("cell", "add", "east-a", "--dir", plan)
        assert east.proxies[0].is_ready()
        result = run_sigedge("flow", "show", REVOKED_IDENTITY, "--dir", plan)
        assert result.stdout.startswith(f"{REVOKED_IDENTITY} is revoked.")

        def is_backup_refused():
            result = run_sigedge("flow", "revoke", "bob", "--dir", backup, expected_status=None)
            return result.returncode == 1 and "has cell 1, which this plan lacks" in result.stderr

        wait_until(is_backup_refused, "cell 0 has the records of cell 1")
        result = run_sigedge(*add_command, "--dir", backup, expected_status=1)
        assert "this plan lacks" in result.stderr


def test_destroyed_cell_is_removed_and_the_others_restart_without_it(start_cluster):
    cluster = start_cluster(regions=3, proxies=2)
    for node in cluster.get_cell_nodes(2):
        node.kill()
    cluster.run_admin_command("cell", "set", "cell-1", "--partner", "cell-0")
    cluster.run_admin_command("cell", "remove", "cell-2", "--lost")
    result = cluster.run_admin_command("exclude", "proxy:2")
    assert "Rotate the cluster keys with --cell cell-0,cell-1." in result.stdout

    cluster.close()
    command = [SIGEDGE, "cluster", "up", "--dir", cluster.directory]
    cluster.supervisor = ChildProcess(command, cluster.directory / "restart.log")
    cluster.nodes.clear()
    cluster.wait_until_started()
    cluster.wait_until_healthy()
    assert [cell["ready_nodes"] for cell in read_status(cluster)["cells"]] == [7, 6]
    cluster.start_agent()
