"""Local time and cluster time, in microseconds."""

import time

SECOND = 1_000_000


def get_local_time() -> int:
    # Unlike time.monotonic, this clock advances during suspend, as a flow's age does.
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


class ClusterClock:
    def __init__(self) -> None:
        self._offset = 0

    def get_time(self) -> int:
        return get_local_time() + self._offset

    def set_time(self, cluster_time: int) -> None:
        self._offset = cluster_time - get_local_time()
