"""What is offered to every system, and what is measured."""

import os
from dataclasses import dataclass, field
from typing import NamedTuple

MESSAGE_SIZE = 800
BATCH_INTERVAL_MS = 1  # The timer resolution of sigedge-load; edge_load uses the same.
GENERATOR_THREAD_COUNT = 8 if len(os.sched_getaffinity(0)) >= 16 else 1


class Workload(NamedTuple):
    operation: str  # "keepalive" or "message"
    rate_per_s: int  # 0 saturates the server.

    def __str__(self) -> str:
        return f"{self.rate_per_s} {self.operation}s/s"


# The fixed rates are those of a proxy with 500,000 phones.
WORKLOADS = [
    Workload("keepalive", 16_700),
    Workload("message", 2_100),
    Workload("keepalive", 0),
    Workload("message", 0),
]


@dataclass
class Settings:
    connection_count: int
    duration_s: float
    workloads: list[Workload]


@dataclass
class Sample:
    operation_count: int
    duration_s: float
    cpu_s: float

    def __str__(self) -> str:
        rate_per_s = self.operation_count / self.duration_s
        return f"{self.cpu_s / self.operation_count * 1e6:.1f} @ {rate_per_s / 1000:.1f}k"


@dataclass
class Measurement:
    name: str
    samples: dict[Workload, Sample] = field(default_factory=dict)
    bytes_per_connection: int | None = None
    has_failed: bool = False
