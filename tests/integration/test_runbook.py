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


def test_etcd_member_with_a_lost_disk_is_replaced(start_cluster):
    cluster = start_cluster(etcd_members=3)
    first_member, lost_member, _ = cluster.get_nodes("control")

    def change_members(*arguments):
        # etcd refuses a change until its peers have been connected for 5 s.
        wait_until(
            lambda: not run_etcdctl(cluster, "member", *arguments, expected_status=None).returncode,
            f"etcd accepts member {arguments[0]}",
            interval_s=1,
        )

    rows = [line.split(", ") for line in run_etcdctl(cluster, "member", "list").stdout.splitlines()]
    member_id, _, name, peer_url, *_ = next(row for row in rows if row[2] == "control-1")
    lost_member.kill()
    shutil.rmtree(lost_member.data_directory)
    change_members("remove", member_id)
    change_members("add", name, "--peer-urls", peer_url)
    lost_member.command[:0] = ["env", "ETCD_INITIAL_CLUSTER_STATE=existing"]
    lost_member.restart()
    cluster.wait_until_healthy()

    # A proxy starts only with a new generation, which now needs the replaced member's vote.
    first_member.kill()
    cluster.proxies[0].restart()
