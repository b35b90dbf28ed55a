"""Checks docs/guarantees.md and the public commands from outside the product.

Usage: scripts/test -m slow -rP tests/integration/audits/test_promise_audit.py
"""

import contextlib
import json
import re
import signal
import time
import tomllib
from pathlib import Path

import pytest

from harness.call_setup import run_core
from harness.kamailio import Kamailio
from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.node import Node
from harness.ports import Address
from harness.processes import BINARY_DIRECTORY, SIGEDGE, ChildProcess, run_command, run_sigedge
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until
from promise_audit.call_checks import CALL_CHECKS, format_call_summary
from promise_audit.call_mutations import generate_call_mutations
from promise_audit.call_recorder import record_calls
from promise_audit.checks import CHECKS
from promise_audit.mutations import assert_checks_pass_and_can_fail, generate_mutations
from promise_audit.recorder import record_run
from promise_audit.summary import format_summary

pytestmark = pytest.mark.slow

SIGEDGE_LOAD = BINARY_DIRECTORY / "sigedge-load"
EXAMPLE_SCENARIO_PATH = Path(__file__).parents[1] / "promise_audit/example_scenario.toml"
REQUIRED_SERIES = {
    "proxy": [
        'sigedge_handshakes_total{result="established"}',
        'sigedge_handshakes_total{result="refused"}',
        'sigedge_handshakes_total{result="failed"}',
        "sigedge_flows ",
        "sigedge_relayed_frames_total{direction=",
        "sigedge_datagrams_dropped_total{reason=",
    ],
    "store": ["sigedge_store_writes_total ", "sigedge_store_records "],
    "gateway": [],
    "control": [],
}


def assert_delivered_once(core, requests):
    call_ids = []
    with contextlib.suppress(TimeoutError):
        while True:
            call_ids.append(core.receive_message(timeout_s=3).get_value("Call-ID"))
    assert sorted(call_ids) == sorted(request.get_value("Call-ID") for request in requests)


def wait_until_status_succeeds(directory):
    wait_until(
        lambda: run_sigedge("status", "--dir", directory, expected_status=None).returncode == 0,
        "sigedge status exits with status 0",
        interval_s=0.3,
    )


@run_in_network_namespace
def test_promises_hold_under_faults_and_each_check_can_fail(
    start_cluster, disable_garbage_collection
):
    record = record_run(start_cluster)
    print(format_summary(record))
    assert_checks_pass_and_can_fail(record, CHECKS, generate_mutations(record))


@run_in_network_namespace
def test_calls_survive_faults_and_each_check_can_fail(
    start_cluster, ports, disable_garbage_collection
):
    record = record_calls(start_cluster, ports)
    print(format_call_summary(record))
    assert_checks_pass_and_can_fail(record, CALL_CHECKS, generate_call_mutations(record))


def test_gateway_delivers_each_message_once_to_a_core_that_stalls(start_cluster, ports):
    cluster = start_cluster(core_transport="tcp", gateway_workers=2)
    (gateway,) = cluster.gateways
    with (
        SipSocket(cluster.core_address, Peer(gateway.address, "tcp")) as core,
        SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address)) as phone,
    ):
        wait_until(
            lambda: gateway.get_metric("sigedge_gateway_core_connections") == 2 * 12,
            "both workers have connected to the core",
        )
        register_phone(phone, core)
        # The core reads nothing for 4 s, and these requests exceed its receive window.
        requests = [phone.make_request(body=bytes(20_000)) for _ in range(40)]
        for request in requests:
            phone.send_message(request)
            time.sleep(0.1)
        assert_delivered_once(core, requests)


@run_in_network_namespace
def test_gateway_delivers_each_message_once_when_it_loses_its_trunks(start_cluster, ports):
    cluster = start_cluster(proxies=2, gateway_workers=2)
    (gateway,) = cluster.gateways
    trunk_table = tomllib.loads(gateway.config_path.read_text())["trunk"]
    first_port = Address.parse(trunk_table["listen_address"]).port
    with (
        SipSocket(cluster.core_address, Peer(gateway.address)) as core,
        SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address)) as phone,
    ):
        def wait_for_trunk_count(count):
            wait_until(
                lambda: all(node.get_metric("sigedge_trunks") == count for node in cluster.proxies),
                f"each proxy has {count} trunks",
            )

        register_phone(phone, core)
        wait_for_trunk_count(2)
        # The gateway still delivers, but its acknowledgements are dropped.
        drop_packets(f"tcp sport {first_port}")
        request = phone.make_request()
        phone.send_message(request)
        wait_for_trunk_count(0)
        time.sleep(1.5)  # Exceeds the maximum retransmission timeout.
        drop_packets()
        assert_delivered_once(core, [request])


def test_gateway_delivers_each_message_once_after_its_core_queue_overflows(start_cluster, ports):
    cluster = start_cluster(core_transport="tcp", gateway_workers=1)
    (gateway,) = cluster.gateways
    # Together, the requests exceed the gateway's 32 MiB queue, but no agent's 16 MiB queue.
    # The phone uses UDP, because an agent repeats the unanswered requests of a TCP phone.
    agents = [Peer(cluster.start_agent().address) for _ in range(4)]
    with SipSocket(ports.allocate_address(), agents[0]) as phone:
        requests = [phone.make_request(body=bytes(60_000)) for _ in range(600)]
        for index, request in enumerate(requests):
            phone.send_message(request, agents[index % len(agents)])
            time.sleep(0.004)  # Keeps each flow below its datagram rate limit.
        wait_until(
            lambda: gateway.get_metric("sigedge_sip_deliveries_total", result="queue_full"),
            "the gateway's queue has refused a message",
        )
        with SipSocket(cluster.core_address, Peer(gateway.address, "tcp")) as core:
            assert_delivered_once(core, requests)


@pytest.mark.parametrize("stop_signal, proxy_count", [(signal.SIGINT, 1), (signal.SIGTERM, 4)])
def test_cluster_up_lists_ready_processes_and_stops_them(tmp_path, ports, stop_signal, proxy_count):
    core_address = ports.allocate_address()
    command = [SIGEDGE, "cluster", "up", "--dir", "relative directory", "--proxies", proxy_count,
               "--core", core_address]
    manifest_path = tmp_path / "relative directory/cluster.json"
    with ChildProcess(command, tmp_path / "cluster-up.log") as supervisor:
        wait_until(lambda: supervisor.check_running() and manifest_path.exists(), "it has started")
        assert manifest_path.with_name("agent.toml").exists()
        nodes = [
            Node(entry, tmp_path) for entry in json.loads(manifest_path.read_text())["processes"]
        ]
        counts = {"control": 1, "store": 3, "proxy": proxy_count, "gateway": 1}
        assert {(node.role, node.name) for node in nodes} == {
            (role, f"{role}:{index}") for role, count in counts.items() for index in range(count)
        }
        for node in nodes:
            assert node.is_ready()
            assert (node.data_directory is not None) == (node.role in ("store", "control"))
            status, metrics = node.fetch_page("/metrics")
            assert status == 200
            assert [name for name in REQUIRED_SERIES[node.role] if f"\n{name}" not in metrics] == []
        with Kamailio(tmp_path / "kamailio", core_address):
            wait_until_status_succeeds(manifest_path.parent)

        nodes[-1].pause()
        supervisor.send_signal(stop_signal)
        assert supervisor.wait(timeout=15) == 0
        assert [node for node in nodes if node.is_running()] == []
        for node in nodes:
            node.close()


def test_status_fails_until_a_killed_process_is_restarted_by_its_command(cluster):
    with run_core(cluster):
        wait_until_status_succeeds(cluster.directory)
        for role in REQUIRED_SERIES:
            node = cluster.get_nodes(role)[0]
            node.kill()
            cluster.run_admin_command("status", expected_status=1)
            assert cluster.list_problems()
            assert not node.is_ready()
            node.restart()
            wait_until_status_succeeds(cluster.directory)


def test_agents_that_share_a_configuration_get_only_their_own_messages(cluster, ports):
    agents = [cluster.start_agent(), cluster.start_agent()]
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(ports.allocate_address(), Peer(agents[0].address, "udp")) as udp_phone,
        SipSocket(ports.allocate_address(), Peer(agents[1].address, "tcp")) as tcp_phone,
    ):
        bindings = {phone: register_phone(phone, core) for phone in (udp_phone, tcp_phone)}
        assert core.last_source.transport == "tcp"
        for phone, other_phone in ((udp_phone, tcp_phone), (tcp_phone, udp_phone)):
            request = bindings[phone].make_request(core)
            complete_transaction(core, phone, request)
            with pytest.raises(TimeoutError):
                other_phone.receive_message(like=request, timeout_s=0.2)


def test_check_accepts_a_configuration_in_use_and_names_an_unknown_key(cluster, tmp_path):
    cluster.start_agent()
    for role in ("proxy", "store", "gateway", "agent"):
        config_path = cluster.get_nodes(role)[0].config_path
        run_sigedge(role, "--config", config_path, "--check")
        text = config_path.read_text()
        invalid_path = tmp_path / "invalid.toml"
        for invalid_text in (f"misspelled_key = 1\n{text}", f"{text}misspelled_key = 1\n"):
            invalid_path.write_text(invalid_text)
            result = run_sigedge(role, "--config", invalid_path, "--check", expected_status=1)
            assert "misspelled_key" in result.stderr


def test_example_scenario_is_valid_and_its_report_has_the_fixed_keys(tmp_path):
    run_command(SIGEDGE_LOAD, "validate", EXAMPLE_SCENARIO_PATH)
    text = EXAMPLE_SCENARIO_PATH.read_text()
    for key, value in (("duration_s", 4), ("count", 200), ("at_s", 1.5)):
        text = re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", text)
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text(text)
    run_command(SIGEDGE_LOAD, "run", scenario_path, "--report", report_path)

    report = json.loads(report_path.read_text())
    assert (report["passed"], report["violations"], report["flows"]) == (True, [], 200)
    for table, keys in (
        (report, "rehandshakes handshakes_refused store_writes_per_flow record_bytes_max"),
        (report["messages"], "sent delivered undelivered duplicated excluded"),
        (report["messages"], "spurious_retransmissions"),
        (report["latency_ms"], "p50 p99 p999 max"),
        (report["takeover_ms"]["uplink"], "count p50 p999 max"),
        (report["takeover_ms"]["downlink"], "count p50 p999 max"),
        (report["proxy"], "cpu_s datagrams_received rss_bytes resident_flows"),
    ):
        assert set(keys.split()) <= table.keys()

    scenario_path.write_text(f"{text}misspelled_key = 1\n")
    run_command(SIGEDGE_LOAD, "run", scenario_path, "--report", report_path, expected_status=2)
