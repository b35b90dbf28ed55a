"""The faults of a deployment. Each function returns once its fault has ended."""

import asyncio
import itertools
import signal
import time
from collections.abc import Callable, Sequence
from enum import StrEnum, auto

from promise_audit.access_network import AccessNetwork
from promise_audit.deployment import Deployment
from promise_audit.fault_injector import FaultInjector
from promise_audit.record import MAX_DELAY_S, SECOND_ROUTE_S, Effect

FAULT_DURATION_S = 60
GATEWAY = "gateway:0"

RunFault = Callable[[Deployment, FaultInjector], None]


class Direction(StrEnum):
    """Of the packets that the first side of a cut loses."""

    BOTH = auto()
    INBOUND = auto()
    OUTBOUND = auto()


def make_zone_cut(zone_index: int, direction: Direction) -> RunFault:
    def run_fault(deployment: Deployment, injector: FaultInjector) -> None:
        inside = [name for name, index in deployment.zones.items() if index == zone_index]
        pairs = list(itertools.product(inside, deployment.zones.keys() - set(inside)))
        make_link_cut(pairs, direction, Effect.ZONE_CUT)(deployment, injector)

    return run_fault


def make_link_cut(
    pairs: Sequence[tuple[str, str]],
    direction: Direction = Direction.BOTH,
    effect: Effect = Effect.LINK_CUT,
) -> RunFault:
    def run_fault(deployment: Deployment, injector: FaultInjector) -> None:
        outbound = [] if direction == Direction.INBOUND else pairs
        inbound = [] if direction == Direction.OUTBOUND else [(end, start) for start, end in pairs]
        deployment.cut_links([*outbound, *inbound])
        with injector.record_fault("cut links of", sorted({name for name, _ in pairs}), effect):
            time.sleep(FAULT_DURATION_S)
        deployment.cut_links([])

    return run_fault


def make_gateway_isolation(*roles: str) -> RunFault:
    def run_fault(deployment: Deployment, injector: FaultInjector) -> None:
        pairs = [(GATEWAY, name) for name in deployment.list_names(*roles)]
        make_link_cut(pairs, effect=Effect.SILENT_GATEWAY)(deployment, injector)

    return run_fault


def run_no_fault(deployment: Deployment, injector: FaultInjector) -> None:
    with injector.record_fault("no fault", []):
        time.sleep(FAULT_DURATION_S)


def record_link_fault(deployment: Deployment, injector: FaultInjector) -> None:
    """For a case whose `change_access` makes the phones' links drop packets silently."""
    with injector.record_fault("filter the access network", [], Effect.LINK_CUT):
        time.sleep(FAULT_DURATION_S)


def kill_gateway(deployment: Deployment, injector: FaultInjector) -> None:
    with injector.kill_nodes([GATEWAY]):
        time.sleep(FAULT_DURATION_S)


def pause_gateway(deployment: Deployment, injector: FaultInjector) -> None:
    with injector.pause_nodes([GATEWAY], Effect.SILENT_GATEWAY):
        time.sleep(FAULT_DURATION_S)


def pause_gateway_repeatedly(deployment: Deployment, injector: FaultInjector) -> None:
    """The pauses end before, around and after the timeouts of probes, trunks and messages."""
    for duration_s in (1, 2, 3, 6, 12):
        with injector.pause_nodes([GATEWAY], Effect.SILENT_GATEWAY):
            time.sleep(duration_s)
        time.sleep(8)


def drain_gateway(deployment: Deployment, injector: FaultInjector) -> None:
    gateway = deployment.nodes[GATEWAY]
    with injector.record_fault("drain", [GATEWAY]):
        gateway.send_signal(signal.SIGTERM)
        time.sleep(FAULT_DURATION_S)
        gateway.wait_for_exit()
        gateway.restart()


def fail_proxies(deployment: Deployment, injector: FaultInjector) -> None:
    with injector.kill_nodes(["proxy:0"], Effect.PROXY_FAILURE):
        time.sleep(FAULT_DURATION_S)
    time.sleep(SECOND_ROUTE_S)
    with injector.pause_nodes(["proxy:1"], Effect.PROXY_FAILURE):
        time.sleep(FAULT_DURATION_S / 4)


def make_proxy_fault(action: str, *indexes: int) -> RunFault:
    """`action` is "kill", "pause" or "isolate", which cuts the proxies off from phones only."""

    def run_fault(deployment: Deployment, injector: FaultInjector) -> None:
        names = [f"proxy:{index}" for index in indexes]
        if action == "isolate":
            deployment.cut_phones(names)
            with injector.record_fault(action, names, Effect.PROXY_FAILURE):
                time.sleep(FAULT_DURATION_S)
            return deployment.cut_links([])
        inject_fault = {"kill": injector.kill_nodes, "pause": injector.pause_nodes}[action]
        with inject_fault(names, Effect.PROXY_FAILURE):
            time.sleep(FAULT_DURATION_S)

    return run_fault


def drain_proxies(deployment: Deployment, injector: FaultInjector) -> None:
    for name in deployment.list_names("proxy")[:3]:
        with injector.record_fault("drain", [name], Effect.PROXY_FAILURE):
            proxy = deployment.nodes[name]
            proxy.send_signal(signal.SIGTERM)
            proxy.wait_for_exit(timeout_s=90)
            proxy.restart()
        time.sleep(MAX_DELAY_S)


async def rebind_nats(network: AccessNetwork) -> None:
    """Once, because a second rebinding shortens the keepalive interval by which P8 counts."""
    await asyncio.sleep(FAULT_DURATION_S / 4)
    network.rebind_mappings()


async def change_networks(network: AccessNetwork) -> None:
    """The second network blocks UDP."""
    for blocks_udp in (False, True, False):
        network.set_filter(blocks_udp=blocks_udp)
        await network.change_networks()
        await asyncio.sleep(FAULT_DURATION_S / 2)


async def shrink_mtu(network: AccessNetwork) -> None:
    network.set_filter(mtu=700)
    await asyncio.sleep(FAULT_DURATION_S)
    network.set_filter()
