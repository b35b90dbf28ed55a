#!/usr/bin/python3
"""Runs a scenario whose phones are divided between several builds of sigedge-load.

The nodes are of this build. Every generator must accept the scenario, whose node actions may be
kill, pause, isolate from phones and limit_packet_rate, on proxies. A limit covers only the packets
between phones and proxies. Needs root, for a network namespace.
"""

import argparse
import ctypes
import json
import os
import sched
import signal
import subprocess
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

BINARY_DIRECTORY = Path(__file__).resolve().parents[1] / "build/release/bin"
CLONE_NEWNET = 0x40000000


def enter_network_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_nft(commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=commands + "\n", text=True, check=True)


def schedule_fault(
    scheduler: sched.scheduler, start_time: float, event: dict[str, Any], proxy: dict[str, Any]
) -> None:
    at = start_time + event["at_s"]
    end = at + event.get("duration_s", 0)
    match event:
        case {"action": "kill"}:
            scheduler.enterabs(at, 0, os.kill, (proxy["pid"], signal.SIGKILL))
            return
        case {"action": "pause"}:
            scheduler.enterabs(at, 0, os.kill, (proxy["pid"], signal.SIGSTOP))
            scheduler.enterabs(end, 0, os.kill, (proxy["pid"], signal.SIGCONT))
            return
        case {"action": "isolate", "from": ["phones"] | "phones"}:
            verdict = "drop"
        case {"action": "limit_packet_rate", "rate_per_s": int(rate)}:
            verdict = f"limit rate over {rate}/second burst {rate // 10 + 1} packets drop"
        case _:
            raise ValueError(f"unsupported event: {event}")
    port = int(proxy["address"].rpartition(":")[2])
    table = f"table ip filter{len(scheduler.queue)}"
    rules = f"th sport {port} {verdict}; th dport {port} {verdict};"
    chain = f"chain received {{ type filter hook input priority 0; {rules} }}"
    scheduler.enterabs(at, 0, run_nft, (f"{table} {{\n{chain}\n}}",))
    scheduler.enterabs(end, 0, run_nft, (f"delete {table}",))


def run_fleet(arguments: argparse.Namespace, plan: Path, cleanup: ExitStack) -> None:
    def start_process(name: str, *command: str | Path) -> subprocess.Popen[bytes]:
        log_file = cleanup.enter_context((arguments.output_directory / f"{name}.log").open("w"))
        process = cleanup.enter_context(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        cleanup.callback(process.terminate)
        return process

    scenario, generators = arguments.scenario, arguments.generators
    cores = ",".join(f"127.0.0.{index + 2}:5060" for index in range(len(generators)))
    flags = [scenario, "--dir", plan, "--cores", cores]
    subprocess.run([generators[0], "plan", *flags, "--hosts", "edge=127.0.0.1"], check=True)
    cluster = start_process(
        "cluster", arguments.sigedge, "cluster", "up", "--dir", plan, "--host", "edge"
    )
    while not (plan / "cluster.json").exists() and cluster.poll() is None:
        time.sleep(0.1)

    start_time = time.time() + arguments.connect_s
    scheduler = sched.scheduler(time.time)
    for process in json.loads((plan / "cluster.json").read_text())["processes"]:
        for event in tomllib.loads(scenario.read_text()).get("event", []):
            if event.get("target") in (process["name"], f"{process['role']}:all"):
                schedule_fault(scheduler, start_time, event, process)
    shards = [
        start_process(
            f"shard-{index}", generator, "shard", *flags, f"--index={index}",
            f"--start-time={start_time}", "--output", plan / f"{index}.record",
        )
        for index, generator in enumerate(generators)
    ]
    scheduler.run()
    for index, (generator, shard) in enumerate(zip(generators, shards)):
        if shard.wait() != 0:
            raise RuntimeError(f"shard {index} failed; see {arguments.output_directory}")
        # The report covers one shard and no store, so it calls itself invalid.
        report = arguments.output_directory / f"shard-{index}.json"
        subprocess.run([generator, "check", scenario, plan / f"{index}.record", "--report", report])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("generators", nargs="+", type=Path, help="one sigedge-load for each shard")
    parser.add_argument("--sigedge", type=Path, default=BINARY_DIRECTORY / "sigedge")
    parser.add_argument("--connect-s", type=float, default=20, help="the time for all handshakes")
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    enter_network_namespace()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        run_fleet(arguments, Path(directory) / "plan", cleanup)


if __name__ == "__main__":
    main()
