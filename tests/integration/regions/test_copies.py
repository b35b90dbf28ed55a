"""A cell's stores copy its records to the partner's, on a running deployment of three cells."""

import re
import shutil
import signal

import pytest

from harness.waiting import wait_until

LAG_METRIC = "sigedge_store_copy_lag_seconds"


@pytest.fixture
def cells(start_cluster):
    return start_cluster(regions=3, proxies=1)


def list_metrics(cells, cell_id, name):
    return [store.get_metric(name) for store in cells.get_cell_nodes(cell_id, "store")]


def count_records(cells, cell_id):
    return max(list_metrics(cells, cell_id, "sigedge_store_records"))


def wait_for_copies(cells, home_id, partner_id):
    expected = [count_records(cells, home_id)] * 3
    wait_until(
        lambda: list_metrics(cells, partner_id, "sigedge_store_guest_records") == expected,
        f"cell {partner_id} has the records of cell {home_id}",
    )
    wait_until(lambda: max(list_metrics(cells, home_id, LAG_METRIC)) < 3, "the lag is low")


def add_flows(cells, count):
    for _ in range(count):
        identity = f"sip:phone-{len(cells.get_nodes('agent'))}@example.com"
        cells.start_agent(config_path=cells.write_cell_agent_config(0, identity))


def test_partner_is_filled_after_its_outage_and_passes_nothing_on(cells):
    add_flows(cells, 2)
    wait_for_copies(cells, 0, 1)
    assert list_metrics(cells, 1, "sigedge_store_guest_writes_total") == [2] * 3
    assert cells.sum_metric("store", "sigedge_store_writes_total") == 2 * 3

    partner_stores = cells.get_cell_nodes(1, "store")
    for store in partner_stores:
        store.kill()
        shutil.rmtree(store.data_directory / "records")
    add_flows(cells, 1)
    cells.stores[0].kill()
    wait_until(
        lambda: min(store.get_metric(LAG_METRIC) for store in cells.stores[1:3]) > 3,
        "the remaining stores report the lag",
    )
    for store in [*partner_stores, cells.stores[0]]:
        store.restart(wait=False)
    for store in cells.stores:
        store.wait_until_ready()
    wait_for_copies(cells, 0, 1)
    assert count_records(cells, 0) == 3
    assert list_metrics(cells, 2, "sigedge_store_guest_records") == [0] * 3


def test_new_partner_accepts_copies_once_it_has_reloaded_the_cell_map(cells):
    add_flows(cells, 2)
    path = cells.directory / "cells.toml"
    path.write_text(path.read_text().replace('partner = "cell-1"', 'partner = "cell-2"'))
    for store in cells.get_cell_nodes(0, "store"):
        store.send_signal(signal.SIGHUP)
    new_partner_stores = cells.get_cell_nodes(2, "store")
    new_partner_stores[0].wait_for_log("copies rejected")
    wait_until(lambda: min(list_metrics(cells, 0, LAG_METRIC)) == 86_400, "the lag is unknown")
    assert list_metrics(cells, 2, "sigedge_store_guest_records") == [0] * 3

    for store in new_partner_stores:
        store.send_signal(signal.SIGHUP)
    wait_for_copies(cells, 0, 2)
    assert count_records(cells, 0) == 2


def test_store_of_another_cell_gets_no_copies_in_the_partners_name(cells):
    path = cells.directory / "cells.toml"
    text = path.read_text()
    _, partner_list, other_list = re.findall(r"(?ms)^stores = \[.*?^\]", text)
    head, _, tail = text.partition(partner_list)
    path.write_text(head + other_list + tail.replace(other_list, partner_list))
    cells.stores[0].send_signal(signal.SIGHUP)
    cells.stores[0].wait_for_log("store is not of the partner cell")
    add_flows(cells, 3)
    wait_for_copies(cells, 0, 1)
    assert list_metrics(cells, 2, "sigedge_store_guest_records") == [0] * 3
