"""Measures a one-worker sigedge proxy under sigedge-load, which also checks every promise."""

import json
import logging
import math
from pathlib import Path
from typing import Any

from harness.processes import BINARY_DIRECTORY, run_command
from workloads import GENERATOR_THREAD_COUNT, MESSAGE_SIZE, Measurement, Sample, Settings, Workload

Report = dict[str, Any]

# Phones send at 80% to 100% of the keepalive interval, which is at least 0.1 s.
MEAN_INTERVAL_FRACTION = 0.9
MAX_RATE_PER_PHONE = 10


def run_scenario(
    directory: Path, phone_count: int, duration_s: float, workload: Workload
) -> Report:
    """Return the report, or raise RuntimeError if the run was invalid or broke a promise."""
    is_keepalive = workload.operation == "keepalive"
    if is_keepalive:
        phone_count = max(phone_count, workload.rate_per_s // MAX_RATE_PER_PHONE)
    interval_s = phone_count / workload.rate_per_s / MEAN_INTERVAL_FRACTION
    # generator.batch_interval_ms stays 0, so that a reply wakes its receiver, as in edge_load.
    (directory / "scenario.toml").write_text(f"""
        run.duration_s = {duration_s}
        [cluster]
        proxies = 1
        overrides = ["proxy.handshake.max_data_path_load=1"]
        handshake_threads = {GENERATOR_THREAD_COUNT}
        gateway_workers = {min(GENERATOR_THREAD_COUNT, 4)}
        [phones]
        count = {phone_count}
        keepalive_interval_s = {interval_s if is_keepalive else 300}
        nat = "none"
        [traffic]
        uplink_per_s = {1 if is_keepalive else workload.rate_per_s}
        downlink_per_s = 0
        zipf_exponent = 0
        sizes = [[{MESSAGE_SIZE}, 1]]
        [generator]
        phone_threads = {GENERATOR_THREAD_COUNT}
        handshake_threads = {GENERATOR_THREAD_COUNT}
        core_threads = {min(GENERATOR_THREAD_COUNT, 4)}
        [expect]
        max_undelivered = 0
        max_p99_ms = 150
    """)
    report_path = directory / "report.json"
    # Above the proxy's capacity, connected phones' keepalives can keep the rest from connecting.
    result = run_command(
        "timeout", 40 + duration_s + phone_count / 1000,
        BINARY_DIRECTORY / "sigedge-load", "run", directory / "scenario.toml",
        "--report", report_path, expected_status=None, timeout_s=900,
    )
    if not report_path.exists():
        raise RuntimeError(f"{workload} failed: {result.stderr[-500:]}")
    report: Report = json.loads(report_path.read_text())
    report_path.unlink()
    if not report["passed"]:
        reasons = report["invalid_reasons"] + report["violations"]
        raise RuntimeError(f"{workload} failed: {reasons[0]}")
    return report


def try_workload(directory: Path, settings: Settings, workload: Workload) -> Report | None:
    try:
        report = run_scenario(directory, settings.connection_count, settings.duration_s, workload)
    except RuntimeError as error:
        logging.info("%s", error)
        return None
    # No promise covers keepalives, so the checker accepts their loss or retransmission.
    proxy = report["proxy"]
    received_per_s = proxy["datagrams_received"] / settings.duration_s
    logging.info("%s: %d datagrams/s, %.2f CPU s", workload, received_per_s, proxy["cpu_s"])
    return report if 0.9 < received_per_s / workload.rate_per_s < 1.1 else None


def find_highest_rate(directory: Path, settings: Settings, operation: str) -> Report | None:
    """Bisect to within 12%, because sigedge-load has no closed-loop mode."""
    best_report = None
    passing_rate, failing_rate = 3_000 * GENERATOR_THREAD_COUNT, 100_000 * GENERATOR_THREAD_COUNT
    while failing_rate > 1.12 * passing_rate:
        rate_per_s = math.isqrt(passing_rate * failing_rate)
        if report := try_workload(directory, settings, Workload(operation, rate_per_s)):
            best_report, passing_rate = report, rate_per_s
        else:
            failing_rate = rate_per_s
    return best_report


def measure_bytes_per_flow(directory: Path, phone_count: int) -> int:
    """Use two runs, because the proxy's fixed memory exceeds that of `phone_count` flows."""
    small, large = (
        run_scenario(directory, count, 1, Workload("message", 100))["proxy"]
        for count in (phone_count, 10 * phone_count)
    )
    added_flow_count = large["resident_flows"] - small["resident_flows"]
    return int((large["rss_bytes"] - small["rss_bytes"]) / added_flow_count)


def measure_sigedge(settings: Settings, directory: Path) -> list[Measurement]:
    proxy, with_gateway = Measurement("sigedge"), Measurement(" + gateway")
    proxy.bytes_per_connection = measure_bytes_per_flow(directory, settings.connection_count)
    logging.info("%d bytes per flow", proxy.bytes_per_connection)
    for workload in settings.workloads:
        if workload.rate_per_s == 0:
            report = find_highest_rate(directory, settings, workload.operation)
        else:
            report = try_workload(directory, settings, workload)
        if report is None:
            proxy.has_failed = True
            continue
        cpu_s = report["proxy"]["cpu_s"]
        count = report["proxy"]["datagrams_received"]
        if workload.operation == "message":
            count = report["messages"]["delivered"]
            with_gateway.samples[workload] = Sample(
                count, settings.duration_s, cpu_s + report["gateway"]["cpu_s"]
            )
        proxy.samples[workload] = Sample(count, settings.duration_s, cpu_s)
    return [proxy, with_gateway]
