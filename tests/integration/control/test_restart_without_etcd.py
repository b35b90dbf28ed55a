"""A restart of every running store while etcd and one zone are down."""

import pytest

from harness.processes import run_sigedge
from harness.waiting import wait_until
from proxy.test_redundant_delivery import restart_together
from revocation.test_revocation_merging import revoke_without_etcd_and_a_zone


def restart_without_etcd_and_first_zone(cluster, gateways=()):
    for node in (cluster.nodes["control:0"], *gateways, *cluster.proxies, *cluster.stores):
        node.kill()
    for node in (*cluster.stores[1:], *gateways, *cluster.proxies):
        node.restart(wait=False)
    for store in cluster.stores[1:]:
        store.wait_until_ready(timeout_s=120)


def test_proxy_starts_from_two_restarted_zones(start_cluster):
    cluster = start_cluster(proxies=1)
    restart_without_etcd_and_first_zone(cluster)
    cluster.proxies[0].wait_until_ready(timeout_s=20)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception,
    reason="two zones cannot show that they have every revocation",
)
def test_proxy_starts_from_two_zones_after_every_process_has_stopped(start_cluster):
    cluster = start_cluster(proxies=1)
    (proxy,) = cluster.proxies
    restart_without_etcd_and_first_zone(cluster, cluster.gateways)
    try:
        proxy.wait_until_ready(timeout_s=8)
    except TimeoutError:
        assert "waiting for revocations" in proxy.fetch_page("/ready")[1]
        pytest.fail("proxy:0 is waiting for revocations after 8 s")


@pytest.mark.slow
def test_revocation_needs_no_store_that_is_up_to_date(start_cluster):
    cluster = start_cluster(proxies=2)
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential("alice"))
    for node in (cluster.nodes["control:0"], *cluster.stores):
        node.kill()
    cluster.run_admin_command("exclude", "proxy:1", expected_status=1)
    problem = "the exclusion of proxy:1 is unfinished; repeat `sigedge exclude proxy:1`"
    problems = cluster.list_problems()
    restart_together(cluster.stores[1:])
    revoke_without_etcd_and_a_zone(cluster)
    probe = ("probe", "--config", config_path)
    cluster.run_admin_command("exclude", "proxy:1")
    # A proxy gives only retry hints until the stores are writable.
    cluster.nodes.pop("proxy:1").close()
    cluster.stores[0].restart()
    wait_until(lambda: "revoked" in run_sigedge(*probe, expected_status=1).stderr, "a denial")
    assert problem in problems and problem not in cluster.list_problems()


@pytest.mark.parametrize("source_name", ["control:0", "store:0"])
def test_waiting_proxy_starts_once_a_third_source_returns(start_cluster, source_name):
    cluster = start_cluster(proxies=1)
    restart_without_etcd_and_first_zone(cluster, cluster.gateways)
    cluster.nodes[source_name].restart()
    cluster.proxies[0].wait_until_ready()
