"""A cluster started by `sigedge cluster up`."""

import json
import re
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path

from harness.node import Node, reload_node
from harness.ports import Address, PortAllocator
from harness.processes import SIGEDGE, ChildProcess, run_command
from harness.waiting import wait_until


class Cluster:
    """Starts a cluster in `directory`; call `wait_until_started` next, and `close` at the end.

    Each of `flags` is an option of `sigedge cluster up`: proxies=3, stores=3, gateways=1,
    etcd_members=1, zones=3, proxy_workers=1, gateway_workers=1, spare_proxies=0, spare_stores=0,
    spare_gateways=0, core=Address(...), core_transport="tcp", cold_takeover=True,
    keepalive_interval_s=1.5, flow_lifetime_s=10, ipv6=True, distinct_ips=True, regions=3,
    cells_per_region=2. A list repeats its option: cell_core=["1=HOST:PORT", "2=HOST:PORT"].
    A worker count of False selects the product's default, which depends on the machine.
    With host="NAME", it runs that host's share of the plan that is already in `directory`.
    `overrides` sets configuration keys by role or node: {"proxy:1.log_level": "debug"}.
    """

    def __init__(
        self,
        directory: Path,
        ports: PortAllocator,
        overrides: Mapping[str, object] | None = None,
        executable: Path = SIGEDGE,
        **flags: object,
    ) -> None:
        self.directory = directory
        self.credential_directory = directory / "credentials"
        self.agent_config_path = directory / "agent.toml"
        self.service_name = "edge.sigedge.test"
        self.nodes: dict[str, Node] = {}
        self._host = "::1" if flags.get("ipv6") else "127.0.0.1"
        self._ports = ports
        self.executable = executable

        if "host" in flags:
            core = json.loads((directory / "plan.json").read_text())["options"]["core_address"]
        else:
            core = flags.setdefault("core", ports.allocate_address(self._host))
            flags = {"proxy_workers": 1, "store_workers": 2, "gateway_workers": 1, **flags}
            cell_count = int(str(flags.get("regions", 1)))
            cell_count *= int(str(flags.get("cells_per_region", 1)))
            flags["base_port"] = ports.allocate_base_port(self._host, cell_count)
        self.core_address = Address.parse(str(core))
        command: list[object] = [executable, "cluster", "up", "--dir", directory]
        for name, value in flags.items():
            option = f"--{name.replace('_', '-')}"
            for item in value if isinstance(value, list) else [value]:
                if item is not False:
                    command.append(option if item is True else f"{option}={item}")
        for key, value in (overrides or {}).items():
            command += ["--set", f"{key}={json.dumps(value)}"]
        directory.mkdir(parents=True, exist_ok=True)
        self.supervisor = ChildProcess(command, directory / "cluster-up.log")

    def wait_until_started(self) -> None:
        self.supervisor.wait_for_log("is ready.", timeout_s=150)
        self.load_nodes()

    def list_problems(self) -> list[str]:
        """Return the problems that `sigedge status` reports."""
        result = self.run_admin_command("status", "--json", expected_status=None)
        problems: list[str] = json.loads(result.stdout)["problems"]
        assert result.returncode == (1 if problems else 0)
        return problems

    def list_warnings(self) -> list[str]:
        result = self.run_admin_command("status", "--json", expected_status=None)
        return list(json.loads(result.stdout)["warnings"])

    def list_edge_problems(self) -> list[str]:
        """As `list_problems`, for a test whose SIP core is absent or answers only when polled."""
        return [problem for problem in self.list_problems() if "SIP core" not in problem]

    def assert_healthy(self) -> None:
        assert self.list_edge_problems() == []

    def wait_until_healthy(self) -> None:
        wait_until(
            lambda: not self.list_edge_problems(),
            "sigedge status reports a healthy cluster",
            interval_s=0.3,
        )

    def load_nodes(self) -> None:
        """Add the nodes that are new in cluster.json, as after `sigedge add`."""
        for entry in json.loads((self.directory / "cluster.json").read_text())["processes"]:
            if entry["name"] not in self.nodes:
                self.nodes[entry["name"]] = Node(entry, self.directory / "logs")

    def close(self) -> None:
        for node in self.nodes.values():
            node.close()
        self.supervisor.stop()

    def get_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role == role]

    def get_cell_nodes(self, cell_id: int, role: str | None = None) -> list[Node]:
        """Return a cell's nodes of `role`, or all of them."""
        return [
            node for node in self.nodes.values()
            if node.cell_id == cell_id and node.role != "agent" and role in (None, node.role)
        ]

    @property
    def proxies(self) -> list[Node]:
        return self.get_nodes("proxy")

    @property
    def stores(self) -> list[Node]:
        return self.get_nodes("store")

    @property
    def gateways(self) -> list[Node]:
        return self.get_nodes("gateway")

    @property
    def listeners(self) -> list[Node]:
        return self.get_nodes("listener")

    def restart_servers(self) -> None:
        """Restart the stores, gateways and proxies, one at a time."""
        for node in self.stores + self.gateways + self.proxies:
            node.restart()
        self.wait_until_healthy()

    def reload_nodes(self) -> None:
        """Send SIGHUP to the running nodes, none of which may be paused, and expect success."""
        for node in self.nodes.values():
            if node.role not in ("control", "agent") and node.is_running():
                assert reload_node(node), node.read_log()[-1000:]

    def set_only_home(self, cell_id: int) -> None:
        """Give every other cell the weight 0, so that new flows are in `cell_id`."""
        self.run_admin_command("cell", "set", cell_id, "--weight", 100)
        for other_id in {node.cell_id for node in self.proxies} - {cell_id}:
            self.run_admin_command("cell", "set", other_id, "--weight", 0)
        self.reload_nodes()

    def sum_metric(self, role: str, name: str, /, **labels: str) -> float:
        """Sum a metric over the running nodes of `role`, none of which may be paused."""
        return sum(
            node.get_metric(name, **labels) for node in self.get_nodes(role) if node.is_running()
        )

    def run_admin_command(
        self, *arguments: object, expected_status: int | None = 0
    ) -> subprocess.CompletedProcess[str]:
        """Run `sigedge ARGUMENTS --dir DIRECTORY`."""
        return run_command(
            self.executable, *arguments, "--dir", self.directory, expected_status=expected_status
        )

    def issue_phone_credential(self, identity: str, *flags: object) -> tuple[Path, Path]:
        """Run `sigedge cert phone`, and return the paths of the certificate and its key."""
        prefix = self.directory / f"phone-{len(list(self.directory.glob('phone-*.crt')))}"
        run_command(
            self.executable, "cert", "phone", identity, *flags,
            "--authority", self.credential_directory / "phone-ca", "--out", prefix,
        )
        return prefix.with_suffix(".crt"), prefix.with_suffix(".key")

    def write_agent_config(self, certificate_path: Path, key_path: Path) -> Path:
        """Write a copy of agent.toml that uses another phone credential."""
        config_path = self.directory / f"agent-{certificate_path.stem}.toml"
        text = self.agent_config_path.read_text()
        for key, path in (("certificate", certificate_path), ("key", key_path)):
            text = re.sub(rf"(?m)^{key} = .*$", f'{key} = "{path}"', text)
        config_path.write_text(text)
        return config_path

    def write_cell_agent_config(self, cell_id: int, identity: str) -> Path:
        """Write a copy of agent.toml for `identity` that lists only one cell's proxies."""
        config_path = self.write_agent_config(*self.issue_phone_credential(identity))
        addresses = [str(proxy.address) for proxy in self.get_cell_nodes(cell_id, "proxy")]
        line = f"proxies = {json.dumps(addresses)}"
        config_path.write_text(re.sub(r"(?m)^proxies = .*$", line, config_path.read_text()))
        return config_path

    def write_token_agent_config(self, token_path: Path) -> Path:
        """Write a copy of agent.toml that logs in with a token."""
        config_path = self.directory / f"agent-{token_path.stem}.toml"
        text = re.sub(r"(?m)^(certificate|key) = .*\n", "", self.agent_config_path.read_text())
        config_path.write_text(f'token_file = "{token_path}"\n{text}')
        return config_path

    def start_agent(
        self,
        identity: str | None = None,
        config_path: Path | None = None,
        wait: bool = True,
        address: Address | None = None,
        state_path: Path | None = None,
    ) -> Node:
        """Start an agent, whose `address` speaks SIP; with `wait`, until it has a flow.

        It uses a new certificate for `identity`, or else `config_path`, or else agent.toml.
        """
        if identity is not None:
            config_path = self.write_agent_config(*self.issue_phone_credential(identity))
        address = address or self._ports.allocate_address(self._host)
        admin_address = address._replace(port=address.port + 1)
        entry = {
            "name": f"agent:{len(self.get_nodes('agent'))}",
            "role": "agent",
            "pid": None,
            "address": str(address),
            "admin_address": str(admin_address),
            "command": [
                str(self.executable), "agent",
                "--config", str(config_path or self.agent_config_path),
                "--listen", str(address), "--admin-listen", str(admin_address),
                *(["--state-file", str(state_path)] if state_path else []),
            ],
            "data_directory": None,
        }
        agent = Node(entry, self.directory / "logs")
        self.nodes[agent.name] = agent
        if wait:
            agent.wait_until_ready()
        return agent


def back_up_plan(cluster: Cluster, directory: Path) -> Path:
    shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns("data", "logs"))
    return directory


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(
        lambda: any(text in problem for problem in cluster.list_problems()),
        f"status reports {text!r}",
        timeout_s=30,
        interval_s=0.3,
    )
