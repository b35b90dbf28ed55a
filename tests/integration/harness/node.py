"""One process of a cluster."""

import contextlib
import os
import re
import select
import signal
from collections.abc import Sequence
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from harness.ports import Address
from harness.processes import ChildProcess
from harness.waiting import wait_until


class Node:
    """A proxy, store, gateway, listener, etcd member or agent of cluster.json."""

    def __init__(self, entry: dict[str, Any], log_directory: Path) -> None:
        self.name: str = entry["name"]
        self.role: str = entry["role"]
        self.cell_id: int = entry.get("cell_id", 0)
        self.region: str | None = entry.get("region")
        self.address = Address.parse(entry["address"])
        self.websocket_address = Address.parse(entry.get("websocket_address", entry["address"]))
        self.admin_address = Address.parse(entry["admin_address"])
        self.command: list[str] = entry["command"]
        self.data_directory = Path(entry["data_directory"]) if entry["data_directory"] else None
        self.log_path = log_directory / f"{self.name.replace(':', '-')}.log"
        # An agent's refused handshakes before it was first ready.
        self.initial_retry_count: int | None = None
        self._pidfd: int = -1
        self._resources = contextlib.ExitStack()
        if entry["pid"] is None:
            self._start_process()
        else:
            self._attach_process(entry["pid"])

    def __repr__(self) -> str:
        return self.name

    @property
    def config_path(self) -> Path:
        return Path(self.command[self.command.index("--config") + 1])

    def is_running(self) -> bool:
        return not select.select([self._pidfd], [], [], 0)[0]

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd, signal_number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def pause(self) -> None:
        """Return once every thread has stopped, which can take a while on a busy machine."""
        self.send_signal(signal.SIGSTOP)
        wait_until(self._has_stopped, f"{self} has stopped", interval_s=0.001)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def restart(self, wait: bool = True) -> None:
        """Kill the process if it is running and start it; with `wait`, until it is ready."""
        self.close()
        self._start_process()
        if wait:
            self.wait_until_ready()

    def close(self) -> None:
        if self._pidfd >= 0:
            self.kill()
            self._resources.close()
            self._pidfd = -1

    def wait_for_exit(self, timeout_s: float = 60) -> None:
        if not select.select([self._pidfd], [], [], timeout_s)[0]:
            raise TimeoutError(f"{self.name} is running after timeout_s={timeout_s}")

    def is_ready(self) -> bool:
        try:
            return self.fetch_page("/health" if self.role == "control" else "/ready")[0] == 200
        except (OSError, HTTPException):
            return False

    def wait_until_ready(self, timeout_s: float = 60) -> None:
        wait_until(lambda: self.is_ready() or not self.is_running(), f"{self} is ready", timeout_s)
        assert self.is_running(), f"{self.name} exited:\n{self.read_log()[-4000:]}"
        if self.role == "agent" and self.initial_retry_count is None:
            self.initial_retry_count = int(
                self.get_metric("sigedge_agent_handshakes_total", result="refused")
            )

    def fetch_page(self, path: str) -> tuple[int, str]:
        """Return the HTTP status and body of `path` on the admin endpoint."""
        with contextlib.closing(HTTPConnection(*self.admin_address, timeout=10)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def get_metric(self, name: str, /, **labels: str) -> float:
        """Sum the series of metric `name` that have `labels`. The metric must exist."""
        series = re.findall(rf"^{name}(\{{.*\}})? (\S+)$", self.fetch_page("/metrics")[1], re.M)
        assert series, f"{self.name} has no metric {name}"
        return sum(
            float(sample)
            for label_text, sample in series
            if labels.items() <= set(re.findall(r'(\w+)="([^"]*)"', label_text))
        )

    def wait_for_worker_metrics(self) -> None:
        """Return once a proxy's only worker has published what it counted before this call."""
        # A worker publishes every 50 ms. The first change may be from a publication in progress.
        for _ in range(2):
            cpu_time_s = self.get_metric("sigedge_worker_cpu_seconds_total")
            wait_until(
                lambda: self.get_metric("sigedge_worker_cpu_seconds_total") > cpu_time_s,
                f"{self} has published its metrics",
            )

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def wait_for_log(self, text: str) -> None:
        """A node logs on a thread of its own, so a line can follow the effects of its event."""
        wait_until(lambda: text in self.read_log(), f"{self.log_path} contains {text!r}")

    def _has_stopped(self) -> bool:
        try:
            paths = Path(f"/proc/{self.pid}/task").glob("*/status")
            return all("State:\tT" in path.read_text() for path in paths)
        except OSError:  # A thread has exited.
            return False

    def _start_process(self) -> None:
        self.initial_retry_count = None
        child = ChildProcess(self.command, self.log_path)
        self._resources.callback(child.stop)
        self._attach_process(child.pid)

    def _attach_process(self, pid: int) -> None:
        # Unlike a PID, a pidfd cannot come to name another process.
        self.pid = pid
        self._pidfd = os.pidfd_open(pid)
        self._resources.callback(os.close, self._pidfd)


def restart_together(nodes: Sequence[Node], store_command_prefix: Sequence[str] = ()) -> None:
    for node in nodes:
        node.kill()
    for node in nodes:
        command = node.command
        if node.role == "store":
            node.command = [*store_command_prefix, *command]
        node.restart(wait=False)
        node.command = command
    for node in nodes:
        node.wait_until_ready()


def reload_node(node: Node) -> bool:
    """Send SIGHUP, and return whether `node` has accepted its files."""
    reload_count = node.get_metric("sigedge_reloads_total")
    node.send_signal(signal.SIGHUP)
    wait_until(lambda: node.get_metric("sigedge_reloads_total") > reload_count, "SIGHUP is handled")
    return node.get_metric("sigedge_last_reload_successful") == 1


def replace_setting(node: Node, key: str, value: object) -> None:
    text = node.config_path.read_text()
    node.config_path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text))
