"""The simulator without each of its allowances. Which seeds fail changes with the code."""

import re

import pytest

from harness.processes import BINARY_DIRECTORY, run_command
from load.test_known_misses import MissedBoundError, expect_miss

# No known issue excuses a violation of these.
SAFETY_VIOLATION = re.compile(r"violates (P[13457]|I1|I7|I11|I12|protocol|revocation):")


def run_simulator(seed_count, *flags):
    result = run_command(
        BINARY_DIRECTORY / "sigedge-simulator", *flags, f"--count={seed_count}",
        expected_status=None, timeout_s=3600,
    )
    assert f" of {seed_count} seeds failed" in result.stdout, result.stderr
    assert not SAFETY_VIOLATION.search(result.stdout), result.stdout
    if result.returncode != 0:
        raise MissedBoundError([line for line in result.stdout.splitlines() if "violates" in line])


def make_failing_case(check_name, profile, seed_count, reason):
    return pytest.param(check_name, profile, seed_count, marks=expect_miss(reason))


@pytest.mark.slow
@pytest.mark.parametrize(
    "check_name, profile, seed_count",
    [
        ("cut", "cut", 1000),
        make_failing_case("sip-burst", "takeover", 10_000, "a phone on TCP with one route is late"),
        make_failing_case("long-surge", "congestion", 360, "a message or a route is late"),
        make_failing_case("progress", "chaos", 1500, "an idle phone recovers after over 60 s"),
        make_failing_case("settling", "congestion", 360, "TCP phones prolong congestion"),
        make_failing_case("transactions", "congestion", 120, "SIP's copies prolong congestion"),
        make_failing_case("challenges", "access", 500, "a proxy repeats a liveness challenge"),
        make_failing_case("core-reset", "membership", 2000, "a request is resent after over 5 s"),
    ],
)
def test_seeds_pass_the_strict_check(check_name, profile, seed_count):
    run_simulator(seed_count, f"--strict={check_name}", f"--profile={profile}")


@pytest.mark.slow
@expect_miss("about 0.04% of the seeds miss a deadline, or the fleet's bound of P8")
def test_many_seeds_meet_their_bounds():
    run_simulator(4000)
