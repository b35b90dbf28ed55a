"""Nodes that share a certificate, and join outside the plan."""

import json
import re

import pytest

from harness.node import Node
from harness.processes import SIGEDGE, run_sigedge
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

IDENTITY = "sip:alice@sigedge.test"


def issue_shared_credential(cluster, pattern):
    prefix = cluster.credential_directory / re.sub(r"\W", "", pattern)
    run_sigedge(
        "cert", "node", pattern, "--host", cluster.service_name, "--out", prefix,
        "--authority", cluster.credential_directory / "node-ca",
    )
    return prefix


def write_unplanned_config(cluster, name, credential_prefix, address):
    """Copy the file of the role's first node, with ports that start at `address`."""
    role = name.split(":")[0]
    text = (cluster.directory / f"config/{role}-0.toml").read_text()
    text = text.replace(str(cluster.credential_directory / f"{role}-0"), str(credential_prefix))
    text = text.replace(f'"{role}:0"', f'"{name}"').replace(f"state/{role}-0", f"state/{name}")
    offset = address.port - int(re.search(r'admin_address = ".*:(\d+)"', text)[1]) + 1
    text = re.sub(
        r'((?:listen|admin)_address = ".*:)(\d+)"',
        lambda match: f'{match[1]}{int(match[2]) + offset}"', text,
    )
    config_path = cluster.directory / f"{name}.toml"
    config_path.write_text(text)
    return config_path


def start_unplanned_node(cluster, ports, name, credential_prefix):
    address = ports.allocate_address()
    role = name.split(":")[0]
    config_path = write_unplanned_config(cluster, name, credential_prefix, address)
    entry = {
        "name": name, "role": role, "pid": None, "data_directory": None, "address": str(address),
        "admin_address": str(address._replace(port=address.port + 1)),
        "command": [str(SIGEDGE), role, "--config", str(config_path)],
    }
    node = cluster.nodes[name] = Node(entry, cluster.directory / "logs")
    node.wait_until_ready()
    return node


@pytest.fixture
def pooled_cluster(start_cluster, ports):
    """Its planned proxy and gateway are drained, and two of each have joined."""
    cluster = start_cluster(proxies=1, keepalive_interval_s=1)
    for role in ("gateway", "proxy"):
        prefix = issue_shared_credential(cluster, f"{role}:pool-*")
        for suffix in "ab":
            start_unplanned_node(cluster, ports, f"{role}:pool-{suffix}", prefix)
        cluster.run_admin_command("drain", f"{role}:0")
        cluster.nodes.pop(f"{role}:0").close()
    return cluster


def test_commands_cover_nodes_that_share_a_certificate(pooled_cluster):
    cluster = pooled_cluster
    cluster.wait_until_healthy()
    status = json.loads(cluster.run_admin_command("status", "--json", expected_status=None).stdout)
    assert {node["name"] for node in status["nodes"] if node["ready"]} == set(cluster.nodes)

    agent = cluster.start_agent(config_path=cluster.write_cell_agent_config(0, IDENTITY))

    def list_serving_names():
        report = json.loads(cluster.run_admin_command("flow", "show", IDENTITY, "--json").stdout)
        return sorted(flow["node"] for flow in report["flows"])

    wait_until(lambda: list_serving_names() == ["proxy:pool-a", "proxy:pool-b"], "both have it")
    with RegisteredPhone(cluster, agent) as phone, phone.run_traffic():
        cluster.run_admin_command("drain", "proxy:pool-a")
        cluster.nodes["proxy:pool-a"].wait_for_exit()
    result = cluster.run_admin_command("drain", "proxy:pool-b", expected_status=1)
    assert "it is the only proxy" in result.stderr
    result = cluster.run_admin_command("drain", "proxy:pool-c", "--json", expected_status=1)
    assert "or a running node" in json.loads(result.stdout)["error"]
    cluster.run_admin_command("flow", "revoke", IDENTITY)
    result = run_sigedge("probe", "--config", agent.config_path, expected_status=1)
    assert "revoked" in result.stderr


def test_exclusion_of_a_pattern_rejects_every_holder(pooled_cluster, ports):
    cluster = pooled_cluster
    prefix = issue_shared_credential(cluster, "proxy:next-*")
    successor = start_unplanned_node(cluster, ports, "proxy:next-a", prefix)
    wait_until(lambda: successor.get_metric("sigedge_known_proxies") == 3, "it knows the others")
    result = cluster.run_admin_command("exclude", "proxy:*", expected_status=1)
    assert "matches no ROLE:INDEX" in result.stderr
    cluster.run_admin_command("exclude", "proxy:pool-*")
    wait_until(lambda: successor.get_metric("sigedge_known_proxies") == 1, "it is alone")
    for name in ("proxy:pool-a", "proxy:pool-b"):
        wait_until(lambda: not cluster.nodes[name].is_ready(), f"{name} has lost its trunks")
    assert successor.is_ready()

    config_path = write_unplanned_config(cluster, "proxy:other", prefix, ports.allocate_address())
    result = run_sigedge("proxy", "--config", config_path, "--check", expected_status=1)
    assert "certificate is for proxy:next-*, expected proxy:other" in result.stderr


def test_plan_without_cells_can_leave_all_proxies_outside(tmp_path):
    command = [
        "cluster", "plan", "--dir", tmp_path, "--hosts", "edge0=192.0.2.1", "--proxies", 0,
        "--core", "192.0.2.9:5060", "--service-name", "localhost",
    ]
    result = run_sigedge(*command, "--regions", 1, expected_status=1)
    assert "cell-0 would have no planned proxy" in result.stderr
    assert "every proxy" not in run_sigedge(*command).stderr
    assert 'proxies = ["localhost:7400"]' in (tmp_path / "agent.toml").read_text()


def test_revocation_without_etcd_is_not_confirmed_for_unplanned_proxies(start_cluster, ports):
    cluster = start_cluster(proxies=1)
    prefix = issue_shared_credential(cluster, "proxy:pool-*")
    start_unplanned_node(cluster, ports, "proxy:pool-a", prefix)
    wait_until(lambda: cluster.proxies[0].get_metric("sigedge_known_proxies") == 2, "it is known")
    cluster.nodes["control:0"].kill()
    result = cluster.run_admin_command(
        "flow", "revoke", IDENTITY, "--timeout-s", 1, expected_status=1
    )
    assert "the proxies outside the plan" in result.stderr
    result = cluster.run_admin_command("flow", "show", IDENTITY)
    assert "only the plan's nodes were asked" in result.stderr
