#!/usr/bin/python3
"""Measures how fast a scenario's phones connect, and the machine's CPU time per flow.

Starts `sigedge-load run SCENARIO`, samples every thread at two of its progress lines, and
interrupts it. Nothing else should run on the machine.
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


@dataclasses.dataclass
class Sample:
    time_s: float
    flow_count: int
    steal_s: float  # The time for which a virtual machine waited for its host.
    cpu_us: Counter[str]  # By thread name.
    wakeup_counts: Counter[str]


def read_sample(flow_count: int) -> Sample:
    steal_s = int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
    sample = Sample(time.monotonic(), flow_count, steal_s, Counter(), Counter())
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):  # The thread has exited.
            name = re.sub(r"[-/]u?\d.*", "", (thread / "comm").read_text().strip())
            run_time_ns, _, run_count = map(int, (thread / "schedstat").read_text().split())
            sample.cpu_us[name] += run_time_ns // 1000
            sample.wakeup_counts[name] += run_count
    return sample


def wait_for_sample(lines: Iterable[str], elapsed_s: int) -> Sample:
    for line in lines:
        print(line, end="", flush=True)
        if (match := PROGRESS_PATTERN.match(line)) and int(match[2]) >= elapsed_s:
            return read_sample(int(match[1]))
    raise SystemExit(f"the connect phase ended, expected it to last {elapsed_s} s")


def print_difference(first: Sample, last: Sample) -> None:
    duration_s = last.time_s - first.time_s
    flow_count = last.flow_count - first.flow_count
    cpu_us = last.cpu_us - first.cpu_us
    wakeup_counts = last.wakeup_counts - first.wakeup_counts
    print(f"{'thread':16}{'us/flow':>9}{'wakeups/flow':>14}")
    for name, time_us in cpu_us.most_common():
        if time_us >= flow_count:
            print(f"{name:16}{time_us / flow_count:9.0f}{wakeup_counts[name] / flow_count:14.2f}")
    busy_core_count = cpu_us.total() / duration_s / 1e6
    print(
        f"{flow_count / duration_s:.0f} flows/s, {cpu_us.total() / flow_count:.0f} us/flow, "
        f"{busy_core_count:.1f} of {os.cpu_count()} cores busy, "
        f"{(last.steal_s - first.steal_s) / duration_s:.1f} in steal time"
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
            first = wait_for_sample(generator.stderr, options.warmup_s)
            last = wait_for_sample(generator.stderr, options.warmup_s + options.duration_s)
        finally:
            generator.send_signal(signal.SIGINT)
            generator.communicate()
    print_difference(first, last)


if __name__ == "__main__":
    main()
