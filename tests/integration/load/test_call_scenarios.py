"""The scenarios in scenarios/calls/small: calls through Kamailio while nodes fail."""

import json

import pytest

from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, run_command


def run_call_scenario(name, output_directory):
    report_path = output_directory / "report.json"
    run_command(
        BINARY_DIRECTORY / "sigedge-load", "run",
        REPOSITORY_ROOT / f"scenarios/calls/small/{name}.toml", "--report", report_path,
        timeout_s=240,
    )
    report = json.loads(report_path.read_text())
    assert report["passed"] and report["rehandshakes"] == 0
    assert report["calls"]["all"]["placed"] > 100
    assert report["calls"]["all"]["executed_twice"] == 0
    return report["calls"]


@pytest.mark.parametrize(
    "name, expected_groups",
    [
        ("gateway-drain-and-kill", {"ringing_at_fault", "established_at_fault"}),
        ("gateway-stalls", {"established_at_fault", "placed_during_recovery"}),
        ("core-faults", {"established_at_fault", "ringing_on_failed_core"}),
        ("zone-loss", {"established_at_fault", "established_on_failed_core"}),
        ("unreachable-phones", {"in_access_outage", "to_closed_phone", "to_powered_off_phone"}),
    ],
)
def test_calls_meet_the_goals(tmp_path, name, expected_groups):
    assert run_call_scenario(name, tmp_path).keys() >= {"other", *expected_groups}


def test_every_call_rings_or_reaches_voicemail_with_two_zones_dead(tmp_path):
    calls = run_call_scenario("two-zones-dead", tmp_path)["all"]
    assert calls["failure_causes"].keys() == {"voicemail answered"}
    # A third of the phones had both routes in those zones.
    assert calls["failed"] < calls["placed"] * 2 / 3
    assert calls["voicemail_delay_ms"]["p50"] < 7000
