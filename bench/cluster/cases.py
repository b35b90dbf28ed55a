"""The cases that measure_cluster.py runs: a file of scenarios/benchmarks, and changed settings."""

from dataclasses import dataclass, field

Settings = dict[str, object]


@dataclass(frozen=True)
class Case:
    name: str
    scenario: str
    cpu_count: int
    settings: Settings = field(default_factory=dict)
    # A patch that build-alternatives has built, or "" for the unpatched programs.
    alternative: str = ""


def make_traffic_settings(messages_per_s: int) -> Settings:
    return {f"traffic.{name}_per_s": messages_per_s // 2 for name in ("uplink", "downlink")}


def make_scaling_case(worker_count: int, cpu_count: int) -> Case:
    """Offers each worker 60,000 keepalives/s and 7,500 messages/s."""
    return Case(f"workers-{worker_count}", "proxy-workers", cpu_count, {
        "cluster.proxy_workers": worker_count,
        "phones.count": 8000 * worker_count,
        "phones.keepalive_interval_s": 0.148,
        "generator.phone_threads": 2 * worker_count,
        **make_traffic_settings(7500 * worker_count),
    })


def make_gateway_case(messages_per_s: int, cpu_count: int) -> Case:
    return Case(f"gateway-{messages_per_s // 1000}k", "gateway-rate", cpu_count,
                make_traffic_settings(messages_per_s))


def make_gateway_scaling_case(worker_count: int, cpu_count: int) -> Case:
    """Offers each gateway worker 100,000 messages/s."""
    return Case(f"gateway-{worker_count}", "gateway-rate", cpu_count, {
        "cluster.gateway_workers": worker_count,
        "cluster.proxy_workers": min(1 + 2 * worker_count, 8),
        "phones.count": 5000 * worker_count,
        "generator.phone_threads": 1 + 4 * worker_count,
        "generator.core_threads": worker_count,
        **make_traffic_settings(100_000 * worker_count),
    })


UNBATCHED: Settings = {
    "cluster.overrides": ["proxy.handshake.max_data_path_load=1",
                          "proxy.worker.batch_interval_ms=0"],
}
MANY_TRUNKS: Settings = {
    "cluster.proxies": 6,
    "cluster.proxy_workers": 4,
    "cluster.handshake_threads": 2,
    "phones.count": 20_000,
    "generator.phone_threads": 8,
}
# For 2 s, one gateway worker is offered about twice its capacity.
GATEWAY_OVERLOAD: Settings = {
    "run.duration_s": 12,
    "cluster.proxy_workers": 8,
    "phones.count": 10_000,
    "generator.phone_threads": 16,
    "event.action": "surge",
    "event.at_s": 2,
    "event.duration_s": 2,
    "event.factor": 8,
    **make_traffic_settings(40_000),
}
NETWORKS: dict[str, Settings] = {
    "clean": {},
    "lossy": {"phones.loss_percent": 2, "phones.reorder_percent": 10},
    "slow": {"phones.rtt_ms": [100, 300], "phones.reorder_percent": 10},
}
ALTERNATIVES = ["", "short-margin", "short-initial", "long-timeouts", "both-routes"]
RETRANSMISSION_CASES = [
    Case(f"{alternative or 'default'}.{network}", "retransmission", 2, settings, alternative)
    for alternative in ALTERNATIVES for network, settings in NETWORKS.items()
]
# With standby keepalives, each of the three proxies has a production proxy's rate.
STANDBY_COST: Settings = {
    "cluster.proxies": 3,
    "phones.count": 15_000,
    "phones.keepalive_interval_s": 0.3,
    "generator.batch_interval_ms": 0.2,
    **make_traffic_settings(6300),
}
# A keepalive interval below the 10 s send timeout lets most cold downlink samples be delivered.
STANDBY_DELAY: Settings = {
    "run.duration_s": 16,
    "cluster.handshake_threads": 2,
    "phones.count": 10_000,
    "phones.keepalive_interval_s": 8,
    "traffic.uplink_per_s": 300,
    "traffic.zipf_exponent": 0,
    "generator.handshake_threads": 4,
    "event.at_s": 4,
    "event.duration_s": 11,
}
COLD: Settings = {"cluster.standby_keepalive": False}

# The cases of a group run concurrently on disjoint CPUs, 32 at most.
GROUPS = {
    "production": [Case("production", "production-rate", 12), make_scaling_case(1, 8)],
    "unbatched": [Case("unbatched", "production-rate", 12, UNBATCHED)],
    "workers-4": [Case("workers-4", "proxy-workers", 32)],
    "workers-8": [make_scaling_case(8, 32)],
    "gateway": [make_gateway_scaling_case(1, 12), make_gateway_scaling_case(2, 20)],
    "gateway-4": [make_gateway_scaling_case(4, 32)],
    "gateway-trunks": [Case("gateway-trunks", "gateway-rate", 32, MANY_TRUNKS)],
    "gateway-overload": [Case("gateway-overload", "gateway-rate", 32, GATEWAY_OVERLOAD)],
    "gateway-2-overload": [
        Case("gateway-2-overload", "gateway-rate", 32,
             {**GATEWAY_OVERLOAD, "cluster.gateway_workers": 2, **make_traffic_settings(75_000)}),
    ],
    "gateway-rates": [make_gateway_case(rate, 10) for rate in (100_000, 130_000, 160_000)],
    "retransmission": RETRANSMISSION_CASES,
    "retransmission-default": [case for case in RETRANSMISSION_CASES if not case.alternative],
    "standby": [
        Case("standby-cost", "production-rate", 10, STANDBY_COST),
        Case("cold-cost", "production-rate", 10, STANDBY_COST | COLD),
        Case("standby-delay", "retransmission", 6, STANDBY_DELAY),
        Case("cold-delay", "retransmission", 6, STANDBY_DELAY | COLD),
    ],
}
