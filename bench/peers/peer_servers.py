"""Measures Kamailio, HAProxy and a listener under edge_load."""

import os
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from string import Template
from typing import NamedTuple

from harness.cluster import Cluster
from harness.ports import Address, PortAllocator
from harness.processes import BINARY_DIRECTORY, ChildProcess, run_command, run_sigedge
from harness.waiting import wait_until
from testbed import GENERATOR_IP, Testbed, Usage, combine_usages, format_threads, sum_cpu_time
from workloads import (
    GENERATOR_THREAD_COUNT, HANDSHAKE_DURATION_S, HANDSHAKES_PER_PHONE_PER_S, KEEPALIVE_INTERVAL_S,
    MESSAGES_PER_PHONE_PER_S, STORM_DURATION_S, STORM_HANDSHAKES_PER_S, Result, Settings,
    make_mix_result,
)

COMMANDS = {
    # With its default allocator instead of TLSF, Kamailio needs far more CPU time and memory.
    "kamailio": "kamailio -DDE -xtlsf -m$memory_mb -M256 -Y $directory -f $directory/kamailio.cfg"
    .split(),
    "haproxy": "haproxy -f $directory/haproxy.cfg".split(),
}
CORE_ADDRESS = Address(GENERATOR_IP, 5060)
# Kamailio's reader returns a connection to its main process after 5 to 7 s without input.
IDLE_TIME_S = 7.5
BACKGROUND_TIME_S = 2


def read_proportional_set_bytes(testbed: Testbed) -> int:
    text = "".join((process / "smaps_rollup").read_text()
                   for machine in testbed.machines for process in machine.list_processes())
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


def format_load_config(settings: Settings, edge: Address, **tls_files: Path) -> str:
    return f"""
        edge_address = "{edge}"
        core_address = "{CORE_ADDRESS}"
        connections = {settings.connection_count}
        threads = {GENERATOR_THREAD_COUNT}
    """ + "".join(f'tls.{key} = "{path}"\n' for key, path in tls_files.items())


def is_listening(address: Address) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


class Rates(NamedTuple):
    keepalives_per_s: float = 0
    messages_per_s: float = 0
    handshakes_per_s: float = 0
    offers_tickets: int = 0


class PhaseResult(NamedTuple):
    usage: Usage
    operation_count: int
    p99_ms: float  # Of the messages' delay.
    resumed_count: int


def run_phase(load: subprocess.Popen[str], testbed: Testbed, duration_s: float, rates: Rates
              ) -> PhaseResult:
    assert load.stdout
    initial_usage = testbed.read_usage()
    print(duration_s, *rates, file=load.stdin)
    if not (line := load.stdout.readline()):
        raise RuntimeError(f"edge_load exited with status {load.wait()}")
    started_count, completed_count, p99_ms, resumed_count = line.split()
    if completed_count != started_count:
        raise RuntimeError(f"{completed_count} operations completed, expected {started_count}")
    return PhaseResult(combine_usages((1, testbed.read_usage()), (-1, initial_usage)),
                       int(completed_count), float(p99_ms), int(resumed_count))


def measure_idle_connections(load: subprocess.Popen[str], testbed: Testbed, settings: Settings,
                             rates: Rates) -> tuple[Usage, float]:
    """Return the usage per second at `rates`, and the worst p99, if keepalives are far apart.

    Too few connections fit for both that and the full rate. So each round has the full rate until
    every connection has had one keepalive, and then a pause. The pause counts, less the time that
    an idle server takes anyway.
    """
    round_s = settings.connection_count / rates.keepalives_per_s
    time.sleep(IDLE_TIME_S)
    first_usage = testbed.read_usage()
    time.sleep(BACKGROUND_TIME_S)
    start_usage = testbed.read_usage()
    background = combine_usages((1, start_usage), (-1, first_usage))
    delays_ms = []
    for _ in range(settings.idle_round_count):
        delays_ms.append(run_phase(load, testbed, round_s, rates).p99_ms)
        time.sleep(IDLE_TIME_S)
    factor = 1 / (settings.idle_round_count * round_s)
    return combine_usages((factor, testbed.read_usage()), (-factor, start_usage),
                          (-IDLE_TIME_S / BACKGROUND_TIME_S / round_s, background)), max(delays_ms)


def measure_mix(load: subprocess.Popen[str], testbed: Testbed, settings: Settings, phone_count: int
                ) -> Iterator[Result]:
    def make_result(variant: str, usage: Usage, p99_ms: float) -> Result:
        return make_mix_result(phone_count, f"{variant} connections, moderation {moderation_us} us",
                               sum_cpu_time(usage), p99_ms, format_threads(usage))

    rates = Rates(phone_count / KEEPALIVE_INTERVAL_S, phone_count * MESSAGES_PER_PHONE_PER_S,
                  phone_count * HANDSHAKES_PER_PHONE_PER_S * settings.handshake_factor)
    for moderation_us in settings.moderations_us:
        testbed.set_moderation(moderation_us)
        run_phase(load, testbed, settings.connection_count / rates.keepalives_per_s, rates)
        busy = run_phase(load, testbed, settings.duration_s, rates)
        usage_per_s = combine_usages((1 / settings.duration_s, busy.usage))
        yield make_result("busy", usage_per_s, busy.p99_ms)
        if settings.idle_round_count:
            yield make_result("idle", *measure_idle_connections(load, testbed, settings, rates))


def measure_reconnections(load: subprocess.Popen[str], testbed: Testbed, rate_per_s: float
                          ) -> Iterator[Result]:
    for duration_s, rates in [
        (HANDSHAKE_DURATION_S, Rates(handshakes_per_s=rate_per_s)),
        (HANDSHAKE_DURATION_S, Rates(handshakes_per_s=rate_per_s, offers_tickets=1)),
        (STORM_DURATION_S, Rates(handshakes_per_s=STORM_HANDSHAKES_PER_S, offers_tickets=1)),
    ]:
        usage, operation_count, _, resumed_count = run_phase(load, testbed, duration_s, rates)
        yield Result(f"{rates.handshakes_per_s:g} reconnections/s, "
                     f"{resumed_count / operation_count:.0%} resumed: "
                     f"{sum_cpu_time(usage) / operation_count * 1000:.2f} ms")


def measure_load(config_path: Path, testbed: Testbed, settings: Settings) -> Iterator[Result]:
    initial_bytes = read_proportional_set_bytes(testbed)
    with testbed.enter_generator():
        load = subprocess.Popen([BINARY_DIRECTORY / "edge_load", config_path], text=True, bufsize=1,
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with load:
        if not load.stdout or load.stdout.readline() != "ready\n":
            raise RuntimeError(f"edge_load exited with status {load.wait()}")
        added_bytes = read_proportional_set_bytes(testbed) - initial_bytes
        yield Result(f"{added_bytes // settings.connection_count} B/phone")
        for phone_count in settings.phone_counts:
            yield from measure_mix(load, testbed, settings, phone_count)
        if settings.reconnections_per_s:
            testbed.set_moderation(settings.moderations_us[0])
            yield from measure_reconnections(load, testbed, settings.reconnections_per_s)


def measure_listener(settings: Settings, directory: Path) -> Iterator[Result]:
    """The edge is a listener and a gateway. The cluster's other nodes serve no phone of theirs."""
    # All phones share one certificate and a few addresses, whose limits must admit them all.
    overrides = [
        "listener.limits.max_connections_per_identity=10000000",
        "listener.limits.identity_input_rate_per_s=10000000",
        "listener.limits.max_connections=10000000",
        "listener.limits.max_unauthenticated_connections_per_source=8192",
        *settings.overrides,
    ]
    plan_directory = directory / "plan"
    with closing(Testbed(["edge"])) as testbed, closing(PortAllocator()) as ports:
        [machine] = testbed.machines
        run_sigedge(
            "cluster", "plan", f"--dir={plan_directory}", f"--hosts=edge={machine.ip}",
            f"--core={CORE_ADDRESS}", "--service-name=edge.sigedge.test", "--proxies=1",
            "--gateways=1", "--listeners=1", f"--listener-workers={settings.worker_count}",
            f"--gateway-workers={settings.worker_count}", *(f"--set={text}" for text in overrides))
        with machine.enter():
            cluster = Cluster(plan_directory, ports, host="edge")
        with closing(cluster):
            cluster.wait_until_started()
            listener, gateway = cluster.listeners[0], cluster.gateways[0]
            machine.pids = [listener.pid, gateway.pid]
            credentials = cluster.credential_directory
            (directory / "load.toml").write_text(
                f'downlink_address = "{gateway.address}"' + format_load_config(
                    settings, listener.address, key=credentials / "phone.key",
                    certificate=credentials / "phone.crt", authority=credentials / "node-ca.crt"))
            yield from measure_load(directory / "load.toml", testbed, settings)


def measure_peer(name: str, settings: Settings, directory: Path) -> Iterator[Result]:
    max_connection_count = settings.connection_count + int(
        1.25 * STORM_DURATION_S * STORM_HANDSHAKES_PER_S)
    if name == "haproxy" and 2 * max_connection_count + 100 > os.sysconf("SC_OPEN_MAX"):
        raise RuntimeError(f"it needs {2 * max_connection_count + 100} file descriptors, expected "
                           f"at most {os.sysconf('SC_OPEN_MAX')}; lower --connections")
    with closing(Testbed([name])) as testbed:
        [machine] = testbed.machines
        edge = Address(machine.ip, 5061)
        variables = {
            "directory": directory, "edge_address": edge, "core_host": CORE_ADDRESS.host,
            "core_port": CORE_ADDRESS.port, "max_connections": max_connection_count,
            "memory_mb": 2048 + max_connection_count // 16,
            "worker_count": settings.peer_worker_count,
        }
        create_credentials(directory)
        template = Template(Path(__file__).with_name(f"{name}.cfg").read_text())
        (directory / f"{name}.cfg").write_text(template.substitute(variables))
        (directory / "load.toml").write_text(format_load_config(
            settings, edge, certificate=directory / "phone.crt", key=directory / "phone.key",
            authority=directory / "authority.crt"))
        command = [Template(argument).substitute(variables) for argument in COMMANDS[name]]
        with machine.enter():
            server = ChildProcess(command, directory / "server.log")
        with server:
            with testbed.enter_generator():
                wait_until(lambda: server.check_running() and is_listening(edge), f"{name} listens")
            machine.pids = [server.pid]
            try:
                yield from measure_load(directory / "load.toml", testbed, settings)
            except RuntimeError as error:
                raise RuntimeError(f"{error}; its log ends: {server.read_log()[-600:]}") from error
