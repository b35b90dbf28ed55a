"""A phone continues in the partner of its lost cell with the same flow, and returns."""

import signal

import pytest

from harness.library_phone import open_tcp_core
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.takeover import find_serving_proxy
from harness.waiting import wait_until


@pytest.fixture
def cells(start_cluster):
    return start_cluster(regions=2, core_transport="tcp", keepalive_interval_s=1)


def sum_cell_metric(nodes, name, **labels):
    return sum(node.get_metric(name, **labels) for node in nodes)


def start_copied_agent(cells, state_path):
    """Return an agent, its home's nodes and the partner's proxies, once its record is copied."""
    agent = cells.start_agent(state_path=state_path)
    home_id = find_serving_proxy(cells, agent).cell_id
    partner_stores = cells.get_cell_nodes(1 - home_id, "store")
    wait_until(
        lambda: sum_cell_metric(partner_stores, "sigedge_store_guest_records") >= 2,
        "the partner has the record",
    )
    return agent, cells.get_cell_nodes(home_id), cells.get_cell_nodes(1 - home_id, "proxy")


def get_handshake_count(agent):
    return agent.get_metric("sigedge_agent_handshakes_total", result="established")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_phone_sends_through_the_partner_and_returns_home(cells, ports, tmp_path, fault):
    agent, home, partner_proxies = start_copied_agent(cells, tmp_path / "state")
    with (
        open_tcp_core(cells) as core,
        SipSocket(ports.allocate_address(), Peer(agent.address)) as phone,
    ):
        register_phone(phone, core)
        for node in home:
            getattr(node, fault)()
        complete_transaction(phone, core, phone.make_request())
        wait_until(
            lambda: sum_cell_metric(partner_proxies, "sigedge_guest_flows") == 3,
            "the guest has three routes",
        )

        for node in home:
            node.resume() if fault == "pause" else node.restart(wait=False)
        for node in home:
            node.wait_until_ready()

        def is_message_relayed_at_home():
            name = "sigedge_relayed_frames_total"
            previous_count = sum_cell_metric(partner_proxies, name, direction="uplink")
            complete_transaction(phone, core, phone.make_request())
            for proxy in partner_proxies:
                proxy.wait_for_worker_metrics()
            return sum_cell_metric(partner_proxies, name, direction="uplink") == previous_count

        wait_until(is_message_relayed_at_home, "the phone has returned", timeout_s=60)
    assert get_handshake_count(agent) == 1


def test_app_that_starts_during_the_outage_resumes_in_the_partner(cells, ports, tmp_path):
    agent, home, partner_proxies = start_copied_agent(cells, tmp_path / "state")
    agent.send_signal(signal.SIGTERM)
    agent.wait_for_exit()
    for node in home:
        node.kill()
    agent.restart()
    with (
        open_tcp_core(cells) as core,
        SipSocket(ports.allocate_address(), Peer(agent.address)) as phone,
    ):
        register_phone(phone, core)
    assert get_handshake_count(agent) == 0
    assert sum_cell_metric(partner_proxies, "sigedge_handshakes_total") == 0
