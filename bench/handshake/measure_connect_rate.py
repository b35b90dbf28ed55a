#!/usr/bin/python3
"""Measures how fast a scenario's phones connect, and the CPU time and packets per flow.

Starts `sigedge-load run SCENARIO`, samples the threads of all its processes at two of its progress
lines, and interrupts it. Nothing else should run on its CPUs.
"""

import argparse
import contextlib
import dataclasses
import os
import re
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Iterable

PROGRESS_PATTERN = re.compile(r"(\d+) of \d+ phones connected after (\d+) s")
CLUSTER_ROLES = ("proxy", "store", "gateway")
PACKET_COUNTERS = ("Tcp:OutSegs", "Udp:OutDatagrams")


@dataclasses.dataclass
class Sample:
    time_s: float
    flow_count: int
    packet_counts: Counter[str]  # Of phones and nodes together, by PACKET_COUNTERS.
    # By role and thread name.
    cpu_us: Counter[tuple[str, str]] = dataclasses.field(default_factory=Counter)
    wakeup_counts: Counter[tuple[str, str]] = dataclasses.field(default_factory=Counter)


def list_process_tree(process: Path) -> Iterable[Path]:
    yield process
    for children in process.glob("task/*/children"):
        for pid in children.read_text().split():
            yield from list_process_tree(Path("/proc", pid))


def read_packet_counts(process: Path) -> Counter[str]:
    rows = [line.split() for line in (process / "net/snmp").read_text().splitlines()]
    counts = {
        names[0] + name: int(value)
        for names, values in zip(rows[::2], rows[1::2])
        for name, value in zip(names[1:], values[1:])
    }
    return Counter({name: counts[name] for name in PACKET_COUNTERS})


def read_sample(pid: int, flow_count: int) -> Sample:
    generator = Path(f"/proc/{pid}")
    sample = Sample(time.monotonic(), flow_count, read_packet_counts(generator))
    for process in list_process_tree(generator):
        with contextlib.suppress(OSError):  # The process has exited.
            argument = (process / "cmdline").read_text().split("\0")[1]
            role = argument if argument in CLUSTER_ROLES else "other"
            for thread in process.glob("task/*"):
                name = re.sub(r"-\d.*", "", (thread / "comm").read_text().strip())
                run_time_ns, _, run_count = map(int, (thread / "schedstat").read_text().split())
                sample.cpu_us[role, name] += run_time_ns // 1000
                sample.wakeup_counts[role, name] += run_count
    return sample


def wait_for_sample(pid: int, lines: Iterable[str], elapsed_s: int) -> Sample:
    for line in lines:
        print(line, end="", flush=True)
        if (match := PROGRESS_PATTERN.match(line)) and int(match[2]) >= elapsed_s:
            return read_sample(pid, int(match[1]))
    raise SystemExit(f"the connect phase ended, expected it to last {elapsed_s} s")


def print_difference(first: Sample, last: Sample) -> None:
    duration_s = last.time_s - first.time_s
    flow_count = last.flow_count - first.flow_count
    cpu_us = last.cpu_us - first.cpu_us
    wakeup_counts = last.wakeup_counts - first.wakeup_counts
    print(f"{'role':8}{'thread':16}{'us/flow':>9}{'wakeups/flow':>14}")
    for (role, name), time_us in sorted(cpu_us.items()):
        if time_us >= flow_count:
            wakeups = wakeup_counts[role, name] / flow_count
            print(f"{role:8}{name:16}{time_us / flow_count:9.0f}{wakeups:14.2f}")
    for name, count in (last.packet_counts - first.packet_counts).items():
        print(f"{name}: {count / flow_count:.1f} per flow")
    cluster_us = sum(time_us for (role, _), time_us in cpu_us.items() if role in CLUSTER_ROLES)
    busy_core_count = cpu_us.total() / duration_s / 1e6
    print(
        f"{flow_count / duration_s:.0f} flows/s, {busy_core_count:.1f} cores busy, "
        f"cluster: {cluster_us / flow_count:.0f} us/flow"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", metavar="SCENARIO")
    parser.add_argument("--program", default="build/release/bin/sigedge-load")
    parser.add_argument("--warmup-s", type=int, default=5)
    parser.add_argument("--duration-s", type=int, default=15)
    options = parser.parse_args()
    command = [options.program, "run", options.scenario]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as generator:
        assert generator.stderr is not None
        try:
            first = wait_for_sample(generator.pid, generator.stderr, options.warmup_s)
            end_s = options.warmup_s + options.duration_s
            last = wait_for_sample(generator.pid, generator.stderr, end_s)
        finally:
            generator.send_signal(signal.SIGINT)
            generator.communicate()
    print_difference(first, last)


if __name__ == "__main__":
    main()
