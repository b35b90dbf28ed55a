"""Three regions, each a host with one cell and one Kamailio node, as in docs/regions.md."""

import contextlib
import json
import shutil
import socket
import subprocess
import tomllib
from pathlib import Path

from harness.cluster import Cluster
from harness.network_namespace import NetworkNamespace
from harness.node import Node
from harness.ports import Address, PortAllocator
from harness.preload import build_clock_prefix
from harness.processes import SIGEDGE, run_command
from harness.token_issuer import TokenIssuer
from harness.waiting import wait_until
from promise_audit.core_process import CoreProcess
from promise_audit.deployment import CARRIER_ADDRESS, MOUNT_COMMAND
from region_audit.record import MAX_COPY_LAG_S, REGION_COUNT, get_core_port, get_region_ip

REGIONS = range(REGION_COUNT)


class RemoteCore(CoreProcess):
    def wait_until_ready(self) -> None:
        def accepts_connections() -> bool:
            with socket.socket() as stream:
                return self.node.check_running() and stream.connect_ex(self.address) == 0

        wait_until(accepts_connections, f"{self.name} accepts connections")


class RegionDeployment(contextlib.ExitStack):
    """The thread that creates it is on the router until its `with` block ends."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.plan_directory = directory / "plan"
        self.executable = SIGEDGE
        self.issuer = TokenIssuer(directory)
        self.cells: list[Cluster] = []
        self.cores: list[CoreProcess] = []
        self._prefixes: list[list[str]] = []  # They run a command on a host, with its clock.
        self.router, *self.hosts = (
            self.enter_context(contextlib.closing(NetworkNamespace()))
            for _ in range(REGION_COUNT + 1)
        )
        self.enter_context(self.router.enter_thread())
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def start_nodes(self, keepalive_interval_s: float, clock_offsets_s: dict[int, int]) -> None:
        core_addresses = [Address(get_region_ip(i), get_core_port(i)) for i in REGIONS]
        overrides = self.issuer.make_overrides()
        self.run_admin_command(
            "cluster", "plan", "--regions", REGION_COUNT, "--gateways=2", "--listeners=1",
            "--etcd-members=1", f"--keepalive-interval-s={keepalive_interval_s}",
            "--hosts", ",".join(f"host{i}={get_region_ip(i)}/cell:{i}" for i in REGIONS),
            "--core", ",".join(map(str, core_addresses)),
            *(f"--cell-core={i}={address}" for i, address in enumerate(core_addresses)),
            *(f"--{role}-workers=1" for role in ("proxy", "store", "gateway", "listener")),
            *(f"--set={key}={json.dumps(value)}" for key, value in overrides.items()),
        )
        self._export_files()
        for region in REGIONS:
            self._start_cell(region, clock_offsets_s.get(region, 0))
            self._start_core(region, core_addresses[region])
        for region, cell in enumerate(self.cells):
            cell.wait_until_started()
            for node in cell.nodes.values():
                node.command[:0] = self._prefixes[region]
        self.wait_until_healthy()

    def list_nodes(self, region: int, *roles: str) -> list[Node]:
        return [node for role in roles for node in self.cells[region].get_nodes(role)]

    def list_crossing_ports(self) -> list[int]:
        """Return the ports that the manual says to open to other cells."""
        cells = tomllib.loads((self.plan_directory / "cells.toml").read_text())["cell"]
        nodes = [node for cell in cells for node in cell["gateways"] + cell["stores"]]
        return sorted({Address.parse(node["addresses"][0]).port for node in nodes})

    def run_admin_command(
        self, *arguments: object, expected_status: int | None = 0
    ) -> subprocess.CompletedProcess[str]:
        return run_command(
            SIGEDGE, *arguments, "--dir", self.plan_directory, expected_status=expected_status
        )

    def change_plan(self, *arguments: object, regions: range | list[int] = REGIONS) -> None:
        """Run a command, distribute its files, and reload the nodes of `regions`."""
        self.run_admin_command(*arguments)
        self._export_files()
        for region in regions:
            with self.hosts[region].enter_thread():
                self.cells[region].reload_nodes()

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            result = self.run_admin_command("status", "--json", expected_status=None)
            lags_s = [cell["copy_lag_s"] for cell in json.loads(result.stdout)["cells"]]
            return result.returncode == 0 and max(lags_s) < MAX_COPY_LAG_S

        wait_until(is_healthy, "sigedge status reports no problem and no lag", interval_s=0.5)

    def _export_files(self) -> None:
        for region in REGIONS:
            output_directory = self.directory / f"host{region}"
            self.run_admin_command(
                "cluster", "export", "--host", f"host{region}", "--out", output_directory
            )

    def _start_cell(self, region: int, clock_offset_s: int) -> None:
        directory = self.directory / f"host{region}"
        prefix = self.hosts[region].command_prefix + build_clock_prefix(directory, clock_offset_s)
        self._prefixes.append(prefix)
        script_path = directory / "sigedge"
        script_path.write_text(f'#!/bin/sh\nexec {" ".join(prefix)} {SIGEDGE} "$@"\n')
        script_path.chmod(0o755)
        self.callback(shutil.rmtree, directory / "data", ignore_errors=True)
        cell = Cluster(directory, PortAllocator(), executable=script_path, host=f"host{region}")
        self.callback(cell.close)
        self.cells.append(cell)

    def _start_core(self, region: int, address: Address) -> None:
        directory = self.plan_directory / "kamailio" / f"core-{region}"
        with (directory / "dispatcher.list").open("a") as list_file:
            list_file.write(f"5 sip:{CARRIER_ADDRESS}\n")
        prefix = [*self.hosts[region].command_prefix, *MOUNT_COMMAND, str(directory)]
        self.cores.append(RemoteCore(self.plan_directory, region, address, prefix))
        self.callback(self.cores[-1].kill)
