"""Faults of nodes, each of which records its interval."""

import contextlib
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

from harness.network_namespace import drop_packets
from harness.ports import Address
from promise_audit.record import Effect, Fault, FaultRecord


class Target(Protocol):
    name: str
    address: Address

    def is_running(self) -> bool:
        """Return True also while the process is paused."""

    def kill(self) -> None:
        """Return once the process has exited."""

    def pause(self) -> None:
        """Send SIGSTOP."""

    def resume(self) -> None:
        """Send SIGCONT."""

    def restart(self, wait: bool = True) -> None:
        """Start a new process; with `wait`, return once it is ready."""

    def wait_until_ready(self) -> None:
        """Raise an error if the process exits first."""


class FaultInjector:
    def __init__(self, nodes: Mapping[str, Target], record: FaultRecord) -> None:
        self._nodes = nodes
        self._record = record

    @contextlib.contextmanager
    def record_fault(
        self, action: str, names: Sequence[str], *effects: Effect
    ) -> Iterator[list[Target]]:
        nodes = [self._nodes[name] for name in names]
        self.record_exits(names)
        start_time = time.monotonic()
        yield nodes
        ports = tuple(node.address.port for node in nodes)
        description = " ".join([action, *names])
        self._record.faults.append(
            Fault(description, start_time, time.monotonic(), effects, ports, tuple(names))
        )

    def record_exits(self, names: Sequence[str]) -> None:
        self._record.exited_nodes += [name for name in names if not self._nodes[name].is_running()]

    @contextlib.contextmanager
    def kill_nodes(self, names: Sequence[str], *effects: Effect) -> Iterator[None]:
        with self.record_fault("kill", names, Effect.NEW_EPOCH, *effects) as nodes:
            for node in nodes:
                node.kill()
            yield
            for node in nodes:
                node.restart(wait=False)
            for node in nodes:
                node.wait_until_ready()

    @contextlib.contextmanager
    def pause_nodes(self, names: Sequence[str], *effects: Effect) -> Iterator[None]:
        # The recorded interval is inside the real one.
        for name in names:
            self._nodes[name].pause()
        with self.record_fault("pause", names, *effects) as nodes:
            yield
        for node in nodes:
            node.resume()

    @contextlib.contextmanager
    def isolate_nodes(
        self, names: Sequence[str], matches: Sequence[str], *effects: Effect
    ) -> Iterator[None]:
        """Drop the packets that the nftables expressions in `matches` select."""
        with self.record_fault("isolate", names, *effects):
            drop_packets(*matches)
            yield
            drop_packets()
