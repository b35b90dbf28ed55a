"""How `sigedge drain` learns that a process has exited if no host refuses its connections."""

from harness.network_namespace import drop_packets, run_in_network_namespace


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
