"""A deployment of several cells: its plan, and the commands that cover all cells."""

import tomllib

import pytest

from harness.processes import run_command


@pytest.fixture(scope="module")
def cells(start_module_cluster):
    return start_module_cluster(regions=3, proxies=2)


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
