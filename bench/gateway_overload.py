#!/usr/bin/env python3
"""Measure a gateway's or two proxies' goodput against the offered load, and plot several builds.

Each has 10% of a core. After 8 s of overload, the loads take turns, so that a change of the
machine's speed affects them alike.
"""

import argparse
import json
import statistics
import subprocess
from pathlib import Path

LOADS = (1.2, 2, 3, 10)
STEP_S = 4
SETTLING_S = 8
# A gateway also forwards what the proxies cannot deliver.
DOWNLINK_COUNTERS_BY_ROLE = {
    "gateway": "sip_messages.downlink.forwarded",
    "proxy": "flow_sends.acknowledged",
}
COLORS = ("#c0392b", "#1f618d", "#1e8449")


def make_scenario(capacity_per_s: int, cycle_count: int, traffic_line: str, role: str) -> str:
    duration_s = SETTLING_S + cycle_count * len(LOADS) * STEP_S
    events = [
        f'{{ at_s = 0, action = "limit_cpu", target = "{role}:all", cpu_percent = 10, '
        f"duration_s = {duration_s} }}",
        *(
            f'{{ at_s = {SETTLING_S + index * STEP_S}, action = "surge", '
            f"factor = {load / LOADS[0]}, duration_s = {STEP_S} }}"
            for index, load in enumerate(LOADS * cycle_count)
        ),
    ]
    rate_per_s = LOADS[0] * capacity_per_s / 2
    return f"""event = [{", ".join(events)}]
run = {{ duration_s = {duration_s}, max_generator_lag_ms = 500 }}
cluster = {{ proxies = 2, gateway_workers = {1 if role == "gateway" else 2} }}
phones = {{ count = 5000, rtt_ms = [20, 300] }}
generator = {{ phone_threads = 2, phone_sockets = 1, batch_interval_ms = 1 }}
[traffic]
uplink_per_s = {rate_per_s}
downlink_per_s = {rate_per_s}
zipf_exponent = 0
sizes = [[800, 1]]
{traffic_line}
"""


def summarize_report(path: Path, role: str) -> dict[float, tuple[float, float, float]]:
    """Return the goodput, its uplink percentage and the median second's refusal p99, by load."""
    points = json.loads(path.read_text())["time_series"][SETTLING_S:]
    rows = {}
    for load_index, load in enumerate(LOADS):
        # The first second of a step is a transition.
        selected = [
            point
            for index, point in enumerate(points)
            if index // STEP_S % len(LOADS) == load_index and index % STEP_S != 0
        ]
        uplink, downlink = (
            statistics.mean(point["gateway"]["counters"].get(name, 0) for point in selected)
            for name in ("sip_messages.uplink.forwarded", DOWNLINK_COUNTERS_BY_ROLE[role])
        )
        refusal_ms = statistics.median(point["refusal_delay_ms"]["p99"] for point in selected)
        rows[load] = (uplink + downlink, 100 * uplink / max(uplink + downlink, 1), refusal_ms)
    return rows


def write_plot(path: Path, percents_by_name: dict[str, list[float]]) -> None:
    def format_point(load: float, percent: float) -> str:
        return f"{50 + 50 * load:.0f},{260 - 2.2 * percent:.0f}"

    def make_label(position: str, text: object, color: str = "black") -> str:
        return f'<text transform="translate({position})" fill="{color}">{text}</text>'

    elements = [
        '<polyline points="50,30 50,260 570,260" fill="none" stroke="black"/>',
        make_label("10,18", "Goodput, in percent of the best"),
        make_label("200,298", "Offered load, in multiples of the capacity"),
        *(make_label(format_point(load - 0.1, -8), load) for load in LOADS),
        *(make_label(format_point(-0.6, percent - 2), percent) for percent in (0, 50, 85, 100)),
    ]
    for index, (name, percents) in enumerate(percents_by_name.items()):
        color = COLORS[index % len(COLORS)]
        points = " ".join(map(format_point, LOADS, percents))
        elements.append(f'<polyline points="{points}" fill="none" stroke="{color}"/>')
        elements.append(make_label(f"70,{215 + 16 * index}", name, color))
    path.write_text(
        '<svg xmlns="http://www.w3.org/2000/svg" width="600" height="310" font-size="13" '
        'font-family="sans-serif" style="background:white">\n' + "\n".join(elements) + "\n</svg>\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="write one build's report")
    run.add_argument("sigedge_load", type=Path)
    run.add_argument("report", type=Path)
    run.add_argument("--capacity-per-s", type=int, default=4000)
    run.add_argument("--cycle-count", type=int, default=4)
    run.add_argument("--core-ignores-limits", action="store_true")
    plot = commands.add_parser("plot", help="print and plot reports, labelled by file name")
    plot.add_argument("svg", type=Path)
    plot.add_argument("reports", type=Path, nargs="+")
    for command_parser in (run, plot):
        command_parser.add_argument("--role", choices=("gateway", "proxy"), default="gateway")
    options = parser.parse_args()

    if options.command == "run":
        scenario_path = options.report.with_suffix(".toml")
        line = "core_limits_requests = false" if options.core_ignores_limits else ""
        scenario_path.write_text(
            make_scenario(options.capacity_per_s, options.cycle_count, line, options.role)
        )
        command = [options.sigedge_load, "run", scenario_path, "--report", options.report]
        raise SystemExit(subprocess.run(command, check=False).returncode)

    percents_by_name = {}
    tables = [summarize_report(path, options.role) for path in options.reports]
    for path, rows in zip(options.reports, tables):
        # Proxies that collapse at every load have no best goodput of their own.
        compared_tables = tables if options.role == "proxy" else [rows]
        best_per_s = max(row[0] for table in compared_tables for row in table.values())
        percents_by_name[path.stem] = [100 * row[0] / best_per_s for row in rows.values()]
        for load, (goodput_per_s, uplink_percent, refusal_ms) in rows.items():
            print(
                f"{path.stem}, {load}x: {goodput_per_s:.0f}/s ({goodput_per_s / best_per_s:.0%}), "
                f"uplink {uplink_percent:.0f}%, refusal p99 {refusal_ms:.0f} ms"
            )
    write_plot(options.svg, percents_by_name)


if __name__ == "__main__":
    main()
