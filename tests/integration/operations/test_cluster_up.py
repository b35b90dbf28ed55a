"""`sigedge cluster up` and `sigedge status` on one machine."""

import contextlib
import json
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from harness.processes import SIGEDGE, ChildProcess, run_sigedge
from harness.sip_socket import Peer, SipSocket
from harness.takeover import count_handshakes
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until


def read_status(cluster, expected_status):
    result = cluster.run_admin_command("status", "--json", expected_status=expected_status)
    return json.loads(result.stdout)


@pytest.fixture
def answering_core(cluster):
    is_finished = threading.Event()

    def answer_probes():
        while not is_finished.is_set():
            with contextlib.suppress(TimeoutError):
                core.receive_message(timeout_s=0.1)

    gateway = Peer(cluster.gateways[0].address)
    with SipSocket(cluster.core_address, gateway) as core, ThreadPoolExecutor(1) as executor:
        executor.submit(answer_probes)
        yield
        is_finished.set()


def test_status_follows_failures_and_recovery(cluster, answering_core):
    roles = sorted(node.role for node in cluster.nodes.values())
    assert roles == ["control", "gateway"] + ["proxy"] * 3 + ["store"] * 3
    assert all(node.is_ready() for node in cluster.nodes.values())
    cluster.assert_healthy()
    wait_until(lambda: not cluster.list_problems(), "the gateway reaches the core", interval_s=0.3)
    status = read_status(cluster, expected_status=0)
    assert status["healthy"]
    assert len({node["epoch"] for node in status["nodes"] if node["role"] == "proxy"}) == 3

    cluster.stores[0].kill()
    assert read_status(cluster, expected_status=1)["problems"] == ["store:0 is not ready"]
    cluster.stores[1].pause()
    result = cluster.run_admin_command("status", expected_status=1)
    assert "64 of 64 partitions have no write quorum" in result.stderr
    cluster.stores[1].resume()

    cluster.nodes["control:0"].kill()
    assert "control:0 is not ready" in read_status(cluster, expected_status=1)["problems"]
    cluster.supervisor.wait_for_log("control:0 exited")
    cluster.nodes["control:0"].restart()
    cluster.stores[0].restart()
    cluster.wait_until_healthy()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_child_outlives_cluster_up(cluster, signal_number):
    cluster.proxies[0].pause()
    cluster.supervisor.send_signal(signal_number)
    expected_status = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
    assert cluster.supervisor.wait(timeout=15) == expected_status
    for node in cluster.nodes.values():
        node.wait_for_exit(timeout_s=10)


def test_sighup_leaves_the_cluster_running(start_cluster):
    cluster = start_cluster(proxies=1)
    is_ignored = signal.getsignal(signal.SIGHUP) == signal.SIG_IGN  # As under nohup.
    cluster.supervisor.send_signal(signal.SIGHUP)
    if not is_ignored:
        cluster.supervisor.wait_for_log("SIGHUP ignored")
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGHUP)
    cluster.run_admin_command("add", "proxy")
    assert all(node.is_ready() for node in cluster.nodes.values())
    cluster.assert_healthy()


def test_closing_the_terminal_stops_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1)
    cluster.supervisor.stop()
    master, slave = os.openpty()
    command = [
        "env", "--default-signal=HUP", "sh", "-c", 'exec setsid --ctty "$@" <"$0"',
        os.ttyname(slave), SIGEDGE, "cluster", "up", "--dir", cluster.directory,
    ]
    with ChildProcess(command, tmp_path / "terminal.log") as supervisor:
        supervisor.wait_for_log("is ready")
        supervisor.send_signal(signal.SIGHUP)
        supervisor.wait_for_log("SIGHUP ignored")
        os.close(slave)
        os.close(master)
        assert supervisor.wait(timeout=15) == 0


def test_flow_survives_running_the_same_cluster_again(cluster, ports):
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        cluster.supervisor.stop()
        with contextlib.closing(Cluster(cluster.directory, ports, host="localhost")) as restarted:
            restarted.wait_until_started()
            phone.exchange_messages()
    assert count_handshakes(cluster) == 1


def test_directory_is_exclusive_while_running_and_reusable_afterwards(cluster, ports):
    authority = (cluster.credential_directory / "node-ca.crt").read_text()
    result = cluster.run_admin_command(
        "cluster", "up", "--core", cluster.core_address, expected_status=1
    )
    assert "a cluster is running" in result.stderr
    cluster.assert_healthy()

    cluster.supervisor.stop()
    with contextlib.closing(Cluster(cluster.directory, ports, proxies=1)) as second_cluster:
        second_cluster.wait_until_started()
        assert len(second_cluster.proxies) == 1
    assert (cluster.credential_directory / "node-ca.crt").read_text() != authority
    assert (cluster.directory / "previous-1/credentials/node-ca.crt").read_text() == authority


@pytest.mark.parametrize(
    "flags, expected_status, expected_message",
    [
        (["--etcd", "missing-etcd"], 1, "missing-etcd: No such file"),
        (["--set", "proxy.flow.lifetime_s=0"], 1, "flow.lifetime_s is 0"),
        (["--set", "agent.silence_timeout_s=0"], 1, "silence_timeout_s is 0"),
        (["--set", "proxy:7.workers=2"], 1, 'override target is "proxy:7"'),
        (["--set", "workers=2"], 1, "expected TARGET.KEY=VALUE"),
        (["--proxies", "0"], 2, "--proxies"),
        (["--stores", "2"], 2, "--stores"),
    ],
)
def test_error_names_the_cause(tmp_path, ports, flags, expected_status, expected_message):
    result = run_sigedge(
        "cluster", "up", "--dir", tmp_path, "--core", ports.allocate_address(), *flags,
        expected_status=expected_status,
    )
    assert expected_message in result.stderr
    assert not (tmp_path / "cluster.json").exists()
    assert not (tmp_path / "agent.toml").exists()


def test_port_conflict_is_reported_although_another_proxy_answers(cluster, tmp_path, ports):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--hosts", "a=127.0.0.1", "--etcd-members", 1,
        "--base-port", ports.allocate_base_port(), "--core", ports.allocate_address(),
    )
    nodes = json.loads((tmp_path / "plan.json").read_text())["nodes"]
    planned_address = next(node["admin_address"] for node in nodes if node["name"] == "proxy:0")
    for path in (tmp_path / "plan.json", tmp_path / "config/proxy-0.toml"):
        text = path.read_text()
        path.write_text(text.replace(planned_address, str(cluster.proxies[0].admin_address)))

    result = run_sigedge("cluster", "up", "--dir", tmp_path, expected_status=1, timeout_s=60)
    assert "proxy:0 exited" in result.stderr and "Address already in use" in result.stderr


def test_failed_plan_leaves_no_files(tmp_path, ports):
    result = run_sigedge(
        "cluster", "up", "--dir", tmp_path, "--core", ports.allocate_address(),
        "--service-name", "two words", expected_status=1,
    )
    assert '"two words"' in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["cluster-up.lock"]


def test_refused_new_cluster_leaves_the_previous_one_in_place(start_cluster, tmp_path):
    cluster = start_cluster(proxies=1, data_dir=tmp_path / "disk")
    cluster.supervisor.stop()
    for flags, expected_message in [
        (["--core", cluster.core_address, "--data-dir", tmp_path / "disk"], "another cluster's"),
        (["--core", "127.0.0.1"], "expected HOST:PORT"),
    ]:
        result = cluster.run_admin_command("cluster", "up", *flags, expected_status=1)
        assert expected_message in result.stderr
        assert cluster.agent_config_path.exists()


def test_unrelated_files_are_never_replaced(tmp_path, ports):
    (tmp_path / "agent.toml").write_text("# Not written by sigedge.")
    result = run_sigedge(
        "cluster", "up", "--dir", tmp_path, "--core", ports.allocate_address(), expected_status=1
    )
    assert "agent.toml exists" in result.stderr
    assert (tmp_path / "agent.toml").read_text() == "# Not written by sigedge."
