"""Scenarios in which a promised bound is missed. docs/load-testing.md has their machine sizes."""

import json

import pytest

from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, run_command

SIGEDGE_LOAD = BINARY_DIRECTORY / "sigedge-load"
REASONS_BY_SCENARIO = {
    "routes/two-proxies-together": "a message whose two routes have failed waits for a timeout",
    "routes/two-proxies-1500-ms": "a message whose two routes have failed waits for a timeout",
    "routes/two-slow-links-other-faults": "one zone lacks the capacity for all routes",
    "routes/two-proxies-loss-symmetric-nat": "a lost datagram delays a route by a round",
    "routes/two-slow-links-loss": "lost datagrams delay a second route, or cause a duplicate",
    "routes/two-slow-links-symmetric-nat": "a few second routes are late",
    "routes/deep-queues": "second and third routes wait for capacity",
    "routes/shared-links": "second routes wait for capacity, and a few messages are late or lost",
    "routes/small/deep-queues": "third routes return late",
    "routes/carrier-outage": "the returning phones fill the links for a few seconds",
    "routes/reconnect-storm": "messages are lost until the proxies have measured their links",
    "routes/reconnect-burst": "phones without a verdict keep the links full for 25 s",
    "regions/partner-links-2x": "guests fill the partner's links, and its own phones wait",
    "regions/partner-cpu-3x": "the partner's ramp is longer than a keepalive interval of 5 s",
    "faults/gateway-and-two-proxies": "a few messages miss their last early retransmission",
    "faults/three-crashes-in-one-interval": "an idle phone replaces a route only at its keepalive",
    "faults/restart-without-etcd": "phones that reopen routes for messages exceed P8's rate",
    "congestion/network-long-outage": "admission checks time out, and a few phones handshake",
    "congestion/proxy-links-without-offload": "a trunk gets two packets into the host's queue",
    "congestion/small/worker-outage-10x-messages": "a message or second routes can be late",
    "congestion/small/successive-faults": "second routes wait for capacity after all restart",
    "congestion/network-outage-two-routes": "the link can need over 15 s",
    "congestion/keepalive-overload": "phones whose listed proxies are all dead need up to 40 s",
    "congestion/gateway-links": "duplicates and refusals take about a fifth of a full link",
    "gateways/lossy-gateway": "a gateway that is tried again at its worst loss causes duplicates",
    "congestion/gateway-outage": "the throughput can fall below the load for several seconds",
    "congestion/gateway-surge": "the throughput can fall below the load for several seconds",
    "congestion/small/gateway-call-overload": "earlier calls take all of the capacity for 10 s",
    "congestion/small/gateway-burst": "the predicted delay can exceed the allowance",
    "calls/zone-kill": "the checker reports phones that exceed P8",
    "calls/core-kill": "a call can ring slightly late",
    **{
        f"congestion/small/{name}": "a node with less than the assumed capacity recovers late"
        for name in ("gateway-outage", "gateway-surge")
    },
    "takeover/nine-proxies-faults": "two proxies crash before the third routes have returned",
    "takeover/kill": "repair can saturate the survivors for over 35 s",
    "takeover/successive-faults": "repair takes 12 s after a crash, and phones exceed P8",
    "takeover/successive-faults-half": "a resumed proxy gives retry hints of 12 to 15 s",
    "takeover/overloaded-takeover": "repair takes over 100 s, and phones exceed P8",
}
# In these scenarios, a violation without such a prefix is not the expected failure.
VIOLATION_PREFIXES_BY_SCENARIO = {
    "routes/two-proxies-together": "expect.max_added_delay_p999_ms",
    "routes/two-proxies-1500-ms": "expect.max_added_delay_p999_ms",
    "routes/two-slow-links-other-faults": ("P2: a phone got no", "expect.min_all_routes_percent"),
    "routes/two-proxies-loss-symmetric-nat": (
        "P2: a phone got no", "expect.min_all_routes_percent",
    ),
    "routes/two-slow-links-loss": ("P2: a phone got no second", "I8: "),
    "routes/two-slow-links-symmetric-nat": "P2: a phone got no second",
    "routes/deep-queues": ("P2: a phone got no", "expect.min_all_routes_percent"),
    "routes/shared-links": (
        "P2: a phone got no", "P2: a message was", "expect.min_all_routes_percent",
        "expect.max_undelivered",
    ),
    "regions/partner-links-2x": ("P2: ", "I8: ", "expect.cells."),
    "regions/partner-cpu-3x": "P2: ",
    "routes/carrier-outage": ("P2: a message was delayed", "I8: ", "P6: "),
    "congestion/proxy-links-without-offload": (
        "expect.window.min_delivered", "expect.window.max_undelivered",
    ),
    "congestion/gateway-links": ("expect.window.min_delivered", "expect.window.max_undelivered"),
    "gateways/lossy-gateway": "I8: a message was delivered twice",
    "congestion/small/gateway-burst": ("P2: a message", "expect."),
    "faults/gateway-and-two-proxies": ("P2: a message", "P8: the phones that kept", "expect."),
    "faults/three-crashes-in-one-interval": "expect.max_undelivered",
    "faults/restart-without-etcd": "P8: the phones that kept",
    "calls/core-kill": "a call's added delay until ringing",
}

pytestmark = pytest.mark.slow


class MissedBoundError(Exception):
    """Unlike a failure of the set-up, this is the expected failure."""


def expect_miss(reason, is_strict=False):
    return pytest.mark.xfail(strict=is_strict, raises=MissedBoundError, reason=reason)


@pytest.mark.parametrize(
    "name",
    [
        "faults/short-nat-timeout",
        "faults/crashes-in-radio-gaps",
        "faults/flapping-proxy",
        "routes/limited-links",
        "routes/two-slow-links",
        "regions/kill",
        "regions/both-serve",
        "regions/distant-clocks",
        "regions/partner-links-3x",
        "radio-gaps/gaps-gateway-drain",
        "congestion/network-outage-10x-messages",
        "congestion/network-outage",
        "congestion/limited/worker-outage",
        "congestion/network-outage-six-proxies",
        "congestion/network-surge",
        "congestion/network-surge-10x-messages",
        "congestion/proxy-links",
        "congestion/small/keepalive-overload",
        "congestion/small/overloaded-takeover",
        "congestion/small/proxy-large-messages",
        "congestion/small/proxy-overload",
        "congestion/small/worker-outage",
        "congestion/small/worker-surge",
        "congestion/small/worker-surge-10x-messages",
        "overload/congested-links",
        "overload/misbehaving-phones",
        "congestion/small/forgery-steps",
        "congestion/gateway-overload",
        "congestion/small/gateway-overload",
        "congestion/gateway-link-from-core",
        "gateways/slow-gateway-calls",
        "gateways/flapping-gateway",
        "gateways/silent-gateway",
        "gateways/gateway-crashes",
        "gateways/gateway-then-zone",
        "gateways/avoided-gateways",
        "cores/mass-registration",
        "cores/slow-core",
        "overload/pbx-steps",
        *(
            pytest.param(name, marks=expect_miss(reason))
            for name, reason in REASONS_BY_SCENARIO.items()
        ),
    ],
)
def test_scenario_meets_its_bounds(tmp_path, name):
    report_path = tmp_path / "report.json"
    result = run_command(
        SIGEDGE_LOAD, "run", REPOSITORY_ROOT / f"scenarios/{name}.toml", "--report", report_path,
        expected_status=None, timeout_s=1800,
    )
    assert report_path.exists(), result.stderr
    report = json.loads(report_path.read_text())
    if report["invalid_reasons"]:
        pytest.skip(f"the run is invalid on this machine: {report['invalid_reasons']}")
    expected_prefix = VIOLATION_PREFIXES_BY_SCENARIO.get(name, "")
    assert not [text for text in report["violations"] if not text.startswith(expected_prefix)]
    if not report["passed"]:
        raise MissedBoundError(report["violations"])
