"""The sd_notify messages of a node, received on a socket of the test's own."""

import socket

import pytest

from harness.waiting import wait_until


@pytest.fixture
def notify_socket():
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind("")  # Linux selects a free abstract address.
        receiver.settimeout(30)
        yield receiver


def restart_as_unit(node, notify_socket):
    address = "@" + notify_socket.getsockname()[1:].decode()
    node.command = ["env", f"NOTIFY_SOCKET={address}", "WATCHDOG_USEC=400000", *node.command]
    node.restart(wait=False)


def test_proxy_reports_startup_after_it_has_an_epoch(start_cluster, notify_socket):
    cluster = start_cluster(proxies=1)
    for node in cluster.nodes.values():
        node.kill()
    restart_as_unit(cluster.proxies[0], notify_socket)
    assert [notify_socket.recv(100) for _ in range(3)] == [b"WATCHDOG=1"] * 3

    cluster.nodes["control:0"].restart(wait=False)
    wait_until(lambda: notify_socket.recv(100) == b"READY=1", "the proxy sends READY=1")


@pytest.mark.parametrize("name", ["store:0", "gateway:0"])
def test_other_roles_report_startup_without_any_peer(start_cluster, notify_socket, name):
    cluster = start_cluster(proxies=1)
    for node in cluster.nodes.values():
        node.kill()
    restart_as_unit(cluster.nodes[name], notify_socket)
    assert notify_socket.recv(100) == b"READY=1"
