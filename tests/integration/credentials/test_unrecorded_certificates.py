"""etcd should reject an excluded node's certificate of which the plan has no record."""

import json
import shutil
import ssl
from http.client import HTTPException, HTTPSConnection

import pytest

from harness.processes import SIGEDGE, run_sigedge
from control.test_stale_control_state import back_up_plan


def fetch_version_status(address, cluster, credential_prefix):
    context = ssl.create_default_context(cafile=cluster.credential_directory / "node-ca.crt")
    context.load_cert_chain(f"{credential_prefix}.crt", f"{credential_prefix}.key")
    connection = HTTPSConnection(address, context=context, timeout=30)
    try:
        connection.request("GET", "/version")
        return connection.getresponse().status
    finally:
        connection.close()


@pytest.mark.parametrize("is_plan_restored", [False, True])
def test_exclusion_rejects_an_unrecorded_certificate(start_cluster, tmp_path, is_plan_restored):
    cluster = start_cluster(proxies=1, etcd_members=3)
    credentials, plan_path = cluster.credential_directory, cluster.directory / "plan.json"
    plan, source_directory = json.loads(plan_path.read_text()), cluster.directory
    if is_plan_restored:
        # The cluster's directory stands for a backup from before this renewal.
        source_directory = back_up_plan(cluster, tmp_path / "later")
        run_sigedge("cert", "renew", "--dir", source_directory)
    for suffix in (".crt", ".key"):
        shutil.copy(source_directory / f"credentials/control-2{suffix}", tmp_path)
    if not is_plan_restored:
        # Leave the plan without any record of the replaced certificate.
        cluster.run_admin_command("cert", "renew")
        (credentials / "node-ca.issued").unlink()
        released_keys = ("options", "nodes", "cluster_id", "admin_public_key")
        plan_path.write_text(json.dumps({key: plan[key] for key in released_keys}))

    cluster.run_admin_command("exclude", "control:2")
    cluster.nodes.pop("control:2").close()
    members = cluster.get_nodes("control")
    for member in members:
        member.command = [SIGEDGE, "cluster", "exec", member.name, "--dir", cluster.directory]
        member.restart(wait=False)
    for member in members:
        member.wait_until_ready()
    for address in (plan["nodes"][0]["address"], plan["nodes"][0]["peer_address"]):
        assert fetch_version_status(address, cluster, credentials / "control-1") == 200
        with pytest.raises((OSError, HTTPException)):
            fetch_version_status(address, cluster, tmp_path / "control-2")
