"""A cluster and its Kamailio nodes, installed as in docs/deployment.md on one host each.

A host is a network namespace. All are connected to one router, which can cut any link.
"""

import contextlib
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.network_namespace import NetworkNamespace
from harness.node import Node
from harness.ports import Address, PortAllocator
from harness.processes import run_command
from harness.waiting import wait_until
from promise_audit.core_process import CoreProcess

ZONE_COUNT = 3
ROUTER_IP = "10.0.0.1"
CARRIER_ADDRESS = Address(ROUTER_IP, 5060)
ROLES = ("control", "store", "gateway", "proxy", "core")
# Gives a Kamailio node the directory $0 as its /etc/kamailio.
MOUNT_COMMAND = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/kamailio && exec "$@"']

Link = tuple[str, str]  # The names of the sending and the receiving node.


def get_host_ip(node_name: str) -> str:
    role, index = node_name.split(":")
    return f"10.0.{ROLES.index(role) + 1}.{int(index) + 10}"


def get_host_name(node_name: str) -> str:
    return node_name.replace(":", "-")


class Deployment(contextlib.ExitStack):
    """Call `start_nodes` in its `with` block. The thread is on the router until that ends."""

    def __init__(
        self, directory: Path, executable: Path, proxy_count: int, core_zones: Sequence[int]
    ) -> None:
        super().__init__()
        self.directory = directory
        self.plan_directory = directory / "plan"
        self.executable = executable
        self.nodes: dict[str, Node] = {}
        self.cores: list[CoreProcess] = []
        self.hosts: dict[str, NetworkNamespace] = {}
        self.zones = {
            f"{role}:{index}": core_zones[index] if role == "core" else index % ZONE_COUNT
            for role in ROLES
            for index in range(proxy_count if role == "proxy" else ZONE_COUNT)
        }

    def list_names(self, *roles: str) -> list[str]:
        return [name for role in roles for name in self.zones if name.startswith(f"{role}:")]

    def start_nodes(self) -> None:
        self._connect_hosts()
        # Distinct ports let a Via header identify the node.
        core_addresses = [
            Address(get_host_ip(name), 5100 + 10 * index)
            for index, name in enumerate(self.list_names("core"))
        ]
        names = self.list_names("control", "store", "gateway", "proxy")
        hosts = [f"{get_host_name(name)}={get_host_ip(name)}/{name}" for name in names]
        self.run_admin_command(
            "cluster", "plan", "--hosts", ",".join(hosts),
            "--core", ",".join(map(str, core_addresses)),
            "--proxies", len(self.list_names("proxy")),
            "--proxy-workers=1", "--store-workers=1", "--gateway-workers=2",
        )
        supervisors = [self._start_host(name) for name in names]
        for index, address in enumerate(core_addresses):
            self._start_core(index, address)
        self.carrier_core = self.cores[1]  # It gets the carrier's new requests.
        for name, supervisor in zip(names, supervisors):
            supervisor.wait_until_started()
            self.nodes[name] = supervisor.nodes[name]
            self.nodes[name].command[:0] = self.hosts[name].command_prefix
        self.wait_until_healthy()

    def run_admin_command(self, *arguments: object) -> None:
        run_command(self.executable, *arguments, "--dir", self.plan_directory)

    def wait_until_healthy(self) -> None:
        command = [self.executable, "status", "--dir", self.plan_directory]
        wait_until(
            lambda: run_command(*command, expected_status=None).returncode == 0,
            "sigedge status exits with status 0",
            interval_s=0.5,
        )

    def update_host_files(self, name: str) -> Path:
        """Export again for the host of node `name`, and return that host's directory."""
        host_name = get_host_name(name)
        export_directory = self.directory / "export"
        self.run_admin_command("cluster", "export", "--host", host_name, "--out", export_directory)
        shutil.copytree(export_directory, self.directory / host_name, dirs_exist_ok=True)
        shutil.rmtree(export_directory)
        return self.directory / host_name

    def cut_links(self, links: Iterable[Link]) -> None:
        """Silently drop the packets of `links`, and no others. All links change at once."""
        rules = "".join(
            f" ; add rule ip cuts forward ip saddr {get_host_ip(sender)}"
            f" ip daddr {get_host_ip(receiver)} drop"
            for sender, receiver in links
        )
        self._router.run_commands(f"nft flush chain ip cuts forward{rules}")

    def cut_phones(self, names: Iterable[str]) -> None:
        """Also drop what these nodes send to phones, until the next `cut_links`."""
        self._router.run_commands(*(
            f"nft add rule ip cuts forward ip saddr {get_host_ip(name)} oifname access drop"
            for name in names
        ))

    def _connect_hosts(self) -> None:
        self._router = self.enter_context(contextlib.closing(NetworkNamespace()))
        self.enter_context(self._router.enter_thread())
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self._router.run_commands(
            "nft add table ip cuts",
            "nft add chain ip cuts forward { type filter hook forward priority 0 ; }",
        )
        for name in self.zones:
            host = self.hosts[name] = self.enter_context(contextlib.closing(NetworkNamespace()))
            device, host_ip = get_host_name(name), get_host_ip(name)
            self._router.run_commands(
                f"ip link add name {device} up type veth peer name eth0 netns {host.path}",
                f"ip address add {ROUTER_IP} peer {host_ip} dev {device}",
            )
            host.run_commands(
                f"ip address add {host_ip} peer {ROUTER_IP} dev eth0",
                "ip link set eth0 up",
                f"ip route add default via {ROUTER_IP}",
            )

    def _start_host(self, name: str) -> Cluster:
        host_name = get_host_name(name)
        directory = self.directory / host_name
        self.run_admin_command("cluster", "export", "--host", host_name, "--out", directory)
        self.callback(shutil.rmtree, directory / "data", ignore_errors=True)
        with self.hosts[name].enter_thread():
            host = Cluster(directory, PortAllocator(), executable=self.executable, host=host_name)
        self.callback(host.close)
        return host

    def _start_core(self, index: int, address: Address) -> None:
        directory = self.plan_directory / "kamailio" / f"core-{index}"
        with (directory / "dispatcher.list").open("a") as list_file:
            list_file.write(f"5 sip:{CARRIER_ADDRESS}\n")
        prefix = [*self.hosts[f"core:{index}"].command_prefix, *MOUNT_COMMAND, str(directory)]
        self.cores.append(CoreProcess(self.plan_directory, index, address, prefix))
        self.callback(self.cores[-1].kill)
