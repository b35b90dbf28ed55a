#!/usr/bin/python3
"""Raises one proxy's load until it fails, for each number of workers.

There are 12 keepalives for each message, as at a production proxy, but a cluster's only proxy
answers every one. A load fails unless the proxy admits every phone, the checker passes, the proxy
handles 95% of the keepalives, and the added delay's p99 is under 20 ms.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from pathlib import Path

DEFAULT_EXECUTABLE = Path(__file__).resolve().parents[2] / "build/release/bin/sigedge-load"
KEEPALIVES_PER_MESSAGE = 12
PHONES_PER_WORKER = 25_000
WARM_UP_S = 2
DURATION_S = 6


def format_scenario(worker_count: int, keepalives_per_s: int) -> str:
    phone_count = PHONES_PER_WORKER * worker_count
    return f"""
        run.duration_s = {DURATION_S}
        expect.max_undelivered = 0
        [cluster]
        proxies = 1
        routes_per_phone = 1
        proxy_workers = {worker_count}
        gateway_workers = {(worker_count + 1) // 2}
        handshake_threads = 6
        [phones]
        count = {phone_count}
        keepalive_interval_s = {phone_count / keepalives_per_s}
        [traffic]
        uplink_per_s = {keepalives_per_s / KEEPALIVES_PER_MESSAGE / 2}
        downlink_per_s = {keepalives_per_s / KEEPALIVES_PER_MESSAGE / 2}
        zipf_exponent = 0.7
        [generator]
        phone_threads = {min(3 * worker_count, 16)}
        core_threads = {(worker_count + 3) // 4}
        batch_interval_ms = 0.5
    """


def measure_load(executable: Path, worker_count: int, keepalives_per_s: int) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "load.toml").write_text(format_scenario(worker_count, keepalives_per_s))
        result = subprocess.run(
            ["timeout", "60", executable, "run", "load.toml", "--report=report.json", "--dir=edge"],
            cwd=directory, capture_output=True, text=True, check=False)
        report_path = Path(directory, "report.json")
        if not report_path.exists():
            print(f"{worker_count} x {keepalives_per_s // worker_count}: {result.stderr[-120:]!r}")
            return False
        report = json.loads(report_path.read_text())
    points = [point["proxy"] for point in report["time_series"][WARM_UP_S:DURATION_S]]
    count = max(len(points), 1)
    handled_per_s = sum(point["counters"].get("keepalives", 0) for point in points) / count
    core_count = sum(point["cpu_s"] for point in points) / count
    p99_ms = report["added_delay_ms"]["p99"]
    problem = "".join((report["invalid_reasons"] + report["violations"])[:1])
    print(f"{worker_count} x {keepalives_per_s // worker_count}: {handled_per_s:.0f} keepalives/s, "
          f"{core_count:.2f} cores, p99 {p99_ms:.1f} ms {problem[:60]}", flush=True)
    return bool(report["passed"] and handled_per_s >= 0.95 * keepalives_per_s and p99_ms < 20)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", nargs="+", type=int, default=[1, 2, 4, 8])
    parser.add_argument("--first-per-s", type=int, default=80_000, help="keepalives per worker")
    parser.add_argument("--step-per-s", type=int, default=20_000)
    parser.add_argument("--sigedge-load", type=Path, default=DEFAULT_EXECUTABLE)
    options = parser.parse_args()
    for worker_count in options.workers:
        for rate_per_s in itertools.count(options.first_per_s, options.step_per_s):
            if not measure_load(options.sigedge_load.resolve(), worker_count,
                                worker_count * rate_per_s):
                break


if __name__ == "__main__":
    main()
