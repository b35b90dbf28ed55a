"""SIGHUP loads valid files, also on a faulty host, and changes nothing if it rejects one."""

import datetime
import re
import shutil
import signal

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from harness.network_namespace import replace_system_file, run_in_network_namespace
from harness.node import reload_node, replace_setting
from harness.preload import build_clock_prefix
from harness.processes import BINARY_DIRECTORY, SIGEDGE, run_command, run_sigedge
from harness.waiting import wait_until

IDENTITY = "sip:alice@sigedge.test"


def shift_validity_period(path, authority_prefix, offset_days):
    certificate = x509.load_pem_x509_certificate(path.read_bytes())
    start_time = datetime.datetime.utcnow() + datetime.timedelta(days=offset_days)
    builder = x509.CertificateBuilder(
        certificate.issuer, certificate.subject, certificate.public_key(),
        x509.random_serial_number(), start_time, start_time + datetime.timedelta(days=1),
        list(certificate.extensions),
    )
    key_pem = authority_prefix.with_suffix(".key").read_bytes()
    certificate = builder.sign(serialization.load_pem_private_key(key_pem, None), hashes.SHA256())
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def copy_credential(source_prefix, target_prefix):
    for suffix in (".crt", ".key"):
        shutil.copy(source_prefix.with_suffix(suffix), target_prefix.with_suffix(suffix))


def assert_reload_fails(node):
    assert not reload_node(node)


@pytest.mark.parametrize("defect", ["expired", "future", "role", "service_name", "authority"])
def test_proxy_presents_its_previous_certificate(start_cluster, tmp_path, defect):
    cluster = start_cluster(proxies=1)
    prefix, authority = (cluster.credential_directory / name for name in ("proxy-0", "node-ca"))
    if defect in ("expired", "future"):
        offset_days = -2 if defect == "expired" else 2
        shift_validity_period(prefix.with_suffix(".crt"), authority, offset_days)
    elif defect == "role":
        copy_credential(cluster.credential_directory / "store-0", prefix)
    else:
        if defect == "authority":
            authority = cluster.credential_directory / "phone-ca"
        host = "other.test" if defect == "service_name" else cluster.service_name
        flags = ("--host", host, "--authority", authority, "--out", tmp_path / "new")
        run_sigedge("cert", "node", "proxy:0", *flags)
        copy_credential(tmp_path / "new", prefix)
    assert_reload_fails(cluster.proxies[0])
    cluster.proxies[0].wait_for_log("proxy-0.crt")
    assert cluster.start_agent().is_ready()


@pytest.mark.parametrize(
    "name, file_name",
    [
        ("proxy:0", "credentials/phone-ca.crt"),
        ("proxy:0", "credentials/cluster-keys.proxy.toml"),
        ("gateway:0", "credentials/gateway-0.key"),
        ("gateway:0", "config/gateway-0.toml"),
    ],
)
def test_valid_files_are_not_loaded_beside_an_invalid_one(start_cluster, name, file_name):
    cluster = start_cluster(proxies=1)
    node, credentials = cluster.nodes[name], cluster.credential_directory
    metric_names = ("sigedge_active_key_id", "sigedge_certificate_expiry_timestamp_seconds")
    expected_values = [node.get_metric(metric_name) for metric_name in metric_names]
    shift_validity_period(credentials / f"{node.role}-0.crt", credentials / "node-ca", -0.5)
    for arguments in (["add"], ["activate", 2]):
        run_sigedge("key", *arguments, "--file", credentials / "cluster-keys.toml")
    (cluster.directory / file_name).write_text("invalid")
    assert_reload_fails(node)
    assert [node.get_metric(metric_name) for metric_name in metric_names] == expected_values


@pytest.mark.parametrize("expected_error", ["expired", "not yet valid", "certificate is for"])
def test_agent_rejects_a_certificate_that_cannot_renew_its_flow(start_cluster, expected_error):
    cluster = start_cluster(proxies=1)
    certificate_path, key_path = cluster.issue_phone_credential(IDENTITY)
    agent = cluster.start_agent(config_path=cluster.write_agent_config(certificate_path, key_path))
    if expected_error == "certificate is for":
        copy_credential(cluster.issue_phone_credential("bob")[0], certificate_path)
    else:
        authority = cluster.credential_directory / "phone-ca"
        shift_validity_period(certificate_path, authority, -2 if expected_error == "expired" else 2)
    agent.send_signal(signal.SIGHUP)
    wait_until(lambda: "reload" in agent.read_log(), "the agent has handled SIGHUP")
    assert "reload failed" in agent.read_log() and expected_error in agent.read_log()


def test_proxy_does_not_start_without_the_service_name(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    (proxy,), credentials = cluster.proxies, cluster.credential_directory
    proxy.kill()
    flags = ("--host", "other.test", "--authority", credentials / "node-ca")
    run_sigedge("cert", "node", proxy, *flags, "--out", tmp_path / "new")
    copy_credential(tmp_path / "new", credentials / "proxy-0")
    for flags in (["--check"], []):
        result = run_sigedge("proxy", "--config", proxy.config_path, *flags, expected_status=1)
        assert "certificate lacks the name" in result.stderr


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


@pytest.mark.parametrize("is_revoked", [False, True])
def test_only_a_new_certificate_renews_the_flow(start_cluster, is_revoked):
    """What SIGHUP does to an agent's flow."""
    def reload_agent():
        reload_count = agent.read_log().count("reloaded")
        agent.send_signal(signal.SIGHUP)
        wait_until(lambda: agent.read_log().count("reloaded") > reload_count, "it has reloaded")

    def count_flows():
        return agent.get_metric("sigedge_agent_handshakes_total", result="established")

    cluster, identity = start_cluster(proxies=1), "sip:alice@example.test"
    paths = cluster.issue_phone_credential(identity)
    serial = run_command("openssl", "x509", "-in", paths[0], "-noout", "-serial").stdout.strip()
    agent = cluster.start_agent(config_path=cluster.write_agent_config(*paths))
    reload_agent()
    for path, new_path in zip(paths, cluster.issue_phone_credential(identity)):
        path.write_bytes(new_path.read_bytes())
    assert count_flows() == 1
    if is_revoked:
        cluster.run_admin_command("flow", "revoke", identity, "--serial", serial)
    reload_agent()
    wait_until(lambda: count_flows() == 2, "the new certificate has a flow", 20)
