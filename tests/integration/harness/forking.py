"""Tests of a client that fork() has copied."""

import contextlib
import os
import traceback
from collections.abc import Callable, Iterator

from harness.cluster import Cluster


def run_in_child_process(function: Callable[[], None]) -> None:
    """Unlike a child of multiprocessing, this one runs no exit hooks of other tests' threads."""
    process_id = os.fork()
    if process_id == 0:
        try:
            function()
            os._exit(0)
        except BaseException:
            os.write(2, traceback.format_exc().encode())
        finally:
            os._exit(1)
    exit_status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    assert exit_status == 0, f"the child's exit_status is {exit_status}; see the captured output"


@contextlib.contextmanager
def check_no_replay_drops(cluster: Cluster) -> Iterator[None]:
    """Fail if a proxy receives a sequence number twice during the `with` block."""

    def count_drops() -> float:
        for proxy in cluster.proxies:
            proxy.wait_for_worker_metrics()
        return cluster.sum_metric("proxy", "sigedge_datagrams_dropped_total", reason="replay")

    initial_count = count_drops()
    yield
    assert count_drops() == initial_count
