"""Revocations that only the plan's copy of the records has."""

import base64
import json
import time
import tomllib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.etcd import run_etcdctl
from harness.processes import run_sigedge

REVOKED_FOR_EVER_US = 2**63 - 1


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
