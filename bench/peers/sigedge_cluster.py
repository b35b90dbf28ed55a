"""Measures sigedge's proxies, gateway and stores under sigedge-load, which checks every promise."""

import contextlib
import json
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from harness.processes import BINARY_DIRECTORY, SIGEDGE, ChildProcess, run_command
from testbed import GENERATOR_IP, Testbed, combine_usages, format_threads, sum_cpu_time
from workloads import (
    GENERATOR_THREAD_COUNT, HANDSHAKES_PER_PHONE_PER_S, KEEPALIVE_INTERVAL_S,
    MESSAGES_PER_PHONE_PER_S, Result, Settings, make_mix_result,
)

# The smallest cluster in which each phone has its three routes.
PROXY_COUNT = 3
ROLES = ["proxy"] * PROXY_COUNT + ["store"] * 3 + ["gateway"]
LOAD = BINARY_DIRECTORY / "sigedge-load"
CORE_OPTION = f"--cores={GENERATOR_IP}:5060"
START_UP_S = 15
MIN_CONNECT_RATE_PER_S = 700 * GENERATOR_THREAD_COUNT
WARM_UP_S = 3


def format_scenario(settings: Settings, phone_count: int, flow_count: int) -> str:
    """`flow_count` phones per proxy carry the traffic of `phone_count`."""
    messages_per_s = PROXY_COUNT * phone_count * MESSAGES_PER_PHONE_PER_S
    handshakes_per_s = PROXY_COUNT * phone_count * HANDSHAKES_PER_PHONE_PER_S
    return f"""
        run.duration_s = {WARM_UP_S + settings.duration_s}
        [cluster]
        proxies = {PROXY_COUNT}
        proxy_workers = {settings.worker_count}
        store_workers = {settings.worker_count}
        gateway_workers = {settings.worker_count}
        handshake_threads = {(settings.worker_count + 1) // 2}
        overrides = {json.dumps(settings.overrides)}
        [phones]
        count = {PROXY_COUNT * flow_count}
        keepalive_interval_s = {KEEPALIVE_INTERVAL_S * flow_count / phone_count}
        churn_per_s = {settings.handshake_factor * handshakes_per_s}
        rtt_ms = [20, 300]
        [traffic]
        uplink_per_s = {messages_per_s / 2}
        downlink_per_s = {messages_per_s / 2}
        [generator]
        phone_threads = {GENERATOR_THREAD_COUNT}
        handshake_threads = {GENERATOR_THREAD_COUNT}
        core_threads = {min(GENERATOR_THREAD_COUNT, 2)}
        connect_concurrency = {256 * GENERATOR_THREAD_COUNT}
        [expect]
        max_undelivered = 0
    """


def measure_mix(directory: Path, settings: Settings, phone_count: int) -> Result:
    flow_count = min(phone_count, settings.max_flow_count or phone_count)
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(format_scenario(settings, phone_count, flow_count))
    with contextlib.ExitStack() as stack:
        def start_process(log_name: str, *command: object) -> ChildProcess:
            return stack.enter_context(ChildProcess(command, directory / f"{log_name}.log"))

        testbed = stack.enter_context(contextlib.closing(Testbed(ROLES)))
        testbed.set_moderation(settings.moderations_us[0])
        machines = {f"{machine.role}{index}": machine
                    for index, machine in enumerate(testbed.machines)}
        hosts = [f"{name}={machine.ip}/{machine.role}{'+control' * (machine.role == 'store')}"
                 for name, machine in machines.items()]
        run_command(LOAD, "plan", scenario_path, "--dir", directory / "plan", CORE_OPTION,
                    "--hosts", ",".join(hosts))
        supervisors = {}
        for name, machine in machines.items():
            shutil.copytree(directory / "plan", directory / name)
            with machine.enter():
                supervisors[name] = start_process(
                    name, SIGEDGE, "cluster", "up", "--dir", name, "--host", name)
        for name, supervisor in supervisors.items():
            supervisor.wait_for_log("is ready.")
            nodes = json.loads((directory / name / "cluster.json").read_text())["processes"]
            machines[name].pids = [node["pid"] for node in nodes if node["role"] != "control"]

        # A phone that connects in the storm opens its third route in a later round.
        start_time = (time.time() + START_UP_S + PROXY_COUNT * flow_count / MIN_CONNECT_RATE_PER_S
                      + 2 * KEEPALIVE_INTERVAL_S * flow_count / phone_count)
        arguments = [scenario_path, f"--start-time={start_time}"]
        with testbed.enter_generator():
            processes = [start_process("phones", LOAD, "shard", *arguments, "--dir=plan",
                                       "--output=phones.record", CORE_OPTION, "--index=0")]
        for name, machine in machines.items():
            with machine.enter():
                processes.append(start_process(f"{name}-observer", LOAD, "observe", *arguments,
                                               f"--dir={name}", f"--output={name}.record"))
        time.sleep(start_time + WARM_UP_S - time.time())
        first_time, first_usage = time.monotonic(), testbed.read_usage()
        time.sleep(settings.duration_s - 0.5)
        factor = 1 / (time.monotonic() - first_time) / PROXY_COUNT
        usage = combine_usages((factor, testbed.read_usage()), (-factor, first_usage))
        for process in processes:
            if process.wait() != 0:
                raise RuntimeError(f"{process.log_path.name}: {process.read_log()[-400:]}")

    run_command(LOAD, "check", scenario_path, *directory.glob("*.record"),
                "--report", directory / "report.json", expected_status=None)
    report = json.loads((directory / "report.json").read_text())
    memory = "+".join(str(report[role]["rss_bytes"] // report["flows"])
                      for role in dict.fromkeys(ROLES))
    result = make_mix_result(
        phone_count, f"moderation {settings.moderations_us[0]} us", sum_cpu_time(usage),
        report["added_delay_ms"]["p99"],
        f", generator lag {report['generator_lag_ms']['p99']:.1f} ms, {memory} B/phone"
        + format_threads(usage))
    reasons = report["invalid_reasons"] + report["violations"]
    if report.get("final_routes", {}).get("all_routes_percent", 100) < 99:
        reasons.append(f"final_routes is {report['final_routes']}, expected 99% with all")
    if reasons:
        raise RuntimeError(f"{reasons[0]}; {result.text}")
    return result


def measure_sigedge(settings: Settings, directory: Path) -> Iterator[Result]:
    for phone_count in settings.phone_counts:
        (run_directory := directory / str(phone_count)).mkdir()
        yield measure_mix(run_directory, settings, phone_count)
