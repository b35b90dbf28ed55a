"""The simulator without each of its allowances. Which seeds fail changes with the code."""

import pytest

from harness.processes import BINARY_DIRECTORY, run_command
from test_known_misses import MissedBoundError, expect_miss


def run_simulator(seed_count, *flags):
    result = run_command(
        BINARY_DIRECTORY / "sigedge-simulator", *flags, f"--count={seed_count}",
        expected_status=None, timeout_s=3600,
    )
    assert f" of {seed_count} seeds failed" in result.stdout, result.stderr
    if result.returncode != 0:
        raise MissedBoundError([line for line in result.stdout.splitlines() if "violates" in line])


def make_failing_case(check_name, profile, seed_count, reason):
    return pytest.param(check_name, profile, seed_count, marks=expect_miss(reason))


@pytest.mark.slow
@pytest.mark.parametrize(
    "check_name, profile, seed_count",
    [
        ("cut", "cut", 1000),
        ("sip-burst", "takeover", 10_000),
        ("long-surge", "congestion", 360),
        make_failing_case("progress", "chaos", 1500, "an idle phone recovers after over 60 s"),
        make_failing_case("settling", "congestion", 360, "TCP phones prolong congestion"),
        make_failing_case("transactions", "congestion", 120, "SIP's copies prolong congestion"),
        make_failing_case("core-reset", "membership", 2000, "a request is resent after over 5 s"),
        make_failing_case("isolation-repair", "repair", 500, "repair needs a second interval"),
    ],
)
def test_seeds_pass_the_strict_check(check_name, profile, seed_count):
    run_simulator(seed_count, f"--strict={check_name}", f"--profile={profile}")


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed",
    [
        31423, 60573, 7003838, 7009026, 7098253, 9044578, 9060992,
        7022130, 9020077, 9120605, 11034959, 11039850, 11041024,
        pytest.param(9076609, marks=expect_miss(
            "admission checks of dead addresses back off", is_strict=True
        )),
        *(
            pytest.param(seed, marks=expect_miss(reason, is_strict=True))
            for seed, reason in {
                13019458: "a downlink message misses its deadline after congestion",
                13033015: "a phone exceeds P8 by one datagram",
                13046428: "a repair needs over 35 s",
                13073950: "a repair needs over 35 s",
                13083117: "a proxy's challenge counts as unprompted",
            }.items()
        ),
    ],
)
def test_seed_meets_its_bounds(seed):
    run_simulator(1, f"--seed={seed}")
