"""Phones connect after a start without a network, behind NAT64, and after proxies have crashed."""

import asyncio
import contextlib
import dataclasses
import re
import time

import pytest
import sigedge

from harness.library_phone import EventType, LibraryPhone, open_tcp_core
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.processes import run_command
from harness.python_phone import make_config
from harness.sip_socket import complete_transaction, register_phone
from harness.waiting import wait_until

HOST, TRANSLATED_HOST, PORT = "192.0.2.1", "2001:db8:64::c000:201", 7400
OVERRIDES = {
    **{f"proxy:{index}.listen_address": f"[::]:{PORT + index}" for index in range(3)},
    **{f"proxy:{index}.advertised_addresses": [f"{HOST}:{PORT + index}"] for index in range(3)},
}
LOCAL_HOSTS = "127.0.0.1 localhost\n"
DNS64_HOSTS = LOCAL_HOSTS + "2001:db8:64::c000:aa ipv4only.arpa\n"
# No periodic keepalive is likely to fall within a test.
KEEPALIVE_INTERVAL_S = 600
# For a phone that has lost every connection, which P8 lets retry only with its keepalives.
SHORT_INTERVAL_S = 5
HOST, PORT = "192.0.2.1", 7400
ADD_ADDRESS = f"ip address add {HOST}/32 dev lo"
OFFLINE_START_OVERRIDES = {
    "proxy:0.listen_address": f"[::]:{PORT}",
    "proxy:0.advertised_addresses": [f"{HOST}:{PORT}"],
}
# After this many failures, the client backs off for over MIN_BACKOFF_S.
FAILURE_COUNT = 7
MIN_BACKOFF_S = 12
PHONE_COUNT = 6  # Each starts its search at a random address.


def mount_hosts_file(directory, content):
    path = directory / "hosts"
    path.write_text(content)
    configure_network(f"mount --bind {path} /etc/hosts")
    return path


def wait_for_state(phone, state, timeout_s=30):
    wait_until(lambda: phone.get_status().state == state, f"state is {state}", timeout_s)


@run_in_network_namespace
def test_phone_with_ipv4_proxies_handshakes_behind_nat64(start_cluster, tmp_path):
    mount_hosts_file(tmp_path, DNS64_HOSTS)
    configure_network(f"ip address add {TRANSLATED_HOST}/128 dev lo nodad")
    cluster = start_cluster(core_transport="tcp", overrides=OVERRIDES)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster, proxies=f"{HOST}:{PORT}") as phone:
        wait_for_state(phone, "connected")
        complete_transaction(core, phone, register_phone(phone, core).make_request(core))


@pytest.mark.slow
@run_in_network_namespace
def test_phone_moves_to_nat64_within_5_s_after_a_short_gap(start_cluster, tmp_path):
    hosts_path = mount_hosts_file(tmp_path, LOCAL_HOSTS)
    configure_network(f"ip address add {HOST}/32 dev lo")
    cluster = start_cluster(keepalive_interval_s=KEEPALIVE_INTERVAL_S, overrides=OVERRIDES)
    with LibraryPhone(cluster, proxies=f"{HOST}:{PORT}") as phone:
        wait_for_state(phone, "connected")
        configure_network(f"ip address delete {HOST}/32 dev lo")
        time.sleep(0.3)
        hosts_path.write_text(DNS64_HOSTS)
        configure_network(f"ip address add {TRANSLATED_HOST}/128 dev lo nodad")

        def uses_nat64():
            status = phone.get_status()
            return status.state == "connected" and TRANSLATED_HOST in status.proxy

        wait_until(uses_nat64, "the flow uses NAT64", 5)
        assert phone.get_status().handshake_count == 1


class LateReconnectionError(Exception):
    """Unlike a failure of the set-up, this is the expected failure."""


@pytest.mark.parametrize("restarts", [True, False])
@run_in_network_namespace
def test_idle_tcp_phone_is_reachable_after_both_proxies_crash(start_cluster, restarts):
    cluster = start_cluster(
        proxies=2 if restarts else 3,
        core_transport="tcp",
        keepalive_interval_s=SHORT_INTERVAL_S if restarts else KEEPALIVE_INTERVAL_S,
    )
    drop_packets(*(f"udp dport {proxy.address.port}" for proxy in cluster.proxies))
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        phone.find_serving_proxy()
        binding = register_phone(phone, core)
        time.sleep(11)  # The budget's surplus of a new flow expires.
        used_proxies = [
            proxy for proxy in cluster.proxies if proxy.get_metric("sigedge_path_validations_total")
        ][:2]
        for proxy in used_proxies:
            proxy.pause()
        for proxy in used_proxies:
            proxy.kill()
        time.sleep(6)  # The search has spent the budget.
        if restarts:
            used_proxies[0].restart()
        wait_for_state(phone, "connected", SHORT_INTERVAL_S + 5)
        complete_transaction(core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == 1


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=LateReconnectionError, reason="P8 counts each attempt")
def test_idle_tcp_phones_reconnect_within_5_s_of_a_late_restart(start_cluster):
    cluster = start_cluster(proxies=1)
    with contextlib.ExitStack() as cleanup:
        port = cluster.proxies[0].address.port
        rule = f"type filter hook input priority 0; udp dport {port} drop"
        run_command("nft", f"table inet late {{ chain input {{ {rule}; }}; }}")
        cleanup.callback(run_command, "nft", "delete table inet late")
        phones = [cleanup.enter_context(LibraryPhone(cluster)) for _ in range(10)]
        for phone in phones:
            wait_for_state(phone, "connected")
        cluster.proxies[0].kill()
        time.sleep(25)
        cluster.proxies[0].restart()
        time.sleep(5)
        states = [phone.get_status().state for phone in phones]
        wait_until(
            lambda: all(phone.get_status().state == "connected" for phone in phones),
            "every phone has reconnected with its next keepalive", timeout_s=30,
        )
        if set(states) != {"connected"}:
            raise LateReconnectionError(states)


@run_in_network_namespace
def test_library_notices_its_first_local_address(start_cluster):
    cluster = start_cluster(proxies=1, overrides=OFFLINE_START_OVERRIDES)
    with LibraryPhone(cluster, proxies=f"{HOST}:{PORT}") as phone:
        for _ in range(FAILURE_COUNT):
            phone.receive_error()
        configure_network(ADD_ADDRESS)
        wait_until(lambda: phone.get_status().handshake_count, "a handshake", MIN_BACKOFF_S)


@run_in_network_namespace
def test_network_change_ends_the_backoff_of_the_python_client(start_cluster, caplog):
    cluster = start_cluster(proxies=1, overrides=OFFLINE_START_OVERRIDES)
    config = dataclasses.replace(make_config(cluster), proxy_addresses=[(HOST, PORT)])

    async def connect_client():
        client = sigedge.Client(config, connect_timeout_s=120)
        task = asyncio.create_task(client.__aenter__())
        while caplog.text.count("handshake with") < FAILURE_COUNT and not task.done():
            await asyncio.sleep(0.05)
        configure_network(ADD_ADDRESS)
        client.notify_network_change()
        await asyncio.wait_for(task, MIN_BACKOFF_S)
        assert client.handshake_count == 1
        await client.__aexit__()

    asyncio.run(connect_client())


@run_in_network_namespace
def test_agent_waits_until_its_proxy_name_resolves(start_cluster, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n")
    configure_network(f"mount --bind {hosts_path} /etc/hosts")
    cluster = start_cluster(proxies=1)
    config_path = cluster.directory / "named-agent.toml"
    proxies = f'proxies = ["edge.test:{cluster.proxies[0].address.port}"]'
    config_path.write_text(re.sub("proxies = .*", proxies, cluster.agent_config_path.read_text()))
    agent = cluster.start_agent(config_path=config_path, wait=False)
    wait_until(lambda: "edge.test" in agent.read_log(), "the agent has reported the name")
    assert not agent.is_ready()
    hosts_path.write_text("127.0.0.1 localhost edge.test\n")
    agent.wait_until_ready()


class LateDiscoveryError(Exception):
    """Unlike a failure of the set-up, this is the expected failure."""


KNOWN_MISS = pytest.mark.xfail(
    strict=True, raises=LateDiscoveryError, reason="P8 allows about ten attempts for a message"
)


@pytest.mark.slow
@pytest.mark.parametrize("dead_address_count", [0, pytest.param(20, marks=KNOWN_MISS)])
def test_message_reaches_an_unlisted_proxy(start_cluster, ports, dead_address_count):
    """Phones whose listed proxies have all crashed find the one configured proxy that still
    runs.
    """
    cluster = start_cluster(core_transport="tcp", proxies=4, keepalive_interval_s=600)
    *listed_proxies, unlisted_proxy = cluster.proxies
    addresses = [proxy.address for proxy in cluster.proxies]
    addresses += [ports.allocate_address() for _ in range(dead_address_count)]
    unlisted_proxy.kill()
    with open_tcp_core(cluster), contextlib.ExitStack() as cleanup:
        proxies = ",".join(map(str, addresses))
        phones = [
            cleanup.enter_context(LibraryPhone(cluster, proxies=proxies))
            for _ in range(PHONE_COUNT)
        ]
        for phone in phones:
            phone.find_serving_proxy()
        for proxy in listed_proxies:
            proxy.kill()
        unlisted_proxy.restart()
        for phone in phones:
            phone.send_message(phone.make_request())
        wait_until(lambda: all(phone.send_results for phone in phones), "every send has ended")
        if any(EventType.SEND_FAILED in phone.send_results.values() for phone in phones):
            raise LateDiscoveryError
