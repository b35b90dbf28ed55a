"""A Kamailio node as the target of faults."""

import os
import select
import signal
from collections.abc import Sequence
from pathlib import Path

from harness.kamailio import CoreNode
from harness.ports import Address


class CoreProcess:
    """Signals reach all of the node's processes."""

    def __init__(
        self, plan_directory: Path, index: int, address: Address, command_prefix: Sequence[str] = ()
    ) -> None:
        self.name = f"core:{index}"
        self.address = address
        self._plan_directory = plan_directory
        self._index = index
        self._command_prefix = command_prefix
        self.restart(wait=False)

    def is_running(self) -> bool:
        return self.node.poll() is None

    def kill(self) -> None:
        if self.is_running():
            self.pause()  # No process reacts to the exit of another.
            pidfds = [os.pidfd_open(pid) for pid in self._list_pids()]
            self._send_signal(signal.SIGKILL)
            for pidfd in pidfds:
                select.select([pidfd], [], [])
                os.close(pidfd)
            self.node.wait()

    def pause(self) -> None:
        self._send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._send_signal(signal.SIGCONT)

    def restart(self, wait: bool = True) -> None:
        self.node = CoreNode(self._plan_directory, self._index, self.address, self._command_prefix)
        if wait:
            self.wait_until_ready()

    def wait_until_ready(self) -> None:
        self.node.wait_until_ready()

    def _list_pids(self) -> list[int]:
        pid = self.node.pid
        return [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]

    def _send_signal(self, signal_number: int) -> None:
        for pid in self._list_pids():
            os.kill(pid, signal_number)
