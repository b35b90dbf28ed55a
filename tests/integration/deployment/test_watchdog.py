"""systemd's watchdog gets no notification while a thread that serves traffic is stalled."""

import select
import socket

import pytest

from harness.preload import build_fault_prefix
from harness.waiting import wait_until
from deployment.test_systemd_notification import restart_as_unit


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
