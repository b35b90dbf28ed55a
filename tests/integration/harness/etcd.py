"""etcdctl, with a cluster's credentials."""

import base64
import contextlib
import json
import ssl
import subprocess
from http.client import HTTPSConnection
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


def put_etcd_value(cluster: Cluster, key: str, value: bytes, check: bool = True) -> None:
    # etcdctl accepts no empty value on its standard input.
    command = [*_make_command(cluster), "put", key, *([] if value else [""])]
    subprocess.run(command, input=value, stdout=subprocess.DEVNULL, check=check, timeout=120)


def post_etcd_request(cluster: Cluster, path: str, request: object) -> None:
    """Send a request for which etcdctl has no command."""
    credentials = cluster.credential_directory
    context = ssl.create_default_context(cafile=credentials / "node-ca.crt")
    context.load_cert_chain(credentials / "admin.crt", credentials / "admin.key")
    address = cluster.nodes["control:0"].address
    with contextlib.closing(HTTPSConnection(*address, context=context, timeout=30)) as connection:
        connection.request("POST", path, json.dumps(request))
        response = connection.getresponse()
        assert response.status == 200, response.read()


class EtcdEntry(NamedTuple):
    value: bytes = b""
    lease: int = 0


def read_etcd_entry(cluster: Cluster, key: str) -> EtcdEntry:
    """Return an empty entry if `key` is absent."""
    response = json.loads(run_etcdctl(cluster, "get", key, "--write-out=json").stdout)
    entry = response.get("kvs", [{}])[0]
    return EtcdEntry(base64.b64decode(entry.get("value", "")), entry.get("lease", 0))
