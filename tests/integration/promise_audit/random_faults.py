"""Faults that are drawn at random, one at a time in each of several groups of nodes."""

import contextlib
import random
import signal
import threading
import time
import tomllib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.node import Node, reload_node
from harness.ports import Address
from harness.processes import run_command
from promise_audit.fault_injector import FaultInjector
from promise_audit.record import SECOND_ROUTE_S, Effect, Fault, FaultRecord

FAULT_DURATION_RANGE_S = (0.2, 8)
FAULT_GAP_RANGE_S = (6, 12)
SLOW_PERIOD_S = 0.2
SLOW_FRACTION = 0.75
DRAIN_TIMEOUT_S = 90
ROLE_EFFECTS = {"proxy": (Effect.PROXY_FAILURE,), "gateway": (Effect.GATEWAY_FAILURE,)}


class RandomFaults:
    def __init__(self, cluster: Cluster, record: FaultRecord, seed: int) -> None:
        self._cluster = cluster
        self._record = record
        self._seed = seed
        self._injector = FaultInjector(cluster.nodes, record)
        self._fault_locks = {node: threading.Lock() for node in cluster.nodes.values()}

    def reload_nodes(self, *roles: str) -> None:
        """Reload each node of `roles` between two of its faults, and expect success."""

        def reload_without_fault(node: Node) -> None:
            with self._fault_locks[node]:
                assert reload_node(node), node.read_log()[-1000:]

        nodes = [node for role in roles for node in self._cluster.get_nodes(role)]
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(reload_without_fault, nodes))

    def run_tolerated_faults(self, duration_s: float, spared_name: str = "") -> None:
        """P2's conditions hold: a zone's proxies, a gateway and two stores always work."""
        proxies = self._cluster.proxies
        roles = ("gateway", "listener", "store", "control")
        groups = [proxies[0::3], proxies[1::3], *map(self._cluster.get_nodes, roles)]
        self._run_groups(
            [[node for node in nodes if node.name != spared_name] for nodes in groups], duration_s
        )

    def run_any_faults(self, duration_s: float) -> None:
        """Each node fails by itself, and finally all crash together."""
        start_time = time.monotonic()
        self._run_groups([[node] for node in self._cluster.nodes.values()], duration_s)
        with self._injector.kill_nodes(list(self._cluster.nodes), Effect.GATEWAY_FAILURE):
            time.sleep(1)
        time.sleep(SECOND_ROUTE_S)
        self._record.faults.append(
            Fault("any faults", start_time, time.monotonic(), (Effect.NO_ROUTE,), ())
        )

    def _run_groups(self, groups: Sequence[Sequence[Node]], duration_s: float) -> None:
        end_time = time.monotonic() + duration_s

        def run_group(nodes: Sequence[Node]) -> None:
            generator = random.Random(f"{self._seed} {nodes[0].name}")
            while (gap_s := generator.uniform(*FAULT_GAP_RANGE_S)) < end_time - time.monotonic():
                time.sleep(gap_s)
                node = generator.choice(nodes)
                with self._fault_locks[node]:
                    self._run_fault(node, generator)

        with ThreadPoolExecutor(len(groups)) as executor:
            list(executor.map(run_group, groups))
        self._injector.record_exits(list(self._cluster.nodes))

    def _run_fault(self, node: Node, generator: random.Random) -> None:
        names, effects = [node.name], ROLE_EFFECTS.get(node.role, ())
        action = generator.choice(["kill", "pause", "slow", "cut", "drain"])
        duration_s = generator.uniform(*FAULT_DURATION_RANGE_S)
        if action in ("kill", "pause"):
            inject = self._injector.kill_nodes if action == "kill" else self._injector.pause_nodes
            with inject(names, *effects):
                time.sleep(duration_s)
            return
        with self._injector.record_fault(action, names, *effects):
            if action == "slow":
                _slow_node(node, duration_s)
            elif action == "cut":
                with _drop_output(node):
                    time.sleep(duration_s)
            else:
                node.send_signal(signal.SIGTERM)
                node.wait_for_exit(DRAIN_TIMEOUT_S)
                node.restart()


def _slow_node(node: Node, duration_s: float) -> None:
    for _ in range(round(duration_s / SLOW_PERIOD_S)):
        node.send_signal(signal.SIGSTOP)
        time.sleep(SLOW_PERIOD_S * SLOW_FRACTION)
        node.resume()
        time.sleep(SLOW_PERIOD_S * (1 - SLOW_FRACTION))


@contextlib.contextmanager
def _drop_output(node: Node) -> Iterator[None]:
    """Drop what `node` sends to its clients; a gateway's are its trunks."""
    address = node.address
    if node.role == "gateway":
        trunk_table = tomllib.loads(node.config_path.read_text())["trunk"]
        address = Address.parse(trunk_table["listen_address"])
    table = f"ip cut_{address.port}"
    rules = f"type filter hook input priority 0; th sport {address.port} drop;"
    run_command("nft", f"table {table} {{ chain input {{ {rules} }}; }}")
    yield
    run_command("nft", f"delete table {table}")
