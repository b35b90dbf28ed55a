"""Variants of gateway scenarios in which a bound is missed. Each needs two to four idle cores."""

import json

import pytest

from harness.processes import REPOSITORY_ROOT, run_command
from load.test_known_misses import SIGEDGE_LOAD, MissedBoundError, expect_miss

pytestmark = pytest.mark.slow


def run_variant(output_directory, name, replacements, directory="congestion/small"):
    """Return the report of a valid run."""
    text = (REPOSITORY_ROOT / f"scenarios/{directory}/{name}.toml").read_text()
    for old_text, new_text in replacements.items():
        assert text.count(old_text) == 1, old_text
        text = text.replace(old_text, new_text)
    scenario_path = output_directory / "scenario.toml"
    scenario_path.write_text(text)
    report_path = output_directory / "report.json"
    result = run_command(
        SIGEDGE_LOAD, "run", scenario_path, "--report", report_path,
        expected_status=None, timeout_s=600,
    )
    assert report_path.exists(), result.stderr
    report = json.loads(report_path.read_text())
    if report["invalid_reasons"]:
        pytest.skip(f"the run is invalid on this machine: {report['invalid_reasons']}")
    return report


def check_violations(report, violation_text):
    if any(violation_text in violation for violation in report["violations"]):
        raise MissedBoundError(report["violations"])


@expect_miss("refusing the core's requests can take over a tenth of the worker's time")
@pytest.mark.parametrize("core_limits_requests", ["true", "false"])
def test_goodput_survives_an_overload_of_the_downlink(tmp_path, core_limits_requests):
    replacements = {
        "uplink_per_s = 1000": "uplink_per_s = 100",
        "downlink_per_s = 1000": "downlink_per_s = 2000",
        "[traffic]": f"[traffic]\ncore_limits_requests = {core_limits_requests}",
        "factor = 4": "factor = 10",
    }
    report = run_variant(tmp_path, "gateway-overload", replacements)
    check_violations(report, "min_delivered_per_s")


@expect_miss("a phone that names the crashed gateway has no successor outside its routes' zones")
def test_zone_loss_after_the_crash_of_a_zones_only_gateway_adds_no_delay(tmp_path):
    replacements = {"gateways = 6": "gateways = 3"}
    report = run_variant(tmp_path, "gateway-then-zone", replacements, "gateways")
    check_violations(report, "max_takeover_p999_ms")


@expect_miss("what the gateway already has waits for TCP's retransmissions, and is repeated")
def test_sudden_heavy_loss_on_a_gateways_link_causes_no_duplicate(tmp_path):
    replacements = {"rate_per_s = 8000": "rate_per_s = 1000"}
    check_violations(run_variant(tmp_path, "lossy-gateway", replacements, "gateways"), "I8: ")


def test_call_overload_leaves_no_phone_ringing(tmp_path):
    replacements = {
        "assumed_capacity_per_s = 145": "",
        "cpu_percent = 10": "cpu_percent = 1",
        "rate_per_s = 400": "rate_per_s = 400\ncancel_percent = 90",
        "duration_s = 45": "duration_s = 70",
    }
    check_violations(run_variant(tmp_path, "gateway-call-overload", replacements), "left ringing")


@expect_miss("reading the core's surge takes nearly all of the worker's time")
def test_gateway_keeps_half_of_its_throughput_in_each_second_of_a_surge(tmp_path):
    forwarded_counts = [
        sum(
            point["gateway"]["counters"].get(f"sip_messages.{direction}.forwarded", 0)
            for direction in ("uplink", "downlink")
        )
        for point in run_variant(tmp_path, "gateway-surge", {})["time_series"]
    ]
    # Each point covers 1 s. The surge starts at 5 s, and the recovery must end at 22 s.
    if min(forwarded_counts[5:22]) < min(forwarded_counts[2:5]) / 2:
        raise MissedBoundError(forwarded_counts)


@expect_miss("the messages of admitted calls exceed the link, and nothing paces calls for it")
def test_full_link_fails_no_earlier_call(tmp_path):
    replacements = {
        "assumed_capacity_per_s = 145": "",
        '"limit_cpu"': '"limit_packet_rate"',
        "cpu_percent = 10": "rate_per_s = 2500, queue_ms = 8000",
        "proxies = 2": "proxies = 2\nlink_offload = false",
        "rate_per_s = 400": "rate_per_s = 250",
    }
    report = run_variant(tmp_path, "gateway-call-overload", replacements)
    check_violations(report, "a call failed (other)")


def test_call_overload_admits_calls_at_a_steady_rate(tmp_path):
    report = run_variant(tmp_path, "gateway-call-overload", {"at_s = 5,": "at_s = 0,"})
    admitted_counts = [
        point["messages_sent"] - point["messages_undelivered"] for point in report["time_series"]
    ]
    # Each point covers 1 s. The overload ends at 30 s.
    sums = [sum(admitted_counts[start:start + 3]) for start in range(15, 30, 3)]
    assert min(sums) > max(sums) / 3, admitted_counts
