"""Checks resumed flows, tokens, listeners and revocation together, under random faults.

Usage: scripts/test -m slow -rP tests/integration/audits/test_client_audit.py
SIGEDGE_AUDIT_SEEDS lists other seeds. `scripts/test-platforms java` adds the Java client.
"""

import os

import pytest

from harness.network_namespace import run_in_network_namespace
from promise_audit.client_call_checks import (
    CLIENT_CALL_CHECKS, count_call_observations, generate_client_call_mutations,
)
from promise_audit.client_calls import record_client_calls
from promise_audit.client_checks import CLIENT_CHECKS, count_observations
from promise_audit.client_mutations import generate_client_mutations
from promise_audit.client_recorder import record_clients
from promise_audit.mutations import assert_checks_pass_and_can_fail
from promise_audit.random_faults import RandomFaults

pytestmark = [
    pytest.mark.slow,
    pytest.mark.usefixtures("disable_garbage_collection"),
    pytest.mark.parametrize("seed", list(map(int, os.getenv("SIGEDGE_AUDIT_SEEDS", "1").split()))),
]


@pytest.mark.parametrize(
    "run_faults", [RandomFaults.run_tolerated_faults, RandomFaults.run_any_faults],
    ids=["tolerated", "any"],
)
@run_in_network_namespace
def test_promises_hold_while_clients_restart(start_cluster, ports, tmp_path, seed, run_faults):
    record = record_clients(start_cluster, ports, tmp_path, seed, run_faults)
    print("\n".join(f"{name}: {count}" for name, count, _ in count_observations(record)))
    assert_checks_pass_and_can_fail(record, CLIENT_CHECKS, generate_client_mutations(record))


@pytest.mark.parametrize("core_transport", ["tcp", "tls", "udp"])
@run_in_network_namespace
def test_calls_survive_while_clients_restart(start_cluster, ports, tmp_path, seed, core_transport):
    record = record_client_calls(start_cluster, ports, tmp_path, seed, core_transport)
    print("\n".join(f"{name}: {count}" for name, count, _ in count_call_observations(record)))
    mutations = generate_client_call_mutations(record)
    assert_checks_pass_and_can_fail(record, CLIENT_CALL_CHECKS, mutations)
