"""Nodes and the client library at RLIMIT_NOFILE."""

import contextlib
import re
import resource
import socket

import pytest

from harness.handshake import NEW_FLOW_PREAMBLE, REFUSAL_PREFIX
from harness.library_phone import make_phone_config
from harness.processes import BINARY_DIRECTORY, ChildProcess
from harness.takeover import count_handshakes
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

EXHAUSTION_TEXT = "Too many open files"
# The dynamic loader needs one descriptor besides the three standard ones.
MIN_DESCRIPTOR_LIMIT = 4


@contextlib.contextmanager
def limit_descriptors(node, limit):
    original_limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (limit, original_limits[1]))
    yield
    assert node.is_running(), node.read_log()[-4000:]
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, original_limits)


def wait_for_log(node, pattern):
    wait_until(
        lambda: re.search(pattern, node.read_log(), re.S) or not node.is_running(),
        f"the log of {node} matches {pattern!r}",
    )
    assert node.is_running(), node.read_log()[-4000:]


def check_start_at_each_limit(command, success_text, log_path):
    """Raise the limit until `command` logs `success_text`. Each failure must name its cause."""
    for limit in range(MIN_DESCRIPTOR_LIMIT, 100):
        with ChildProcess(["prlimit", f"--nofile={limit}", *command], log_path) as process:
            wait_until(
                lambda: process.poll() is not None
                or any(text in process.read_log() for text in (EXHAUSTION_TEXT, success_text)),
                f"{command} has started or failed with {limit} descriptors",
            )
            exit_status = process.poll()
            log = process.read_log()
            process.kill()
        assert exit_status is None or exit_status > 0, f"limit={limit}: {log}"
        if success_text in log:
            assert limit > MIN_DESCRIPTOR_LIMIT
            return
        assert EXHAUSTION_TEXT in log, f"limit={limit}: {log}"
    pytest.fail(f"{command} has not started with {limit} descriptors: {log}")


def test_every_role_names_the_cause_when_it_cannot_start(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1, proxy_workers=2, gateway_workers=2)
    for node, success_text in [
        (cluster.start_agent(), "agent started"),
        (cluster.proxies[0], "proxy started"),
        (cluster.gateways[0], "gateway started"),
        (cluster.stores[0], "store is ready"),
    ]:
        node.kill()
        check_start_at_each_limit(node.command, success_text, tmp_path / f"{node.role}.log")


def test_library_names_the_cause_when_it_cannot_open_or_connect(start_cluster, ports, tmp_path):
    config = make_phone_config(start_cluster(proxies=1))
    config["proxies"] = f"localhost:{ports.allocate_address().port}"
    command = [BINARY_DIRECTORY / "sip_ping", *config.values(), 1]
    check_start_at_each_limit(command, "Connection refused", tmp_path / "sip_ping.log")


def test_flow_survives_while_no_node_can_open_a_descriptor(cluster):
    agent = cluster.start_agent()
    with RegisteredPhone(cluster, agent) as phone:
        handshake_count = count_handshakes(cluster)
        with contextlib.ExitStack() as limits:
            nodes = [node for node in cluster.nodes.values() if node.role != "control"]
            for node in nodes:
                limits.enter_context(limit_descriptors(node, 0))
            for node in nodes:
                wait_for_log(node, "out of file descriptors")
            phone.exchange_messages()
        assert count_handshakes(cluster) == handshake_count
    cluster.start_agent()


def test_connections_leave_descriptors_for_refusals_and_reconnections(start_cluster):
    cluster = start_cluster(proxies=1, overrides={"proxy.handshake.step_timeout_ms": 60_000})
    (proxy,), (gateway,) = cluster.proxies, cluster.gateways
    limit = 2 * int(proxy.get_metric("process_open_fds"))
    with RegisteredPhone(cluster, cluster.start_agent()) as phone, limit_descriptors(proxy, limit):
        with contextlib.ExitStack() as connections:

            def count_refusals():
                return proxy.get_metric(
                    "sigedge_handshake_refusals_total", reason="file_descriptors"
                )

            def read_verdict_of_new_connection():
                client = connections.enter_context(socket.create_connection(proxy.address, 30))
                # A proxy without descriptors closes a connection whose preamble is late.
                with contextlib.suppress(ConnectionError), client.makefile("rb") as stream:
                    client.sendall(NEW_FLOW_PREAMBLE)
                    return stream.read(len(REFUSAL_PREFIX))

            wait_until(
                lambda: read_verdict_of_new_connection() == REFUSAL_PREFIX and count_refusals(),
                "a connection is refused for lack of descriptors",
                interval_s=0,
            )
            wait_for_log(proxy, f"refusing a connection.*RLIMIT_NOFILE={limit}")
            gateway.restart()
            phone.exchange_messages()
        cluster.start_agent()


def test_store_recovers_from_a_write_that_lacked_a_descriptor(cluster):
    store = cluster.stores[0]
    with limit_descriptors(store, 0):
        cluster.start_agent()  # The first record creates a column family, which opens a directory.
        wait_for_log(store, "commit failed")
        # The store examines a failed commit within the second between two of these lines.
        wait_for_log(store, "commit failed.*out of file descriptors.*out of file descriptors")
    wait_until(lambda: store.get_metric("sigedge_store_records"), f"{store} has the record")
    assert store.get_metric("sigedge_store_quarantines_total") == 0
