"""Checks docs/regions.md from outside the product, with real clients and calls through Kamailio.

Usage: scripts/test -m slow -rP -n "$(nproc)" tests/integration/audits/test_region_audit.py
Each case needs one idle core for about 3 minutes, and `default-interval` for 10.
"""

import pytest

from harness.network_namespace import run_in_network_namespace
from promise_audit.mutations import assert_checks_pass_and_can_fail
from region_audit.audit import REGION_CHECKS, format_summary, generate_mutations
from region_audit.cases import CASES
from region_audit.recorder import record_case

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("name", CASES)
@run_in_network_namespace
def test_promises_hold_and_each_check_can_fail(name, run_path, disable_garbage_collection):
    record = record_case(CASES[name], run_path)
    print(f"logs and record: {run_path}\n{format_summary(record)}")
    assert_checks_pass_and_can_fail(record, REGION_CHECKS, generate_mutations(record))
