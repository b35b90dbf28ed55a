"""Random faults against revocations and cluster time, on the real programs.

SIGEDGE_AUDIT_SEEDS selects other seeds, as FIRST-LAST.
"""

import os
import random
import re
import shutil
import time

import pytest

from harness.node import restart_together
from harness.preload import build_clock_prefix
from harness.processes import run_command, run_sigedge
from harness.waiting import wait_until
from revocation.test_revocation_lists import issue_phone
from revocation.test_revocation_merging import copy_plan
from store.test_store import wait_for_records

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SIGEDGE_AUDIT_SEEDS", "1-2").split("-"))
STEP_COUNT = 40
CLOCK_ERRORS_S = (-40 * 365 * 86400, -7 * 3600, -45, -6, 6, 45, 7 * 3600, 300 * 86400)

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))]


class FaultInjector:
    """Kills, pauses and restarts nodes. Only `unreliable_nodes` lose or roll back their files."""

    def __init__(self, cluster, generator, unreliable_nodes, backup_directory):
        self.cluster = cluster
        self.generator = generator
        self.unreliable_nodes = unreliable_nodes
        self.backup_directory = backup_directory
        self.paused_nodes = set()
        self.backups = {node: [] for node in unreliable_nodes}

    def list_active_nodes(self, nodes):
        return [node for node in nodes if node.is_running() and node not in self.paused_nodes]

    def kill_node(self, node):
        node.kill()
        self.paused_nodes.discard(node)

    def start_node(self, node):
        if not node.is_running():
            node.restart(wait=False)

    def inject_fault(self):
        nodes = list(self.cluster.nodes.values())
        action = self.generator.choice(
            ["kill", "pause", "outage", "disk", "disk", "disk", "start", "start", "heal", "heal"]
        )
        node = self.generator.choice(self.unreliable_nodes if action == "disk" else nodes)
        print(f"{time.monotonic():.1f} {action} {node}")
        if action == "kill":
            self.kill_node(node)
        elif action == "pause" and self.list_active_nodes([node]):
            node.pause()
            self.paused_nodes.add(node)
        elif action == "outage":
            for node in nodes:
                self.kill_node(node)
            for node in self.generator.sample(nodes, len(nodes) - 2):
                self.start_node(node)
        elif action == "disk":
            self.change_disk(node)
        elif action == "start":
            self.start_node(node)
        elif action == "heal":
            self.end_faults()

    def change_disk(self, node):
        self.kill_node(node)
        state_directory = self.cluster.directory / "data/state" / node.name.replace(":", "-")
        directories = [path for path in (state_directory, node.data_directory) if path]
        action = self.generator.choice(["back up", "back up", "restore", "erase", "damage"])
        print(f"  {action}")
        if action == "back up":
            backup = self.backup_directory / f"{node.name}-{len(self.backups[node])}"
            self.backups[node].append(backup)
            for index, directory in enumerate(directories):
                directory.mkdir(exist_ok=True)
                shutil.copytree(directory, backup / str(index))
        elif action == "damage":
            patterns = ("revocations/*", "admin-records", "time-bound")
            paths = [
                path for directory in directories for pattern in patterns
                for path in sorted(directory.glob(pattern)) if path.stat().st_size
            ]
            for path in self.generator.sample(paths, min(2, len(paths))):
                contents = bytearray(path.read_bytes())
                contents[self.generator.randrange(len(contents))] ^= 1
                path.write_bytes(contents)
        else:
            has_backup = action == "restore" and self.backups[node]
            backup = self.generator.choice(self.backups[node]) if has_backup else None
            for index, directory in enumerate(directories):
                shutil.rmtree(directory, ignore_errors=True)
                if backup:
                    shutil.copytree(backup / str(index), directory)
        self.start_node(node)

    def end_faults(self):
        while self.paused_nodes:
            self.paused_nodes.pop().resume()
        for node in self.cluster.nodes.values():
            self.start_node(node)


def probe_proxy(proxy, config_path):
    """Return "admitted", "revoked", or "unknown" if `proxy` gives no answer."""
    path = config_path.with_suffix(".probe.toml")
    setting = f'proxies = ["{proxy.address}"]'
    path.write_text(re.sub(r"(?m)^proxies = .*", setting, config_path.read_text()))
    error = run_sigedge("probe", "--config", path, "--timeout-s", 0.3, expected_status=1).stderr
    return "revoked" if "revoked" in error else "admitted" if "flow works" in error else "unknown"


def test_confirmed_commands_hold_under_random_faults(start_cluster, tmp_path, seed):
    generator = random.Random(seed)
    cluster = start_cluster(proxies=2, stores=generator.choice([3, 6]))
    unreliable_nodes = [*cluster.stores[::3], *cluster.proxies, *cluster.gateways]
    injector = FaultInjector(cluster, generator, unreliable_nodes, tmp_path / "backups")
    plans = [cluster.directory, copy_plan(cluster, tmp_path / "plan")]
    prefixes = [[]] + [
        build_clock_prefix(directory, offset_s)
        for directory, offset_s in zip(plans, (-7 * 3600, 7 * 3600))
    ]
    phones = {}
    for identity, has_serial in (("alice", False), ("bob", False), ("carol", True)):
        config_path, certificate = issue_phone(cluster, identity)
        flags = ["--serial", f"{certificate.serial_number:x}"] if has_serial else []
        phones[config_path] = [identity, *flags]
    expected_answers = dict.fromkeys(phones, "admitted")

    for _ in range(STEP_COUNT):
        injector.inject_fault()
        if generator.random() < 0.6:
            config_path = generator.choice(list(phones))
            verb = generator.choice(["revoke", "revoke", "restore"])
            result = run_command(
                *generator.choice(prefixes), cluster.executable, "flow", verb, *phones[config_path],
                "--timeout-s", 2, "--dir", generator.choice(plans), expected_status=None,
            )
            print(f"  {verb} {phones[config_path]}: {result.returncode} {result.stderr[:200]!r}")
            expected_answers.pop(config_path, None)
            if result.returncode == 0:
                expected_answers[config_path] = "revoked" if verb == "revoke" else "admitted"
        for proxy in injector.list_active_nodes(cluster.proxies):
            for config_path, expected_answer in expected_answers.items():
                answer = probe_proxy(proxy, config_path)
                print(f"  {proxy}: {phones[config_path][0]} is {answer}")
                assert answer in (expected_answer, "unknown")

    injector.end_faults()
    cluster.wait_until_healthy()
    for proxy in cluster.proxies:
        for config_path, expected_answer in expected_answers.items():
            wait_until(lambda: probe_proxy(proxy, config_path) == expected_answer, "the answer")


@pytest.mark.parametrize("has_correction", [False, True])
def test_wrong_clocks_of_a_minority_change_nothing(start_cluster, tmp_path, seed, has_correction):
    generator = random.Random(seed)
    cluster = start_cluster(proxies=2, stores=generator.choice([3, 6]))
    prefixes = {0: []}
    for error_s in CLOCK_ERRORS_S:
        (tmp_path / str(error_s)).mkdir()
        prefixes[error_s] = build_clock_prefix(tmp_path / str(error_s), error_s)
    unreliable_stores = cluster.stores[::3]
    injector = FaultInjector(cluster, generator, unreliable_stores, tmp_path / "backups")
    if has_correction:
        wrong_prefix = prefixes[generator.choice([-7 * 3600, 45, 7 * 3600])]
        restart_together(cluster.stores + cluster.proxies, wrong_prefix)
        paths = [store.data_directory / "correct-time" for store in cluster.stores]
        for path in paths:
            path.touch()
        restart_together(cluster.stores + cluster.proxies)
        wait_until(lambda: not any(map(os.path.exists, paths)), "each store has deleted its file")
    cluster.start_agent("alice").close()
    del cluster.nodes["agent:0"]
    wait_for_records(cluster.stores, 3)

    errors_s = dict.fromkeys(cluster.stores, 0)
    commands = {node: node.command for node in cluster.nodes.values()}
    for _ in range(STEP_COUNT):
        if generator.random() < 0.3:
            node = generator.choice([*unreliable_stores, *cluster.proxies, *cluster.gateways])
            errors_s[node] = generator.choice(CLOCK_ERRORS_S)
            print(f"wall clock of {node}: error_s={errors_s[node]}")
            node.command = [*prefixes[errors_s[node]], *commands[node]]
            injector.kill_node(node)
            injector.start_node(node)
        injector.inject_fault()
        time.sleep(generator.choice([0.1, 1, 3]))
        stores = injector.list_active_nodes(cluster.stores)
        for store in filter(lambda node: node.is_ready(), stores):
            offset_s = store.get_metric("sigedge_store_clock_offset_seconds")
            print(f"  {store}: cluster time is off by {offset_s + errors_s[store]:.1f} s")
            assert offset_s + errors_s[store] == pytest.approx(0, abs=3)

    injector.end_faults()
    for node in cluster.stores + cluster.proxies:
        node.wait_until_ready(timeout_s=90)
    wait_for_records(cluster.stores, 3)
