"""Checks P2, P5, P8 and the promises about calls behind delay, loss and cut links.

Usage: scripts/test -m slow -rP -n "$(nproc)" tests/integration/test_network_audit.py
"""

import pytest

from promise_audit import network_faults as faults
from promise_audit.network_faults import Direction
from promise_audit.network_recorder import NetworkCase, audit_case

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
