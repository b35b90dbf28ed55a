"""A client that starts without a network connects as soon as it has one."""

import asyncio
import dataclasses
import re

import sigedge
from harness.library_phone import LibraryPhone
from harness.network_namespace import configure_network, run_in_network_namespace
from harness.python_phone import make_config
from harness.waiting import wait_until

HOST, PORT = "192.0.2.1", 7400
ADD_ADDRESS = f"ip address add {HOST}/32 dev lo"
OVERRIDES = {
    "proxy:0.listen_address": f"[::]:{PORT}",
    "proxy:0.advertised_addresses": [f"{HOST}:{PORT}"],
}
# After this many failures, the client backs off for over MIN_BACKOFF_S.
FAILURE_COUNT = 7
MIN_BACKOFF_S = 12


@run_in_network_namespace
def test_library_notices_its_first_local_address(start_cluster):
    cluster = start_cluster(proxies=1, overrides=OVERRIDES)
    with LibraryPhone(cluster, proxies=f"{HOST}:{PORT}") as phone:
        for _ in range(FAILURE_COUNT):
            phone.receive_error()
        configure_network(ADD_ADDRESS)
        wait_until(lambda: phone.get_status().handshake_count, "a handshake", MIN_BACKOFF_S)


@run_in_network_namespace
def test_network_change_ends_the_backoff_of_the_python_client(start_cluster, caplog):
    cluster = start_cluster(proxies=1, overrides=OVERRIDES)
    config = dataclasses.replace(make_config(cluster), proxy_addresses=[(HOST, PORT)])

    async def connect_client():
        client = sigedge.Client(config, connect_timeout_s=120)
        task = asyncio.create_task(client.__aenter__())
        while caplog.text.count("handshake with") < FAILURE_COUNT and not task.done():
            await asyncio.sleep(0.05)
        configure_network(ADD_ADDRESS)
        client.notify_network_change()
        await asyncio.wait_for(task, MIN_BACKOFF_S)
        assert client.handshake_count == 1
        await client.__aexit__()

    asyncio.run(connect_client())


@run_in_network_namespace
def test_agent_waits_until_its_proxy_name_resolves(start_cluster, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n")
    configure_network(f"mount --bind {hosts_path} /etc/hosts")
    cluster = start_cluster(proxies=1)
    config_path = cluster.directory / "named-agent.toml"
    proxies = f'proxies = ["edge.test:{cluster.proxies[0].address.port}"]'
    config_path.write_text(re.sub("proxies = .*", proxies, cluster.agent_config_path.read_text()))
    agent = cluster.start_agent(config_path=config_path, wait=False)
    wait_until(lambda: "edge.test" in agent.read_log(), "the agent has reported the name")
    assert not agent.is_ready()
    hosts_path.write_text("127.0.0.1 localhost edge.test\n")
    agent.wait_until_ready()
