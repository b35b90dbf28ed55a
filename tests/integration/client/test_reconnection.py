"""Phones reconnect behind NAT64, and over TCP after their proxies have crashed."""

import contextlib
import time

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.processes import run_command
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
