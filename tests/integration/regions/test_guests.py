"""A phone continues in the partner of its lost cell with the same flow, and returns."""

import json
import signal

import pytest

from harness.library_phone import open_tcp_core
from harness.node import Node
from harness.processes import SIGEDGE, run_sigedge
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


def start_pooled_proxy(cells, ports, template, name):
    """Start a proxy with a shared credential, whose own settings are in its environment."""
    prefix, address = cells.credential_directory / "pool", ports.allocate_address()
    run_sigedge(
        "cert", "node", "proxy:pool-*", "--cell", template.cell_id, "--host", cells.service_name,
        "--authority", cells.credential_directory / "node-ca", "--out", prefix,
    )
    admin_address = address._replace(port=address.port + 1)
    stem = template.config_path.stem
    text = template.config_path.read_text().replace(f"credentials/{stem}", "credentials/pool")
    text = text.replace(f"state/{stem}", "state/pool").replace(template.name, "${NAME}")
    text = text.replace(str(template.address), "${ADDRESS}")
    text = text.replace("zone-0", "zone-2")  # As the only proxy of its zone, it gets every phone.
    config_path = cells.directory / "pool.toml"
    config_path.write_text(text.replace(str(template.admin_address), "${ADMIN_ADDRESS}"))
    variables = [f"NAME={name}", f"ADDRESS={address}", f"ADMIN_ADDRESS={admin_address}"]
    entry = {
        "name": name, "role": "proxy", "pid": None, "data_directory": None,
        "address": str(address), "admin_address": str(admin_address),
        "command": ["env", *variables, str(SIGEDGE), "proxy", "--config", str(config_path)],
    }
    cells.nodes[name] = Node(entry, cells.directory / "logs")
    cells.nodes[name].wait_until_ready()
    return cells.nodes[name]


@pytest.mark.slow
def test_commands_cover_a_guest_on_a_proxy_outside_the_plan(start_cluster, ports):
    cells = start_cluster(regions=2, proxies=2, core_transport="tcp", keepalive_interval_s=1)
    cells.set_only_home(0)
    identity = "sip:guest@sigedge.test"
    agent = cells.start_agent(identity)
    home, partner_stores = cells.get_cell_nodes(0), cells.get_cell_nodes(1, "store")
    proxy = start_pooled_proxy(cells, ports, cells.get_cell_nodes(1, "proxy")[0], "proxy:pool-a")
    wait_until(
        lambda: sum_cell_metric(partner_stores, "sigedge_store_guest_records") >= 2,
        "the partner has the record",
    )
    for node in home:
        node.kill()

    def run_report(*command):
        return json.loads(cells.run_admin_command(*command, "--json", expected_status=None).stdout)

    def list_serving_nodes():
        return {(row["cell"], row["node"]) for row in run_report("flow", "show", identity)["flows"]}

    wait_until(lambda: ("cell-1", proxy.name) in list_serving_nodes(), "the pool has the guest")
    assert proxy.name in {node["name"] for node in run_report("status")["nodes"] if node["ready"]}
    cells.run_admin_command("drain", proxy.name)
    proxy.wait_for_exit()
    assert list_serving_nodes() == {("cell-1", "proxy:2"), ("cell-1", "proxy:3")}
    assert get_handshake_count(agent) == 1
