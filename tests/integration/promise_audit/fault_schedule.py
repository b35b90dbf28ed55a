"""The audit's faults, and the observations of stores that belong to them."""

import contextlib
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.node import Node
from promise_audit.fault_injector import FaultInjector
from promise_audit.probes import flood_handshakes
from promise_audit.record import (
    MAX_DELAY_S, SECOND_ROUTE_S, THIRD_ROUTE_S, CatchUp, Effect, Record, StoreGrowth,
)
from promise_audit.store_files import contains_flow_id, find_record_size, read_store_files

# Exceeds MAX_DELAY_S, so that a message that waits for the node's recovery is late.
FAULT_DURATION_S = MAX_DELAY_S + 1
FAULT_GAP_S = 5
PROXY_COUNT = 7


def get_data_directory(store: Node) -> Path:
    assert store.data_directory is not None
    return store.data_directory


class FaultSchedule:
    """`on_fault` is called whenever every phone must be reachable despite a new fault."""

    def __init__(self, cluster: Cluster, record: Record, on_fault: Callable[[], object]) -> None:
        self._cluster = cluster
        self._record = record
        self._on_fault = on_fault
        self._injector = FaultInjector(cluster.nodes, record)

    def run_faults(self) -> None:
        time.sleep(SECOND_ROUTE_S)
        snapshot_directory = self._cluster.directory / "store-snapshot"
        with self._injector.pause_nodes(["store:2"]):
            shutil.copytree(get_data_directory(self._cluster.stores[2]), snapshot_directory)
        with self._measure_store_growth():
            self._fail_proxies()
        self._record_sizes()
        self._fail_stores(snapshot_directory)
        self._fail_control_plane()
        self._fail_gateways()
        with self._injector.record_fault("handshake flood", []):
            self._record.flood_verdicts = flood_handshakes(self._cluster.proxies[0].address)
        self._change_membership()
        self._restart_at_once([proxy.name for proxy in self._cluster.proxies])
        servers = [name for name, node in self._cluster.nodes.items() if node.role != "agent"]
        self._restart_at_once(servers, Effect.GATEWAY_FAILURE)
        self._injector.record_exits(list(self._cluster.nodes))

    def _fail_proxies(self) -> None:
        # Two proxies fail together. A third fails as soon as P2 requires a second route, and
        # nothing is sent to the idle phones before then.
        with self._injector.kill_nodes(["proxy:0", "proxy:1"]):
            time.sleep(SECOND_ROUTE_S)
            self._hold_faults(self._injector.kill_nodes(["proxy:2"]), gap_s=0)
        self._wait_for_routes(THIRD_ROUTE_S)
        with self._injector.pause_nodes(["proxy:2", "proxy:3"], Effect.FENCING):
            time.sleep(SECOND_ROUTE_S)
            self._hold_faults(self._injector.pause_nodes(["proxy:4"], Effect.FENCING), gap_s=0)
        self._wait_for_routes(THIRD_ROUTE_S)
        # The first proxy still receives from phones, and its trunks stay live.
        port = self._cluster.nodes["proxy:4"].address.port
        self._hold_faults(
            self._injector.isolate_nodes(["proxy:4"], [f"udp sport {port}", f"tcp sport {port}"]),
            self._injector.kill_nodes(["proxy:5"]),
        )
        self._wait_for_routes(SECOND_ROUTE_S)
        # Too short for fencing: the proxy forwards copies that a standby has already delivered.
        self._hold_faults(self._injector.pause_nodes(["proxy:0"]), duration_s=1)
        # The first proxy is back with its address hints before any route is replaced.
        with self._injector.kill_nodes(["proxy:6"]):
            pass
        self._hold_faults(self._injector.kill_nodes(["proxy:1"]))

    def _fail_stores(self, snapshot_directory: Path) -> None:
        self._replace_disk("store:1")
        self._replace_disk("store:2", snapshot_directory)
        self._wait_for_routes(THIRD_ROUTE_S)
        zone = ["proxy:0", "proxy:3", "proxy:6", "store:0", "control:0", "gateway:0"]
        self._hold_faults(self._injector.kill_nodes([*zone, "proxy:1"], Effect.GATEWAY_FAILURE))
        self._wait_for_routes(SECOND_ROUTE_S)
        with self._injector.kill_nodes(["proxy:2"]):
            self._on_fault()
            self._replace_disk("store:2", snapshot_directory, pauses_peers=True)

    def _fail_control_plane(self) -> None:
        self._wait_for_routes(SECOND_ROUTE_S)
        with self._injector.kill_nodes(["control:0", "control:1", "control:2"]):
            with self._injector.kill_nodes(["proxy:4"]):
                time.sleep(SECOND_ROUTE_S)
                self._hold_faults(self._injector.pause_nodes(["proxy:0"], Effect.FENCING), gap_s=0)
            self._on_fault()
            time.sleep(MAX_DELAY_S)
        time.sleep(FAULT_GAP_S)

    def _wait_for_routes(self, duration_s: float) -> None:
        """Sleep until `duration_s` after the end of the latest fault of a proxy."""
        end_time = max(
            fault.end_time for fault in self._record.faults if "proxy:" in fault.description
        )
        time.sleep(max(0, end_time + duration_s - time.monotonic()))

    def _fail_gateways(self) -> None:
        self._hold_faults(self._injector.kill_nodes(["gateway:0"], Effect.GATEWAY_FAILURE))
        self._wait_for_routes(SECOND_ROUTE_S)
        self._hold_faults(
            self._injector.pause_nodes(["gateway:1"], Effect.GATEWAY_FAILURE, Effect.FENCING),
            self._injector.kill_nodes(["proxy:1"]),
        )

    def _change_membership(self) -> None:
        for name in ("store:3", f"proxy:{PROXY_COUNT}"):
            with self._injector.record_fault(f"add {name}", []):
                self._cluster.run_admin_command("add", name)
        self._cluster.load_nodes()
        for name in ("store:0", "proxy:0"):
            with self._injector.record_fault("drain", [name]):
                self._cluster.run_admin_command("drain", name)
                self._cluster.nodes[name].wait_for_exit()
            self._cluster.nodes.pop(name).close()
        self._hold_faults(gap_s=0)

    def _restart_at_once(self, names: Sequence[str], *effects: Effect) -> None:
        with self._injector.kill_nodes(names, Effect.NO_ROUTE, *effects):
            time.sleep(1)
        self._hold_faults(self._injector.record_fault("use address hints", []))

    def _hold_faults(
        self,
        *faults: contextlib.AbstractContextManager[object],
        duration_s: float = FAULT_DURATION_S,
        gap_s: float = FAULT_GAP_S,
    ) -> None:
        with contextlib.ExitStack() as active_faults:
            for fault in faults:
                active_faults.enter_context(fault)
            self._on_fault()
            time.sleep(duration_s)
        time.sleep(gap_s)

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
        with self._injector.record_fault(action, [name], Effect.DISK_LOSS):
            store.kill()
            shutil.rmtree(get_data_directory(store))
            if snapshot_directory:
                shutil.copytree(snapshot_directory, get_data_directory(store))
        if pauses_peers:
            with self._injector.pause_nodes([peer.name for peer in peers], Effect.NO_QUORUM):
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
