"""Tests of a client that fork() has copied."""

import contextlib
import multiprocessing
from collections.abc import Callable, Iterator

from harness.cluster import Cluster


def run_in_child_process(function: Callable[[], None]) -> None:
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join()
    assert child.exitcode == 0, "the child process failed; see the captured output"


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
