"""Simulated machines on one bridge, each of which pays for its own packets only.

On the loopback interface, a sender runs its receiver's softirq. Here every interface has a NAPI
thread, whose time counts for its machine. The bridge's ends poll from a timer on the generator's
CPUs, so a server pays neither for the generator's receive path nor for waking it.
"""

import collections
import contextlib
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from harness.network_namespace import NetworkNamespace
from harness.processes import run_command
from workloads import EDGE_CPUS, GENERATOR_CPUS

GENERATOR_IP = "10.0.0.1"
BRIDGE_POLL_INTERVAL_US = 100

# The keys are a role, a thread's name, and "cpu_s" or "wakeups"; or a role, "link" and "packets".
Usage = collections.defaultdict[tuple[str, str, str], float]


class Interface:
    def __init__(self, namespace: NetworkNamespace, name: str, cpus: list[int]) -> None:
        self._namespace, self._name = namespace, name
        # veth passes a packet to its peer's NAPI thread only if the sender has no TSO. Its ring is
        # shorter than a network card's, and the queue takes what does not fit.
        namespace.run_commands(f"ethtool -K {name} tso off tx-udp-segmentation off gro on",
                               f"tc qdisc add dev {name} root pfifo limit 10000",
                               f"ip link set {name} up")
        self._write_settings(threaded=1)
        self.napi_pid = int(run_command("pgrep", f"^napi/{name}-").stdout)
        os.sched_setaffinity(self.napi_pid, cpus)

    def set_moderation(self, interval_us: int, empty_poll_count: int = 2) -> None:
        """Poll every `interval_us` while packets arrive. With 0, each one wakes the thread."""
        self._write_settings(gro_flush_timeout=interval_us * 1000,
                             napi_defer_hard_irqs=empty_poll_count if interval_us else 0)

    def count_packets(self) -> int:
        with self._namespace.enter_thread():
            text = Path("/proc/thread-self/net/dev").read_text()
        fields = text.partition(f"{self._name}:")[2].split()
        return int(fields[1]) + int(fields[9])

    def _write_settings(self, **settings: int) -> None:
        writes = "".join(f"; echo {value} >/sys/class/net/{self._name}/{key}"
                         for key, value in settings.items())
        run_command(*self._namespace.command_prefix, "unshare", "--mount", "sh", "-ec",
                    f"mount -t sysfs sysfs /sys{writes}")


class Machine:
    """One of the edge. Set `pids` to the processes whose trees count for `role`."""

    def __init__(self, role: str, index: int, bridge_namespace: NetworkNamespace) -> None:
        self.role = role
        self.ip = f"10.0.0.{10 + index}"
        self.pids: list[int] = []
        self.namespace = NetworkNamespace()
        # The names of NAPI threads must be unique on the host, and have at most 15 characters.
        name, peer_name = (f"{side}{os.getpid():x}{index:x}" for side in "eb")
        bridge_namespace.run_commands(
            f"ip link add {peer_name} numrxqueues 1 numtxqueues 1 master bridge0 type veth "
            f"peer name {name} numrxqueues 1 numtxqueues 1 netns {self.namespace.path}")
        self.interface = Interface(self.namespace, name, EDGE_CPUS)
        Interface(bridge_namespace, peer_name, GENERATOR_CPUS).set_moderation(
            BRIDGE_POLL_INTERVAL_US, empty_poll_count=100_000)
        self.namespace.run_commands(f"ip address add {self.ip}/24 dev {name}",
                                    f"ip route add default via {GENERATOR_IP}")

    def enter(self) -> contextlib.AbstractContextManager[None]:
        return enter_machine(self.namespace, EDGE_CPUS)

    def list_processes(self) -> list[Path]:
        """Return the /proc directories of `pids` and their children."""
        children = [path.read_text() for pid in self.pids
                    for path in Path(f"/proc/{pid}/task").glob("*/children")]
        return [Path(f"/proc/{pid}") for pid in [*self.pids, *" ".join(children).split()]]


@contextlib.contextmanager
def enter_machine(namespace: NetworkNamespace, cpus: list[int]) -> Iterator[None]:
    """Processes that the `with` block starts run in `namespace`, on `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        with namespace.enter_thread():
            yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


class Testbed:
    """The generator's machine, which has the bridge, and one machine for each of `roles`."""

    def __init__(self, roles: Iterable[str]) -> None:
        self._namespace = NetworkNamespace()
        self._namespace.run_commands(
            "ip link add bridge0 up type bridge", f"ip address add {GENERATOR_IP}/24 dev bridge0",
            "ip route add local 10.2.0.0/16 dev lo")  # The addresses of edge_load's phones.
        self.machines = [Machine(role, index, self._namespace) for index, role in enumerate(roles)]
        self._namespace.run_commands("ethtool -K bridge0 tso off tx-udp-segmentation off")

    def enter_generator(self) -> contextlib.AbstractContextManager[None]:
        return enter_machine(self._namespace, GENERATOR_CPUS)

    def set_moderation(self, interval_us: int) -> None:
        for machine in self.machines:
            machine.interface.set_moderation(interval_us)

    def read_usage(self) -> Usage:
        usage: Usage = collections.defaultdict(float)
        for machine in self.machines:
            threads = [(re.sub(r"[-/:]?\d+$", "", (task / "comm").read_text().strip()), task)
                       for process in machine.list_processes() for task in process.glob("task/*")]
            for name, task in [*threads, ("softirq", Path(f"/proc/{machine.interface.napi_pid}"))]:
                cpu_ns, _, wakeup_count = map(int, (task / "schedstat").read_text().split())
                usage[machine.role, name, "cpu_s"] += cpu_ns / 1e9
                usage[machine.role, name, "wakeups"] += wakeup_count
            usage[machine.role, "link", "packets"] += machine.interface.count_packets()
        return usage

    def close(self) -> None:
        for machine in self.machines:
            machine.namespace.close()
        self._namespace.close()


def combine_usages(*terms: tuple[float, Usage]) -> Usage:
    """Return the sum of the usages, each multiplied by its factor."""
    total: Usage = collections.defaultdict(float)
    for factor, usage in terms:
        for key, value in usage.items():
            total[key] += factor * value
    return total


def sum_cpu_time(usage: Usage, role: str | None = None) -> float:
    return sum(value for (owner, _, counter), value in usage.items()
               if counter == "cpu_s" and role in (None, owner))


def format_threads(usage_per_s: Usage) -> str:
    """Return a line for each role, with the cores and the wake-ups a second of its busy threads."""
    lines = ""
    for role in dict.fromkeys(role for role, _, _ in usage_per_s):
        threads = ", ".join(
            f"{name} {value:.3f} ({usage_per_s[role, name, 'wakeups']:.0f}/s)"
            for (owner, name, counter), value in sorted(usage_per_s.items())
            if (owner, counter) == (role, "cpu_s") and value >= 0.002)
        lines += (f"\n  {role} {sum_cpu_time(usage_per_s, role):.3f}, "
                  f"{usage_per_s[role, 'link', 'packets']:.0f} packets/s: {threads}")
    return lines
