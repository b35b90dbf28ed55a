"""Measures Kamailio, HAProxy and udp_echo under edge_load."""

import re
import socket
import subprocess
from pathlib import Path
from string import Template

from harness.ports import Address, PortAllocator
from harness.processes import BINARY_DIRECTORY, ChildProcess, run_command
from harness.waiting import wait_until
from workloads import (
    BATCH_INTERVAL_MS, GENERATOR_THREAD_COUNT, MESSAGE_SIZE, Measurement, Sample, Settings,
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
        batch_interval_ms = {BATCH_INTERVAL_MS}
        message_size = {MESSAGE_SIZE}
    """
    if uses_tls:
        text += 'tls = {certificate = "phone.crt", key = "phone.key", authority = "authority.crt"}'
    for workload in settings.workloads:
        text += f"""
            [[phase]]
            operation = "{workload.operation}"
            rate_per_s = {workload.rate_per_s}
            duration_s = {settings.duration_s}
        """
    return text


def is_listening(address: Address) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def measure_phases(name: str, server_pid: int, settings: Settings, config: Path) -> Measurement:
    measurement = Measurement(name)
    initial_bytes = read_proportional_set_bytes(server_pid)
    workloads = iter(settings.workloads)
    command = [BINARY_DIRECTORY / "edge_load", config]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
        for line in load.stdout or []:
            if line.startswith("start"):
                start_cpu_s = read_cpu_s(server_pid)
                if not measurement.samples:
                    added_bytes = read_proportional_set_bytes(server_pid) - initial_bytes
                    measurement.bytes_per_connection = added_bytes // settings.connection_count
            else:
                measurement.samples[next(workloads)] = Sample(
                    int(line.split()[1]), settings.duration_s, read_cpu_s(server_pid) - start_cpu_s
                )
    if load.returncode != 0:
        raise RuntimeError(f"edge_load exited with status {load.returncode}, expected 0")
    return measurement


def measure_peer(name: str, settings: Settings, directory: Path) -> Measurement:
    ports = PortAllocator()
    edge, core = ports.allocate_address(), ports.allocate_address()
    variables = {
        "directory": directory, "edge_address": edge, "core_host": core.host,
        "core_port": core.port, "max_connections": settings.connection_count + 100,
    }
    uses_tls = name != "udp"
    if uses_tls:
        create_credentials(directory)
        template = Template(Path(__file__).with_name(f"{name}.cfg").read_text())
        (directory / f"{name}.cfg").write_text(template.substitute(variables))
    (directory / "load.toml").write_text(format_load_config(settings, edge, core, uses_tls))

    command = [Template(argument).substitute(variables) for argument in COMMANDS[name]]
    with ChildProcess(command, directory / "server.log") as server:
        if uses_tls:
            wait_until(lambda: server.check_running() and is_listening(edge), f"{name} listens")
        measurement = measure_phases(name, server.pid, settings, directory / "load.toml")
    ports.close()
    if not uses_tls:
        measurement.bytes_per_connection = None
    return measurement
