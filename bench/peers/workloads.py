"""What is offered to every system, and how its cost is reported."""

import os
from dataclasses import dataclass

GENERATOR_THREAD_COUNT = 8 if len(os.sched_getaffinity(0)) >= 16 else 1

# Production has 12 million phones on 24 proxies, 50,000 messages and 4,000 handshakes a second.
PRODUCTION_PHONE_COUNT = 500_000
KEEPALIVE_INTERVAL_S = 30
MESSAGES_PER_PHONE_PER_S = 2100 / PRODUCTION_PHONE_COUNT
HANDSHAKES_PER_S = 167
HANDSHAKE_DURATION_S = 5
# A storm offers more than any edge takes, so it shows the reconnections of a busy core.
STORM_HANDSHAKES_PER_S = 5000
STORM_DURATION_S = 0.3
# Proxies receive on both routes: a keepalive at 98% of the interval, and 1.1 datagrams a message.
SIGEDGE_DATAGRAMS_PER_PHONE_PER_S = 2 * (
    1 / (0.98 * KEEPALIVE_INTERVAL_S) + 1.1 * MESSAGES_PER_PHONE_PER_S
)


@dataclass
class Settings:
    phone_counts: list[int]  # Per proxy.
    worker_count: int
    connection_count: int
    max_flow_count: int | None
    duration_s: float
    measures_handshakes: bool
    reconnections_per_s: float
    overrides: list[str]


def format_cost(phone_count: int, core_count: float, p99_ms: float) -> str:
    """`p99_ms` is 0 for a load without messages."""
    text = f"{phone_count / 1000:.0f}k: {core_count:.3f} cores, "
    text += f"{phone_count / core_count / 1000:.0f}k/core"
    return f"{text}, p99 {p99_ms:.1f} ms" if p99_ms else text
