"""Measures sigedge's proxies, gateway and stores under sigedge-load, which checks every promise."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.processes import BINARY_DIRECTORY, run_command
from workloads import (
    GENERATOR_THREAD_COUNT, HANDSHAKE_DURATION_S, HANDSHAKES_PER_S, KEEPALIVE_INTERVAL_S,
    MESSAGES_PER_PHONE_PER_S, SIGEDGE_DATAGRAMS_PER_PHONE_PER_S, Settings, format_cost,
)

Report = dict[str, Any]

# The smallest cluster in which each proxy is also the standby of as many phones as it serves.
PROXY_COUNT = 2
ROLES = ["proxy", "gateway", "store"]
MIN_CONNECT_RATE_PER_S = 500 * GENERATOR_THREAD_COUNT


def run_scenario(
    directory: Path, settings: Settings, *, duration_s: float, flow_count: int,
    keepalive_interval_s: float = KEEPALIVE_INTERVAL_S, messages_per_s: float = 1,
    handshakes_per_s: float = 0,
) -> Report:
    """Counts and rates are per proxy. Raise RuntimeError unless the run passes the checker."""
    (directory / "scenario.toml").write_text(f"""
        run.duration_s = {duration_s}
        [cluster]
        proxies = {PROXY_COUNT}
        proxy_workers = {settings.worker_count}
        handshake_threads = {1 if handshakes_per_s else GENERATOR_THREAD_COUNT}
        overrides = {json.dumps(settings.overrides)}
        [phones]
        count = {PROXY_COUNT * flow_count}
        keepalive_interval_s = {keepalive_interval_s}
        churn_per_s = {PROXY_COUNT * handshakes_per_s}
        rtt_ms = [20, 300]
        [traffic]
        uplink_per_s = {PROXY_COUNT * messages_per_s / 2}
        downlink_per_s = {PROXY_COUNT * messages_per_s / 2}
        [generator]
        # A reply wakes its receiver, as in edge_load, and no two datagrams share a packet.
        batch_interval_ms = 0
        phone_threads = {GENERATOR_THREAD_COUNT}
        handshake_threads = {GENERATOR_THREAD_COUNT}
        core_threads = {min(GENERATOR_THREAD_COUNT, 2)}
        [expect]
        max_undelivered = 0
    """)
    report_path = directory / "report.json"
    report_path.unlink(missing_ok=True)
    # A proxy near its capacity admits the last phones slowly, or never.
    timeout_s = 40 + duration_s + PROXY_COUNT * flow_count / MIN_CONNECT_RATE_PER_S
    result = run_command(
        "timeout", timeout_s, BINARY_DIRECTORY / "sigedge-load", "run", directory / "scenario.toml",
        "--report", report_path, expected_status=None, timeout_s=timeout_s + 120,
    )
    if not report_path.exists():
        raise RuntimeError(result.stderr[-400:])
    report: Report = json.loads(report_path.read_text())
    if not report["passed"]:
        raise RuntimeError((report["invalid_reasons"] + report["violations"])[0])
    return report


def format_role_shares(report: Report) -> str:
    total_cpu_s = sum(report[role]["cpu_s"] for role in ROLES)
    return " ".join(f"{role} {report[role]['cpu_s'] / total_cpu_s:.0%}" for role in ROLES)


def measure_mix(directory: Path, settings: Settings, phone_count: int) -> str:
    flow_count = min(phone_count, settings.max_flow_count or phone_count)
    report = run_scenario(
        directory, settings, duration_s=settings.duration_s, flow_count=flow_count,
        keepalive_interval_s=KEEPALIVE_INTERVAL_S * flow_count / phone_count,
        messages_per_s=phone_count * MESSAGES_PER_PHONE_PER_S,
    )
    proxy_time_s = PROXY_COUNT * settings.duration_s
    core_count = sum(report[role]["cpu_s"] for role in ROLES) / proxy_time_s
    datagrams_per_s = report["proxy"]["datagrams_received"] / proxy_time_s
    bytes_per_phone = "+".join(str(report[role]["rss_bytes"] // report["flows"]) for role in ROLES)
    result = (
        f"{format_cost(phone_count, core_count, report['added_delay_ms']['p99'])}; "
        f"{format_role_shares(report)}; {datagrams_per_s:.0f} datagrams/s; "
        f"{bytes_per_phone} B/phone; generator lag {report['generator_lag_ms']['p99']:.1f} ms"
    )
    # No promise covers keepalives, so the checker accepts their loss or retransmission.
    expected_per_s = phone_count * SIGEDGE_DATAGRAMS_PER_PHONE_PER_S
    if not 0.9 < datagrams_per_s / expected_per_s < 1.1:
        raise RuntimeError(f"{result}; expected {expected_per_s:.0f} datagrams/s")
    return result


def measure_handshakes(directory: Path, settings: Settings) -> str:
    report = run_scenario(
        directory, settings, duration_s=HANDSHAKE_DURATION_S, flow_count=500,
        handshakes_per_s=HANDSHAKES_PER_S,
    )
    handshake_count = report["handshakes_established"] - report["flows"]
    cpu_ms = sum(report[role]["cpu_s"] for role in ROLES) * 1000
    return f"handshake: {cpu_ms / handshake_count:.2f} ms; {format_role_shares(report)}"


def measure_sigedge(settings: Settings, directory: Path) -> Iterator[str]:
    for phone_count in settings.phone_counts:
        yield measure_mix(directory, settings, phone_count)
    if settings.measures_handshakes:
        yield measure_handshakes(directory, settings)
