"""A deployment of several cells: its plan, and the commands that cover all cells."""

import json
import re
import shutil
import tomllib

import pytest

from harness.processes import SIGEDGE, ChildProcess, run_command, run_sigedge
from harness.waiting import wait_until

IDENTITY = "sip:alice@sigedge.test"


@pytest.fixture(scope="module")
def cells(start_module_cluster):
    cluster = start_module_cluster(regions=3, proxies=2)
    cluster.set_only_home(2)
    return cluster


def read_cell_map(cluster):
    return tomllib.loads((cluster.directory / "cells.toml").read_text())["cell"]


def test_each_cell_is_a_whole_cluster_with_a_partner_in_the_next_region(cells):
    cell_map = read_cell_map(cells)
    assert [(cell["name"], cell["region"], cell["partner"]) for cell in cell_map] == [
        ("cell-0", "region-0", "cell-1"),
        ("cell-1", "region-1", "cell-2"),
        ("cell-2", "region-2", "cell-0"),
    ]
    assert [proxy["name"] for proxy in cell_map[1]["proxies"]] == ["proxy:2", "proxy:3"]
    assert [len(cells.get_cell_nodes(cell_id)) for cell_id in range(3)] == [7, 7, 7]
    for proxy in cells.proxies:
        assert proxy.get_metric("sigedge_known_proxies") == 2
        assert proxy.get_metric("sigedge_active_key_id") == 1024 * proxy.cell_id + 1
    assert {gateway.get_metric("sigedge_active_key_id") for gateway in cells.gateways} == {1}
    cells.start_agent()


def read_etcd(cluster, member, credential_name):
    prefix = cluster.credential_directory / credential_name
    return run_command(
        "etcdctl", "get", "--prefix", "/", "--keys-only", "--command-timeout=2s",
        f"--endpoints=https://{member.address}", f"--cert={prefix}.crt", f"--key={prefix}.key",
        f"--cacert={cluster.credential_directory / 'node-ca.crt'}", expected_status=None,
    )


@pytest.mark.parametrize("cell_id", [0, 1])
def test_etcd_admits_only_its_own_cell_and_the_administrator(cells, cell_id):
    [member] = cells.get_cell_nodes(cell_id, "control")
    for name in ("admin", f"gateway-{cell_id}"):
        assert f"gateway:{cell_id}" in read_etcd(cells, member, name).stdout
    for name in (f"gateway-{1 - cell_id}", "control-2"):
        result = read_etcd(cells, member, name)
        assert (result.returncode, result.stdout) == (1, "")


def read_status(cluster, *flags):
    result = cluster.run_admin_command("status", "--json", *flags, expected_status=None)
    return json.loads(result.stdout)


def test_status_covers_every_cell_with_its_partner_and_copy_lag(cells):
    cells.wait_until_healthy()
    wait_until(lambda: not read_status(cells)["warnings"], "every partner has been compared")
    status = read_status(cells)
    assert [(cell["partner"], cell["ready_nodes"]) for cell in status["cells"]] == [
        ("cell-1", 7), ("cell-2", 7), ("cell-0", 7),
    ]
    assert all(0 <= cell["copy_lag_s"] <= 30 for cell in status["cells"])
    assert {node["cell"] for node in read_status(cells, "--cell", "cell-1")["nodes"]} == {"cell-1"}
    table = cells.run_admin_command("status", expected_status=None).stdout
    assert re.search(r"(?m)^cell-2 +region-2 +100 +cell-0 +[\d.]+s +7/7 ", table)


def test_flow_commands_find_a_phone_in_any_cell(cells):
    cells.start_agent(IDENTITY)
    report = json.loads(cells.run_admin_command("flow", "show", IDENTITY, "--json").stdout)
    assert report["revocation"] == "is not revoked"
    assert {flow["cell"] for flow in report["flows"]} == {"cell-2"}
    rows = cells.run_admin_command("flow", "records", IDENTITY).stdout.splitlines()[2:]
    assert [row.split()[-2:] for row in rows] == [["valid", "cell-2"]]


def test_node_of_another_cell_cannot_join(cells, ports, tmp_path):
    """It has its own certificate, map and keys, and the addresses of cell 0's etcd."""
    [proxy, *_], [member] = cells.get_cell_nodes(1, "proxy"), cells.get_cell_nodes(0, "control")
    address = ports.allocate_address()
    text = proxy.config_path.read_text().replace(str(proxy.address), str(address))
    text = text.replace(str(proxy.admin_address), str(address._replace(port=address.port + 1)))
    text = re.sub(r"(?m)^endpoints = .*$", f'endpoints = ["{member.address}"]', text)
    text = re.sub(r"(?m)^state_directory = .*$", f'state_directory = "{tmp_path}"', text)
    config_path = tmp_path / "proxy.toml"
    config_path.write_text(text)
    intruder = ChildProcess([SIGEDGE, "proxy", "--config", config_path], tmp_path / "proxy.log")
    try:
        intruder.wait_for_log(r"cell of \"control:0\" is 0, expected 1")
    finally:
        intruder.stop()

    config_path.write_text(text.replace('name = "cell-1"', 'name = "cell-0"'))
    result = run_sigedge("proxy", "--config", config_path, "--check", expected_status=1)
    assert "certificate is for cell 1, expected cell 0" in result.stderr


def test_export_gives_a_cells_record_keys_to_its_partner_alone(tmp_path):
    hosts = ",".join(f"edge{index}=192.0.2.{index + 1}/cell:{index}" for index in range(3))
    plan = tmp_path / "plan"
    run_sigedge(
        "cluster", "plan", "--dir", plan, "--regions", "west,east,north", "--hosts", hosts,
        "--core", "192.0.2.9:5060", "--cell-core", "cell-1=192.0.2.8:5060",
    )

    def list_exported_rings():
        directory = tmp_path / "out"
        run_sigedge("cluster", "export", "--dir", plan, "--host", "edge2", "--out", directory)
        return sorted(path.name for path in directory.glob("credentials/*-keys*"))

    own_rings = ["cell-2-keys.proxy.toml", "cluster-keys.gateway.toml"]
    assert list_exported_rings() == ["cell-1-keys.proxy.toml", *own_rings]
    run_sigedge("proxy", "--config", tmp_path / "out/config/proxy-6.toml", "--check")
    run_sigedge("cell", "set", "cell-1", "--partner", "none", "--dir", plan)
    assert list_exported_rings() == own_rings
    run_sigedge("proxy", "--config", tmp_path / "out/config/proxy-6.toml", "--check")
    cores = [
        tomllib.loads((plan / f"config/gateway-{index}.toml").read_text())["core"]["address"]
        for index in (0, 3, 6)
    ]
    assert cores == ["192.0.2.9:5060", "192.0.2.8:5060", "192.0.2.9:5060"]


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        (["--regions", "9"], "--regions is 9, expected 1 to 8"),
        (["--regions", "west,west"], "is not a cell of another region"),
        (["--regions", 'west,"east'], "expected up to 32 letters"),
        (["--regions", "2", "--cells-per-region", "33"], "cell count is 66"),
        (["--regions", "2", "--cell-core", "2=127.0.0.1:5060"], "expected one of cell-0, cell-1"),
    ],
)
def test_invalid_cells_are_refused(tmp_path, flags, message):
    result = run_sigedge(
        "cluster", "up", "--dir", tmp_path, "--core", "127.0.0.1:5060", *flags, expected_status=1
    )
    assert message in result.stderr
    assert not (tmp_path / "plan.json").exists()


def test_keys_rotate_in_one_cell_or_in_all(start_cluster):
    cluster = start_cluster(regions=2, proxies=1)
    home_proxy, partner_proxy = cluster.proxies[1], cluster.proxies[0]
    ring_path = cluster.credential_directory / "cell-1-keys.proxy.toml"
    backup_path = shutil.copy(ring_path, cluster.directory)

    def rotate_keys(*commands):
        for command in commands:
            cluster.run_admin_command("key", *command)
            cluster.reload_nodes()
        nodes = cluster.proxies + cluster.gateways
        return [node.get_metric("sigedge_active_key_id") for node in nodes]

    only_cell = ["--cell", "cell-1"]
    commands = [["add", *only_cell], ["activate", 2], ["remove", 1, *only_cell]]
    assert rotate_keys(*commands) == [1, 1026, 1, 1]
    assert rotate_keys(["add"], ["activate", 3], ["remove", 1], ["remove", 2]) == [3, 1027, 3, 3]
    assert cluster.run_admin_command("key", "list").stdout.splitlines() == [
        "cell-0: key 3: active", "cell-1: key 3: active",
    ]
    cluster.run_admin_command("cert", "renew")
    cluster.reload_nodes()
    cluster.wait_until_healthy()

    shutil.copy(backup_path, ring_path)
    for proxy in (home_proxy, partner_proxy):
        result = run_command(*proxy.command, "--check", expected_status=1)
        assert f"{ring_path}: all keys are older than the active key 1027" in result.stderr


def test_added_and_drained_nodes_keep_the_cell_map_true(start_cluster):
    cluster = start_cluster(regions=2, proxies=1)
    result = cluster.run_admin_command("add", "proxy", expected_status=1)
    assert "--cell is missing" in result.stderr
    for role in ("proxy", "store", "gateway"):
        cluster.run_admin_command("add", role, "--cell", "cell-0")
    for name in ("proxy:0", "store:0"):
        report = json.loads(cluster.run_admin_command("drain", name, "--json").stdout)
        assert report["drained"]
    cluster.run_admin_command("exclude", "gateway:0")
    cell = read_cell_map(cluster)[0]
    assert [[node["name"] for node in cell[key]] for key in ("proxies", "gateways", "stores")] == [
        ["proxy:2"], ["gateway:2"], ["store:1", "store:2", "store:6"],
    ]
    cluster.wait_until_healthy()
    wait_until(
        lambda: not any("cells.toml" in text for text in cluster.list_warnings()),
        "every node has reloaded the map",
    )
