"""Whichever proxy a phone asks first, it gets its flow from its home cell."""

import pytest

from harness.client_phones import CLIENT_KINDS, PhoneFactory
from harness.library_phone import LibraryPhone, open_tcp_core
from harness.processes import SIGEDGE
from harness.releases import RELEASED_SIGEDGE, require_release
from harness.takeover import find_serving_proxy
from harness.waiting import wait_until

REDIRECTS = "sigedge_handshake_redirects_total"
HANDSHAKES = "sigedge_handshakes_total"


@pytest.fixture(scope="module")
def region(start_module_cluster, issuer):
    overrides = issuer.make_overrides()
    return start_module_cluster(regions=1, cells_per_region=2, proxies=2, overrides=overrides)


def list_addresses(cluster, cell_id):
    return ",".join(str(proxy.address) for proxy in cluster.get_cell_nodes(cell_id, "proxy"))


def count_flows(cluster, cell_id):
    proxies = cluster.get_cell_nodes(cell_id, "proxy")
    return sum(proxy.get_metric(HANDSHAKES, result="established") for proxy in proxies)


def test_single_cell_redirects_nobody(cluster):
    cluster.start_agent()
    assert cluster.sum_metric("proxy", REDIRECTS) == 0


def test_endpoint_has_one_home_for_every_first_proxy_and_credential(region, issuer):
    identity = "sip:alice@sigedge.test"
    certificate, key = region.issue_phone_credential(identity)
    credentials = [
        {"certificate": certificate, "key": key},
        {"get_token": lambda _was_refused: issuer.make_token(identity)},
    ]
    homes = {}
    for index in range(24):
        for cell_id in (0, 1):
            with LibraryPhone(
                region,
                proxies=list_addresses(region, cell_id),
                instance=f"device-{index}",
                **credentials[cell_id],
            ) as phone:
                home = phone.find_serving_proxy().cell_id
                assert homes.setdefault(index, home) == home
    assert set(homes.values()) == {0, 1}
    assert region.sum_metric("proxy", REDIRECTS) == 24
    assert region.sum_metric("proxy", HANDSHAKES) == 48


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_every_client_finds_the_region_that_is_up(start_cluster, ports, tmp_path, kind):
    cells = start_cluster(regions=2, proxies=2, core_transport="tcp")
    for proxy in cells.get_cell_nodes(1, "proxy"):
        proxy.kill()
    with open_tcp_core(cells) as core, PhoneFactory(cells, ports, tmp_path) as phones:
        phones.open_phone(kind, core)
    assert sum(proxy.get_metric(REDIRECTS) for proxy in cells.get_cell_nodes(0, "proxy")) == 1
    assert count_flows(cells, 0) == 1


def test_new_phones_leave_a_region_without_stores(start_cluster):
    cells = start_cluster(regions=2, proxies=2)
    for store in cells.get_cell_nodes(0, "store"):
        store.kill()
    proxies = cells.get_cell_nodes(0, "proxy")
    wait_until(
        lambda: all(proxy.get_metric("sigedge_store_write_quorum") == 0 for proxy in proxies),
        "the proxies have no quorum",
    )
    with LibraryPhone(cells, proxies=list_addresses(cells, 0)) as phone:
        assert phone.find_serving_proxy().cell_id == 1


@pytest.mark.parametrize(("regions", "cells_per_region"), [(2, 1), (1, 2)])
def test_draining_cell_moves_its_phones_with_one_renewal(start_cluster, regions, cells_per_region):
    cells = start_cluster(
        regions=regions, cells_per_region=cells_per_region, proxies=2, keepalive_interval_s=1
    )
    agent = cells.start_agent()
    home = find_serving_proxy(cells, agent).cell_id
    cells.set_only_home(1 - home)
    wait_until(lambda: find_serving_proxy(cells, agent).cell_id != home, "the phone has moved")
    assert count_flows(cells, 1 - home) == 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_guest_renews_in_the_partner_before_its_flow_expires(start_cluster, fault):
    cells = start_cluster(
        regions=3, proxies=2, keepalive_interval_s=1, overrides={"proxy.flow.lifetime_s": 20}
    )
    agent = cells.start_agent()
    home = find_serving_proxy(cells, agent).cell_id
    partner = (home + 1) % 3
    stores = cells.get_cell_nodes(partner, "store")
    wait_until(
        lambda: sum(store.get_metric("sigedge_store_guest_records") for store in stores) >= 2,
        "the partner has the record",
    )
    for node in cells.get_cell_nodes(home):
        getattr(node, fault)()
    wait_until(lambda: count_flows(cells, partner) == 1, "the guest has renewed")
    assert agent.get_metric("sigedge_agent_handshakes_total", result="failed") == 0
    assert agent.read_log().count("state=connecting") <= 1


@pytest.mark.slow
@require_release()
def test_released_phone_renews_in_its_own_cell_until_that_drains(start_cluster):
    cells = start_cluster(
        regions=2, proxies=2, keepalive_interval_s=1, overrides={"proxy.flow.lifetime_s": 4}
    )
    cells.executable = RELEASED_SIGEDGE
    agent = cells.start_agent()
    cells.executable = SIGEDGE
    home = find_serving_proxy(cells, agent).cell_id
    wait_until(lambda: count_flows(cells, home) >= 6, "five renewals", timeout_s=60)
    assert count_flows(cells, 1 - home) == 0
    assert cells.sum_metric("proxy", "sigedge_handshake_refusals_total", reason="other_cell") > 0
    cells.set_only_home(1 - home)
    wait_until(lambda: find_serving_proxy(cells, agent).cell_id != home, "the phone has moved")
