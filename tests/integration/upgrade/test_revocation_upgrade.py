"""Revocations while a cluster of release 0.4.0 is upgraded. Run scripts/test-upgrade."""

import pytest

from harness.processes import SIGEDGE, run_command, run_sigedge
from harness.releases import RELEASED_SIGEDGE, require_release
from harness.waiting import wait_until
from control.test_control_plane import wait_until_every_proxy_denies
from revocation.test_revocation_merging import assert_waits_for_revocations

pytestmark = [pytest.mark.slow, require_release()]


def revoke_new_phone(cluster, executable, identity, uses_serial=False):
    certificate_path, key_path = cluster.issue_phone_credential(identity)
    serial = run_command("openssl", "x509", "-noout", "-serial", "-in", certificate_path).stdout
    flags = ["--serial", serial.strip()] if uses_serial else []
    run_command(executable, "flow", "revoke", identity, *flags, "--dir", cluster.directory)
    return cluster.write_agent_config(certificate_path, key_path)


def upgrade_node(node, wait=True):
    node.command[0] = str(SIGEDGE)
    node.restart(wait=wait)


@pytest.mark.parametrize("has_etcd", [True, False])
@pytest.mark.parametrize("order", ["store-proxy-gateway", "gateway-proxy-store"])
def test_no_mix_of_releases_admits_a_revoked_phone(start_cluster, order, has_etcd):
    cluster = start_cluster(executable=RELEASED_SIGEDGE, proxies=2)
    config_paths = [revoke_new_phone(cluster, RELEASED_SIGEDGE, "first", uses_serial=True)]
    for verb in ("revoke", "restore"):
        cluster.run_admin_command("flow", verb, "restored")
    if not has_etcd:
        cluster.nodes["control:0"].kill()
    nodes = [node for role in order.split("-") for node in cluster.get_nodes(role)]
    for index, node in enumerate(nodes):
        upgrade_node(node)
        executables = [SIGEDGE] if node is nodes[-1] else [SIGEDGE, RELEASED_SIGEDGE]
        for executable in executables:
            identity = f"phone{len(config_paths)}"
            config_paths.append(revoke_new_phone(cluster, executable, identity, index % 2))
        nodes[-1].restart()  # A node of the old release can still start.
        for config_path in (config_paths[0], *config_paths[-2:]):
            wait_until_every_proxy_denies(cluster, config_path)

    assert "revocation/" not in (cluster.credential_directory / "admin-records").read_text()
    for node in nodes:
        node.restart()
    for config_path in config_paths:
        wait_until_every_proxy_denies(cluster, config_path)
    assert cluster.sum_metric("proxy", "sigedge_handshakes_total", result="established") == 0
    for identity in ("first", "restored"):
        cluster.start_agent(identity)


def test_stopped_proxy_of_the_old_release_waits_for_its_upgrade(start_cluster):
    cluster = start_cluster(executable=RELEASED_SIGEDGE, proxies=1)
    (proxy,) = cluster.proxies
    for node in cluster.stores + cluster.gateways:
        upgrade_node(node)
    proxy.kill()
    config_path = revoke_new_phone(cluster, SIGEDGE, "alice")
    proxy.restart(wait=False)
    assert_waits_for_revocations(proxy, config_path)
    upgrade_node(proxy)
    probe = ("probe", "--config", config_path)
    wait_until(lambda: "revoked" in run_sigedge(*probe, expected_status=1).stderr, "a denial")


def test_large_file_waits_for_the_last_upgrade(start_cluster, tmp_path):
    cluster = start_cluster(executable=RELEASED_SIGEDGE, proxies=1)
    path = tmp_path / "phones.txt"
    path.write_text("".join(f"sip:user{index}@example.test\n" for index in range(101)))
    command = ("flow", "revoke", "--file", path, "--dir", cluster.directory)
    assert "until every node runs this release" in run_sigedge(*command, expected_status=1).stderr
