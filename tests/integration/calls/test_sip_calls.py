"""Calls between unmodified SIP clients, through agents, a cluster and Kamailio."""

import contextlib
import time
from types import SimpleNamespace

import pytest

from harness.call_setup import run_core, run_debian_core, run_subscriber
from harness.sip_socket import Peer, SipSocket
from harness.sipp import Sipp
from harness.takeover import count_handshakes, count_store_writes, find_serving_proxy
from harness.waiting import wait_until

MAX_TAKEOVER_DELAY_S = 5
PAUSE_DURATION_S = 10


@pytest.fixture
def start_network(start_cluster, ports):
    """Start a cluster, Kamailio and two phones. Finally check that no SIP bypassed an agent."""
    with contextlib.ExitStack() as resources:

        def start_processes(callee_transport="udp", start_core=run_core, **cluster_flags):
            cluster = start_cluster(**cluster_flags)
            network = SimpleNamespace(
                cluster=cluster,
                core=resources.enter_context(start_core(cluster)),
                alice=resources.enter_context(run_subscriber(cluster, ports, "alice")),
                bob=resources.enter_context(
                    run_subscriber(cluster, ports, "bob", callee_transport)
                ),
            )
            resources.callback(assert_no_message_bypassed_an_agent, network)
            return network

        yield start_processes


def assert_no_message_bypassed_an_agent(network):
    assert network.alice.find_bypassing_messages() == []
    assert network.bob.find_bypassing_messages() == []


@pytest.mark.parametrize("core_transport", ["udp", "tcp"])
def test_call_completes_with_debians_kamailio_configuration(start_network, core_transport):
    network = start_network(start_core=run_debian_core, core_transport=core_transport)
    network.alice.start_call(network.bob)
    network.bob.answer_call(network.alice)
    network.bob.end_call(network.alice)
    via_ports = {request.via_port for request in network.core.get_requests()}
    assert via_ports == {network.cluster.gateways[0].address.port}


@pytest.mark.parametrize(
    "fault, phase, callee_transport, core_transport",
    [
        ("kill", "idle", "udp", "udp"),
        ("kill", "ringing", "tcp", "tcp"),
        ("kill", "answered", "tcp", "udp"),
        ("pause", "idle", "tcp", "tcp"),
        ("pause", "ringing", "udp", "udp"),
        ("pause", "answered", "udp", "tcp"),
    ],
)
def test_call_completes_across_proxy_fault(
    start_network, fault, phase, callee_transport, core_transport
):
    network = start_network(callee_transport, core_transport=core_transport)
    cluster, alice, bob = network.cluster, network.alice, network.bob
    proxy = find_serving_proxy(cluster, bob.agent)
    wait_until(
        lambda: proxy.get_metric("sigedge_relayed_frames_total") > 0, "the proxy has relayed SIP"
    )
    handshake_count = count_handshakes(cluster)
    register_count = network.core.count_requests("REGISTER")
    write_count = count_store_writes(cluster)
    steps_by_phase = {
        "idle": lambda: alice.start_call(bob),
        "ringing": lambda: bob.answer_call(alice),
        "answered": lambda: alice.end_call(bob),
    }

    for current_phase, run_step in steps_by_phase.items():
        if current_phase == phase:
            getattr(proxy, fault)()
            fault_time = time.monotonic()
        start_time = time.monotonic()
        run_step()
        assert time.monotonic() - start_time < MAX_TAKEOVER_DELAY_S
    if fault == "pause":
        time.sleep(max(0, fault_time + PAUSE_DURATION_S - time.monotonic()))
        proxy.resume()
        proxy.wait_until_ready()
    bob.start_call(alice)
    alice.answer_call(bob)
    bob.end_call(alice)

    assert count_handshakes(cluster) == handshake_count
    assert network.core.count_requests("REGISTER") == register_count
    assert count_store_writes(cluster) == write_count


def test_registration_and_call_survive_flow_renewal(start_network):
    network = start_network(flow_lifetime_s=10, keepalive_interval_s=1)
    alice, bob = network.alice, network.bob

    def count_phone_registers():
        trace = alice.phone.get_sip_trace() + bob.phone.get_sip_trace()
        return sum(line.startswith("REGISTER") for _, line in trace)

    def count_flows(agent):
        return agent.get_metric("sigedge_agent_handshakes_total", result="established")

    register_count = count_phone_registers()
    assert register_count > 0
    alice.start_call(bob)
    bob.answer_call(alice)
    flow_counts = {agent: count_flows(agent) for agent in (alice.agent, bob.agent)}
    wait_until(
        lambda: all(count_flows(agent) >= count + 2 for agent, count in flow_counts.items()),
        "both agents have renewed twice, so the call's first flows have expired",
    )
    bob.end_call(alice)
    alice.start_call(bob)
    alice.end_call(bob)
    assert network.core.count_requests("CANCEL") > 0
    assert count_phone_registers() == register_count


@pytest.mark.parametrize("transport", ["udp", "tcp"])
def test_registration_and_call_survive_agent_and_gateway_restarts(start_network, transport):
    network = start_network(core_transport=transport, gateway_workers=2)
    alice, bob = network.alice, network.bob
    # Every REGISTER with a Contact, and any other change of a binding, extends the log.
    log_end = network.core.run_rpc("pv.shvGet", "log_end")
    assert "value: 0" not in log_end and "value: " in log_end
    register_count = network.core.count_requests("REGISTER")

    def restart_agent(agent):
        nonlocal register_count
        agent.restart()
        register_count += 1
        wait_until(
            lambda: network.core.count_requests("REGISTER") >= register_count,
            "the agent has reported its certificate",
        )

    restart_agent(bob.agent)
    alice.start_call(bob)
    for agent in (alice.agent, bob.agent):
        restart_agent(agent)
    time.sleep(1)  # An agent would repeat a report whose response the gateway still held.
    network.cluster.gateways[0].restart()
    bob.answer_call(alice)
    bob.end_call(alice)
    assert network.core.run_rpc("pv.shvGet", "log_end") == log_end
    assert network.core.count_requests("REGISTER") == register_count


def test_message_that_kamailio_cannot_parse_leaves_the_shared_connection_open(start_cluster, ports):
    cluster = start_cluster(overrides={"gateway.core.connections": 1})
    agent = Peer(cluster.start_agent().address)
    with run_debian_core(cluster) as core, SipSocket(ports.allocate_address(), agent) as phone:
        for old_text, new_text in (
            ("MESSAGE", "INFO"),
            ("MESSAGE", "MSRP"),
            ("Content-Length:", "Content-Length:\r\n"),
            ("To: <", 'To: "<'),
            ("Via:", "X.!~: valid\r\nVia:"),
        ):
            phone.send_message(phone.make_request().replace_text(old_text, new_text))
            request = phone.make_request()
            phone.send_message(request)
            assert phone.receive_message(like=request).status_code == 404
        assert len({request.source_port for request in core.get_requests()}) == 1


def test_sipp_completes_1000_calls_across_proxy_crash(cluster, ports, tmp_path):
    caller_agent = cluster.start_agent("sip:caller@sigedge.test")
    callee_agent = cluster.start_agent("sip:callee@sigedge.test")
    callee_address = ports.allocate_address()
    with run_core(cluster) as core:
        register_flags = [core.address, "-rsa", callee_agent.address, "-m", 1]
        with Sipp(tmp_path, "register", callee_address, *register_flags) as registration:
            assert registration.wait_for_call_counts() == {"successful": 1, "failed": 0}
        handshake_count = count_handshakes(cluster)
        proxy = find_serving_proxy(cluster, callee_agent)
        call_flags = [core.address, "-rsa", caller_agent.address, "-m", 1000, "-r", 100]
        with (
            Sipp(tmp_path, "callee", callee_address, "-m", 1000) as callee,
            Sipp(tmp_path, "caller", ports.allocate_address(), *call_flags) as caller,
        ):
            wait_until(
                lambda: proxy.get_metric("sigedge_relayed_frames_total") > 2000,
                "the proxy has relayed many calls",
            )
            proxy.kill()
            assert core.count_requests("INVITE") < 1000
            assert caller.wait_for_call_counts() == {"successful": 1000, "failed": 0}
            assert callee.wait_for_call_counts() == {"successful": 1000, "failed": 0}
    assert count_handshakes(cluster) == handshake_count
