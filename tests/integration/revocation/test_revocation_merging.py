"""A confirmed revocation holds, whatever other commands do and whatever etcd has missed."""

import base64
import contextlib
import json
import re
import shutil
import socket
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from credentials.test_node_exclusion import DERIVED_SERIAL_COUNT
from harness.etcd import run_etcdctl
from harness.node import restart_together
from harness.processes import SIGEDGE, ChildProcess, run_command, run_sigedge
from harness.waiting import wait_until

ADMINISTRATOR_COUNT = 3
REVOKED_FOR_EVER_US = 2**63 - 1


def copy_plan(cluster, directory):
    for name in ("credentials", "config"):
        shutil.copytree(cluster.directory / name, directory / name)
    shutil.copy(cluster.directory / "plan.json", directory)
    return directory


def assert_denied(config_path):
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr


def revoke_without_etcd_and_a_zone(cluster, identity="alice"):
    result = cluster.run_admin_command("flow", "revoke", identity, expected_status=1)
    assert "without etcd" in result.stderr
    assert "every running node enforces the revocation, but it is not confirmed" in result.stderr


def assert_waits_for_revocations(proxy, config_path, duration_s=3):
    wait_until(lambda: has_reached_etcd(proxy), "the proxy has reached etcd")
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        run_sigedge("probe", "--config", config_path, "--timeout-s", 1, expected_status=1)
        assert "waiting for revocations" in proxy.fetch_page("/ready")[1]


def assert_never_granted(proxy, config_path):
    probe = ("probe", "--config", config_path)
    wait_until(lambda: "revoked" in run_sigedge(*probe, expected_status=1).stderr, "a denial")
    assert not proxy.get_metric("sigedge_handshakes_total", result="established")


def back_up_state(cluster, nodes, backup_directory):
    """Return a function that restores the state directories of `nodes`."""
    directories = [cluster.directory / "data/state" / node.name.replace(":", "-") for node in nodes]
    for node, directory in zip(nodes, directories):
        path = directory / "admin-records"
        wait_until(
            lambda: path.exists() and b"incomplete" not in path.read_bytes(),
            f"{node} has saved complete records",
        )
        node.pause()
        shutil.copytree(directory, backup_directory / directory.name)
        node.resume()

    def restore_backups():
        for directory in directories:
            shutil.rmtree(directory)
            shutil.copytree(backup_directory / directory.name, directory)

    return restore_backups


def replace_setting(node, key, value):
    text = node.config_path.read_text()
    node.config_path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value!r}", text))


def has_reached_etcd(node):
    try:
        return node.get_metric("sigedge_control_connected") == 1
    except OSError:
        return False


@pytest.mark.parametrize("has_etcd", [True, False])
def test_concurrent_revocations_of_one_identity_all_hold(start_cluster, tmp_path, has_etcd):
    cluster = start_cluster(proxies=1)
    directories = [copy_plan(cluster, tmp_path / str(i)) for i in range(ADMINISTRATOR_COUNT)]
    if not has_etcd:
        cluster.nodes["control:0"].kill()
    config_paths = []
    for round_index in range(6):
        identity = f"sip:user{round_index}@example.test"
        commands = []
        for directory in directories:
            certificate_path, key_path = cluster.issue_phone_credential(identity)
            config_paths.append(cluster.write_agent_config(certificate_path, key_path))
            serial = run_command("openssl", "x509", "-noout", "-serial", "-in", certificate_path)
            flags = ["--serial", serial.stdout.strip()] if commands or round_index % 2 else []
            commands.append(
                ["flow", "revoke", identity, "--dir", directory, "--timeout-s", 40, *flags]
            )
        with ThreadPoolExecutor(ADMINISTRATOR_COUNT) as pool:
            list(pool.map(lambda command: run_sigedge(*command), commands))
    for config_path in config_paths:
        assert_denied(config_path)


def test_repeating_an_unconfirmed_restoration_checks_it_again(start_cluster):
    cluster = start_cluster(proxies=1)
    cluster.run_admin_command("flow", "revoke", "alice")
    cluster.proxies[0].pause()
    command = ("flow", "restore", "alice")
    for _ in range(2):
        result = cluster.run_admin_command(*command, "--timeout-s", 1, expected_status=1)
        assert "proxy:0" in result.stderr.partition("not confirmed by")[2]
    cluster.proxies[0].resume()
    result = cluster.run_admin_command(*command, expected_status=1)
    assert "every running node admits it" in result.stderr


def test_certificate_list_has_the_exclusions_of_another_copy_of_the_plan(cluster, tmp_path):
    copy_plan(cluster, tmp_path)
    cluster.run_admin_command("exclude", "proxy:1")
    run_sigedge("exclude", "proxy:2", "--dir", tmp_path)
    revocation_list = x509.load_der_x509_crl((tmp_path / "credentials/node-ca.crl").read_bytes())
    listed_serials = {entry.serial_number for entry in revocation_list}
    assert {
        path.stem
        for path in cluster.credential_directory.glob("*.crt")
        if x509.load_pem_x509_certificate(path.read_bytes()).serial_number in listed_serials
    } == {"proxy-1", "proxy-2"}
    assert len(listed_serials) == 2 * DERIVED_SERIAL_COUNT


def test_starting_proxy_does_not_rely_on_an_etcd_that_missed_a_revocation(start_cluster, ports):
    cluster = start_cluster(proxies=1)
    (proxy,), etcd = cluster.proxies, cluster.nodes["control:0"]
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    # These nodes cannot write the revocation back to etcd.
    for node in cluster.stores:
        replace_setting(node, "endpoints", [str(ports.allocate_address())])
        node.restart()
    for node in (etcd, proxy, *cluster.gateways):
        node.kill()
    cluster.run_admin_command("flow", "revoke", "alice")
    etcd.restart()
    # With another public key, the gateway does not write the revocation back either.
    (gateway,) = cluster.gateways
    replace_setting(gateway, "admin_public_key", "58" + "66" * 31)
    shutil.rmtree(cluster.directory / "data/state/gateway-0")
    gateway.restart(wait=False)
    wait_until(lambda: has_reached_etcd(gateway), "the gateway has reached etcd")
    # A saved partition map would let the proxy ask the stores before etcd.
    shutil.rmtree(cluster.directory / "data/state/proxy-0")
    proxy.restart()
    assert_denied(config_path)


def test_starting_store_does_not_rely_on_an_etcd_that_missed_a_revocation(start_cluster):
    cluster = start_cluster(proxies=1)
    (proxy,), etcd, stores = cluster.proxies, cluster.nodes["control:0"], cluster.stores
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    for node in (etcd, proxy, stores[0]):
        node.kill()
    revoke_without_etcd_and_a_zone(cluster)

    # No node that has the revocation can write it back to etcd.
    informed_nodes = [*stores[1:], *cluster.gateways]
    for node in informed_nodes:
        node.pause()
    etcd.restart()
    for node in (stores[0], proxy):
        node.restart(wait=False)
    wait_until(lambda: has_reached_etcd(proxy), "the proxy has reached etcd")
    time.sleep(2)  # The proxy asks the restarted store many times in this interval.
    assert "waiting for revocations" in proxy.fetch_page("/ready")[1]
    for node in informed_nodes:
        node.resume()
    proxy.wait_until_ready()
    assert_denied(config_path)


def test_revocation_is_confirmed_after_a_command_was_killed_between_its_pushes(
    start_cluster, tmp_path, ports
):
    def get_proxy_digest():
        return cluster.proxies[0].get_metric("sigedge_admin_records_digest")

    cluster = start_cluster(proxies=1)
    cluster.nodes["control:0"].kill()
    initial_digest = get_proxy_digest()
    # In this copy of the plan, the stores' admin ports never answer, which delays their pushes.
    plan_path = copy_plan(cluster, tmp_path / "administrator") / "plan.json"
    with contextlib.ExitStack() as resources:
        for store in cluster.stores:
            address = ports.allocate_address()
            resources.enter_context(socket.create_server(address))
            plan_text = plan_path.read_text().replace(f'"{store.admin_address}"', f'"{address}"')
            plan_path.write_text(plan_text)
        command = [SIGEDGE, "flow", "revoke", "a", "--dir", plan_path.parent]
        with ChildProcess(command, tmp_path / "revoke.log") as process:
            wait_until(lambda: get_proxy_digest() != initial_digest, "the proxy has the revocation")
            process.kill()
    cluster.run_admin_command("flow", "revoke", "b", "--timeout-s", 20)


@pytest.mark.slow
@pytest.mark.parametrize("empty_store_count", [1, 2])
@pytest.mark.parametrize("restores_plan", [False, True])
def test_revocation_holds_with_empty_stores_and_an_etcd_that_missed_it(
    start_cluster, empty_store_count, restores_plan, tmp_path
):
    cluster = start_cluster(proxies=1)
    copy_plan(cluster, tmp_path)
    (proxy,), etcd, stores = cluster.proxies, cluster.nodes["control:0"], cluster.stores
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    for node in (etcd, proxy, *stores[empty_store_count:2]):
        node.kill()
    if empty_store_count == 1:
        revoke_without_etcd_and_a_zone(cluster)
    else:
        cluster.run_admin_command("flow", "revoke", "alice")
    for node in (*stores, *cluster.gateways):
        node.kill()
    for index, store in enumerate(stores[:empty_store_count]):
        shutil.rmtree(store.data_directory)
        shutil.rmtree(cluster.directory / f"data/state/store-{index}")
    etcd.restart()
    for node in (*stores[:2], proxy):
        node.restart(wait=False)
    wait_until(lambda: has_reached_etcd(proxy), "the proxy has reached etcd")
    for store in stores[:2]:
        store.wait_until_ready(timeout_s=120)
    for store in stores[:2]:
        store.restart()  # Its new state file must not count as complete.
    # One case is long enough to show that no timeout ends the wait.
    is_long_case = empty_store_count == 2 and not restores_plan
    assert_waits_for_revocations(proxy, config_path, duration_s=60 if is_long_case else 3)
    assert all(store.is_ready() for store in stores[:2])
    if restores_plan:
        run_sigedge("cluster", "init", "--dir", tmp_path)
        assert_waits_for_revocations(proxy, config_path)
        stores[2].restart()
    else:
        cluster.run_admin_command("cluster", "init", "--assume-current")
    assert_never_granted(proxy, config_path)


@pytest.mark.parametrize(
    "returning_name, restored_count", [("control:0", 1), ("store:1", 1), ("store:1", 2)]
)
def test_confirmed_revocation_survives_a_restored_state_directory(
    start_cluster, returning_name, restored_count, tmp_path
):
    cluster = start_cluster(proxies=1)
    (proxy,), etcd, stores = cluster.proxies, cluster.nodes["control:0"], cluster.stores
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    restore_backups = back_up_state(cluster, stores[:restored_count], tmp_path)
    for node in (etcd, proxy, *cluster.gateways, stores[1]):
        node.kill()
    revoke_without_etcd_and_a_zone(cluster)
    cluster.nodes[returning_name].restart()
    cluster.run_admin_command("flow", "revoke", "alice", "--timeout-s", 60)

    for node in cluster.nodes.values():
        node.kill()
    restore_backups()
    etcd.restart()
    for _ in range(2):  # What the first processes save must not count as intact.
        restart_together(stores[:2])
    for node in (*cluster.gateways, proxy):
        node.restart(wait=False)
    assert_waits_for_revocations(proxy, config_path)
    stores[2].restart()
    assert_never_granted(proxy, config_path)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no reachable file differs")
def test_revocation_survives_snapshots_of_two_zones(start_cluster):
    cluster = start_cluster(proxies=1)
    (proxy,), etcd, stores = cluster.proxies, cluster.nodes["control:0"], cluster.stores
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    for node in (etcd, proxy, *cluster.gateways):
        node.kill()
    # Renaming a directory leaves its files as a snapshot does.
    directories = [cluster.directory / f"data/state/store-{index}" for index in (0, 1)]
    for store, directory in zip(stores, directories):
        store.kill()
        shutil.copytree(directory.rename(directory.with_suffix(".snapshot")), directory)
        store.restart()
    cluster.run_admin_command("flow", "revoke", "alice")
    for store in stores:
        store.kill()
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".snapshot").rename(directory)
    etcd.restart()
    restart_together([*stores[:2], *cluster.gateways, proxy])
    run_sigedge("probe", "--config", config_path, "--timeout-s", 3, expected_status=1)
    if proxy.get_metric("sigedge_handshakes_total", result="established"):
        pytest.fail("the proxy has admitted the revoked phone")


def test_etcd_reveals_that_every_node_was_restored_from_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    (proxy,) = cluster.proxies
    nodes = [*cluster.stores, *cluster.gateways, proxy]
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    restore_backups = back_up_state(cluster, nodes, tmp_path)
    old_plan = copy_plan(cluster, tmp_path / "plan")
    cluster.run_admin_command("flow", "revoke", "alice")
    for node in nodes:
        node.kill()
    restore_backups()
    for node in nodes:
        node.restart(wait=False)
    assert_waits_for_revocations(proxy, config_path)
    result = run_sigedge("flow", "revoke", "bob", "--dir", old_plan, expected_status=1)
    assert "has the latest revocation" in result.stderr
    assert_waits_for_revocations(proxy, config_path)
    cluster.run_admin_command("cluster", "init")
    assert_never_granted(proxy, config_path)


def test_loss_of_an_earlier_batch_on_every_node_admits_no_phone(start_cluster):
    cluster = start_cluster(proxies=1)
    nodes = [*cluster.stores, *cluster.gateways, *cluster.proxies]
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    cluster.run_admin_command("flow", "revoke", "alice")
    paths = list(cluster.directory.glob("data/state/*/revocations/*"))
    cluster.run_admin_command("flow", "revoke", "bob")
    for node in nodes:
        node.kill()
    for path in paths:
        path.unlink()
    for node in nodes:
        node.restart(wait=False)
    assert_waits_for_revocations(cluster.proxies[0], config_path, duration_s=1)
    cluster.run_admin_command("cluster", "init")
    assert_never_granted(cluster.proxies[0], config_path)


def append_record(cluster, identity, revoked_until_us, is_signed=True):
    name = f"revocation/{identity}"
    value = json.dumps({"version": 1, "revoked_until_us": revoked_until_us})
    if is_signed:
        text = (cluster.credential_directory / "admin-signing-key.toml").read_text()
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(tomllib.loads(text)["secret"]))
        signature = key.sign(f"sigedge control value {len(name)}:{name}{value}".encode())
        value = f'{value[:-1]},"signature":"{base64.b64encode(signature).decode()}"}}'
    with (cluster.credential_directory / "admin-records").open("a") as record_file:
        record_file.write(f"{name}\t{value}\n")


def test_first_change_moves_earlier_records_from_etcd_into_batches(start_cluster):
    def list_keys():
        prefix = "/sigedge/shared/revocation/"
        return run_etcdctl(cluster, "get", "--prefix", "--keys-only", prefix).stdout.split()

    cluster = start_cluster(proxies=1)
    append_record(cluster, "alice", REVOKED_FOR_EVER_US)
    cluster.run_admin_command("cluster", "init")
    assert len(list_keys()) == 1
    cluster.run_admin_command("flow", "revoke", "zoe")
    assert not list_keys()
    assert "alice" not in (cluster.credential_directory / "admin-records").read_text()
    cluster.proxies[0].restart()
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr


def test_restoration_in_the_future_is_shown_as_revoked(start_cluster):
    cluster = start_cluster(proxies=1)
    append_record(cluster, "alice", int((time.time() + 3600) * 1e6))
    assert "alice is revoked" in cluster.run_admin_command("flow", "show", "alice").stdout
    cluster.run_admin_command("flow", "restore", "alice")
    assert "alice is not revoked" in cluster.run_admin_command("flow", "show", "alice").stdout
    assert cluster.start_agent("alice").is_ready()


def test_upgrade_signs_a_revocation_that_etcd_lacks(start_cluster):
    cluster = start_cluster(proxies=1)
    plan_path = cluster.directory / "plan.json"
    plan = json.loads(plan_path.read_text())
    del plan["admin_public_key"]  # As in a plan of release 0.1.0.
    plan_path.write_text(json.dumps(plan))
    append_record(cluster, "alice", REVOKED_FOR_EVER_US, is_signed=False)
    cluster.run_admin_command("cluster", "upgrade")
    assert "alice is revoked" in cluster.run_admin_command("flow", "show", "alice").stdout
