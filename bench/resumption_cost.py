"""Compares the servers' CPU time for a resumption with that for a handshake of another release.

Usage: /usr/bin/python3 bench/resumption_cost.py BUILD/bin/sigedge-load RELEASED/bin/sigedge-load
The two run alternately. Each figure is the CPU time of proxies and stores above their idle rate.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

Report = dict[str, Any]

SCENARIO = Path(__file__).resolve().parents[1] / "scenarios/benchmarks/resumption-cost.toml"
# These follow the scenario's events. No flow is resident before the second resumption.
IDLE_S, CLOSED_S = range(0, 4), range(14, 17)
RESIDENT_S, READ_S, HANDSHAKE_S = range(5, 9), range(17, 21), range(23, 34)
RESUMPTION_COUNT = 30_000


def run_scenario(executable: Path, text: str) -> Report:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "cost.toml"), Path(directory, "report.json")
        scenario_path.write_text(text)
        command = [str(executable), "run", str(scenario_path), "--report", str(report_path)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"{executable} has not passed:\n{result.stdout}{result.stderr}")
        report: Report = json.loads(report_path.read_text())
        return report


def compute_cost_us(report: Report, seconds: range, idle_seconds: range, count: int) -> list[float]:
    """Return the time of the proxies and that of the stores."""

    def sum_cpu_s(role: str, indexes: range) -> float:
        return float(sum(report["time_series"][index][role]["cpu_s"] for index in indexes))

    idle_share = len(seconds) / len(idle_seconds)
    return [
        1e6 * (sum_cpu_s(role, seconds) - idle_share * sum_cpu_s(role, idle_seconds)) / count
        for role in ("proxy", "store")
    ]


def compute_handshake_cost_us(report: Report) -> list[float]:
    count = sum(report["time_series"][index]["handshakes_established"] for index in HANDSHAKE_S)
    return compute_cost_us(report, HANDSHAKE_S, IDLE_S, count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("released_executable", type=Path)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    lines = SCENARIO.read_text().splitlines(keepends=True)
    for _ in range(arguments.runs):
        released_text = "".join(line for line in lines if '"resume"' not in line)
        baseline_us = compute_handshake_cost_us(
            run_scenario(arguments.released_executable, released_text)
        )
        report = run_scenario(arguments.executable, "".join(lines))
        for name, (proxy_us, store_us) in {
            "released handshake": baseline_us,
            "handshake": compute_handshake_cost_us(report),
            "resumption, resident": compute_cost_us(report, RESIDENT_S, IDLE_S, RESUMPTION_COUNT),
            "resumption, with reads": compute_cost_us(report, READ_S, CLOSED_S, RESUMPTION_COUNT),
        }.items():
            total_us = proxy_us + store_us
            print(
                f"{name:24}proxies {proxy_us:5.0f} us  stores {store_us:4.0f} us  "
                f"{1e6 / total_us:6.0f} per core-second  {sum(baseline_us) / total_us:4.1f} times",
                flush=True,
            )


if __name__ == "__main__":
    main()
