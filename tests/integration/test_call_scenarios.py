"""The scenarios in scenarios/calls/small: calls through Kamailio while nodes fail."""

import json

import pytest

from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, run_command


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
    report_path = tmp_path / "report.json"
    run_command(
        BINARY_DIRECTORY / "sigedge-load", "run",
        REPOSITORY_ROOT / f"scenarios/calls/small/{name}.toml", "--report", report_path,
        timeout_s=240,
    )
    report = json.loads(report_path.read_text())
    assert report["passed"] and report["rehandshakes"] == 0
    assert report["calls"].keys() >= {"other", *expected_groups}
    assert report["calls"]["all"]["placed"] > 100
    assert report["calls"]["all"]["executed_twice"] == 0
