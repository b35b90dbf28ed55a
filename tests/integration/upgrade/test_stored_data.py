"""What a running cluster of an earlier release has written. Run scripts/test-upgrade."""

import contextlib
import shutil
import tomllib

import pytest

from harness.cluster import Cluster
from harness.processes import run_command
from harness.releases import PHONE_EXECUTABLES, RELEASED_SIGEDGE, require_release
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.takeover import count_handshakes
from harness.waiting import wait_until

REVOKED_IDENTITY = "sip:revoked@sigedge.test"
RESTORED_IDENTITY = "sip:restored@sigedge.test"

pytestmark = [pytest.mark.slow, require_release()]


def list_servers(cluster):
    servers = cluster.stores + cluster.gateways + cluster.proxies
    return [node for node in servers if node.is_running()]


def rotate_key(cluster):
    key_ring_path = cluster.credential_directory / "cluster-keys.toml"
    for arguments in (["add"], ["activate", 2]):
        run_command(cluster.executable, "key", *arguments, "--file", key_ring_path)
        for node in list_servers(cluster):
            node.restart()


def collect_bindings(phone, core):
    """Return the phone's Path, and the Record-Route of a call and of an anonymous call."""
    binding = register_phone(phone, core)
    invites = [
        complete_transaction(phone, core, phone.make_request("INVITE", headers=headers))
        for headers in ([], ["Privacy: id"])
    ]
    routes = [invite.get_elements("Record-Route")[0] for invite in invites]
    return [binding, *(binding._replace(path=route) for route in routes)]


def assert_revoked(cluster, identity):
    agent = cluster.start_agent(identity, wait=False)
    wait_until(lambda: "revoked" in agent.read_log(), "the handshake is denied")
    assert not agent.is_ready()
    agent.kill()


def steal_node(node):
    """Stop `node`. It keeps a copy of its configuration, which no later command changes."""
    node.kill()
    copy_path = shutil.copy(node.config_path, node.config_path.with_suffix(".stolen"))
    node.command[node.command.index("--config") + 1] = str(copy_path)


def assert_excluded(cluster, proxy):
    """The proxy finds the stores in its saved state, because etcd rejects it."""

    def count_rejections():
        return sum(store.read_log().count(f"{proxy} is excluded") for store in cluster.stores)

    count = count_rejections()
    proxy.restart(wait=False)
    wait_until(lambda: count_rejections() > count, f"a store rejects {proxy}")
    assert not proxy.is_ready()
    proxy.kill()


def stop_servers(cluster):
    for node in cluster.nodes.values():
        if node.role != "agent":
            node.kill()
    cluster.supervisor.stop()


def delete_state_directories(cluster):
    for node in cluster.stores + cluster.gateways + cluster.proxies[:-1]:
        state_directory = tomllib.loads(node.config_path.read_text()).get("state_directory")
        if state_directory:  # Release 0.1.0 has none.
            shutil.rmtree(state_directory)


@pytest.mark.parametrize("has_state", [True, False], ids=["with-state", "etcd-only"])
def test_stored_data_works_as_a_cluster_and_as_a_cell(start_cluster, ports, has_state):
    released = start_cluster(
        executable=RELEASED_SIGEDGE, proxies=4, spare_stores=1, proxy_workers=2,
        core_transport="udp", keepalive_interval_s=2,
    )
    for action, identity in (
        ("revoke", REVOKED_IDENTITY), ("revoke", RESTORED_IDENTITY), ("restore", RESTORED_IDENTITY)
    ):
        released.run_admin_command("flow", action, identity)
    has_exclusion = " exclude " in run_command(RELEASED_SIGEDGE, "--help").stdout
    stolen_proxy = released.proxies[-1]

    with contextlib.ExitStack() as stack:
        gateway = Peer(released.gateways[0].address)
        core = stack.enter_context(SipSocket(released.core_address, gateway))
        bindings_by_phone = {}

        def add_phone(identity):
            config_path = released.write_agent_config(*released.issue_phone_credential(identity))
            released.executable = PHONE_EXECUTABLES[0]
            agent = released.start_agent(config_path=config_path)
            released.executable = RELEASED_SIGEDGE
            phone = stack.enter_context(SipSocket(ports.allocate_address(), Peer(agent.address)))
            bindings_by_phone[phone] = collect_bindings(phone, core)

        add_phone("sip:first-key@sigedge.test")
        rotate_key(released)
        add_phone("sip:second-key@sigedge.test")
        released.run_admin_command("add", "store")
        released.load_nodes()
        map_version = released.stores[-1].get_metric("sigedge_store_map_version")
        if has_exclusion:
            steal_node(stolen_proxy)
            released.run_admin_command("exclude", stolen_proxy)
        stop_servers(released)
        if not has_state:
            delete_state_directories(released)

        cluster = Cluster(released.directory, ports, host="localhost")
        stack.callback(cluster.close)
        cluster.wait_until_started()

        def check_stored_data():
            for phone, bindings in bindings_by_phone.items():
                complete_transaction(phone, core, phone.make_request())
                for binding in bindings:
                    complete_transaction(core, phone, binding.make_request(core))
            assert count_handshakes(released) == len(bindings_by_phone)
            assert len(cluster.stores) == 4
            for store in cluster.stores:
                assert store.get_metric("sigedge_store_quarantines_total") == 0
                assert store.get_metric("sigedge_store_map_version") == map_version
            assert_revoked(cluster, REVOKED_IDENTITY)
            cluster.start_agent(RESTORED_IDENTITY).kill()
            cluster.wait_until_healthy()
            if has_exclusion:
                assert_excluded(cluster, stolen_proxy)

        check_stored_data()
        for command in (["cluster", "upgrade"], ["cell", "init", "west-a", "--region", "west"]):
            cluster.run_admin_command(*command)
            for node in list_servers(cluster):
                node.restart()
            check_stored_data()

        # The first change converts the revocations.
        cluster.run_admin_command("flow", "revoke", "sip:other@sigedge.test")
        cluster.nodes["control:0"].kill()
        for node in list_servers(cluster):
            node.restart()
        assert_revoked(cluster, REVOKED_IDENTITY)
        cluster.start_agent(RESTORED_IDENTITY)
