"""Idle phones stay reachable through outages, NAT expiry, small MTUs and changes of address."""

import contextlib
import time
from pathlib import Path

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.python_phone import PythonPhone
from harness.sip_socket import complete_transaction, register_phone
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

PORTS = (7400, 7401, 7402)
PORT_RANGE = "7400-7402"
TO_PROXIES, FROM_PROXIES = f"th dport {PORT_RANGE}", f"th sport {PORT_RANGE}"
MAX_TAKEOVER_S = 5


def make_overrides(*advertised_hosts):
    """Return the keys with which each proxy listens on all addresses, at one of PORTS."""
    overrides = {"agent.proxies": [f"{advertised_hosts[0]}:{port}" for port in PORTS]}
    for index, port in enumerate(PORTS):
        overrides[f"proxy:{index}.listen_address"] = f"[::]:{port}"
        overrides[f"proxy:{index}.advertised_addresses"] = [
            f"{host}:{port}" for host in advertised_hosts
        ]
    return overrides


@contextlib.contextmanager
def check_duration(description):
    start_time = time.monotonic()
    yield
    elapsed_s = time.monotonic() - start_time
    print(f"{description}: {elapsed_s * 1000:.0f} ms")
    assert elapsed_s < MAX_TAKEOVER_S


class BothClients(contextlib.ExitStack):
    """A library phone and a Python phone, registered with one core."""

    def __init__(self, cluster, library_host, python_host):
        super().__init__()
        addresses = [(python_host, port) for port in PORTS]
        with contextlib.ExitStack() as cleanup:
            self.python = PythonPhone(cluster, cleanup, proxy_addresses=addresses)
            self.library = LibraryPhone(cluster, proxies=f"{library_host}:{PORTS[0]}")
            self.binding = register_phone(cleanup.enter_context(self.library), self.python.core)
            self.wait_for_standby()
            self.push(cleanup.pop_all())

    def wait_for_standby(self):
        self.python.wait_for_standby()
        wait_until(lambda: self.library.get_status().answering_route_count >= 2, "2 routes answer")

    def check_downlink(self):
        core = self.python.core
        complete_transaction(core, self.library, self.binding.make_request(core))
        self.python.check_downlink()
        assert self.library.get_status().handshake_count == self.python.client.handshake_count == 1

    def check_downlink_without_each_proxy(self, *other_matches):
        for port in PORTS:
            drop_packets(f"th sport {port}", *other_matches)
            with check_duration(f"downlink without port {port}"):
                self.check_downlink()


@run_in_network_namespace
def test_agents_keep_their_flows_after_an_outage_beyond_the_silence_timeout(start_cluster):
    overrides = make_overrides("127.0.0.1") | {"agent.silence_timeout_s": 1}
    cluster = start_cluster(keepalive_interval_s=1, overrides=overrides)
    agents = [cluster.start_agent() for _ in range(8)]
    drop_packets(TO_PROXIES)
    time.sleep(6)
    drop_packets()
    for agent in agents:
        with RegisteredPhone(cluster, agent) as phone:
            phone.exchange_messages()
    time.sleep(3)  # A handshake that had started would complete.
    assert cluster.sum_metric("proxy", "sigedge_handshakes_total", result="established") == 8


@pytest.mark.slow
@run_in_network_namespace
def test_phones_keep_their_flows_after_a_long_outage_under_defaults(start_cluster):
    cluster = start_cluster(core_transport="tcp", overrides=make_overrides("127.0.0.1"))
    with BothClients(cluster, "127.0.0.1", "127.0.0.1") as clients:
        phones = [LibraryPhone(cluster, proxies="127.0.0.1:7401") for _ in range(46)]

        def are_all_connected():
            return all(phone.get_status().state == "connected" for phone in phones)

        for phone in phones:
            clients.enter_context(phone)
        wait_until(are_all_connected, "all phones are connected", 90)
        drop_packets(TO_PROXIES, FROM_PROXIES)
        time.sleep(130)
        drop_packets()
        wait_until(are_all_connected, "all phones are connected again")
        time.sleep(10)
        clients.wait_for_standby()
        clients.check_downlink()
        assert cluster.sum_metric("proxy", "sigedge_handshakes_total", result="established") == 48


@run_in_network_namespace
def test_phones_adapt_to_a_nat_that_expires_before_their_keepalive(start_cluster):
    def count_validations():
        return cluster.sum_metric("proxy", "sigedge_path_validations_total")

    configure_network("nft add table ip nat")
    configure_network("nft add chain ip nat out { type nat hook postrouting priority 0 ; }")
    configure_network(f"nft add rule ip nat out udp dport {PORT_RANGE} snat to 127.7.0.1 random")
    for name in ("udp_timeout", "udp_timeout_stream"):
        Path(f"/proc/sys/net/netfilter/nf_conntrack_{name}").write_text("3")
    overrides = make_overrides("127.0.0.1")
    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=3.9, overrides=overrides)
    with BothClients(cluster, "127.0.0.1", "127.0.0.1") as clients:
        # Two phones validate three routes at the start, and up to three after each expiry. They
        # adapt at the second, and try a longer interval 16 rounds later.
        wait_until(lambda: count_validations() >= 12, "each phone has had an expiry")
        time.sleep(16)  # Without adaptation, each phone has four more.
        assert count_validations() <= 24
        clients.check_downlink()


@run_in_network_namespace
def test_phones_that_lose_ipv6_move_both_routes_to_ipv4(start_cluster):
    cluster = start_cluster(core_transport="tcp", overrides=make_overrides("[::1]", "127.0.0.1"))
    with BothClients(cluster, "[::1]", "::1") as clients:
        ipv6_match = "meta nfproto ipv6"
        drop_packets(ipv6_match)
        clients.library.call_function("notify_network_change")
        clients.python.notify_network_change()

        def has_moved():
            hosts = [host for host, _ in clients.python.client.answering_addresses]
            return {*hosts, clients.library.get_status().proxy[:-5]} == {"127.0.0.1"} and hosts

        with check_duration("two routes on IPv4"):
            wait_until(has_moved, "both phones use IPv4", MAX_TAKEOVER_S)
            clients.wait_for_standby()
        clients.check_downlink_without_each_proxy(ipv6_match)


@run_in_network_namespace
def test_phones_behind_nat64_have_a_standby(start_cluster, tmp_path):
    # The advertised address has no route. Its translation is a local address.
    translated_host = "2001:db8:64::c000:201"
    configure_network(f"ip address add {translated_host}/128 dev lo nodad")
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n2001:db8:64::c000:aa ipv4only.arpa\n")
    configure_network(f"mount --bind {hosts_path} /etc/hosts")
    cluster = start_cluster(core_transport="tcp", overrides=make_overrides("192.0.2.1"))
    # The library must look the prefix up, and the Python client infers it.
    with BothClients(cluster, "[::1]", translated_host) as clients:
        clients.check_downlink_without_each_proxy()


@run_in_network_namespace
def test_calls_arrive_over_a_path_that_drops_large_packets(start_cluster):
    def open_phone():
        return LibraryPhone(cluster, proxies="127.0.0.1:7400")

    # Otherwise the filter sees TCP segments before they are split.
    configure_network("ip link set lo mtu 1500 gso_max_segs 1")
    cluster = start_cluster(core_transport="tcp", overrides=make_overrides("127.0.0.1"))
    with open_tcp_core(cluster) as core:
        with open_phone() as phone:
            binding = register_phone(phone, core)
            time.sleep(0.5)  # The first MTU probe succeeds.
            drop_packets(*(f"{match} meta length > 700" for match in (TO_PROXIES, FROM_PROXIES)))
            with check_duration("one fragment after the MTU has shrunk"):
                complete_transaction(core, phone, binding.make_request(core).pad_to_size(700))
            assert phone.get_status().transport == "tcp"
        with open_phone() as phone:
            wait_until(lambda: phone.get_status().transport == "tcp", "a new phone has chosen TCP")
            binding = register_phone(phone, core)
            with check_duration("three fragments on a small MTU"):
                complete_transaction(core, phone, binding.make_request(core).pad_to_size(3000))


@run_in_network_namespace
def test_idle_agent_notices_a_new_local_address(start_cluster):
    def set_agent_address(host):
        configure_network(f"ip address add {host}/32 dev lo")
        configure_network(f"ip route replace local 127.9.0.0/16 dev lo src {host}")
        drop_packets(f"{FROM_PROXIES} ip daddr != {host}")

    set_agent_address("127.8.0.1")
    cluster = start_cluster(overrides=make_overrides("127.9.0.1"))
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        time.sleep(0.5)  # The agent's last acknowledgement would reveal the new address.
        set_agent_address("127.8.0.2")
        with check_duration("downlink after the change"):
            complete_transaction(phone.core, phone.socket, phone.binding.make_request(phone.core))
