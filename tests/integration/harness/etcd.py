"""etcdctl, with a cluster's administrator credential."""

import subprocess

from harness.cluster import Cluster
from harness.processes import run_command


def run_etcdctl(
    cluster: Cluster, *arguments: object, expected_status: int | None = 0
) -> subprocess.CompletedProcess[str]:
    """Run `etcdctl ARGUMENTS` against the first member."""
    credentials = cluster.credential_directory
    return run_command(
        "etcdctl", "--endpoints", f"https://{cluster.nodes['control:0'].address}",
        "--cacert", credentials / "node-ca.crt", "--cert", credentials / "admin.crt",
        "--key", credentials / "admin.key", "--dial-timeout=30s", "--command-timeout=30s",
        *arguments, expected_status=expected_status,
    )
