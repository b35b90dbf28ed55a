#!/usr/bin/python3
"""Compares each node's CPU time, memory and connections in one cell alone and among many cells.

Each run is a scenario of sigedge-load with the same phones and traffic for each cell, so it also
checks every promise. The output is a Markdown table of the mean and the highest node of each role.
"""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

BINARY_DIRECTORY = Path(__file__).resolve().parents[1] / "build/release/bin"
SCENARIO = """
run = {{duration_s = {duration_s}}}
phones = {{count = {phone_count}, keepalive_interval_s = 10}}
traffic = {{uplink_per_s = {rate}, downlink_per_s = {rate}, zipf_exponent = 0}}
generator = {{connect_concurrency = 16}}
[cluster]
regions = {region_count}
cells_per_region = {cells_per_region}
proxies = {proxy_count}
gateways = 3
gateways_in_zones = true
"""
SETTLE_TIME_S = 10
TCP_ESTABLISHED = "01"


class Usage(NamedTuple):
    cpu_ms_per_s: float
    memory_mb: float
    connection_count: int


def find_nodes(generator_pid: int) -> dict[int, str]:
    """Return the role of each node's process."""
    roles = {}
    children_path = Path(f"/proc/{generator_pid}/task/{generator_pid}/children")
    for pid in map(int, children_path.read_text().split()):
        program, role, *_ = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        roles[pid] = "control" if program.endswith("etcd") else role
    return roles


def read_cpu_s(pid: int) -> float:
    # A process's CPU clock has this ID. /proc counts only in steps of 10 ms.
    return time.clock_gettime(~pid << 3 | 2)


def read_memory_mb(pid: int) -> float:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1000


def count_connections(pid: int) -> int:
    descriptors = set()
    for entry in os.scandir(f"/proc/{pid}/fd"):
        try:
            descriptors.add(os.readlink(entry))
        except FileNotFoundError:
            continue
    lines = [Path(f"/proc/{pid}/net/{name}").read_text().splitlines() for name in ("tcp", "tcp6")]
    rows = [line.split() for table in lines for line in table[1:]]
    return sum(row[3] == TCP_ESTABLISHED and f"socket:[{row[9]}]" in descriptors for row in rows)


def measure_nodes(
    arguments: argparse.Namespace, region_count: int, cells_per_region: int
) -> dict[str, list[Usage]]:
    cell_count = region_count * cells_per_region
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, log_path = Path(directory, "cells.toml"), Path(directory, "log")
        scenario_path.write_text(SCENARIO.format(
            duration_s=arguments.duration_s + 2 * SETTLE_TIME_S,
            phone_count=cell_count * arguments.phones,
            rate=cell_count * arguments.rate,
            region_count=region_count,
            cells_per_region=cells_per_region,
            proxy_count=arguments.proxies,
        ))
        command = [arguments.executable, "run", scenario_path, "--dir", f"{directory}/cluster"]
        with (
            log_path.open("w") as log_file,
            subprocess.Popen(command, stdout=log_file, stderr=log_file) as generator,
        ):
            while "in flight" not in log_path.read_text():
                if generator.poll() is not None:
                    raise SystemExit(log_path.read_text())
                time.sleep(0.5)
            time.sleep(SETTLE_TIME_S)
            roles = find_nodes(generator.pid)
            start_cpu_s = {pid: read_cpu_s(pid) for pid in roles}
            time.sleep(arguments.duration_s)
            cpu_s = {pid: read_cpu_s(pid) - start_cpu_s[pid] for pid in roles}
            usage_by_role = defaultdict(list)
            for pid, role in roles.items():
                usage_by_role[role].append(Usage(
                    1000 * cpu_s[pid] / arguments.duration_s,
                    read_memory_mb(pid),
                    count_connections(pid),
                ))
        print(log_path.read_text().partition("\n\n")[2], flush=True)
    return usage_by_role


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layouts", nargs="+", default=["1x1", "2x1", "5x2"], metavar="RxC",
                        help="the regions and the cells in each, for each run")
    parser.add_argument("--proxies", type=int, default=24, help="of each cell")
    parser.add_argument("--phones", type=int, default=1000, help="of each cell")
    parser.add_argument("--rate", type=int, default=20, help="messages/s of each cell, each way")
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--executable", type=Path, default=BINARY_DIRECTORY / "sigedge-load")
    arguments = parser.parse_args()

    results = {
        layout: measure_nodes(arguments, *map(int, layout.split("x")))
        for layout in arguments.layouts
    }
    print("| Role | Regions x cells | Nodes | CPU, ms/s | Anonymous memory, MB | Connections |")
    print("|---|---|---|---|---|---|")
    for role in ("proxy", "gateway", "store", "control"):
        for layout, usage_by_role in results.items():
            nodes = usage_by_role[role]
            columns = [
                f"{statistics.mean(values):.1f}; {max(values):.1f}" for values in zip(*nodes)
            ]
            print(f"| {role} | {layout} | {len(nodes)} | {' | '.join(columns)} |")


if __name__ == "__main__":
    main()
