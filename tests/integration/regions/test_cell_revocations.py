"""Revocations in a deployment of several cells."""

import re

import pytest

from harness.library_phone import open_tcp_core
from harness.node import restart_together
from harness.preload import build_clock_prefix
from harness.processes import run_sigedge
from harness.sip_socket import Peer, SipSocket, complete_transaction
from harness.waiting import wait_until

IDENTITY = "sip:alice@sigedge.test"
DIGEST_METRIC = "sigedge_admin_records_digest"


def parse_cell_states(output):
    return dict(re.findall(r"(?m)^(cell-\d+) +(.*)$", output))


def assert_revoked(cluster, cell_id):
    cluster.set_only_home(cell_id)
    config_path = cluster.write_cell_agent_config(cell_id, IDENTITY)
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr


def test_stopped_cell_is_reported_and_gets_the_revocation_by_itself(start_cluster):
    cluster = start_cluster(regions=3, proxies=1)
    nodes = cluster.get_cell_nodes(2)
    for node in nodes:
        node.kill()
    result = cluster.run_admin_command("flow", "revoke", IDENTITY, expected_status=1)
    assert parse_cell_states(result.stdout) == {
        "cell-0": "confirmed",
        "cell-1": "applied, but not confirmed by its partner cell-2",
        "cell-2": "not confirmed",
    }
    assert "cell-2: cannot read the records" in result.stderr
    assert "is revoked" not in result.stdout
    assert_revoked(cluster, 1)

    for node in nodes:
        node.restart(wait=False)
    digest = cluster.proxies[0].get_metric(DIGEST_METRIC)
    cluster.proxies[2].wait_until_ready()
    wait_until(lambda: cluster.proxies[2].get_metric(DIGEST_METRIC) == digest, "cell 2 has it")
    cluster.wait_until_healthy()
    assert_revoked(cluster, 2)
    result = cluster.run_admin_command("flow", "revoke", IDENTITY)
    assert set(parse_cell_states(result.stdout).values()) == {"confirmed"}


def test_revocation_reaches_a_paused_cell_that_is_no_partner(start_cluster):
    cluster = start_cluster(regions=1, cells_per_region=2, proxies=1)
    for node in cluster.get_cell_nodes(1):
        node.pause()
    previous_digest = cluster.proxies[0].get_metric(DIGEST_METRIC)
    result = cluster.run_admin_command("flow", "revoke", IDENTITY, expected_status=1)
    assert parse_cell_states(result.stdout) == {"cell-0": "confirmed", "cell-1": "not confirmed"}
    digest = cluster.proxies[0].get_metric(DIGEST_METRIC)
    assert digest != previous_digest
    result = cluster.run_admin_command("flow", "show", IDENTITY, expected_status=1)
    assert "is revoked (cell-0), and may be revoked: no etcd member" in result.stdout
    assert "no answer from gateway:1, proxy:1" in result.stderr
    assert "cell-1: no etcd member, store or gateway answered within 3 s" in cluster.list_problems()
    for node in cluster.get_cell_nodes(1):
        node.resume()
    wait_until(lambda: cluster.proxies[1].get_metric(DIGEST_METRIC) == digest, "cell 1 has it")


def test_restoration_readmits_no_flow_of_a_cell_whose_clock_is_ahead(start_cluster, tmp_path):
    cluster = start_cluster(regions=2, proxies=1)
    nodes = cluster.get_cell_nodes(1, "store") + cluster.get_cell_nodes(1, "proxy")
    restart_together(nodes, build_clock_prefix(tmp_path, offset_s=120))
    cluster.set_only_home(1)
    config_path = cluster.write_cell_agent_config(1, IDENTITY)
    cluster.start_agent(config_path=config_path).kill()
    cluster.run_admin_command("flow", "revoke", IDENTITY)
    result = cluster.run_admin_command("flow", "restore", IDENTITY)
    assert re.search(r"refuses it for another 1[12]\d s", result.stdout)
    cluster.start_agent(config_path=config_path)
    rows = cluster.run_admin_command("flow", "records", IDENTITY).stdout.splitlines()[2:]
    assert sorted(row.split()[-2] for row in rows) == ["revoked", "valid"]


@pytest.mark.parametrize("is_home_lost_first", [False, True])
def test_partner_serves_no_revoked_guest(start_cluster, ports, is_home_lost_first):
    cluster = start_cluster(regions=2, proxies=1, core_transport="tcp", keepalive_interval_s=1)
    cluster.set_only_home(0)
    agents = [cluster.start_agent(identity) for identity in (IDENTITY, "sip:bob@sigedge.test")]
    stores = cluster.get_cell_nodes(1, "store")
    wait_until(
        lambda: all(store.get_metric("sigedge_store_guest_records") == 2 for store in stores),
        "the partner has both records",
    )
    with (
        open_tcp_core(cluster) as core,
        SipSocket(ports.allocate_address(), Peer(agents[0].address)) as revoked_phone,
        SipSocket(ports.allocate_address(), Peer(agents[1].address)) as other_phone,
    ):
        if not is_home_lost_first:
            cluster.run_admin_command("flow", "revoke", IDENTITY)
        for node in cluster.get_cell_nodes(0):
            node.kill()
        if is_home_lost_first:
            complete_transaction(revoked_phone, core, revoked_phone.make_request())
            result = cluster.run_admin_command("flow", "revoke", IDENTITY, expected_status=1)
            assert parse_cell_states(result.stdout)["cell-1"].startswith("applied")
        request = revoked_phone.make_request()
        revoked_phone.send_message(request)
        complete_transaction(other_phone, core, other_phone.make_request())
        with pytest.raises(TimeoutError):
            core.receive_message(like=request, timeout_s=3)
