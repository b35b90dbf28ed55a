"""How `sigedge drain` learns that a process has exited if no host refuses its connections."""

from concurrent.futures import ThreadPoolExecutor

from harness.etcd import read_etcd_entry
from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.waiting import wait_until


@run_in_network_namespace
def test_drain_succeeds_if_the_address_ends_with_the_process(start_cluster):
    cluster = start_cluster(proxies=2)
    proxy = cluster.proxies[1]
    drop_packets(f"tcp sport {proxy.admin_address.port} tcp flags & rst == rst")
    assert "proxy:1 has drained" in cluster.run_admin_command("drain", proxy).stdout
    proxy.wait_for_exit()
    cluster.wait_until_healthy()


def test_drain_fails_if_the_lease_of_an_unresponsive_node_expires(start_cluster):
    cluster = start_cluster(proxies=2, overrides={"proxy:1.control.lease_ttl_s": 15})
    proxy = cluster.proxies[1]
    proxy.pause()
    result = cluster.run_admin_command("drain", proxy, expected_status=1)
    proxy.kill()
    assert "Draining proxy:1" in result.stdout
    assert "proxy:1 may be running" in result.stderr


def test_drain_succeeds_if_a_crashed_proxy_restarts_after_the_request(start_cluster):
    cluster = start_cluster(proxies=2, overrides={"proxy:1.control.lease_ttl_s": 30})
    proxy = cluster.proxies[1]
    proxy.kill()
    with ThreadPoolExecutor(1) as pool:
        drain_future = pool.submit(
            cluster.run_admin_command, "drain", proxy, "--timeout-s", 45, expected_status=None
        )
        drain_key = f"/sigedge/shared/drain/proxy/{proxy}"
        wait_until(lambda: read_etcd_entry(cluster, drain_key).value, f"etcd has {drain_key}")
        proxy.restart(wait=False)
    result = drain_future.result()
    assert result.returncode == 0, result.stderr
    proxy.wait_for_exit()


def test_revocation_waits_for_a_node_declared_lost_only_until_its_lease_expires(start_cluster):
    cluster = start_cluster(proxies=2)
    proxy = cluster.proxies[1]
    proxy.pause()
    cluster.run_admin_command("drain", proxy, "--lost")
    cluster.run_admin_command("flow", "revoke", "alice", "--timeout-s", 40)
    proxy.kill()
