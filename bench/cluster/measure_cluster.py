#!/usr/bin/python3
"""Runs the cases of each GROUP concurrently on disjoint CPUs, and prints one line per case.

Every line has the checker's verdict, and:
  m  messages sent/undelivered/retransmitted spuriously
  d  thousands of datagrams that the proxies received
Without a fault:
  c  CPU seconds of the proxies/gateway/generator
  a  added delay in ms, p50/p99/p99.9
  l  generator lag in ms, p99
  r  the proxies' resident memory in MB
With a fault, for uplink (U) and downlink (D): takeover samples/p50/p99/maximum in ms.
"""

import argparse
import json
import os
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

from cases import GROUPS, Case

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_ROOT / "build"


def format_scenario(case: Case) -> str:
    path = REPOSITORY_ROOT / "scenarios/benchmarks" / f"{case.scenario}.toml"
    tables = tomllib.loads(path.read_text())
    if "event" in tables:
        (tables["event"],) = tables["event"]
    for setting, value in case.settings.items():
        name, key = setting.split(".")
        tables.setdefault(name, {})[key] = value
    lines = []
    for name, table in tables.items():
        lines.append("[[event]]" if name == "event" else f"[{name}]")
        lines += [f"{key} = {json.dumps(value)}" for key, value in table.items()]
    return "\n".join(lines) + "\n"


def start_case(case: Case, cpus: list[int], options: argparse.Namespace) -> subprocess.Popen[bytes]:
    directory = options.output_directory / case.name
    directory.mkdir(parents=True)
    (directory / "scenario.toml").write_text(format_scenario(case))
    generator, sigedge = BUILD_DIRECTORY / "release/bin/sigedge-load", options.sigedge.resolve()
    if case.alternative:
        programs = BUILD_DIRECTORY / "alternatives" / case.alternative
        generator, sigedge = programs / "sigedge-load", programs / "sigedge"
    with (directory / "output.log").open("w") as log:
        return subprocess.Popen(
            ["timeout", "--kill-after=3", str(options.timeout_s),
             "taskset", "--cpu-list", ",".join(map(str, cpus)),
             generator, "run", "scenario.toml", "--sigedge", sigedge, "--report", "report.json"],
            cwd=directory, stdout=log, stderr=log)


def format_figures(report: dict[str, Any]) -> str:
    figures = ["m{sent}/{undelivered}/{spurious_retransmissions}".format(**report["messages"]),
               f"d{report['proxy']['datagrams_received'] / 1000:.1f}"]
    if any(delays["count"] for delays in report["takeover_ms"].values()):
        figures += [direction[0].upper() + "{count}/{p50:.0f}/{p99:.0f}/{max:.0f}".format(**delays)
                    for direction, delays in report["takeover_ms"].items()]
    else:
        figures += ["c" + "/".join(f"{report[role]['cpu_s']:.2f}"
                                   for role in ("proxy", "gateway", "generator") if role in report),
                    "a{p50:.2f}/{p99:.2f}/{p999:.1f}".format(**report["added_delay_ms"]),
                    f"l{report['generator_lag_ms']['p99']:.1f}",
                    f"r{report['proxy']['rss_bytes'] / 1e6:.1f}"]
    return " ".join(figures)


def format_result(directory: Path) -> str:
    if not (directory / "report.json").exists():
        return "NO REPORT " + " | ".join((directory / "output.log").read_text().splitlines()[-3:])
    report = json.loads((directory / "report.json").read_text())
    verdict = "pass" if report["passed"] else "INVALID" if report["invalid_reasons"] else "FAIL"
    reasons = report["invalid_reasons"] + report["violations"]
    return " ".join([verdict, format_figures(report), *reasons])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="gets a new directory for each case")
    parser.add_argument("groups", nargs="+", choices=GROUPS, metavar="GROUP", help="%(choices)s")
    parser.add_argument("--sigedge", type=Path, default=BUILD_DIRECTORY / "release/bin/sigedge")
    parser.add_argument("--timeout-s", type=int, default=90)
    options = parser.parse_args()

    cases = [case for group in options.groups for case in GROUPS[group]]
    cpus = sorted(os.sched_getaffinity(0))
    required_count = sum(case.cpu_count for case in cases)
    if required_count > len(cpus):
        parser.error(f"the groups need {required_count} CPUs, but {len(cpus)} are available")
    for case in cases:
        if (options.output_directory / case.name).exists():
            parser.error(f"output_directory already contains {case.name}")

    processes = [start_case(case, [cpus.pop() for _ in range(case.cpu_count)], options)
                 for case in cases]
    exit_codes = [process.wait() for process in processes]
    for case in cases:
        print(case.name, format_result(options.output_directory / case.name))
    return int(any(exit_codes))


if __name__ == "__main__":
    sys.exit(main())
