"""Child processes, and the product's executables."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Protocol

from harness.waiting import wait_until

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
BINARY_DIRECTORY = Path(
    os.environ.get("SIGEDGE_BINARY_DIRECTORY", REPOSITORY_ROOT / "build/release/bin")
).resolve()
SIGEDGE = BINARY_DIRECTORY / "sigedge"


def run_command(
    *command: object, expected_status: int | None = 0, timeout_s: float = 120
) -> subprocess.CompletedProcess[str]:
    """Run `command` and capture its output. `expected_status=None` accepts any exit status."""
    arguments = [str(argument) for argument in command]
    result = subprocess.run(
        arguments, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s
    )
    assert expected_status in (None, result.returncode), (
        f"{' '.join(arguments)}: exit status is {result.returncode}, expected {expected_status}\n"
        f"{result.stdout}{result.stderr}"
    )
    return result


def run_sigedge(
    *arguments: object, expected_status: int | None = 0, timeout_s: float = 120
) -> subprocess.CompletedProcess[str]:
    return run_command(SIGEDGE, *arguments, expected_status=expected_status, timeout_s=timeout_s)


class ChildProcess(subprocess.Popen[bytes]):
    """A process whose output is appended to `log_path`. Leaving its `with` block stops it."""

    def __init__(self, command: Sequence[object], log_path: Path) -> None:
        self.log_path = log_path
        with log_path.open("ab") as log_file:
            self._log_offset = log_file.tell()
            super().__init__(
                [str(argument) for argument in command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                cwd=log_path.parent,
            )

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    def read_log(self) -> str:
        return self.log_path.read_bytes()[self._log_offset:].decode(errors="replace")

    def check_running(self) -> bool:
        """Return True, or raise an error that quotes the log."""
        assert self.poll() is None, (
            f"{self.args!r} exited with status {self.returncode}:\n{self.read_log()[-4000:]}"
        )
        return True

    def wait_for_log(self, text: str, timeout_s: float = 60) -> None:
        wait_until(
            lambda: text in self.read_log() or not self.check_running(),
            f"{self.log_path} contains {text!r}",
            timeout_s,
        )

    def stop(self) -> None:
        self.terminate()
        try:
            self.wait(timeout=15)
        except subprocess.TimeoutExpired:
            self.kill()
            self.wait()


class Process(Protocol):
    pid: int


def list_process_ids(*processes: Process) -> list[int]:
    """Return the IDs of `processes` and of their children."""
    process_ids = [process.pid for process in processes]
    for parent_id in list(process_ids):
        children_path = Path(f"/proc/{parent_id}/task/{parent_id}/children")
        process_ids += map(int, children_path.read_text().split())
    return process_ids


@contextlib.contextmanager
def pause_processes(*processes: Process) -> Iterator[None]:
    with contextlib.ExitStack() as cleanup:
        for process_id in list_process_ids(*processes):
            os.kill(process_id, signal.SIGSTOP)
            cleanup.callback(os.kill, process_id, signal.SIGCONT)
        yield
