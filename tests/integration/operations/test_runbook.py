"""The manual procedures of docs/runbook.md."""

import shutil
import signal

from harness.etcd import run_etcdctl
from harness.takeover import count_handshakes
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until


def test_rolling_restart_loses_no_message(cluster):
    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        for node in cluster.get_nodes("control") + cluster.stores + cluster.proxies:
            node.send_signal(signal.SIGTERM)
            node.wait_for_exit()
            node.restart()
            cluster.wait_until_healthy()
    assert count_handshakes(cluster) == 1


def test_etcd_members_are_replaced_at_a_new_and_at_the_same_address(start_cluster):
    cluster = start_cluster(etcd_members=3, proxies=1)
    members, (proxy,) = cluster.get_nodes("control"), cluster.proxies
    proxy.config_path.write_text(f"# Zürich\n{proxy.config_path.read_text()}")
    result = cluster.run_admin_command("drain", "control:1", "--lost", expected_status=1)
    assert "it is running" in result.stderr
    members[1].kill()
    cluster.run_admin_command("drain", "control:1", "--lost")
    assert "etcd has 2 of 3 members; run `sigedge add control`" in cluster.list_problems()
    cluster.run_admin_command("add", "control")
    cluster.load_nodes()
    cluster.wait_until_healthy()
    for text in (proxy.config_path.read_text(), run_etcdctl(cluster, "member", "list").stdout):
        assert str(cluster.nodes["control:3"].address) in text
        assert str(members[1].address) not in text
    assert proxy.config_path.read_text().startswith("# Zürich")

    # These changes need the vote of control:3.
    members[0].kill()
    shutil.rmtree(members[0].data_directory)
    cluster.run_admin_command("drain", "control:0", "--lost")
    cluster.run_admin_command("add", "control:0")
    members[2].kill()
    proxy.restart()
    wait_until(
        lambda: cluster.list_edge_problems() == ["control:2 is not ready"],
        "the two replacements form a quorum",
        interval_s=0.3,
    )


def test_etcd_grows_by_one_member_at_a_time(start_cluster):
    cluster = start_cluster(proxies=1)
    cluster.supervisor.send_signal(signal.SIGSTOP)  # This delays the start of control:1.
    try:
        cluster.run_admin_command("add", "control", "--no-wait")
        cluster.run_admin_command("add", "control:2", "--timeout-s", 1, expected_status=1)
    finally:
        cluster.supervisor.send_signal(signal.SIGCONT)
    assert "control:2" not in (cluster.directory / "plan.json").read_text()
    for name in ("control:1", "control:2"):
        cluster.run_admin_command("add", name)
    cluster.wait_until_healthy()
