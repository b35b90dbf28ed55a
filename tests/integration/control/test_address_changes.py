"""Hosts and nodes that return on other addresses, as containers do."""

import contextlib
import json
import re
import shutil

import pytest

from harness.cluster import Cluster
from harness.kamailio import DOMAIN, CoreNode
from harness.kamailio_network import UserAgent, answer_call, end_call, start_call
from harness.network_namespace import (
    NetworkNamespace, configure_network, replace_system_file, run_in_network_namespace,
)
from harness.ports import Address
from harness.processes import ChildProcess, run_sigedge
from harness.sip_socket import Peer
from harness.takeover import count_handshakes
from harness.waiting import wait_until

HOST_NAMES = "abc"
CORE_ADDRESS = Address("10.9.0.1", 5060)


class Site(contextlib.ExitStack):
    """Three hosts with one node of each role, and Kamailio. No name resolves at the planning."""

    def __init__(self, directory, ports):
        super().__init__()
        self.directory, self.ports, self.plan = directory, ports, directory / "plan"
        self.namespaces, self.ips, self.hosts = {}, {}, {}
        replace_system_file(directory, "hosts", "127.0.0.1 localhost\n")
        replace_system_file(directory, "nsswitch.conf", "hosts: files\n")
        configure_network("ip link add switch up type bridge")
        configure_network(f"ip address add {CORE_ADDRESS.host}/24 dev switch")
        run_sigedge(
            "cluster", "plan", "--dir", self.plan, "--core", CORE_ADDRESS,
            "--hosts", ",".join(f"{name}={name}.edge.test" for name in HOST_NAMES),
            "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
        )
        for name in HOST_NAMES:
            self.namespaces[name] = self.enter_context(contextlib.closing(NetworkNamespace()))
            path = self.namespaces[name].path
            configure_network(
                f"ip link add to-{name} master switch up type veth peer name eth0 netns {path}"
            )
            # As container runtimes do, it announces each new address.
            self.namespaces[name].run_commands("sysctl net.ipv4.conf.eth0.arp_notify=1")
            self.export_host(name)
            self.callback(shutil.rmtree, directory / name / "data", ignore_errors=True)

    def export_host(self, name):
        output = self.directory / name
        run_sigedge("cluster", "export", "--dir", self.plan, "--host", name, "--out", output)

    def start_host(self, name, ip):
        self.ips[name] = ip
        lines = [f"{ip} {name}.edge.test\n" for name, ip in self.ips.items()]
        with (self.directory / "hosts").open("r+") as hosts_file:  # Readers never see it empty.
            hosts_file.write("".join(["127.0.0.1 localhost\n", *lines]).ljust(200))
        self.namespaces[name].run_commands(
            f"ip address add {ip}/24 dev eth0", "ip link set eth0 up"
        )
        with self.namespaces[name].enter_thread():
            self.hosts[name] = Cluster(self.directory / name, self.ports, host=name)
        self.callback(self.hosts[name].close)

    def kill_host(self, name):
        self.namespaces[name].run_commands("ip link set eth0 down", "ip address flush dev eth0")
        self.hosts[name].supervisor.kill()
        for node in self.hosts.pop(name).nodes.values():
            node.wait_for_exit()

    def wait_until_healthy(self):
        for host in self.hosts.values():
            host.wait_until_started()

        def is_healthy():
            result = run_sigedge("status", "--json", "--dir", self.plan, expected_status=None)
            print(json.loads(result.stdout)["problems"])
            return result.returncode == 0

        wait_until(is_healthy, "sigedge status succeeds", interval_s=1)

    def start_core(self):
        configure_network(f"mount --bind {self.plan}/kamailio/core-0 /etc/kamailio")
        self.core = self.enter_context(CoreNode(self.plan, 0, CORE_ADDRESS))
        command = [
            "sh", self.core.directory / "follow-gateways.sh",
            "-s", f"unix:{self.core.directory}/kamailio_ctl",
        ]
        self.enter_context(ChildProcess(command, self.directory / "follow-gateways.log"))
        wait_until((self.core.directory / "kamailio_ctl").exists, "Kamailio has started")

    def wait_until_core_has_gateways(self):
        def has_gateways():
            text = self.core.run_rpc("dispatcher.list")
            is_current = all(f"{ip}:" in text for ip in self.ips.values())
            return is_current and text.count("FLAGS: AP") == 3

        wait_until(has_gateways, "the core reaches each gateway at its current address")

    def start_phone(self, user):
        host = self.hosts["a"]
        prefix = self.plan / user
        run_sigedge(
            "cert", "phone", f"sip:{user}@{DOMAIN}", "--out", prefix,
            "--authority", self.plan / "credentials/phone-ca",
        )
        config_path = self.plan / f"{user}.toml"
        text = (self.plan / "agent.toml").read_text()
        config_path.write_text(text.replace("credentials/phone.", f"{user}."))
        agent = host.start_agent(config_path=config_path)
        self.callback(host.nodes.pop(agent.name).close)
        phone = UserAgent(self.ports.allocate_address(), Peer(agent.address, "tcp"), user)
        self.enter_context(phone).register_contact()
        phone.agent = agent
        return phone


def complete_call(caller, callee):
    end_call(caller, callee, answer_call(caller, callee, *start_call(caller, callee)))


@pytest.mark.parametrize("are_addresses_exchanged", [False, True])
@run_in_network_namespace
def test_hosts_return_on_other_addresses(tmp_path, ports, are_addresses_exchanged):
    with Site(tmp_path, ports) as site:
        for index, name in enumerate(HOST_NAMES):
            site.start_host(name, f"10.9.0.1{index}")
        site.start_core()
        site.wait_until_healthy()
        site.wait_until_core_has_gateways()
        alice, bob = site.start_phone("alice"), site.start_phone("bob")
        complete_call(alice, bob)

        if are_addresses_exchanged:
            for name in HOST_NAMES:
                site.kill_host(name)
            for index, name in enumerate(HOST_NAMES):
                site.start_host(name, f"10.9.0.1{(index + 1) % 3}")
            site.wait_until_healthy()
        else:
            # Each takes the address that the previous one has left.
            for name, ip in zip(HOST_NAMES, ["10.9.0.20", "10.9.0.10", "10.9.0.11"]):
                site.kill_host(name)
                site.start_host(name, ip)
                site.wait_until_healthy()
        site.wait_until_core_has_gateways()

        # All of his proxies have moved within one keepalive interval.
        bob.register_contact()
        complete_call(alice, bob)
        assert sum(count_handshakes(host) for host in site.hosts.values()) == 0
        for host in site.hosts.values():
            assert host.stores[0].get_metric("sigedge_store_records") >= 2
        complete_call(site.start_phone("carol"), site.start_phone("dave"))
        run_sigedge("flow", "revoke", f"sip:carol@{DOMAIN}", "--dir", site.plan)


def exchange_addresses(nodes):
    """Stop `nodes`, and start each with the listening addresses of the next one."""
    pattern = re.compile(r"(?m)^(?:listen|admin)_address = .*")
    texts = [node.config_path.read_text() for node in nodes]
    addresses = [(node.address, node.admin_address) for node in nodes]
    for index, node in enumerate(nodes):
        node.kill()
        next_index = (index + 1) % len(nodes)
        lines = iter(pattern.findall(texts[next_index]))
        node.config_path.write_text(pattern.sub(lambda _: next(lines), texts[index]))
        node.address, node.admin_address = addresses[next_index]
    for node in nodes:
        node.restart(wait=False)


@pytest.mark.parametrize("role", ["store", "gateway", "proxy"])
def test_nodes_exchange_the_addresses_in_their_files(start_cluster, role):
    cluster = start_cluster(gateways=3, distinct_ips=True)
    nodes = cluster.get_nodes(role)
    for store in cluster.stores:
        wait_until((store.data_directory / "map-address").exists, f"{store} has read the map")
    for _ in range(3):
        exchange_addresses(nodes)
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.sum_metric("proxy", "sigedge_trunks") == 9, "all trunks", 10)
        cluster.start_agent()
    assert not any("in the plan" in warning for warning in cluster.list_warnings())

    exchange_addresses(nodes)
    cluster.wait_until_healthy()
    assert sum("in the plan" in warning for warning in cluster.list_warnings()) == 3
    for action in ("revoke", "restore"):
        cluster.run_admin_command("flow", action, "alice")
    cluster.nodes["control:0"].kill()
    for node in cluster.proxies:
        node.restart()
    cluster.start_agent()


def test_store_with_an_empty_disk_at_another_address_gets_no_connection(start_cluster, ports):
    cluster = start_cluster(proxies=1)
    store, address = cluster.stores[0], ports.allocate_address()
    store.kill()
    shutil.rmtree(store.data_directory)
    text = store.config_path.read_text()
    store.config_path.write_text(text.replace(f'"{store.address}"', f'"{address}"'))
    store.restart()
    with pytest.raises(TimeoutError):
        wait_until(
            lambda: cluster.proxies[0].get_metric("sigedge_unreachable_stores") == 0,
            "the proxy reaches every store",
            timeout_s=5,
        )


def test_status_does_not_take_another_node_for_a_stopped_one(start_cluster):
    cluster = start_cluster(proxies=2)
    stopped_proxy, moved_proxy = cluster.proxies
    stopped_proxy.kill()
    text = moved_proxy.config_path.read_text()
    moved_proxy.config_path.write_text(
        text.replace(str(moved_proxy.admin_address), str(stopped_proxy.admin_address))
    )
    moved_proxy.admin_address = stopped_proxy.admin_address
    moved_proxy.restart()
    assert "proxy:0 is not ready" in cluster.list_problems()
    result = cluster.run_admin_command("flow", "revoke", "a", "--timeout-s", 2, expected_status=1)
    assert "another node answers, expected proxy:0" in result.stderr


@pytest.mark.parametrize("address", ["10.0.1", "edge 0", "edge0:7400", "-edge0", "e$(id)"])
def test_plan_refuses_an_address_that_is_no_dns_name(tmp_path, address):
    flags = ("--dir", tmp_path, "--hosts", f"a={address}", "--core", "127.0.0.1:5060")
    result = run_sigedge("cluster", "plan", *flags, expected_status=1)
    assert "expected an IP address or a DNS name" in result.stderr
