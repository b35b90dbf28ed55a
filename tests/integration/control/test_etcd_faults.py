"""An etcd that answers but cannot serve must do no more harm than a stopped one."""

import re
import signal
import time

import pytest

from harness.etcd import post_etcd_request, put_etcd_value, run_etcdctl
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until
from control.test_control_plane import LEASE_TTL_S, SHORT_LEASES

QUOTA_BYTES = 8 << 20


def fill_quota(cluster):
    for index in range(QUOTA_BYTES >> 20):
        if "NOSPACE" not in run_etcdctl(cluster, "alarm", "list").stdout:
            put_etcd_value(cluster, f"filler/{index}", b"x" * (1 << 20), check=False)
            time.sleep(0.2)  # etcd measures its database after a commit, every 100 ms.
    wait_until(lambda: "NOSPACE" in run_etcdctl(cluster, "alarm", "list").stdout, "etcd is full")

    def free_space():
        """The steps of the runbook, after the removal of the cause."""
        run_etcdctl(cluster, "del", "--prefix", "filler/")
        status = run_etcdctl(cluster, "endpoint", "status", "-w", "fields").stdout
        run_etcdctl(cluster, "compact", "--physical", re.search(r'"Revision" : (\d+)', status)[1])
        run_etcdctl(cluster, "defrag", "--cluster")
        run_etcdctl(cluster, "alarm", "disarm")

    return free_space


def raise_corruption_alarm(cluster):
    alarm = {"memberID": "1", "alarm": "CORRUPT"}
    post_etcd_request(cluster, "/v3/maintenance/alarm", {**alarm, "action": "ACTIVATE"})
    return lambda: run_etcdctl(cluster, "alarm", "disarm")


def enable_authentication(cluster):
    for command in ("user add root:password", "user grant-role root root", "auth enable"):
        run_etcdctl(cluster, *command.split())
    return lambda: run_etcdctl(cluster, "--user=root:password", "auth", "disable")


def remove_quorum(cluster):
    members = cluster.get_nodes("control")[1:]
    for member in members:
        member.kill()
    return lambda: [member.restart(wait=False) for member in members]


@pytest.mark.parametrize(
    "inject_fault, expected_cause",
    [
        (fill_quota, "database space exceeded"),
        (raise_corruption_alarm, "corrupt cluster"),
        (enable_authentication, "CommonName"),
        (remove_quorum, "etcd member"),
    ],
)
def test_nodes_restart_in_turn_while_etcd_cannot_serve(start_cluster, inject_fault, expected_cause):
    cluster = start_cluster(
        gateways=2,
        etcd_members=3 if inject_fault is remove_quorum else 1,
        overrides={**SHORT_LEASES, "control.quota-backend-bytes": QUOTA_BYTES},
    )

    def count_connected_nodes():
        roles = ("proxy", "gateway", "store")
        return sum(cluster.sum_metric(role, "sigedge_control_connected") for role in roles)

    remove_fault = inject_fault(cluster)
    wait_until(lambda: count_connected_nodes() == 0, "every node reports the fault", 30)
    for node in cluster.gateways + cluster.proxies:
        node.send_signal(signal.SIGTERM)
        node.wait_for_exit()
        node.restart()
        if node is cluster.gateways[0]:
            time.sleep(2 * LEASE_TTL_S)  # Exceeds its first lease and the grace period.
    wait_until(lambda: cluster.sum_metric("proxy", "sigedge_trunks") == 6, "all trunks return", 30)
    assert cluster.sum_metric("proxy", "sigedge_known_proxies") == 9
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        phone.exchange_messages()
    assert count_connected_nodes() == 0
    assert any(expected_cause in problem for problem in cluster.list_problems())

    remove_fault()
    cluster.wait_until_healthy()
    assert count_connected_nodes() == 8
    assert cluster.sum_metric("proxy", "sigedge_known_proxies") == 9
