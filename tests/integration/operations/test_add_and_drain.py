"""`sigedge add` and `sigedge drain`."""

from concurrent.futures import ThreadPoolExecutor

from harness.etcd import read_etcd_entry
from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.sip_socket import Peer
from harness.takeover import count_handshakes, find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until


def add_node(cluster, target, expected_name):
    assert f"{expected_name} is ready" in cluster.run_admin_command("add", target).stdout
    if expected_name in cluster.nodes:
        cluster.nodes.pop(expected_name).close()
    cluster.load_nodes()
    return cluster.nodes[expected_name]


def drain_node(cluster, node):
    cluster.run_admin_command("drain", node.name)
    node.wait_for_exit(timeout_s=10)


def test_flow_outlives_every_original_proxy(start_cluster):
    cluster = start_cluster(proxies=2, spare_proxies=1, keepalive_interval_s=1)
    agent = cluster.start_agent()
    with RegisteredPhone(cluster, agent) as phone, phone.run_traffic():
        add_node(cluster, "proxy", expected_name="proxy:2")
        add_node(cluster, "proxy", expected_name="proxy:3")
        for proxy in cluster.proxies[:2]:
            drain_node(cluster, proxy)
        assert find_serving_proxy(cluster, agent).name in ("proxy:2", "proxy:3")
        cluster.assert_healthy()
        add_node(cluster, "proxy:0", expected_name="proxy:0")
    assert count_handshakes(cluster) == 1


def test_registration_outlives_its_gateway(start_cluster):
    # Both gateways have one advertised name, as in production.
    cluster = start_cluster(overrides={"gateway.sip.advertised_address": "gateway.sigedge.test"})
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        with phone.run_traffic():
            gateway = add_node(cluster, "gateway", expected_name="gateway:1")
        phone.core.default_peer = Peer(gateway.address)
        with phone.run_traffic():
            drain_node(cluster, cluster.gateways[0])
    cluster.assert_healthy()


def test_record_outlives_every_original_store(cluster):
    agent = cluster.start_agent()
    with RegisteredPhone(cluster, agent) as phone:
        with phone.run_traffic():
            stores = [add_node(cluster, "store", f"store:{index}") for index in (3, 4, 5)]
            cluster.stores[0].kill()
            cluster.run_admin_command("drain", "store:0", "--lost")
            for store in cluster.stores[1:3]:
                drain_node(cluster, store)
        wait_until(
            lambda: all(store.get_metric("sigedge_store_records") == 1 for store in stores),
            "each new store has the record",
        )
        cluster.assert_healthy()
        for proxy in cluster.proxies:
            proxy.restart()
        phone.exchange_messages()
    assert count_handshakes(cluster) == 1


def test_add_cancels_the_drain_of_a_store(start_cluster):
    cluster = start_cluster(proxies=1, stores=4)
    store, destination = cluster.stores[0], cluster.stores[3]
    destination.kill()  # No move can finish without it.
    with ThreadPoolExecutor(1) as pool:
        drain_future = pool.submit(
            cluster.run_admin_command, "drain", store, "--timeout-s", 40, expected_status=1
        )
        wait_until(lambda: store.get_metric("sigedge_store_map_version") > 1, "moves have started")
        cluster.run_admin_command("add", store)
        assert "has cancelled its drain" in drain_future.result().stderr
    destination.restart()
    cluster.wait_until_healthy()
    drain_node(cluster, store)


def test_unsafe_or_invalid_changes_are_refused(start_cluster):
    cluster = start_cluster(proxies=1)
    for arguments, expected_message in [
        (("drain", "proxy:0"), "it is the only proxy"),
        (("drain", "gateway:0"), "it is the only gateway"),
        (("drain", "store:0"), "at least 3"),
        (("drain", "store:0", "--lost"), "it is running"),
        (("drain", "control:0"), "it is the only etcd member"),
        (("drain", "proxy:9"), 'node is "proxy:9"'),
        (("add", "admin"), "expected a proxy, store, gateway, listener or control"),
        (("add", "proxy:9"), "expected a planned node or proxy:1"),
    ]:
        assert expected_message in cluster.run_admin_command(*arguments, expected_status=1).stderr
    cluster.assert_healthy()
    assert all(node.is_ready() for node in cluster.nodes.values())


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
