"""etcdctl, with a cluster's credentials."""

import base64
import json
import subprocess
from typing import NamedTuple

from harness.cluster import Cluster
from harness.processes import run_command


def _make_command(cluster: Cluster, credential_name: str = "admin") -> list[str]:
    credentials = cluster.credential_directory
    return [
        "etcdctl", f"--endpoints=https://{cluster.nodes['control:0'].address}",
        f"--cacert={credentials}/node-ca.crt", f"--cert={credentials}/{credential_name}.crt",
        f"--key={credentials}/{credential_name}.key", "--dial-timeout=30s", "--command-timeout=30s",
    ]


def run_etcdctl(
    cluster: Cluster,
    *arguments: object,
    expected_status: int | None = 0,
    credential_name: str = "admin",
) -> subprocess.CompletedProcess[str]:
    """Run `etcdctl ARGUMENTS` against the first member."""
    command = _make_command(cluster, credential_name)
    return run_command(*command, *arguments, expected_status=expected_status)


def put_etcd_value(cluster: Cluster, key: str, value: bytes) -> None:
    # etcdctl accepts no empty value on its standard input.
    command = [*_make_command(cluster), "put", key, *([] if value else [""])]
    subprocess.run(command, input=value, stdout=subprocess.DEVNULL, check=True, timeout=120)


class EtcdEntry(NamedTuple):
    value: bytes = b""
    lease: int = 0


def read_etcd_entry(cluster: Cluster, key: str) -> EtcdEntry:
    """Return an empty entry if `key` is absent."""
    response = json.loads(run_etcdctl(cluster, "get", key, "--write-out=json").stdout)
    entry = response.get("kvs", [{}])[0]
    return EtcdEntry(base64.b64decode(entry.get("value", "")), entry.get("lease", 0))
