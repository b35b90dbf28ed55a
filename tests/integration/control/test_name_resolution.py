"""Nodes whose configuration has host names that DNS does not answer."""

import select
import signal
import socket

from harness.network_namespace import (
    replace_system_file, run_in_network_namespace,
)
from harness.node import replace_setting
from harness.waiting import wait_until


@run_in_network_namespace
def test_node_starts_without_one_etcd_name_and_uses_it_later(start_cluster, tmp_path, ports):
    replace_system_file(tmp_path, "hosts", "127.0.0.1 localhost\n")
    replace_system_file(tmp_path, "nsswitch.conf", "hosts: files\n")
    cluster = start_cluster(proxies=1)
    proxy, etcd = cluster.proxies[0], cluster.nodes["control:0"]
    endpoints = [str(ports.allocate_address()), f"etcd.test:{etcd.address.port}"]
    replace_setting(proxy, "endpoints", endpoints)
    proxy.restart(wait=False)
    wait_until(lambda: "cannot resolve" in proxy.read_log(), "the proxy has loaded its file")
    wait_until(lambda: proxy.read_log().count("message=started") == 2, "the proxy has started", 30)
    assert proxy.get_metric("sigedge_control_connected") == 0
    (tmp_path / "hosts").write_text("127.0.0.1 localhost etcd.test\n")
    wait_until(lambda: proxy.get_metric("sigedge_control_connected"), "the proxy has reached etcd")
    proxy.wait_until_ready()


@run_in_network_namespace
def test_gateway_answers_while_its_reload_waits_for_dns(start_cluster, tmp_path):
    replace_system_file(tmp_path, "nsswitch.conf", "hosts: files dns\n")
    replace_system_file(tmp_path, "resolv.conf", "nameserver 127.0.0.1\noptions timeout:30\n")
    cluster = start_cluster(proxies=1)
    (gateway,) = cluster.gateways
    with socket.socket(type=socket.SOCK_DGRAM) as silent_server:
        silent_server.bind(("127.0.0.1", 53))
        replace_setting(gateway, "address", [str(cluster.core_address), "core.test:5060"])
        gateway.send_signal(signal.SIGHUP)
        assert select.select([silent_server], [], [], 60)[0]
        assert gateway.is_ready()
        assert gateway.get_metric("sigedge_reloads_total") == 0
