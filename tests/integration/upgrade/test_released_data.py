"""A cluster on the plan, disks, etcd records and registration of release 0.1.0."""

import base64
import contextlib
import json
import shutil
import time

import pytest

from harness.cluster import Cluster
from harness.etcd import put_etcd_value
from harness.network_namespace import run_in_network_namespace
from harness.ports import Address
from harness.processes import REPOSITORY_ROOT, run_sigedge
from harness.sip_socket import Binding, Peer, SipSocket, complete_transaction
from harness.waiting import wait_until

FIXTURE_DIRECTORY = REPOSITORY_ROOT / "tests/fixtures/release-0.1.0"
AGENT_ADDRESS = Address("127.0.0.1", 5070)
PHONE_ADDRESS = Address("127.0.0.1", 5072)
MAP_VERSION = 6


def read_fixture(name):
    return json.loads((FIXTURE_DIRECTORY / name).read_text())


def copy_plan(directory):
    shutil.copytree(FIXTURE_DIRECTORY / "plan", directory)
    for path in directory.glob("credentials/*"):
        path.chmod(0o600)  # Git does not keep the mode.
    return directory


def check_released_state(cluster):
    for store in cluster.stores:
        assert store.get_metric("sigedge_store_quarantines_total") == 0
        assert store.get_metric("sigedge_store_map_version") == MAP_VERSION

    revoked_agent = cluster.start_agent("sip:revoked@sigedge.test", wait=False)
    wait_until(lambda: "revoked" in revoked_agent.read_log(), "the handshake is denied")
    assert not revoked_agent.is_ready()
    revoked_agent.kill()

    agent = cluster.start_agent(address=AGENT_ADDRESS)
    binding = Binding(**read_fixture("binding.json"))
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(PHONE_ADDRESS, Peer(AGENT_ADDRESS)) as phone,
    ):
        complete_transaction(core, phone, binding.make_request(core))
    agent.kill()


@run_in_network_namespace
def test_released_data_works_before_and_after_the_plan_is_upgraded(tmp_path, ports):
    directory = copy_plan(tmp_path / "plan")
    with contextlib.closing(Cluster(directory, ports, host="localhost")) as cluster:
        cluster.wait_until_started()
        for key, value in read_fixture("etcd.json").items():
            put_etcd_value(cluster, key, base64.b64decode(value))
        cluster.restart_servers()
        check_released_state(cluster)

        init_command = ["cell", "init", "west-a", "--region", "west"]
        result = cluster.run_admin_command(*init_command, expected_status=1)
        assert "run `sigedge cluster upgrade` first" in result.stderr
        for command in (["cluster", "upgrade"], init_command):
            cluster.run_admin_command(*command)
            cluster.restart_servers()
            check_released_state(cluster)
        assert all((store.data_directory / "cluster-id").exists() for store in cluster.stores)
    shutil.rmtree(directory / "data")


@pytest.fixture(scope="module")
def other_cluster(start_module_cluster):
    return start_module_cluster(proxies=1)


@pytest.mark.parametrize("label", [None, "staging"])
def test_store_refuses_the_disk_of_another_cluster(other_cluster, label):
    store, *peers = other_cluster.stores
    store.kill()
    shutil.rmtree(store.data_directory)
    shutil.copytree(FIXTURE_DIRECTORY / "plan/data/store-0", store.data_directory)
    if label:
        (store.data_directory / "cluster-id").write_text(label)
    result = run_sigedge("store", "--config", store.config_path, expected_status=1, timeout_s=30)
    assert "data_directory belongs to another cluster" in result.stderr
    assert [peer.get_metric("sigedge_store_map_version") for peer in peers] == [1, 1]
    other_cluster.start_agent()


def test_unlabelled_store_opens_its_database_once_while_it_waits_for_etcd(other_cluster):
    store, etcd = other_cluster.stores[0], other_cluster.nodes["control:0"]
    store.kill()
    etcd.kill()
    shutil.rmtree(store.data_directory)
    shutil.copytree(FIXTURE_DIRECTORY / "plan/data/store-0", store.data_directory)
    store.restart(wait=False)

    def is_waiting_for_etcd():
        with contextlib.suppress(ConnectionRefusedError):
            return "to verify data_directory" in store.fetch_page("/ready")[1]

    wait_until(is_waiting_for_etcd, "the store waits for etcd")
    # RocksDB starts a new manifest whenever it opens a database.
    current_path = store.data_directory / "records/CURRENT"
    manifest_name = current_path.read_text()
    time.sleep(1.2)
    assert current_path.read_text() == manifest_name
    etcd.restart()
    store.wait_for_exit()
