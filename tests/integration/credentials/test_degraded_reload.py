"""SIGHUP loads valid files on a host whose DNS or wall clock fails."""

import re

from harness.network_namespace import run_in_network_namespace
from harness.preload import build_clock_prefix
from harness.processes import BINARY_DIRECTORY, SIGEDGE, run_command, run_sigedge
from harness.waiting import wait_until
from control.test_name_resolution import replace_setting, replace_system_file


def run_reload_commands(node):
    """Like systemd, run the unit's unprivileged ExecReload commands until one fails."""
    unit_text = (BINARY_DIRECTORY.parent / f"deploy/sigedge-{node.role}@.service").read_text()
    replacements = {
        "/usr/bin/sigedge": SIGEDGE,
        f"/etc/sigedge/config/{node.role}-%i.toml": node.config_path,
        "$MAINPID": node.pid,
    }
    for line in re.findall(r"^ExecReload=(/.*)", unit_text, re.M):
        command = [replacements.get(word, word) for word in line.split()]
        if run_command(*command, expected_status=None).returncode != 0:
            break


def assert_reload_activates_key(cluster, node, key_id=2):
    key_ring_path = cluster.credential_directory / "cluster-keys.toml"
    for arguments in (["add"], ["activate", key_id]):
        run_sigedge("key", *arguments, "--file", key_ring_path)
    run_reload_commands(node)
    wait_until(lambda: node.get_metric("sigedge_reloads_total"), "the reload has ended")
    assert node.get_metric("sigedge_last_reload_successful") == 1
    assert node.get_metric("sigedge_active_key_id") == key_id


@run_in_network_namespace
def test_gateway_reloads_while_its_core_name_does_not_resolve(start_cluster, tmp_path):
    replace_system_file(tmp_path, "hosts", "127.0.0.1 localhost core.test\n")
    replace_system_file(tmp_path, "nsswitch.conf", "hosts: files\n")
    cluster = start_cluster(proxies=1)
    (gateway,) = cluster.gateways
    replace_setting(gateway, "address", [f"core.test:{cluster.core_address.port}"])
    gateway.restart()
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n")
    assert_reload_activates_key(cluster, gateway)
    cluster.wait_until_healthy()


def test_node_reloads_while_its_wall_clock_precedes_its_certificate(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    prefix = build_clock_prefix(tmp_path, offset_s=-2 * 24 * 3600)
    for key_id, node in enumerate(cluster.gateways + cluster.proxies, start=2):
        node.command = [*prefix, *node.command]
        node.restart()
        assert_reload_activates_key(cluster, node, key_id)
