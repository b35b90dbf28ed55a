#!/usr/bin/python3
"""Measures the CPU time and the packets that a new flow costs a whole cluster.

Without --rate, phones connect as fast as the cluster admits them. With it, that many are replaced
each second, and a run without any is subtracted. Nothing else should run on the CPUs. For another
build of OpenSSL, set LD_LIBRARY_PATH.
"""

import argparse
import contextlib
import dataclasses
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Iterable

CONNECT_PATTERN = re.compile(r"(?P<flows>\d+) of \d+ phones connected after (?P<time>\d+) s")
RUN_PATTERN = re.compile(r" *(?P<time>[\d.]+) s  (?P<flows>\d+) flows")
CLUSTER_ROLES = ("proxy", "store", "gateway")
PACKET_COUNTERS = ("Tcp:OutSegs", "Udp:OutDatagrams")
SCENARIO = """
[run]
duration_s = 600
[cluster]
proxies = {options.proxies}
proxy_workers = {options.workers}
store_workers = {options.workers}
handshake_threads = {options.handshake_threads}
[phones]
count = {phone_count}
churn_per_s = {rate_per_s}
rtt_ms = [20, 300]
[traffic]
uplink_per_s = 10
downlink_per_s = 10
[generator]
phone_threads = {options.phone_threads}
handshake_threads = {options.generator_threads}
connect_concurrency = {concurrency}
batch_interval_ms = 1
"""


@dataclasses.dataclass
class Usage:
    flow_count: float = 0
    packet_counts: Counter[str] = dataclasses.field(default_factory=Counter)
    # By role and thread name.
    cpu_us: Counter[tuple[str, str]] = dataclasses.field(default_factory=Counter)
    wakeup_counts: Counter[tuple[str, str]] = dataclasses.field(default_factory=Counter)

    def __sub__(self, other: "Usage") -> "Usage":
        return Usage(
            self.flow_count - other.flow_count,
            self.packet_counts - other.packet_counts,
            self.cpu_us - other.cpu_us,
            self.wakeup_counts - other.wakeup_counts,
        )


def list_process_tree(process: Path) -> Iterable[Path]:
    yield process
    for children in process.glob("task/*/children"):
        for pid in children.read_text().split():
            yield from list_process_tree(Path("/proc", pid))


def read_packet_counts(process: Path) -> Counter[str]:
    """Return the counts of the network namespace, which phones and nodes share."""
    rows = [line.split() for line in (process / "net/snmp").read_text().splitlines()]
    counts = {
        names[0] + name: int(value)
        for names, values in zip(rows[::2], rows[1::2])
        for name, value in zip(names[1:], values[1:])
    }
    return Counter({name: counts[name] for name in PACKET_COUNTERS})


def read_usage(generator: Path, flow_count: int) -> Usage:
    usage = Usage(flow_count, read_packet_counts(generator))
    for process in list_process_tree(generator):
        with contextlib.suppress(OSError):  # The process has exited.
            argument = (process / "cmdline").read_text().split("\0")[1]
            role = argument if argument in CLUSTER_ROLES else "other"
            for thread in process.glob("task/*"):
                name = re.sub(r"-\d.*", "", (thread / "comm").read_text().strip())
                run_time_ns, _, run_count = map(int, (thread / "schedstat").read_text().split())
                usage.cpu_us[role, name] += run_time_ns // 1000
                usage.wakeup_counts[role, name] += run_count
    return usage


def measure_usage(options: argparse.Namespace, rate_per_s: int | None) -> Usage:
    """Return that of options.duration_s, in the connect phase unless there is a `rate_per_s`."""
    pattern = CONNECT_PATTERN if rate_per_s is None else RUN_PATTERN
    thread_count = options.proxies * options.handshake_threads
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(
            SCENARIO.format(
                options=options,
                phone_count=2_000_000 if rate_per_s is None else 10_000,
                rate_per_s=rate_per_s or 0,
                concurrency=64 if rate_per_s is not None else 96 * thread_count,
            )
        )
        scenario.flush()
        command = [options.program, "run", scenario.name]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as generator:
            assert generator.stderr is not None
            try:
                process = Path(f"/proc/{generator.pid}")
                matches = filter(None, map(pattern.match, generator.stderr))
                first_match = next(match for match in matches if float(match["time"]) >= 2)
                first = read_usage(process, int(first_match["flows"]))
                end_s = time.monotonic() + options.duration_s - 1
                last_match = next(match for match in matches if time.monotonic() >= end_s)
                usage = read_usage(process, int(last_match["flows"])) - first
            finally:
                generator.send_signal(signal.SIGINT)
                generator.communicate()
    if rate_per_s is not None:
        usage.flow_count = rate_per_s * options.duration_s
    return usage


def print_usage(usage: Usage, duration_s: int) -> None:
    flow_count = usage.flow_count
    print(f"{'role':8}{'thread':16}{'us/flow':>9}{'wakeups/flow':>14}")
    for (role, name), time_us in sorted(usage.cpu_us.items()):
        if time_us >= 5 * flow_count:
            wakeup_count = usage.wakeup_counts[role, name] / flow_count
            print(f"{role:8}{name:16}{time_us / flow_count:9.0f}{wakeup_count:14.2f}")
    for name, count in usage.packet_counts.items():
        print(f"{name}: {count / flow_count:.1f} per flow")
    cluster_us = sum(time_us for (role, _), time_us in usage.cpu_us.items() if role != "other")
    print(f"{flow_count / duration_s:.0f} flows/s, cluster: {cluster_us / flow_count:.0f} us/flow")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/bin/sigedge-load")
    parser.add_argument("--rate", type=int, help="new flows per second, in the whole cluster")
    parser.add_argument("--duration-s", type=int, default=10, choices=range(5, 301, 5), metavar="N")
    parser.add_argument("--proxies", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2, help="of each proxy and store")
    parser.add_argument("--handshake-threads", type=int, default=2, help="of each proxy")
    parser.add_argument("--phone-threads", type=int, default=1)
    parser.add_argument("--generator-threads", type=int, default=3, help="for handshakes")
    options = parser.parse_args()
    usage = measure_usage(options, options.rate)
    if options.rate is not None:
        usage -= measure_usage(options, 0)
    print_usage(usage, options.duration_s)


if __name__ == "__main__":
    main()
