"""Measures Kamailio, HAProxy, a listener and udp_echo under edge_load."""

import json
import os
import re
import socket
import subprocess
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing
from operator import sub
from pathlib import Path
from string import Template
from typing import NamedTuple

from harness.cluster import Cluster
from harness.ports import Address, PortAllocator
from harness.processes import BINARY_DIRECTORY, ChildProcess, run_command
from harness.waiting import wait_until
from workloads import (
    GENERATOR_THREAD_COUNT, HANDSHAKE_DURATION_S, KEEPALIVE_INTERVAL_S,
    MESSAGES_PER_PHONE_PER_S, SIGEDGE_DATAGRAMS_PER_PHONE_PER_S, STORM_DURATION_S,
    STORM_HANDSHAKES_PER_S, Settings, format_cost,
)

COMMANDS = {
    # With its default allocator instead of TLSF, Kamailio needs far more CPU time and memory.
    "kamailio": "kamailio -DDE -xtlsf -m$memory_mb -M256 -Y $directory -f $directory/kamailio.cfg"
    .split(),
    "haproxy": "haproxy -f $directory/haproxy.cfg".split(),
    "udp": [str(BINARY_DIRECTORY / "udp_echo"), "$edge_address"],
}


def list_process_tree(pid: int) -> list[Path]:
    """Return the /proc directories of `pid` and its children."""
    child_pids = run_command("pgrep", "-P", pid, expected_status=None).stdout.split()
    return [Path("/proc", name) for name in [str(pid), *child_pids]]


def read_cpu_s(pid: int) -> float:
    paths = [path for entry in list_process_tree(pid) for path in entry.glob("task/*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_tick_counts(pids: Iterable[int]) -> tuple[int, int]:
    """Return the clock ticks that the process trees have spent in user mode and in the kernel."""
    rows = [(entry / "stat").read_text().rpartition(")")[2].split()
            for pid in pids for entry in list_process_tree(pid)]
    return sum(int(row[11]) for row in rows), sum(int(row[12]) for row in rows)


def read_proportional_set_bytes(pid: int) -> int:
    text = "".join((entry / "smaps_rollup").read_text() for entry in list_process_tree(pid))
    return sum(int(size) * 1024 for size in re.findall(r"^Pss: +(\d+)", text, re.MULTILINE))


def create_credentials(directory: Path) -> None:
    issuer = ["-CA", directory / "authority.crt", "-CAkey", directory / "authority.key"]
    flags_by_name: dict[str, list[object]] = {
        "authority": [],
        "edge": [*issuer, "-addext", "subjectAltName=URI:sigedge://proxy/edge"],
        "phone": issuer,
    }
    for name, flags in flags_by_name.items():
        run_command(
            "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
            "-noenc", "-subj", f"/CN={name}", *flags,
            "-keyout", directory / f"{name}.key", "-out", directory / f"{name}.crt",
        )


def format_load_config(settings: Settings, edge: Address, core: Address, **tls_files: Path) -> str:
    return f"""
        edge_address = "{edge}"
        core_address = "{core}"
        connections = {settings.connection_count}
        threads = {GENERATOR_THREAD_COUNT}
    """ + "".join(f'tls.{key} = "{path}"\n' for key, path in tls_files.items())


def is_listening(address: Address) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


class PhaseResult(NamedTuple):
    cpu_s_by_role: dict[str, float]
    operation_count: int
    p99_ms: float  # Of the messages' delay.
    resumed_count: int
    kernel_fraction: float

    @property
    def cpu_s(self) -> float:
        return sum(self.cpu_s_by_role.values())

    def format_shares(self) -> str:
        shares = (f"{role} {cpu_s / self.cpu_s:.0%}" for role, cpu_s in self.cpu_s_by_role.items())
        text = f"; kernel {self.kernel_fraction:.0%}"
        return f"{text}; {' '.join(shares)}" if len(self.cpu_s_by_role) > 1 else text


def run_phase(
    load: subprocess.Popen[str], pids: Mapping[str, int], duration_s: float,
    keepalives_per_s: float = 0, messages_per_s: float = 0, handshakes_per_s: float = 0,
    offers_tickets: bool = False,
) -> PhaseResult:
    assert load.stdout
    initial_tick_counts = read_tick_counts(pids.values())
    initial_cpu_s = {role: read_cpu_s(pid) for role, pid in pids.items()}
    print(duration_s, keepalives_per_s, messages_per_s, handshakes_per_s, int(offers_tickets),
          file=load.stdin)
    if not (line := load.stdout.readline()):
        raise RuntimeError(f"edge_load exited with status {load.wait()}")
    started_count, completed_count, p99_ms, resumed_count = line.split()
    if completed_count != started_count:
        raise RuntimeError(f"{completed_count} operations completed, expected {started_count}")
    cpu_s = {role: read_cpu_s(pid) - initial_cpu_s[role] for role, pid in pids.items()}
    user_count, kernel_count = map(sub, read_tick_counts(pids.values()), initial_tick_counts)
    return PhaseResult(cpu_s, int(completed_count), float(p99_ms), int(resumed_count),
                       kernel_count / max(user_count + kernel_count, 1))


def measure_phases(
    load: subprocess.Popen[str], pids: Mapping[str, int], settings: Settings, uses_tls: bool
) -> Iterator[str]:
    for phone_count in settings.phone_counts:
        if uses_tls:
            rates = phone_count / KEEPALIVE_INTERVAL_S, phone_count * MESSAGES_PER_PHONE_PER_S
        else:
            rates = phone_count * SIGEDGE_DATAGRAMS_PER_PHONE_PER_S, 0
        result = run_phase(load, pids, settings.duration_s, *rates)
        yield (format_cost(phone_count, result.cpu_s / settings.duration_s, result.p99_ms)
               + result.format_shares())
    if not (uses_tls and settings.measures_handshakes):
        return
    for duration_s, rate_per_s, offers_tickets in [
        (HANDSHAKE_DURATION_S, settings.reconnections_per_s, False),
        (HANDSHAKE_DURATION_S, settings.reconnections_per_s, True),
        (STORM_DURATION_S, STORM_HANDSHAKES_PER_S, True),
    ]:
        result = run_phase(load, pids, duration_s, handshakes_per_s=rate_per_s,
                           offers_tickets=offers_tickets)
        yield (f"{rate_per_s:g} reconnections/s, "
               f"{result.resumed_count / result.operation_count:.0%} "
               f"resumed: {result.cpu_s / result.operation_count * 1000:.2f} ms"
               + result.format_shares())


def measure_load(
    config_path: Path, pids: Mapping[str, int], settings: Settings, uses_tls: bool
) -> Iterator[str]:
    """`pids` has the processes of the edge, by role."""
    initial_bytes = {role: read_proportional_set_bytes(pid) for role, pid in pids.items()}
    with subprocess.Popen(
        [BINARY_DIRECTORY / "edge_load", config_path],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1,
    ) as load:
        if not load.stdout or load.stdout.readline() != "ready\n":
            raise RuntimeError(f"edge_load exited with status {load.wait()}")
        if uses_tls:
            yield "+".join(
                str((read_proportional_set_bytes(pid) - initial_bytes[role])
                    // settings.connection_count)
                for role, pid in pids.items()
            ) + " B/phone"
        yield from measure_phases(load, pids, settings, uses_tls)


def measure_listener(settings: Settings, directory: Path) -> Iterator[str]:
    """The edge is a listener and a gateway. The cluster's other nodes serve no phone of theirs."""
    # All phones share one certificate and a few addresses, whose limits must admit them all.
    overrides: dict[str, object] = {
        "listener.limits.max_connections_per_identity": 10_000_000,
        "listener.limits.identity_input_rate_per_s": 10_000_000,
        "listener.limits.max_connections": 10_000_000,
        "listener.limits.max_unauthenticated_connections_per_source": 8192,
    }
    for text in settings.overrides:
        key, _, value = text.partition("=")
        overrides[key] = json.loads(value)
    with closing(PortAllocator()) as ports, closing(Cluster(
        directory, ports, overrides, proxies=1, listeners=1, listener_workers=settings.worker_count
    )) as cluster:
        cluster.wait_until_started()
        listener, gateway = cluster.listeners[0], cluster.gateways[0]
        credentials = cluster.credential_directory
        (directory / "load.toml").write_text(
            f'downlink_address = "{gateway.address}"' + format_load_config(
                settings, listener.address, cluster.core_address, key=credentials / "phone.key",
                certificate=credentials / "phone.crt", authority=credentials / "node-ca.crt",
            )
        )
        pids = {node.role: node.pid for node in (listener, gateway)}
        yield from measure_load(directory / "load.toml", pids, settings, uses_tls=True)


def measure_peer(name: str, settings: Settings, directory: Path) -> Iterator[str]:
    ports = PortAllocator()
    edge, core = ports.allocate_address(), ports.allocate_address()
    handshake_count = int(1.25 * (2 * HANDSHAKE_DURATION_S * settings.reconnections_per_s
                                  + STORM_DURATION_S * STORM_HANDSHAKES_PER_S))
    max_connection_count = settings.connection_count + handshake_count
    if name == "haproxy" and 2 * max_connection_count + 100 > os.sysconf("SC_OPEN_MAX"):
        raise RuntimeError(f"it needs {2 * max_connection_count + 100} file descriptors, expected "
                           f"at most {os.sysconf('SC_OPEN_MAX')}; lower --connections")
    variables = {
        "directory": directory, "edge_address": edge, "core_host": core.host,
        "core_port": core.port, "max_connections": max_connection_count,
        "memory_mb": 2048 + max_connection_count // 16,
        "worker_count": settings.worker_count,
    }
    uses_tls = name != "udp"
    tls_files = {}
    if uses_tls:
        create_credentials(directory)
        tls_files = {"certificate": directory / "phone.crt", "key": directory / "phone.key",
                     "authority": directory / "authority.crt"}
        template = Template(Path(__file__).with_name(f"{name}.cfg").read_text())
        (directory / f"{name}.cfg").write_text(template.substitute(variables))
    (directory / "load.toml").write_text(format_load_config(settings, edge, core, **tls_files))

    command = [Template(argument).substitute(variables) for argument in COMMANDS[name]]
    with closing(ports), ChildProcess(command, directory / "server.log") as server:
        if uses_tls:
            wait_until(lambda: server.check_running() and is_listening(edge), f"{name} listens")
        yield from measure_load(directory / "load.toml", {name: server.pid}, settings, uses_tls)
