"""Measures what a large set of revocations costs a local cluster with 3 stores and a gateway.

Usage: PYTHONPATH=tests/integration /usr/bin/python3 bench/revocations.py COUNT [options]
"""

import argparse
import base64
import contextlib
import json
import re
import shutil
import signal
import statistics
import tempfile
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.cluster import Cluster
from harness.node import Node
from harness.ports import PortAllocator
from harness.processes import SIGEDGE, run_command
from harness.waiting import wait_until

TIMEOUT_S = 600


def make_identity(index: int) -> str:
    return f"sip:user{index}@example.test"


def measure_duration_s(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def read_resident_bytes(node: Node) -> int:
    status = Path(f"/proc/{node.pid}/status").read_text()
    return 1024 * int(re.findall(r"RssAnon:\s*(\d+)", status)[0])


def measure_start(node: Node) -> tuple[float, int]:
    """Return the time from the start of a new process until it is ready, and its memory."""
    node.kill()
    start_time = time.monotonic()
    node.restart(wait=False)
    wait_until(node.is_ready, f"{node} is ready", TIMEOUT_S, interval_s=0.005)
    duration_s = time.monotonic() - start_time
    time.sleep(2)
    return duration_s, read_resident_bytes(node)


def import_file(cluster: Cluster, count: int, uses_serials: bool) -> float:
    path = cluster.directory / "phones.txt"
    with path.open("w") as file:
        for index in range(count):
            suffix = f" serial={2**127 + index:X} expires=2040-01-01" if uses_serials else ""
            file.write(f"{make_identity(index)}{suffix}\n")
    command = [cluster.executable, "flow", "revoke", "--file", path, "--dir", cluster.directory]
    return measure_duration_s(lambda: run_command(*command, timeout_s=TIMEOUT_S))


def import_named_records(cluster: Cluster, count: int) -> float:
    """Write one record of release 0.4.0 for each identity; its commands write two."""
    text = (cluster.credential_directory / "admin-signing-key.toml").read_text()
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(tomllib.loads(text)["secret"]))
    value = json.dumps({"version": 1, "revoked_until_us": 2**63 - 1})
    with (cluster.credential_directory / "admin-records").open("a") as file:
        for index in range(count):
            name = f"revocation/{make_identity(index)}"
            signature = key.sign(f"sigedge control value {len(name)}:{name}{value}".encode())
            encoded = base64.b64encode(signature).decode()
            file.write(f'{name}\t{value[:-1]},"signature":"{encoded}"}}\n')
    command = [cluster.executable, "flow", "revoke", "first", "--dir", cluster.directory]
    return measure_duration_s(
        lambda: run_command(*command, "--timeout-s", TIMEOUT_S, timeout_s=2 * TIMEOUT_S)
    )


def probe_phone(cluster: Cluster, config_path: Path) -> str:
    # No core answers, so a phone that is admitted waits for the whole timeout.
    command = [cluster.executable, "probe", "--config", config_path, "--timeout-s", 0.05]
    return run_command(*command, expected_status=None).stderr


def measure_revocation(cluster: Cluster, identity: str) -> tuple[float, float]:
    """Return the duration of `flow revoke`, and the time until the first denied handshake."""
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential(identity))
    assert "revoked" not in probe_phone(cluster, config_path)
    command = [cluster.executable, "flow", "revoke", identity, "--dir", cluster.directory]
    command += ["--timeout-s", TIMEOUT_S]
    start_time = time.monotonic()
    with ThreadPoolExecutor() as pool:
        duration = pool.submit(
            measure_duration_s, lambda: run_command(*command, timeout_s=TIMEOUT_S)
        )
        wait_until(lambda: "revoked" in probe_phone(cluster, config_path), "a denial", TIMEOUT_S, 0)
        cutoff_s = time.monotonic() - start_time
    return duration.result(), cutoff_s


def describe_samples(samples_s: list[float]) -> str:
    return f"median {statistics.median(samples_s):.2f} s, maximum {max(samples_s):.2f} s"


def run_benchmark(cluster: Cluster, arguments: argparse.Namespace) -> None:
    nodes = [cluster.proxies[0], cluster.gateways[0], cluster.stores[0]]
    empty_starts = [measure_start(node) for node in nodes]
    if arguments.named_records:
        import_s = import_named_records(cluster, arguments.count)
    else:
        import_s = import_file(cluster, arguments.count, arguments.serials)
    print(f"import of {arguments.count} revocations: {import_s:.1f} s", flush=True)
    if not arguments.serials:
        credential = cluster.issue_phone_credential(make_identity(arguments.count - 1))
        config_path = cluster.write_agent_config(*credential)
        wait_until(lambda: "revoked" in probe_phone(cluster, config_path), "the import holds")

    samples = [measure_revocation(cluster, f"sip:stolen{index}@example.test")
               for index in range(arguments.repeats)]
    print(f"flow revoke: {describe_samples([sample[0] for sample in samples])}")
    print(f"cut-off: {describe_samples([sample[1] for sample in samples])}", flush=True)
    for node, (empty_s, empty_bytes) in zip(nodes, empty_starts):
        running_bytes = (read_resident_bytes(node) - empty_bytes) / arguments.count
        start_s, start_bytes = measure_start(node)
        print(
            f"{node.role}: starts in {start_s:.2f} s, against {empty_s:.2f} s without revocations; "
            f"bytes per entry: {running_bytes:.0f} after the import, "
            f"{(start_bytes - empty_bytes) / arguments.count:.0f} after the start", flush=True,
        )
    nodes[0].kill()
    shutil.rmtree(cluster.directory / "data/state/proxy-0")
    print(f"proxy with an empty disk: starts in {measure_start(nodes[0])[0]:.2f} s")


def measure_crl(cluster: Cluster, count: int) -> None:
    authority = cluster.credential_directory / "phone-ca"
    with (cluster.directory / "index.txt").open("w") as file:
        for index in range(count):
            file.write(f"R\t400101000000Z\t250101000000Z\t{2**127 + index:X}\tunknown\t/CN=a\n")
    config_path, crl_path = cluster.directory / "ca.cnf", cluster.directory / "phones.crl"
    config_path.write_text(f"[ca]\ndefault_ca = main\n[main]\ndatabase = {file.name}\n")
    run_command(
        "openssl", "ca", "-gencrl", "-config", config_path, "-md", "sha256", "-crldays", 1,
        "-cert", f"{authority}.crt", "-keyfile", f"{authority}.key", "-out", crl_path,
    )
    proxy = cluster.proxies[0]
    empty_s, empty_bytes = measure_start(proxy)
    setting = f'phone_crl = "{crl_path}"\nphone_authority ='
    text = proxy.config_path.read_text()
    proxy.config_path.write_text(text.replace("phone_authority =", setting))
    start_s, start_bytes = measure_start(proxy)
    proxy.send_signal(signal.SIGHUP)
    reload_s = measure_duration_s(lambda: proxy.wait_for_log("credentials reloaded"))
    print(
        f"proxy with a CRL: starts in {start_s:.2f} s, against {empty_s:.2f} s; reloads in "
        f"{reload_s:.2f} s; bytes per entry: {(start_bytes - empty_bytes) / count:.0f} after the "
        f"start, {(read_resident_bytes(proxy) - empty_bytes) / count:.0f} after the reload"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("count", type=int)
    parser.add_argument("--serials", action="store_true", help="revoke certificates")
    parser.add_argument("--named-records", action="store_true", help="in the format of 0.4.0")
    parser.add_argument("--crl", action="store_true", help="in tls.phone_crl")
    parser.add_argument("--executable", type=Path, default=SIGEDGE)
    parser.add_argument("--proxies", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=10)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        ports = resources.enter_context(contextlib.closing(PortAllocator()))
        cluster = Cluster(
            directory, ports, executable=arguments.executable, proxies=arguments.proxies
        )
        resources.callback(cluster.close)
        cluster.wait_until_started()
        if arguments.crl:
            measure_crl(cluster, arguments.count)
        else:
            run_benchmark(cluster, arguments)


if __name__ == "__main__":
    main()
