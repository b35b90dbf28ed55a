"""Checks P2, P5, P8 and the promises about calls behind delay, loss and cut links.

Usage: scripts/test -m slow -rP -n "$(nproc)" tests/integration/audits/test_network_audit.py
"""

import dataclasses

import pytest

from promise_audit import network_faults as faults
from promise_audit.network_checks import NETWORK_CHECKS, format_network_summary
from promise_audit.network_faults import Direction
from promise_audit.network_recorder import NetworkCase, audit_case, record_case
from promise_audit.record import THIRD_ROUTE_S
from promise_audit.route_checks import check_second_route

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("disable_garbage_collection")]

LINK_CUTS = {
    **{
        f"{name}-{direction}": faults.make_link_cut([pair], direction)
        for name, pair in (
            ("proxy-gateway", ("proxy:0", "gateway:1")),
            ("gateway-core", ("gateway:0", "core:1")),
            ("core-core", ("core:0", "core:1")),
        )
        for direction in Direction
    },
    # One link of each kind that carries no message.
    "stores-and-etcd": faults.make_link_cut([
        ("proxy:0", "store:1"), ("proxy:1", "control:0"), ("gateway:0", "store:2"),
        ("gateway:1", "control:0"), ("store:0", "store:1"), ("store:2", "control:0"),
        ("control:0", "control:1"),
    ]),
}
GATEWAY_FAULTS = {
    "none": faults.run_no_fault,
    "kill": faults.kill_gateway,
    "drain": faults.drain_gateway,
    "pause": faults.pause_gateway,
    "short-pauses": faults.pause_gateway_repeatedly,
    "isolation": faults.make_gateway_isolation("proxy", "core", "store", "control"),
    "without-proxies": faults.make_gateway_isolation("proxy"),
    "without-core": faults.make_gateway_isolation("core"),
}
# Proxy i is in zone i % 3.
PROXY_CASES = {
    "kill-two-of-3": NetworkCase(faults.make_proxy_fault("kill", 0, 1)),
    "kill-two-of-9": NetworkCase(faults.make_proxy_fault("kill", 0, 1), 9),
    "pause-two-of-6": NetworkCase(faults.make_proxy_fault("pause", 1, 2), 6),
    "kill-zone-and-proxy": NetworkCase(faults.make_proxy_fault("kill", 0, 3, 4), 6),
    "drains": NetworkCase(faults.drain_proxies),
    "heavy-loss": NetworkCase(faults.make_proxy_fault("kill", 0), 6, loss_probability=0.03),
    "radio-gaps": NetworkCase(faults.make_proxy_fault("kill", 0), 6, has_radio_gaps=True),
    "kill-two-on-tcp": NetworkCase(faults.make_proxy_fault("kill", 0, 1), 6, blocks_udp=True),
    "pause-two-on-tcp": NetworkCase(faults.make_proxy_fault("pause", 0, 1), 6, blocks_udp=True),
    "rebinding": NetworkCase(faults.run_no_fault, change_access=faults.rebind_nats),
    "network-changes": NetworkCase(faults.run_no_fault, change_access=faults.change_networks),
    "small-mtu": NetworkCase(faults.record_link_fault, change_access=faults.shrink_mtu),
}


@pytest.mark.parametrize("name", PROXY_CASES)
def test_routes_recover_from_proxy_faults_and_access_changes(run_path, name):
    case = dataclasses.replace(PROXY_CASES[name], checked_after_fault_s=THIRD_ROUTE_S)
    audit_case(case, run_path)


class LateRouteError(Exception):
    """Unlike a violation of any other check, this is the expected failure."""


@pytest.mark.xfail(raises=LateRouteError, reason="an idle phone needs up to two rounds to notice")
def test_second_route_replaces_proxies_that_are_isolated_from_phones(run_path):
    record = record_case(NetworkCase(faults.make_proxy_fault("isolate", 0, 2), 6), run_path)
    print(f"logs and record: {run_path}\n{format_network_summary(record)}")
    other_checks = [check for check in NETWORK_CHECKS if check is not check_second_route]
    assert [violation for check in other_checks for violation in check(record)] == []
    if violations := list(check_second_route(record)):
        raise LateRouteError(violations)


@pytest.mark.parametrize("direction", Direction)
@pytest.mark.parametrize("core_zones", [(0, 1, 2), (2, 1, 2)], ids=["with-core", "without-core"])
@pytest.mark.parametrize("proxy_count", [3, 9])
def test_promises_hold_in_zone_partition(run_path, proxy_count, core_zones, direction):
    audit_case(NetworkCase(faults.make_zone_cut(0, direction), proxy_count, core_zones), run_path)


@pytest.mark.parametrize("name", LINK_CUTS)
def test_promises_hold_with_cut_link(run_path, name):
    audit_case(NetworkCase(LINK_CUTS[name]), run_path)


@pytest.mark.parametrize("name", GATEWAY_FAULTS)
def test_promises_hold_with_radio_gaps_and_gateway_fault(run_path, name):
    audit_case(NetworkCase(GATEWAY_FAULTS[name], has_radio_gaps=True), run_path)
