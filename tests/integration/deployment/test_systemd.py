"""A node's sd_notify messages and its watchdog, on a socket of the test's own."""

import select
import socket

import pytest

from harness.preload import build_fault_prefix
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


def receive_notification(notify_socket, timeout_s):
    is_readable = select.select([notify_socket], [], [], timeout_s)[0]
    return notify_socket.recv(100) if is_readable else None


@pytest.mark.parametrize(
    "node_name, thread_name",
    [
        ("proxy:0", "worker-0"), ("proxy:0", "handshake-io"),
        ("gateway:0", "gateway-0"), ("store:0", "store-worker"),
    ],
)
def test_stalled_thread_stops_the_notifications(start_cluster, tmp_path, node_name, thread_name):
    """systemd's watchdog gets no notification while a thread that serves traffic is stalled."""
    node = start_cluster(proxies=1).nodes[node_name]
    node.command = [*build_fault_prefix(tmp_path), *node.command]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notify_socket:
        notify_socket.bind("")
        restart_as_unit(node, notify_socket)
        wait_until(
            lambda: receive_notification(notify_socket, 1) and node.is_ready(), f"{node} is ready",
            interval_s=0,
        )
        fault_path = tmp_path / f"thread-{thread_name}"
        fault_path.touch()
        wait_until(
            lambda: not receive_notification(notify_socket, 2), "the notifications have stopped",
            timeout_s=20, interval_s=0,
        )
        fault_path.unlink()
        assert receive_notification(notify_socket, 30) == b"WATCHDOG=1"
