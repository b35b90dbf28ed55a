"""Bad input to the cell commands, and cell maps that are damaged, stale or saved on Windows."""

import shutil

import pytest

from harness.node import reload_node
from harness.processes import run_sigedge
from harness.traffic import RegisteredPhone

DIGEST_METRIC = "sigedge_cell_map_digest"
NEW_HOST = ("--hosts", "south0=127.0.0.5", "--no-wait")


@pytest.fixture(scope="module")
def original_plan(tmp_path_factory):
    """No node runs, and nothing listens at its addresses."""
    directory = tmp_path_factory.mktemp("plan")
    run_sigedge(
        "cluster", "plan", "--dir", directory, "--regions", "west,east", "--core", "127.0.0.4:5060",
        "--hosts", "west0=127.0.0.2/cell:0,east0=127.0.0.3/cell:1",
    )
    return directory


@pytest.fixture
def plan(original_plan, tmp_path):
    return shutil.copytree(original_plan, tmp_path / "plan")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def assert_refused(plan, message, *arguments):
    files = read_files(plan)
    result = run_sigedge("cell", *arguments, "--dir", plan, expected_status=None)
    assert result.returncode != 0 and message in result.stderr, result.stderr
    assert read_files(plan) == files


@pytest.mark.parametrize("message, arguments", [
    ("expected one of cell-0, cell-1", ["set", "CELL-0", "--weight", 1]),
    ("not in range 0 to 10000", ["set", "cell-0", "--weight", 10001]),
    ("--partner: cell is", ["set", "cell-0", "--partner", "cell-9"]),
    ("letters, digits and hyphens", ["add", 'a"b', "--region", "south", *NEW_HOST]),
    ("letters, digits and hyphens", ["add", "south-a", "--region", "../south", *NEW_HOST]),
    ("region is West, expected west", ["add", "west-b", "--region", "West", *NEW_HOST]),
    ("another region", ["add", "west-b", "--region", "west", "--partner", "cell-0", *NEW_HOST]),
    ("at most 1024", ["add", "south-a", "--region", "south", "--proxies", 1025, *NEW_HOST]),
    ("repeats a name or address", ["add", "south-a", "--region", "south", "--hosts=s=127.0.0.2"]),
    ("already has cells", ["init", "west-a", "--region", "west"]),
    ("is the partner of cell-1", ["remove", "cell-0", "--lost"]),
])
def test_invalid_command_names_the_cause_and_changes_nothing(plan, message, arguments):
    assert_refused(plan, message, *arguments)


def test_weight_with_a_leading_zero_is_decimal(plan):
    run_sigedge("cell", "set", "cell-0", "--weight", "010", "--dir", plan)
    assert "weight = 10\n" in (plan / "cells.toml").read_text()


def test_repeated_add_refuses_other_settings(plan):
    command = ["add", "south-a", "--region=south", "--partner=cell-0", "--weight=5", *NEW_HOST]
    for _ in range(2):
        run_sigedge("cell", *command, "--dir", plan)
    for flag in ("--region=north", "--partner=cell-1", "--partner=none", "--weight=6"):
        assert_refused(plan, "already planned", "add", "south-a", flag, "--no-wait")


def test_destroyed_cell_is_rebuilt_at_its_addresses(plan, tmp_path):
    for command in (
        ["set", "cell-0", "--partner", "none"],
        ["remove", "cell-1", "--lost"],
        ["add", "east-b", "--region", "east", "--hosts", "east1=127.0.0.3", "--no-wait"],
    ):
        run_sigedge("cell", *command, "--dir", plan)
    run_sigedge("cluster", "export", "--host", "east1", "--out", tmp_path / "host", "--dir", plan)
    for name in ("proxy-6", "gateway-6", "store-6"):
        config_path = tmp_path / f"host/config/{name}.toml"
        run_sigedge(name.split("-")[0], "--config", config_path, "--check")


def test_nodes_keep_their_map_unless_the_file_is_valid(start_cluster):
    cluster = start_cluster(regions=2, proxies=1, listeners=1, listener_workers=1)
    cluster.set_only_home(0)
    nodes = [node for node in cluster.get_cell_nodes(0) if node.role != "control"]
    map_path = cluster.directory / "cells.toml"
    text, digest = map_path.read_bytes(), nodes[0].get_metric(DIGEST_METRIC)
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        for content, error in (
            (b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n"), None),
            (text.decode().encode("utf-16"), "UTF-16"),
            (b"", "cell is missing"),
            (text[:text.rindex(b"[[cell]]")], "expected the name of a cell"),
            (text[:text.rindex(b"stores")], "stores is missing"),
            (text.replace(b"weight", b"wieght"), "unknown key"),
            (text.replace(b"id = 0", b"id = 5"), "cell"),
        ):
            map_path.write_bytes(content)
            for node in nodes:
                assert reload_node(node) == (error is None), (node, error)
                node.wait_for_log(error or "")
                assert node.get_metric(DIGEST_METRIC) == digest
            phone.exchange_messages()


def test_status_names_a_node_with_a_stale_map(start_cluster):
    cluster = start_cluster(regions=2, proxies=1)
    map_path = cluster.directory / "cells.toml"
    stale_text = map_path.read_bytes()
    cluster.set_only_home(0)
    map_path.write_bytes(stale_text)
    assert reload_node(cluster.gateways[1])
    (warning,) = (text for text in cluster.list_warnings() if "cells.toml" in text)
    assert "gateway:1" in warning and "gateway:0" not in warning
