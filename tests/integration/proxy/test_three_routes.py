"""An idle phone survives the loss of any two of its three routes, on every kind of network."""

import contextlib
import itertools
import re
import time

import pytest

from harness.client_phones import PhoneFactory
from harness.library_phone import EventType, LibraryPhone, open_tcp_core
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.python_phone import PythonPhone
from harness.sip_socket import complete_transaction, register_phone
from harness.waiting import wait_until

MAX_TAKEOVER_S = 5
PORTS = (7400, 7401, 7402)
TO_PROXIES, FROM_PROXIES = "dport 7400-7402", "sport 7400-7402"


def start_fixed_cluster(start_cluster, advertised_host="127.0.0.1", **options):
    overrides = {}
    for index, port in enumerate(PORTS):
        overrides[f"proxy:{index}.listen_address"] = f"[::]:{port}"
        overrides[f"proxy:{index}.advertised_addresses"] = [f"{advertised_host}:{port}"]
    return start_cluster(core_transport="tcp", overrides=overrides, **options)


def wait_for_three_routes(phone, timeout_s=30):
    wait_until(lambda: phone.get_status().answering_route_count == 3, "3 routes answer", timeout_s)


def check_transaction(client, server, request):
    start_time = time.monotonic()
    complete_transaction(client, server, request)
    assert time.monotonic() - start_time < MAX_TAKEOVER_S


@contextlib.contextmanager
def open_phone(cluster, host="127.0.0.1"):
    with open_tcp_core(cluster) as core, LibraryPhone(cluster, proxies=f"{host}:7400") as phone:
        binding = register_phone(phone, core)
        wait_for_three_routes(phone)
        yield phone, core, binding
        assert phone.get_status().handshake_count == 1


def check_downlink_through_each_proxy(phone, core, binding, *other_matches):
    """The phone's responses are not lost, so it has no reason to open a route meanwhile."""
    for ports in itertools.combinations(PORTS, 2):
        drop_packets(*other_matches, *(f"th sport {port}" for port in ports))
        check_transaction(core, phone, binding.make_request(core))


@pytest.mark.parametrize("direction", ["uplink", "downlink"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_idle_phones_survive_two_proxies_together(start_cluster, ports, tmp_path, fault, direction):
    # No periodic keepalive can help a phone during the test.
    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=3600)
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phones = [factory.open_phone(kind, core) for kind in ("python", "agent", "library")]
        wait_until(lambda: cluster.sum_metric("proxy", "sigedge_flows") == 9, "9 routes are open")
        addresses = wait_until(
            lambda: len(found := phones[0][0].client.answering_addresses) == 3 and found,
            "3 routes answer",
        )
        # These two carry the first phone's messages.
        for proxy in cluster.proxies:
            if proxy.address in addresses[:2]:
                getattr(proxy, fault)()
        for phone, binding in phones:
            if direction == "uplink":
                check_transaction(phone, core, phone.make_request())
            check_transaction(core, phone, binding.make_request(core))
        assert phones[0][0].client.handshake_count == phones[2][0].get_status().handshake_count == 1


def test_phone_finds_proxies_that_return_on_each_others_addresses(start_cluster):
    cluster = start_cluster(core_transport="tcp")
    proxies = cluster.proxies
    with contextlib.ExitStack() as cleanup:
        phone = PythonPhone(cluster, cleanup)
        for proxy in proxies:
            proxy.kill()
        for proxy, successor in zip(proxies, proxies[1:] + proxies[:1]):
            text = proxy.config_path.read_text()
            proxy.config_path.write_text(
                re.sub(rf"{proxy.address}\b", str(successor.address), text)
            )
            proxy.restart(wait=False)
        for proxy in proxies:
            proxy.wait_until_ready()
        check_transaction(phone, phone.core, phone.make_request())
        phone.check_downlink()
        phone.wait_for_standby()
        assert phone.client.handshake_count == 1


@pytest.mark.parametrize("blocked_match", ["udp", "udp length > 700 udp"], ids=["udp", "mtu"])
@run_in_network_namespace
def test_each_route_works_over_tcp(start_cluster, blocked_match):
    cluster = start_fixed_cluster(start_cluster, keepalive_interval_s=2)
    matches = [f"{blocked_match} {ports}" for ports in (TO_PROXIES, FROM_PROXIES)]
    drop_packets(*matches)
    with open_phone(cluster) as (phone, core, binding):
        wait_until(lambda: phone.get_status().transport == "tcp", "the phone uses TCP")
        time.sleep(2 * 2)  # Two rounds move the third route too.
        wait_for_three_routes(phone)
        for proxy in cluster.proxies[:2]:
            proxy.pause()
        check_transaction(core, phone, binding.make_request(core).pad_to_size(3000))
        check_transaction(phone, core, phone.make_request().pad_to_size(3000))


@run_in_network_namespace
def test_each_route_works_behind_nat64(start_cluster, tmp_path):
    # The advertised address has no route. Its translation is a local address.
    configure_network("ip address add 2001:db8:64::c000:201/128 dev lo nodad")
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n2001:db8:64::c000:aa ipv4only.arpa\n")
    configure_network(f"mount --bind {hosts_path} /etc/hosts")
    with open_phone(start_fixed_cluster(start_cluster, "192.0.2.1"), "[::1]") as peers:
        check_downlink_through_each_proxy(*peers)


@pytest.mark.parametrize("is_notified", [False, True], ids=["rebinding", "new-network"])
@run_in_network_namespace
def test_each_route_follows_a_new_address(start_cluster, is_notified):
    def count_validations():
        return cluster.sum_metric("proxy", "sigedge_path_validations_total")

    cluster = start_fixed_cluster(start_cluster, keepalive_interval_s=3)
    with open_phone(cluster) as (phone, core, binding):
        wait_until(lambda: count_validations() == 3, "each proxy has validated the address")
        drop_packets(f"udp {FROM_PROXIES} ip daddr 127.0.0.1")
        configure_network("nft add table ip nat")
        configure_network("nft add chain ip nat out { type filter hook output priority 0 ; }")
        configure_network(f"nft add rule ip nat out udp {TO_PROXIES} ip saddr set 127.7.0.1")
        if is_notified:
            phone.call_function("notify_network_change")
        # Validations alone can reach 6 while the phone has two routes.
        wait_until(
            lambda: count_validations() >= 6 and phone.get_status().answering_route_count == 3,
            "3 routes have moved", 5 * 3,
        )
        for proxy in cluster.proxies[:2]:
            proxy.pause()
        check_transaction(core, phone, binding.make_request(core))


@run_in_network_namespace
def test_radio_gaps_do_not_move_a_busy_phone_to_tcp(start_cluster):
    cluster = start_fixed_cluster(start_cluster)
    with open_phone(cluster) as (phone, core, _):
        for gap_s in (1.2, 2, 2.8):
            drop_packets(f"th {TO_PROXIES}", f"th {FROM_PROXIES}")
            phone.send_message(request := phone.make_request("ACK"))
            time.sleep(gap_s)
            drop_packets()
            core.receive_message(like=request)
            wait_until(lambda: phone.get_status().state == "connected", "a route answers")
            assert phone.get_status().transport == "udp"


@run_in_network_namespace
def test_busy_phone_moves_to_tcp_when_the_mtu_shrinks(start_cluster):
    cluster = start_fixed_cluster(start_cluster)
    with open_phone(cluster) as (phone, core, _):
        drop_packets(*(f"udp length > 700 udp {ports}" for ports in (TO_PROXIES, FROM_PROXIES)))
        deadline = time.monotonic() + MAX_TAKEOVER_S
        # Every route has a fragment that times out, although keepalives would pass.
        while phone.get_status().transport == "udp":
            assert time.monotonic() < deadline
            phone.send_message(phone.make_request("ACK").pad_to_size(1000))
            time.sleep(0.1)
        wait_until(lambda: phone.send_results, "a send has ended")
        assert EventType.SEND_FAILED not in phone.send_results.values()


@run_in_network_namespace
def test_round_that_falls_in_an_outage_moves_no_route(start_cluster):
    cluster = start_cluster(core_transport="tcp", proxies=6, keepalive_interval_s=4)
    ports = f"{{ {','.join(str(proxy.address.port) for proxy in cluster.proxies)} }}"
    with contextlib.ExitStack() as cleanup:
        core = cleanup.enter_context(open_tcp_core(cluster))
        phones = [PythonPhone(cluster, cleanup, core) for _ in range(8)]
        wait_until(
            lambda: all(len(phone.client.answering_addresses) == 3 for phone in phones),
            "3 routes of each phone answer",
        )
        routes = [set(phone.client.answering_addresses) for phone in phones]
        drop_packets(f"udp dport {ports}")
        time.sleep(4)
        drop_packets()
        for phone in phones:  # The acknowledgement ends the silence before any plan has arrived.
            phone.send_message(phone.make_request("ACK"))
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            for phone, addresses in zip(phones, routes):
                assert set(phone.client.answering_addresses) <= addresses
            time.sleep(0.05)
