#!/usr/bin/python3
"""Measures a proxy's CPU time per handshake, including the store write, and its goodput.

Starts a cluster with one proxy, and offers it handshakes at each RATE. For another build of
OpenSSL, set LD_LIBRARY_PATH.
"""

import argparse
import collections
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/integration"))

from harness.cluster import Cluster  # noqa: E402
from harness.library_phone import make_phone_config  # noqa: E402
from harness.ports import PortAllocator  # noqa: E402
from harness.processes import BINARY_DIRECTORY  # noqa: E402

COLUMNS = ["offered/s", "flows/s", "refused/s", "failed", "proxy_us", "tls_us", "client_us"]


def read_thread_cpu_us(pid: int) -> collections.Counter[str]:
    times: collections.Counter[str] = collections.Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        time_ns = int((thread / "schedstat").read_text().split()[0])
        times[(thread / "comm").read_text().strip()] += time_ns // 1000
    return times


def measure_rate(cluster: Cluster, rate_per_s: float, options: argparse.Namespace) -> list[float]:
    """Return the values of COLUMNS. CPU times are per established flow, and include refusals."""
    command = [
        BINARY_DIRECTORY / "handshake_generator", *make_phone_config(cluster).values(),
        rate_per_s / options.generators, options.duration_s,
        "wait" if options.wait_for_verdict else "eager",
    ]
    initial_cpu_us = read_thread_cpu_us(cluster.proxies[0].pid)
    generators = [
        subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
        for _ in range(options.generators)
    ]
    totals: collections.Counter[str] = collections.Counter()
    for generator in generators:
        for field in generator.communicate()[0].split():
            name, value = field.split("=")
            totals[name] += int(value)
    cpu_us = read_thread_cpu_us(cluster.proxies[0].pid) - initial_cpu_us
    cpu_totals_us = [cpu_us.total(), cpu_us["handshake-tls"], totals["cpu_us"]]
    return [
        *(totals[name] / options.duration_s for name in ("offered", "established", "refused")),
        totals["offered"] - totals["established"] - totals["refused"],
        *(total_us / totals["established"] for total_us in cpu_totals_us),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", metavar="RATE", type=float, nargs="+", help="handshakes/s")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--generators", type=int, default=1, help="client processes")
    parser.add_argument("--threads", type=int, default=1, help="the proxy's handshake threads")
    parser.add_argument(
        "--wait-for-verdict", action="store_true", help="spare refused clients their key generation"
    )
    options = parser.parse_args()
    overrides = {
        "proxy.handshake.threads": options.threads,
        "proxy.handshake.source_rate_per_s": 10**8,
        "proxy.handshake.identity_rate_per_s": 10**8,
    }
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), PortAllocator(), overrides, proxies=1)
        try:
            cluster.wait_until_started()
            print("".join(f"{name:>11}" for name in COLUMNS))
            for rate_per_s in options.rates:
                row = measure_rate(cluster, rate_per_s, options)
                print("".join(f"{value:11.0f}" for value in row), flush=True)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
