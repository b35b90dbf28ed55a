"""The audit's faults, and the observations of stores that belong to them."""

import contextlib
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.network_namespace import drop_packets
from harness.node import Node
from promise_audit.probes import flood_handshakes
from promise_audit.record import (
    KEEPALIVE_INTERVAL_S, MAX_DELAY_S, CatchUp, Effect, Fault, Record, StoreGrowth,
)
from promise_audit.store_files import contains_flow_id, find_record_size, read_store_files

# Exceeds MAX_DELAY_S, so that a message that waits for the node's recovery is late.
FAULT_DURATION_S = MAX_DELAY_S + 1
# P2 requires a keepalive interval between the failures of a primary and of its standby.
FAULT_GAP_S = KEEPALIVE_INTERVAL_S + 0.5


def get_data_directory(store: Node) -> Path:
    assert store.data_directory is not None
    return store.data_directory


class FaultSchedule:
    """`on_fault` is called whenever a fault has just started."""

    def __init__(self, cluster: Cluster, record: Record, on_fault: Callable[[], object]) -> None:
        self._cluster = cluster
        self._record = record
        self._on_fault = on_fault

    def run_faults(self) -> None:
        time.sleep(FAULT_GAP_S)
        snapshot_directory = self._cluster.directory / "store-snapshot"
        with self._pause_nodes(["store:2"]):
            shutil.copytree(get_data_directory(self._cluster.stores[2]), snapshot_directory)
        with self._measure_store_growth():
            self._fail_proxies()
        self._record_sizes()
        self._fail_stores(snapshot_directory)
        self._fail_control_plane()
        self._fail_gateways()
        with self._record_fault("handshake flood", []):
            self._record.flood_verdicts = flood_handshakes(self._cluster.proxies[0].address)
        self._change_membership()
        names = [node.name for node in self._cluster.nodes.values() if node.role != "agent"]
        with self._kill_nodes(names, Effect.NO_ROUTE, Effect.GATEWAY_FAILURE):
            time.sleep(1)
        time.sleep(2 * FAULT_GAP_S)
        self._record_exits(list(self._cluster.nodes.values()))

    def _fail_proxies(self) -> None:
        self._hold_faults(self._kill_nodes(["proxy:0"]))
        self._hold_faults(self._pause_nodes(["proxy:1"], Effect.FENCING))
        self._hold_faults(self._isolate_proxy("proxy:2"))
        # Too short for fencing: the proxy forwards copies that a standby has already delivered.
        self._hold_faults(self._pause_nodes(["proxy:0"]), duration_s=1)
        self._hold_faults(self._kill_nodes(["proxy:1"]), duration_s=0)

    def _fail_stores(self, snapshot_directory: Path) -> None:
        self._hold_faults(self._kill_nodes(["proxy:0", "store:0", "control:0"]))
        self._replace_disk("store:1")
        self._replace_disk("store:2", snapshot_directory)
        with self._kill_nodes(["proxy:2"]):
            self._on_fault()
            self._replace_disk("store:2", snapshot_directory, pauses_peers=True)
        time.sleep(FAULT_GAP_S)

    def _fail_control_plane(self) -> None:
        self._hold_faults(
            self._kill_nodes(["control:0", "control:1", "control:2"]),
            self._pause_nodes(["proxy:0"], Effect.FENCING),
        )

    def _fail_gateways(self) -> None:
        self._hold_faults(self._kill_nodes(["gateway:0"], Effect.GATEWAY_FAILURE))
        self._hold_faults(
            self._pause_nodes(["gateway:1"], Effect.GATEWAY_FAILURE, Effect.FENCING),
            self._kill_nodes(["proxy:1"]),
        )

    def _change_membership(self) -> None:
        for name in ("store:3", "proxy:3"):
            with self._record_fault(f"add {name}", []):
                self._cluster.run_admin_command("add", name)
        self._cluster.load_nodes()
        for name in ("store:0", "proxy:0"):
            with self._record_fault("drain", [name]) as (node,):
                self._cluster.run_admin_command("drain", name)
                node.wait_for_exit()
            self._cluster.nodes.pop(name).close()
        # Keeps the drain's messages out of the interval that the next fault exempts.
        time.sleep(MAX_DELAY_S)

    def _hold_faults(
        self, *faults: contextlib.AbstractContextManager[None], duration_s: float = FAULT_DURATION_S
    ) -> None:
        with contextlib.ExitStack() as active_faults:
            for fault in faults:
                active_faults.enter_context(fault)
            self._on_fault()
            time.sleep(duration_s)
        time.sleep(FAULT_GAP_S)

    @contextlib.contextmanager
    def _record_fault(
        self, action: str, names: Sequence[str], *effects: Effect
    ) -> Iterator[list[Node]]:
        nodes = [self._cluster.nodes[name] for name in names]
        self._record_exits(nodes)
        start_time = time.monotonic()
        yield nodes
        ports = tuple(node.address.port for node in nodes)
        description = " ".join([action, *names])
        self._record.faults.append(Fault(description, start_time, time.monotonic(), effects, ports))

    def _record_exits(self, nodes: Sequence[Node]) -> None:
        self._record.exited_nodes += [node.name for node in nodes if not node.is_running()]

    @contextlib.contextmanager
    def _kill_nodes(self, names: Sequence[str], *effects: Effect) -> Iterator[None]:
        with self._record_fault("kill", names, Effect.NEW_EPOCH, *effects) as nodes:
            for node in nodes:
                node.kill()
            yield
            for node in nodes:
                node.restart(wait=False)
            for node in nodes:
                node.wait_until_ready()

    @contextlib.contextmanager
    def _pause_nodes(self, names: Sequence[str], *effects: Effect) -> Iterator[None]:
        # The recorded interval is inside the real one.
        for name in names:
            self._cluster.nodes[name].pause()
        with self._record_fault("pause", names, *effects) as nodes:
            yield
        for node in nodes:
            node.resume()

    @contextlib.contextmanager
    def _isolate_proxy(self, name: str) -> Iterator[None]:
        """Drop what the proxy sends to phones. It still receives, and its trunks stay live."""
        with self._record_fault("isolate", [name]) as (proxy,):
            drop_packets(f"udp sport {proxy.address.port}", f"tcp sport {proxy.address.port}")
            yield
            drop_packets()

    def _replace_disk(
        self, name: str, snapshot_directory: Path | None = None, pauses_peers: bool = False
    ) -> None:
        """Restart a store with an empty disk, or with the one in `snapshot_directory`."""
        store = self._cluster.nodes[name]
        peers = [peer for peer in self._cluster.stores if peer is not store]
        expected_flow_ids = set.intersection(*map(self._list_flow_ids, peers))
        assert expected_flow_ids, f"the peers of {name} have no common record"
        was_ready_without_peers = False
        action = "roll back" if snapshot_directory else "wipe"
        with self._record_fault(action, [name], Effect.DISK_LOSS):
            store.kill()
            shutil.rmtree(get_data_directory(store))
            if snapshot_directory:
                shutil.copytree(snapshot_directory, get_data_directory(store))
        if pauses_peers:
            with self._pause_nodes([peer.name for peer in peers], Effect.NO_QUORUM):
                store.restart(wait=False)
                deadline = time.monotonic() + FAULT_DURATION_S
                while time.monotonic() < deadline:
                    was_ready_without_peers |= store.is_ready()
                    time.sleep(0.1)
        else:
            store.restart(wait=False)
        store.wait_until_ready()
        missing_count = len(expected_flow_ids - self._list_flow_ids(store))
        self._record.catch_ups.append(CatchUp(name, was_ready_without_peers, missing_count))

    def _list_flow_ids(self, store: Node) -> set[str]:
        content = read_store_files(get_data_directory(store))
        flow_ids = (handshake.flow_id for handshake in self._record.handshakes)
        return {flow_id for flow_id in flow_ids if flow_id and contains_flow_id(content, flow_id)}

    def _record_sizes(self) -> None:
        store = self._cluster.stores[0]
        content = read_store_files(get_data_directory(store))
        sizes = (find_record_size(content, flow_id) for flow_id in self._list_flow_ids(store))
        self._record.record_sizes = [size for size in sizes if size]

    @contextlib.contextmanager
    def _measure_store_growth(self) -> Iterator[None]:
        def read_totals(store: Node) -> tuple[int, int]:
            write_count = int(store.get_metric("sigedge_store_writes_total"))
            return write_count, len(read_store_files(get_data_directory(store)))

        start_time = time.monotonic()
        initial_totals = {store: read_totals(store) for store in self._cluster.stores}
        yield
        for store, (initial_write_count, initial_byte_count) in initial_totals.items():
            write_count, byte_count = read_totals(store)
            self._record.store_growths.append(
                StoreGrowth(
                    store.name, start_time, time.monotonic(),
                    write_count - initial_write_count, byte_count - initial_byte_count,
                )
            )
