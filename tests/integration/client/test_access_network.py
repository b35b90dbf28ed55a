"""A phone on networks that block UDP, change its address or have a small MTU."""

import re
import statistics
import time
from pathlib import Path

import pytest

from harness.library_phone import LibraryPhone, make_phone_config, open_tcp_core
from harness.network_namespace import (
    DatagramCapture, configure_network, drop_packets, run_in_network_namespace,
)
from harness.processes import BINARY_DIRECTORY, ChildProcess, run_command
from harness.sip_socket import complete_transaction, register_phone
from harness.waiting import wait_until

MAX_TAKEOVER_S = 5


def format_proxy_ports(cluster):
    return f"{{ {', '.join(str(proxy.address.port) for proxy in cluster.proxies)} }}"


def block_udp(cluster, *other_matches):
    ports = format_proxy_ports(cluster)
    drop_packets(f"udp dport {ports}", f"udp sport {ports}", *other_matches)


def count_tcp_connections(cluster):
    connections = run_command("ss", "-Htn", "state", "established").stdout
    return sum(str(proxy.address) in connections for proxy in cluster.proxies)


def check_transaction(description, client, server, request):
    started_at = time.monotonic()
    assert complete_transaction(client, server, request).body == request.body
    elapsed_s = time.monotonic() - started_at
    print(f"{description}: {elapsed_s * 1000:.1f} ms")
    assert elapsed_s < MAX_TAKEOVER_S


def check_takeovers(phone, core, binding, transport):
    """A paused proxy sends no reset, and a downlink takeover has no help from the phone."""
    for fault, direction in [("pause", "downlink"), ("kill", "uplink"),
                             ("pause", "uplink"), ("kill", "downlink")]:
        proxy = phone.find_serving_proxy()
        getattr(proxy, fault)()
        description = f"{direction} over {transport} after {fault}"
        if direction == "uplink":
            check_transaction(description, phone, core, phone.make_request())
        else:
            check_transaction(description, core, phone, binding.make_request(core))
        assert phone.get_status().transport == transport
        proxy.restart()
        wait_until(lambda: proxy.get_metric("sigedge_flows") == 1, f"{proxy} has loaded the flow")
        wait_until(lambda: phone.find_serving_proxy() is proxy, f"{proxy} serves the phone again")
    assert phone.get_status().handshake_count == 1


def test_flow_survives_takeovers_over_udp(start_cluster):
    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=2)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster, disable_tcp_fallback=True) as phone:
        check_takeovers(phone, core, register_phone(phone, core), "udp")


def test_segmentation_offload_carries_large_messages(start_cluster):
    overrides = {"proxy.worker.segmentation_offload": True}
    cluster = start_cluster(core_transport="tcp", proxy_workers=2, overrides=overrides)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster, disable_tcp_fallback=True) as phone:
        binding = register_phone(phone, core)
        for size in (1000, 3000, 65536):
            check_transaction("uplink", phone, core, phone.make_request().pad_to_size(size))
            check_transaction("downlink", core, phone, binding.make_request(core).pad_to_size(size))


@run_in_network_namespace
def test_flow_falls_back_to_tcp_survives_takeovers_and_returns_to_udp(start_cluster):
    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=2, proxy_workers=2)
    block_udp(cluster)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        check_transaction("first request with UDP blocked", phone, core, phone.make_request())
        binding = register_phone(phone, core)
        check_transaction("64 KiB uplink", phone, core, phone.make_request().pad_to_size(65536))
        check_transaction(
            "64 KiB downlink", core, phone, binding.make_request(core).pad_to_size(65536)
        )
        check_takeovers(phone, core, binding, "tcp")
        assert count_tcp_connections(cluster) >= 2

        drop_packets()
        wait_until(lambda: phone.get_status().transport == "udp", "the phone has returned to UDP")
        check_transaction("downlink after the return", core, phone, binding.make_request(core))
        wait_until(lambda: count_tcp_connections(cluster) == 0, "unused connections have closed")

        block_udp(cluster)
        check_transaction("uplink after UDP is blocked", phone, core, phone.make_request())
        check_transaction("next downlink", core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == 1


@run_in_network_namespace
def test_flow_survives_address_changes_at_a_wildcard_bound_proxy(start_cluster):
    def set_phone_address(host):
        configure_network(f"ip address add {host}/32 dev lo")
        configure_network(f"ip route replace local 127.9.0.0/16 dev lo src {host}")
        drop_packets(f"udp sport 7400 ip daddr != {host}")

    set_phone_address("127.8.0.1")
    overrides = {
        "proxy.listen_address": "0.0.0.0:7400", "proxy.advertised_addresses": "127.9.0.1:7400",
    }
    cluster = start_cluster(proxies=1, core_transport="tcp", overrides=overrides)
    phone = LibraryPhone(cluster, proxies="127.9.0.2:7400", disable_tcp_fallback=True)
    with DatagramCapture() as capture, open_tcp_core(cluster) as core, phone:
        binding = register_phone(phone, core)

        set_phone_address("127.8.0.2")
        phone.call_function("notify_network_change")
        check_transaction("downlink after a known change", core, phone, binding.make_request(core))

        set_phone_address("127.8.0.3")
        check_transaction("uplink after an unknown change", phone, core, phone.make_request())
        check_transaction("next downlink", core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == 1

        replies = [item for item in capture.read_datagrams() if item.source.port == 7400]
        assert {(reply.source.host, reply.destination.host) for reply in replies} == {
            ("127.9.0.1", f"127.8.0.{number}") for number in (1, 2, 3)
        }


@run_in_network_namespace
def test_largest_messages_cross_ipv6_at_the_minimum_mtu_without_ip_fragments(start_cluster):
    configure_network("ip link set lo mtu 1280")
    cluster = start_cluster(ipv6=True, core_transport="tcp")
    with open_tcp_core(cluster) as core, LibraryPhone(cluster, disable_tcp_fallback=True) as phone:
        binding = register_phone(phone, core)
        proxy = phone.find_serving_proxy()
        assert proxy.address.host == "::1"
        proxy.kill()
        check_transaction("downlink", core, phone, binding.make_request(core).pad_to_size(65536))
        check_transaction("uplink", phone, core, phone.make_request().pad_to_size(65536))
        assert phone.get_status().handshake_count == 1
    counters = Path("/proc/thread-self/net/snmp6").read_text()
    assert re.findall(r"Ip6Frag(?:Creates|Fails)\s+(\d+)", counters) == ["0", "0"]


@run_in_network_namespace
def test_idle_phone_without_a_standby_reconnects_when_its_tcp_connection_closes(start_cluster):
    cluster = start_cluster(core_transport="tcp", cold_takeover=True)
    block_udp(cluster)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        binding = register_phone(phone, core)

        # The fallback contacted several proxies. A keepalive round releases all but one.
        def release_other_routes():
            if cluster.sum_metric("proxy", "sigedge_flows") == 1:
                return True
            phone.call_function("notify_wake")

        for proxy in cluster.proxies:
            proxy.wait_for_worker_metrics()
        wait_until(release_other_routes, "only one proxy has the flow")
        phone.find_serving_proxy(min_route_count=1).kill()
        check_transaction("cold downlink over tcp", core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == 1


@pytest.mark.slow
@run_in_network_namespace
def test_idle_phone_reconnects_after_its_connection_attempts_time_out(start_cluster):
    cluster = start_cluster(core_transport="tcp")
    block_udp(cluster)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        binding = register_phone(phone, core)
        time.sleep(10)  # The additional control budget of a new flow expires.

        block_udp(cluster, f"tcp dport {format_proxy_ports(cluster)} tcp flags syn")
        blocked_at = time.monotonic()
        for proxy in cluster.proxies:
            proxy.kill()
            proxy.restart()
        time.sleep(max(0, blocked_at + 12 - time.monotonic()))
        block_udp(cluster)

        check_transaction("downlink after the outage", core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == 1


@run_in_network_namespace
def test_phone_resolves_its_proxy_name_again_after_a_failure(start_cluster, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n127.0.0.2 edge.test\n")
    configure_network(f"mount --bind {hosts_path} /etc/hosts")
    cluster = start_cluster(proxies=1)
    with LibraryPhone(cluster, proxies=f"edge.test:{cluster.proxies[0].address.port}") as phone:
        assert "handshake with 127.0.0.2:" in phone.receive_error()[1]
        hosts_path.write_text("127.0.0.1 localhost edge.test\n")
        wait_until(lambda: phone.get_status().state == "connected", "the phone is connected")


@pytest.mark.slow
@pytest.mark.parametrize("transport", ["UDP", "TCP"])
@run_in_network_namespace
def test_round_trip_time_of_the_c_example(start_cluster, tmp_path, transport):
    request_count = 5000
    cluster = start_cluster(core_transport="tcp")
    if transport == "TCP":
        block_udp(cluster)
    command = [BINARY_DIRECTORY / "sip_ping", *make_phone_config(cluster).values(), request_count]
    with open_tcp_core(cluster) as core, ChildProcess(command, tmp_path / "ping.log") as example:
        for _ in range(request_count):
            core.send_message(core.receive_message().make_response(), core.last_source)
        assert example.wait(timeout=30) == 0
    times_ms = list(map(float, re.findall(rf"over {transport} in (\S+) ms", example.read_log())))
    assert len(times_ms) == request_count
    percentiles = statistics.quantiles(times_ms, n=100)
    print(f"round trip over {transport}: p50 {percentiles[49]:.2f}, p99 {percentiles[98]:.2f} ms")
