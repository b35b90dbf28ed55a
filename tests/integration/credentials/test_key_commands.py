"""`sigedge key` commands that are concurrent, interrupted, or follow a removal."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.processes import run_sigedge


@pytest.fixture
def ring_path(tmp_path):
    run_sigedge("key", "create", "--file", tmp_path / "keys.toml")
    return tmp_path / "keys.toml"


def run_key_command(path, *arguments):
    return run_sigedge("key", *arguments, "--file", path).stdout.splitlines()


def test_removed_key_id_is_not_reused(ring_path):
    for arguments in (["add"], ["remove", 2], ["activate", 1]):
        run_key_command(ring_path, *arguments)
    assert run_key_command(ring_path, "add") == ["key 1: active", "key 3: accepted"]


def test_concurrent_commands_all_take_effect(tmp_path):
    for index in range(10):
        path = tmp_path / f"keys{index}.toml"
        run_key_command(path, "create")
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(run_key_command, [path] * 3, ["add"] * 3))
        assert len(run_key_command(path, "list")) == 4


def test_repeating_a_failed_removal_completes_it(ring_path):
    run_key_command(ring_path, "add")
    gateway_path = ring_path.with_suffix(".gateway.toml")
    gateway_path.unlink()
    gateway_path.mkdir()
    run_sigedge("key", "remove", 2, "--file", ring_path, expected_status=1)
    gateway_path.rmdir()
    assert run_key_command(ring_path, "remove", 2) == ["key 1: active"]
    assert gateway_path.read_text().count("[[key]]") == 1
