"""Measures Kamailio, HAProxy and udp_echo under edge_load."""

import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from string import Template

from harness.ports import Address, PortAllocator
from harness.processes import BINARY_DIRECTORY, ChildProcess, run_command
from harness.waiting import wait_until
from workloads import (
    GENERATOR_THREAD_COUNT, HANDSHAKE_DURATION_S, HANDSHAKES_PER_S, KEEPALIVE_INTERVAL_S,
    MESSAGES_PER_PHONE_PER_S, SIGEDGE_DATAGRAMS_PER_PHONE_PER_S, Settings, format_cost,
)

COMMANDS = {
    # With its default allocator instead of TLSF, Kamailio needs far more CPU time and memory.
    "kamailio": "kamailio -DDE -xtlsf -m2048 -M64 -Y $directory -f $directory/kamailio.cfg".split(),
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


def format_load_config(settings: Settings, edge: Address, core: Address, uses_tls: bool) -> str:
    text = f"""
        edge_address = "{edge}"
        core_address = "{core}"
        connections = {settings.connection_count}
        threads = {GENERATOR_THREAD_COUNT}
    """
    if uses_tls:
        text += 'tls = {certificate = "phone.crt", key = "phone.key", authority = "authority.crt"}'
    return text


def is_listening(address: Address) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def run_phase(
    load: subprocess.Popen[str], server_pid: int, duration_s: float,
    keepalives_per_s: float = 0, messages_per_s: float = 0, handshakes_per_s: float = 0,
) -> tuple[float, int, float]:
    """Return the server's CPU seconds, the operation count, and the messages' p99 delay in ms."""
    assert load.stdout
    initial_cpu_s = read_cpu_s(server_pid)
    print(duration_s, keepalives_per_s, messages_per_s, handshakes_per_s, file=load.stdin)
    if not (line := load.stdout.readline()):
        raise RuntimeError(f"edge_load exited with status {load.wait()}")
    started_count, completed_count, p99_ms = line.split()
    if completed_count != started_count:
        raise RuntimeError(f"{completed_count} operations completed, expected {started_count}")
    return read_cpu_s(server_pid) - initial_cpu_s, int(completed_count), float(p99_ms)


def measure_phases(
    load: subprocess.Popen[str], server_pid: int, settings: Settings, uses_tls: bool
) -> Iterator[str]:
    for phone_count in settings.phone_counts:
        if uses_tls:
            rates = phone_count / KEEPALIVE_INTERVAL_S, phone_count * MESSAGES_PER_PHONE_PER_S
        else:
            rates = phone_count * SIGEDGE_DATAGRAMS_PER_PHONE_PER_S, 0
        cpu_s, _, p99_ms = run_phase(load, server_pid, settings.duration_s, *rates)
        yield format_cost(phone_count, cpu_s / settings.duration_s, p99_ms)
    if uses_tls and settings.measures_handshakes:
        cpu_s, handshake_count, _ = run_phase(
            load, server_pid, HANDSHAKE_DURATION_S, handshakes_per_s=HANDSHAKES_PER_S
        )
        yield f"handshake: {cpu_s / handshake_count * 1000:.2f} ms"


def measure_peer(name: str, settings: Settings, directory: Path) -> Iterator[str]:
    ports = PortAllocator()
    edge, core = ports.allocate_address(), ports.allocate_address()
    variables = {
        "directory": directory, "edge_address": edge, "core_host": core.host,
        "core_port": core.port, "max_connections": settings.connection_count + 1500,
        "worker_count": settings.worker_count,
    }
    uses_tls = name != "udp"
    if uses_tls:
        create_credentials(directory)
        template = Template(Path(__file__).with_name(f"{name}.cfg").read_text())
        (directory / f"{name}.cfg").write_text(template.substitute(variables))
    (directory / "load.toml").write_text(format_load_config(settings, edge, core, uses_tls))

    command = [Template(argument).substitute(variables) for argument in COMMANDS[name]]
    with closing(ports), ChildProcess(command, directory / "server.log") as server:
        if uses_tls:
            wait_until(lambda: server.check_running() and is_listening(edge), f"{name} listens")
        initial_bytes = read_proportional_set_bytes(server.pid)
        with subprocess.Popen(
            [BINARY_DIRECTORY / "edge_load", directory / "load.toml"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1,
        ) as load:
            if not load.stdout or load.stdout.readline() != "ready\n":
                raise RuntimeError(f"edge_load exited with status {load.wait()}")
            if uses_tls:
                added_bytes = read_proportional_set_bytes(server.pid) - initial_bytes
                yield f"{added_bytes // settings.connection_count} B/phone"
            yield from measure_phases(load, server.pid, settings, uses_tls)
