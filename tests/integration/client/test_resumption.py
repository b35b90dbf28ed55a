"""A restarted client resumes its saved flow, with no handshake and no store write."""

import asyncio
import contextlib
import os
import re
import signal
import socket
import stat

import pytest
import sigedge

from harness.library_phone import LibraryPhone, make_phone_config, open_tcp_core
from harness.network_namespace import DatagramCapture, run_in_network_namespace
from harness.platforms import PLATFORMS, get_bridge_command
from harness.preload import build_fault_prefix
from harness.processes import SIGEDGE, ChildProcess, run_command
from harness.python_phone import make_config
from harness.releases import RELEASED_SIGEDGE, require_release
from harness.sip_message import make_request
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.takeover import count_store_writes, find_serving_proxy
from harness.waiting import wait_until

RESUMED_TYPE_BIT = 0x80


@pytest.fixture(scope="module")
def cluster(start_module_cluster, issuer):
    return start_module_cluster(core_transport="tcp", overrides=issuer.make_overrides())


@contextlib.contextmanager
def expect_no_handshake(cluster):
    def read_counts():
        handshakes = cluster.sum_metric("proxy", "sigedge_handshakes_total")
        return handshakes, count_store_writes(cluster)

    expected_counts = read_counts()
    yield
    assert read_counts() == expected_counts


def count_flows(agent):
    return agent.get_metric("sigedge_agent_handshakes_total", result="established")


def check_both_directions(phone, core, binding, size=5000):
    complete_transaction(phone, core, phone.make_request().pad_to_size(size))
    complete_transaction(core, phone, binding.make_request(core).pad_to_size(size))


def test_agent_resumes_after_a_crash_an_exit_and_from_a_backup(cluster, core, ports, tmp_path):
    state_path = tmp_path / "state"
    agent = cluster.start_agent(state_path=state_path)
    backup = state_path.read_bytes()
    with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
        binding = register_phone(phone, core)
        with expect_no_handshake(cluster):
            for signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
                agent.send_signal(signal_number)
                agent.wait_for_exit()
                agent.restart()
                check_both_directions(phone, core, binding)
            agent.kill()
            state_path.write_bytes(backup)
            agent.restart()
            check_both_directions(phone, core, binding)
    assert stat.S_IMODE(state_path.stat().st_mode) == 0o600
    assert list(tmp_path.iterdir()) == [state_path]
    wait_until(lambda: cluster.sum_metric("proxy", "sigedge_resumptions_total") >= 4, "it counts")


def test_library_resumes_with_a_message_that_it_has_before_any_reply(cluster, core):
    with LibraryPhone(cluster, instance="app") as phone:
        binding = register_phone(phone, core)
        phone.find_serving_proxy()
        state = phone.save_state()
        with pytest.raises(ValueError, match="already started"):
            phone.resume_flow(state)
    with expect_no_handshake(cluster):
        phone = LibraryPhone(cluster, instance="app")
        phone.resume_flow(state)
        request = phone.make_request()
        phone.send_message(request)
        # One call sends the first datagrams, and nothing reads their replies.
        phone.call_function("process")
        core.receive_message(like=request)
        with phone:
            check_both_directions(phone, core, binding)
    with pytest.raises(ValueError, match="another service name, instance"):
        LibraryPhone(cluster, instance="other").resume_flow(state)
    other_authority = cluster.credential_directory / "phone-ca.crt"
    with pytest.raises(ValueError, match="authority"):
        LibraryPhone(cluster, instance="app", authority=other_authority).resume_flow(state)


def test_forked_copy_of_a_resumed_client_fails(cluster):
    with LibraryPhone(cluster, instance="forked") as phone:
        phone.find_serving_proxy()
        state = phone.save_state()
    phone = LibraryPhone(cluster, instance="forked")
    phone.resume_flow(state)
    if (child_pid := os.fork()) == 0:
        os._exit(0 if phone.send_message(phone.make_request()) < 0 else 1)
    assert os.waitpid(child_pid, 0)[1] == 0
    phone.close()


def test_python_client_resumes(cluster, core):
    async def run_client(state):
        request = make_request("MESSAGE", "sip:sigedge.test", "TCP python.invalid", [])
        async with sigedge.Client(config, saved_state=state) as client:
            await client.send_message(request.data)
            await asyncio.to_thread(wait_until, lambda: client.answering_addresses, "it connects")
        core.receive_message(like=request)
        return client.handshake_count, client.save_state()

    config = make_config(cluster)
    handshake_count, state = asyncio.run(run_client(b"damaged"))
    assert handshake_count == 1
    with expect_no_handshake(cluster):
        assert asyncio.run(run_client(state))[0] == 0


@pytest.mark.parametrize("platform", PLATFORMS)
def test_portable_client_resumes(cluster, core, ports, tmp_path, platform):
    @contextlib.contextmanager
    def run_bridge(log_name):
        arguments = [*make_phone_config(cluster).values(), peer.address.port, phone.address.port]
        command = [*get_bridge_command(platform), *arguments, tmp_path / "state"]
        with ChildProcess(command, tmp_path / log_name) as bridge:
            wait_until(lambda: re.search("routes=3", bridge.read_log()), "its routes answer", 180)
            yield
        # Wine's server closes a program's sockets only after its exit.
        command = ["ss", "-Huan", "sport", f":{peer.address.port}"]
        wait_until(lambda: not run_command(*command).stdout, "its port is free")

    peer = Peer(ports.allocate_address())
    with SipSocket(ports.allocate_address(), peer) as phone:
        with run_bridge("first.log"):
            binding = register_phone(phone, core)
        with expect_no_handshake(cluster), run_bridge("second.log"):
            check_both_directions(phone, core, binding)


def test_state_of_a_token_is_only_for_its_user(cluster, core, issuer, ports, tmp_path):
    token_path = tmp_path / "user.jwt"
    token_path.write_text(issuer.make_token("sip:bob@sigedge.test", exp=1))
    config_path = cluster.write_token_agent_config(token_path)
    agent = cluster.start_agent(config_path=config_path, wait=False, state_path=tmp_path / "state")
    agent.wait_for_log("expired")
    token_path.write_text(issuer.make_token("sip:alice@sigedge.test"))
    agent.wait_until_ready()
    with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
        for name, expected_count in [("alice", 0), ("bob", 1)]:
            token_path.write_text(issuer.make_token(f"sip:{name}@sigedge.test"))
            agent.restart()
            request = complete_transaction(phone, core, phone.make_request())
            assert request.get_value("P-Asserted-Identity") == f"<sip:{name}@sigedge.test>"
            assert count_flows(agent) == expected_count

    def open_phone(**overrides):
        return LibraryPhone(cluster, lambda _: token_path.read_text(), instance="app", **overrides)

    for user in (None, "bob"):
        with open_phone(user=user) as library_phone:
            library_phone.find_serving_proxy()
            state = library_phone.save_state()
            assert bool(state) == bool(user)
    with pytest.raises(ValueError, match="or user"):
        open_phone(user="alice").resume_flow(state)


def test_agent_carries_messages_while_its_disk_stalls(cluster, core, ports, tmp_path):
    state_path = tmp_path / "state"
    agent = cluster.start_agent(state_path=state_path)
    agent.kill()
    state_path.unlink()
    agent.log_path.unlink()
    (tmp_path / "sync").touch()
    agent.command = [*build_fault_prefix(tmp_path), *agent.command]
    agent.restart(wait=False)
    agent.wait_for_log("state=connected")
    with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
        check_both_directions(phone, core, register_phone(phone, core))
    assert not state_path.exists() and not agent.is_ready()
    (tmp_path / "sync").unlink()
    agent.wait_until_ready()
    assert state_path.exists()


def test_damaged_state_leads_to_a_handshake_and_is_replaced(cluster, tmp_path):
    state_path = tmp_path / "state"
    agent = cluster.start_agent(state_path=state_path)
    state = state_path.read_bytes()
    flipped = state[:99] + bytes([state[99] ^ 1]) + state[100:]
    for damaged in (b"", state[:-1], flipped, b"x" * 9999):
        agent.kill()
        state_path.write_bytes(damaged)
        state_path.chmod(0o644)
        agent.restart()
        assert count_flows(agent) == 1
        assert stat.S_IMODE(state_path.stat().st_mode) == 0o600
    agent.restart()
    assert count_flows(agent) == 0
    assert [path.read_bytes() for path in tmp_path.glob("state.*")] == [b"x" * 9999]
    for path, expected_error in [
        (tmp_path, "not a regular file"),
        (tmp_path / "a/b", "directory"),
        (cluster.credential_directory / "phone.key", "the agent reads it"),
    ]:
        command = [SIGEDGE, "agent", "--config", cluster.agent_config_path, "--state-file", path]
        assert expected_error in run_command(*command, expected_status=1).stderr


def test_revoked_state_carries_nothing_and_leads_to_a_handshake(cluster, core, ports, tmp_path):
    identity = "sip:stolen@sigedge.test"
    agent = cluster.start_agent(identity, state_path=tmp_path / "state")
    agent.kill()
    cluster.run_admin_command("flow", "revoke", identity)
    agent.restart(wait=False)
    agent.wait_for_log("resuming the saved flow")
    with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
        wait_until(lambda: agent.read_log().count("agent started") == 2, "it listens")
        request = phone.make_request()
        phone.send_message(request)
        agent.wait_for_log("revoked")
        with pytest.raises(TimeoutError):
            core.receive_message(like=request, timeout_s=0.1)


def test_expired_state_leads_to_a_handshake(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1, flow_lifetime_s=2)
    agent = cluster.start_agent(state_path=tmp_path / "state")

    def has_ignored_expired_state():
        agent.kill()
        (tmp_path / "state").write_bytes(state)
        agent.restart()
        return "the saved flow has expired" in agent.read_log()

    state = (tmp_path / "state").read_bytes()
    wait_until(has_ignored_expired_state, "the flow has expired", interval_s=0.5)
    assert count_flows(agent) >= 1


def test_two_processes_with_one_state_both_send_and_end_with_a_flow_each(cluster, core):
    with LibraryPhone(cluster, instance="cloned") as original:
        original.find_serving_proxy()
        clone = LibraryPhone(cluster, instance="cloned")
        clone.resume_flow(original.save_state())

        def has_renewed():
            for phone in (clone, original):
                request = phone.make_request()
                message_id = phone.send_message(request)
                core.receive_message(like=request)
                wait_until(lambda: message_id in phone.send_results, "the send has completed")
            return original.get_status().handshake_count + clone.get_status().handshake_count > 1

        with clone:
            wait_until(has_renewed, "one of them has its own flow")


@run_in_network_namespace
def test_captures_are_not_accepted_across_client_epochs_evictions_and_restarts(
    start_cluster, ports, tmp_path
):
    def read_counts():
        for proxy in cluster.proxies:
            proxy.wait_for_worker_metrics()
        return (
            cluster.sum_metric("proxy", "sigedge_relayed_frames_total", direction="uplink"),
            cluster.sum_metric("proxy", "sigedge_datagrams_dropped_total"),
        )

    def record_uplinks():
        addresses = [proxy.address for proxy in cluster.proxies]
        uplinks.update(
            (item.destination, item.payload)
            for item in capture.read_datagrams() if item.destination in addresses
        )

    def replay_uplinks():
        record_uplinks()
        relayed_count, dropped_count = read_counts()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for destination, payload in uplinks:
                sender.sendto(payload, destination)
        wait_until(lambda: read_counts()[1] >= dropped_count + len(uplinks), "all are dropped")
        assert read_counts()[0] == relayed_count

    def start_process():
        state_path.write_bytes(backup)
        agent.restart()

    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=600)
    state_path, uplinks = tmp_path / "state", set()
    with DatagramCapture() as capture, open_tcp_core(cluster) as core:
        agent = cluster.start_agent(state_path=state_path)
        backup = state_path.read_bytes()
        with SipSocket(ports.allocate_address(), Peer(agent.address)) as phone:
            binding = register_phone(phone, core)
            for _ in range(3):
                record_uplinks()
                agent.kill()
                start_process()
                check_both_directions(phone, core, binding, 600)
                replay_uplinks()
                check_both_directions(phone, core, binding, 600)

            agent.send_signal(signal.SIGTERM)
            wait_until(lambda: cluster.sum_metric("proxy", "sigedge_flows") == 0, "it is evicted")
            replay_uplinks()
            for proxy in cluster.proxies:
                proxy.restart()
            replay_uplinks()
            start_process()
            check_both_directions(phone, core, binding, 600)
            assert count_flows(agent) == 0

    client_epochs = {data[29:33] + data[37:41] for _, data in uplinks if data[0] & RESUMED_TYPE_BIT}
    assert len(client_epochs) == 3
    assert len({data[1:37] for _, data in uplinks}) == len(uplinks)


def test_restarted_proxies_reach_an_idle_resumed_agent(start_cluster, ports, tmp_path):
    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=600)
    agent = cluster.start_agent(state_path=tmp_path / "state")
    agent.restart()
    phone = SipSocket(ports.allocate_address(), Peer(agent.address))
    with open_tcp_core(cluster) as core, phone:
        binding = register_phone(phone, core)
        find_serving_proxy(cluster, agent)
        for proxy in cluster.proxies:
            proxy.wait_for_worker_metrics()
            proxy.restart()
        complete_transaction(core, phone, binding.make_request(core))
    assert count_flows(agent) == 0


@pytest.mark.slow
@require_release()
def test_state_works_at_each_step_of_an_upgrade(start_cluster, ports, tmp_path):
    cluster = start_cluster(
        executable=RELEASED_SIGEDGE, core_transport="tcp", keepalive_interval_s=2
    )
    cluster.executable = SIGEDGE
    state_path = tmp_path / "state"
    agent = cluster.start_agent(state_path=state_path)
    assert not state_path.exists()
    phone = SipSocket(ports.allocate_address(), Peer(agent.address))
    with open_tcp_core(cluster) as core, phone:
        binding = register_phone(phone, core)
        for node in cluster.gateways + cluster.proxies:
            node.command[node.command.index(str(RELEASED_SIGEDGE))] = str(SIGEDGE)
            node.restart()
            core.close_connections()
            if node not in cluster.proxies[1:]:
                continue
            wait_until(state_path.exists, "a proxy of this release has sent a plan")
            agent.restart()
            check_both_directions(phone, core, binding)
            # A resumed flow is replaced while a proxy cannot serve it.
            wait_until(lambda: agent.get_metric("sigedge_agent_answering_routes") == 3, "all work")
            assert count_flows(agent) == 1 or node is cluster.proxies[-1]
        wait_until(state_path.exists, "it has saved its flow")
        with expect_no_handshake(cluster):
            agent.restart()
            check_both_directions(phone, core, binding)
