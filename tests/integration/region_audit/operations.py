"""The faults and commands of a case, each of which records its interval."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator

from promise_audit.fault_injector import FaultInjector, Target
from region_audit.deployment import REGIONS, RegionDeployment
from region_audit.record import Condition, Diagnosis, LagSample, Outage, RegionRecord, Revocation
from region_audit.wide_area_network import WideAreaNetwork


class Operator:
    """Its methods block, so call them outside the recorder's event loop."""

    def __init__(
        self, deployment: RegionDeployment, network: WideAreaNetwork, record: RegionRecord,
        start_phones: Callable[[str], object],
    ) -> None:
        self.deployment = deployment
        self.network = network
        self.record = record
        self.start_phones = start_phones  # Takes the name of a group.
        self._targets: dict[str, Target] = {core.name: core for core in deployment.cores}
        for cell in deployment.cells:
            self._targets |= cell.nodes
        self.injector = FaultInjector(self._targets, record)

    def record_exits(self) -> None:
        self.injector.record_exits(list(self._targets))

    @contextlib.contextmanager
    def record_outage(self, region: int, condition: Condition) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.record.outages.append(Outage(region, condition, start_time, time.monotonic()))

    @contextlib.contextmanager
    def kill_region(self, region: int) -> Iterator[None]:
        with self.record_outage(region, Condition.LOST):
            with self.injector.kill_nodes(self._list_names(region)):
                yield

    @contextlib.contextmanager
    def pause_region(self, region: int) -> Iterator[None]:
        with self.record_outage(region, Condition.LOST):
            with self.injector.pause_nodes(self._list_names(region)):
                yield

    @contextlib.contextmanager
    def alter_links(self, region: int, condition: Condition, *attributes: str) -> Iterator[None]:
        """Set the network's `attributes` to `region`."""
        with self.record_outage(region, condition):
            for name in attributes:
                setattr(self.network, name, region)
            yield
            for name in attributes:
                setattr(self.network, name, None)

    def start_replays(self) -> None:
        self.network.replay_addresses = [
            proxy.address for cell in self.deployment.cells for proxy in cell.proxies
        ]

    @contextlib.contextmanager
    def expect_renewals(self) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.record.renewal_intervals.append((start_time, time.monotonic()))

    def sample_lag(self, region: int) -> None:
        start_time = time.monotonic()
        with self.deployment.hosts[region].enter_thread():
            stores = self.deployment.list_nodes(region, "store")
            lags_s = [
                store.get_metric("sigedge_store_copy_lag_seconds")
                for store in stores if store.is_running()
            ]
        self.record.lag_samples.append(LagSample(start_time, region, max(lags_s)))

    def revoke_phone(self, uri: str) -> None:
        start_time = time.monotonic()
        result = self.deployment.run_admin_command("flow", "revoke", uri, expected_status=None)
        rows = dict(line.split(None, 1) for line in result.stdout.splitlines() if " " in line)
        states = {region: rows.get(f"cell-{region}", "") for region in REGIONS}
        self.record.revocations.append(
            Revocation(uri, start_time, time.monotonic(), result.returncode, states)
        )

    def diagnose_phone(self, uri: str) -> None:
        start_time = time.monotonic()
        status, flows = (
            self.deployment.run_admin_command(*command, "--json", expected_status=None)
            for command in (["status"], ["flow", "show", uri])
        )
        regions = {name: i for i in REGIONS for name in self.deployment.cells[i].nodes}
        self.record.diagnoses.append(Diagnosis(
            start_time, time.monotonic(), uri, status.returncode,
            {i: cell["ready_nodes"] for i, cell in enumerate(json.loads(status.stdout)["cells"])},
            sorted({regions[flow["node"]] for flow in json.loads(flows.stdout)["flows"]}),
        ))

    def _list_names(self, region: int) -> list[str]:
        return [*self.deployment.cells[region].nodes, f"core:{region}"]
