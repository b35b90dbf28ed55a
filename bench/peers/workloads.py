"""What is offered to every system, and how its cost is reported."""

import os
from dataclasses import dataclass
from typing import NamedTuple

CPUS = sorted(os.sched_getaffinity(0))
EDGE_CPUS = CPUS[:(len(CPUS) + 1) // 2]
GENERATOR_CPUS = CPUS[len(CPUS) // 2:]
GENERATOR_THREAD_COUNT = next(count for count in (8, 4, 2, 1) if count <= len(GENERATOR_CPUS))

# Production has 12 million phones on 24 proxies, 50,000 messages and 4,000 handshakes a second.
PRODUCTION_PHONE_COUNT = 500_000
KEEPALIVE_INTERVAL_S = 30
MESSAGES_PER_PHONE_PER_S = 2100 / PRODUCTION_PHONE_COUNT
HANDSHAKES_PER_PHONE_PER_S = 167 / PRODUCTION_PHONE_COUNT
HANDSHAKE_DURATION_S = 5
# A storm offers more than any edge takes, so it shows the reconnections of a busy core.
STORM_HANDSHAKES_PER_S = 5000
STORM_DURATION_S = 0.3


@dataclass
class Settings:
    phone_counts: list[int]  # Per proxy.
    worker_count: int
    peer_worker_count: int
    connection_count: int
    max_flow_count: int | None
    duration_s: float
    idle_round_count: int
    moderations_us: list[int]
    handshake_factor: float
    reconnections_per_s: float | None
    overrides: list[str]


class Result(NamedTuple):
    text: str
    # The remaining fields are set for the production mix.
    phone_count: int = 0
    core_count: float = 0
    variant: str = ""


def make_mix_result(phone_count: int, variant: str, core_count: float, p99_ms: float,
                    details: str) -> Result:
    text = f"{phone_count / 1000:.0f}k, {variant}: {core_count:.3f} cores, p99 {p99_ms:.1f} ms"
    return Result(text + details, phone_count, core_count, variant)
