"""The steps of docs/kubernetes.md. scripts/test-kubernetes runs these tests."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import ssl

import pytest

from control_plane import ControlPlane
from harness.kamailio import DOMAIN, CoreNode
from harness.kamailio_network import UserAgent, answer_call, end_call, start_call
from harness.network_namespace import NetworkNamespace, enter_network_namespace
from harness.ports import Address
from harness.processes import REPOSITORY_ROOT, SIGEDGE, ChildProcess, run_command
from harness.sip_message import make_request
from harness.sip_socket import Peer
from harness.waiting import wait_until
from pods import Pod

# All of these exist only in the test's network namespaces.
API_IP = "10.9.0.1"
NODE_IP_PREFIX, PUBLIC_IP_PREFIX, POD_IP_PREFIX = "10.9.1.", "10.9.2.", "10.9.3."
CORE_ADDRESS = Address(API_IP, 5060)
SERVICE_NAME = "edge.example.com"
LOCAL_HOST_LINE = "127.0.0.1 localhost\n"
PORTS = itertools.count(6000)


class Cell(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory, self.nodes, self.pods, self.namespaces = directory, {}, {}, {}
        self.pod_count = 0
        enter_network_namespace()
        assert os.getpid() == 1, "expected namespaces of its own, as in scripts/test-kubernetes"
        run_command(*"ip link add switch up type bridge".split())
        run_command(*f"ip address add {API_IP}/16 dev switch".split())
        (directory / "hosts").write_text(LOCAL_HOST_LINE)
        run_command("mount", "--bind", directory / "hosts", "/etc/hosts")
        self.api = self.enter_context(ControlPlane(directory, API_IP))

    def add_namespace(self, *ips):
        namespace = self.enter_context(contextlib.closing(NetworkNamespace()))
        run_command(
            *f"ip link add to-{ips[0]} master switch up type veth peer name eth0".split(),
            "netns", namespace.path,
        )
        namespace.run_commands(
            "ip link set eth0 up", *(f"ip address add {ip}/16 dev eth0" for ip in ips)
        )
        return namespace

    def add_node(self, zone):
        """Only the first node has no address but its internal one."""
        number = len(self.nodes) + 1
        addresses = {"InternalIP": f"{NODE_IP_PREFIX}{number}"}
        if number > 1:
            addresses["ExternalIP"] = f"{PUBLIC_IP_PREFIX}{number}"
        name = f"node-{number}"
        self.nodes[name] = {
            "apiVersion": "v1", "kind": "Node",
            "metadata": {"name": name, "labels": {
                "topology.kubernetes.io/zone": f"zone-{zone}", "sigedge/proxy": "true",
            }},
            "status": {
                "addresses": [{"type": key, "address": ip} for key, ip in addresses.items()]
            },
        }
        self.api.run_kubectl("create", "--filename=-", input_text=json.dumps(self.nodes[name]))
        self.namespaces[name] = self.add_namespace(*addresses.values())

    def select_node(self, spec):
        if spec.get("hostNetwork"):
            [terms] = spec["affinity"]["nodeAffinity"].values()
            return self.nodes[terms["nodeSelectorTerms"][0]["matchFields"][0]["values"][0]]
        return next(
            node for node in self.nodes.values()
            if spec.get("nodeSelector", {}).items() <= node["metadata"]["labels"].items()
        )

    def start_new_pods(self, expected_count, selector="sigedge/role"):
        """Each gets a new address."""

        def list_new_pods():
            items = self.api.get_resource("pods", f"--selector={selector}")["items"]
            items = [item for item in items if item["metadata"]["name"] not in self.pods]
            return items if len(items) == expected_count else None

        new_pods = []
        for resource in wait_until(list_new_pods, f"{expected_count} new pods", interval_s=0.3):
            node = self.select_node(resource["spec"])
            if resource["spec"].get("hostNetwork"):
                ip = node["status"]["addresses"][0]["address"]
                namespace = self.namespaces[node["metadata"]["name"]]
            else:
                self.pod_count += 1
                namespace = self.add_namespace(ip := f"{POD_IP_PREFIX}{self.pod_count}")
            new_pods.append(Pod(self.api, self.directory, resource, node, namespace, ip))
        self.pods.update({pod.name: pod for pod in new_pods})
        self.publish_names()
        for pod in new_pods:
            self.enter_context(pod).start()
        return new_pods

    def publish_names(self):
        service = self.api.get_resource("service", "nodes")["spec"]
        assert service["clusterIP"] == "None" and service["publishNotReadyAddresses"]
        lines = [
            f"{pod.ip} {pod.spec['hostname']}.{pod.spec['subdomain']}.sigedge.svc.cluster.local\n"
            for pod in self.pods.values()
            if service["selector"].items() <= pod.metadata["labels"].items()
        ]
        with (self.directory / "hosts").open("r+") as hosts_file:  # Readers never see it empty.
            hosts_file.write("".join([LOCAL_HOST_LINE, *lines]).ljust(2000))

    def get_pods(self, role):
        return [pod for pod in self.pods.values() if pod.role == role]

    def run_sigedge(self, *arguments, **options):
        return self.pods["admin-0"].run_command("sigedge", *arguments, "--dir", "edge", **options)

    def apply_secrets(self):
        secrets_text = self.pods["admin-0"].run_command("print-kubernetes-secrets", "edge")
        self.api.apply_resources(secrets_text)

    def wait_until_healthy(self):
        wait_until(lambda: all(pod.passes_probes() for pod in self.pods.values()), "probes pass")

        def get_healthy_status():
            status = json.loads(self.run_sigedge("status", "--json", expected_status=None))
            print(status["problems"])
            return None if status["problems"] else status

        return wait_until(get_healthy_status, "sigedge status succeeds", interval_s=1)

    def replace_pod(self, pod):
        assert pod.stop() == 0, pod.process.read_log()[-2000:]
        self.api.run_kubectl("delete", "pod", pod.name)
        del self.pods[pod.name]
        self.start_new_pods(1)
        self.wait_until_healthy()


@pytest.fixture(scope="module")
def cell(tmp_path_factory):
    with Cell(tmp_path_factory.mktemp("cell")) as cell:
        cell.api.start()
        for zone in "abc":
            cell.add_node(zone)
        manifests = cell.directory / "deploy"
        shutil.copytree(REPOSITORY_ROOT / "deploy/kubernetes", manifests)
        path = manifests / "kustomization.yaml"
        path.write_text(path.read_text().replace("# components:", "components:"))
        cell.api.run_kubectl("apply", "--validate=strict", "--kustomize", manifests)
        [admin] = cell.start_new_pods(1, "sigedge/role=admin")
        admin.run_command(
            "create-kubernetes-plan", "edge", "--core", CORE_ADDRESS, "--service-name", SERVICE_NAME
        )
        cell.apply_secrets()
        cell.start_new_pods(15)
        cell.run_sigedge("cluster", "init")
        cell.plan = cell.directory / "plan-admin-0/edge"
        start_core(cell)
        cell.wait_until_healthy()
        yield cell


def start_core(cell):
    run_command("mount", "--bind", cell.plan / "kamailio/core-0", "/etc/kamailio")
    core = cell.enter_context(CoreNode(cell.plan, 0, CORE_ADDRESS))
    socket_name = f"unix:{core.directory}/kamailio_ctl"
    command = ["sh", core.directory / "follow-gateways.sh", "-s", socket_name]
    cell.enter_context(ChildProcess(command, cell.directory / "follow-gateways.log"))


def issue_credential(cell, user):
    cell.pods["admin-0"].run_command(
        "sigedge", "cert", "phone", f"sip:{user}@{DOMAIN}", "--out", f"edge/{user}",
        "--authority", "edge/credentials/phone-ca",
    )


def start_phone(cell, user):
    """Its agent knows only the first proxy."""
    issue_credential(cell, user)
    config_path = cell.plan / f"{user}.toml"
    text = (cell.plan / "agent.toml").read_text().replace("credentials/phone.", f"{user}.")
    config_path.write_text(re.sub("proxies = .*", f'proxies = ["{NODE_IP_PREFIX}1:7400"]', text))
    agent_address, phone_address = (Address("127.0.0.1", next(PORTS)) for _ in range(2))
    command = [SIGEDGE, "agent", "--config", config_path, "--listen", agent_address]
    agent = cell.enter_context(ChildProcess(command, cell.directory / f"{user}.log"))
    agent.wait_for_log("answering_routes=3")
    phone = cell.enter_context(UserAgent(phone_address, Peer(agent_address, "tcp"), user))
    phone.register_contact()
    phone.agent = agent
    return phone


def complete_call(caller, callee):
    end_call(caller, callee, answer_call(caller, callee, *start_call(caller, callee)))


def test_each_role_has_only_its_own_keys(cell):
    for role in "control", "store", "gateway", "proxy", "listener":
        names = cell.api.get_resource("secret", role)["data"]
        secret_names = [name for name in names if re.search(r"\.key$|keys?[.-]", name)]
        assert secret_names and all(role in name for name in secret_names), names


def test_planned_nodes_run_in_the_zone_of_their_plan(cell):
    for node in json.loads((cell.plan / "plan.json").read_text())["nodes"]:
        selector = cell.pods[node["host_name"]].spec["nodeSelector"]
        assert selector == {"topology.kubernetes.io/zone": f"zone-{'abc'[node['zone_index']]}"}


def test_proxies_advertise_the_public_addresses_of_their_nodes(cell):
    paths = cell.directory.glob("*-data/addresses")
    assert {address for path in paths for address in json.loads(path.read_text())} >= {
        f"{NODE_IP_PREFIX}1:7400", f"{PUBLIC_IP_PREFIX}2:7400", f"{PUBLIC_IP_PREFIX}3:7400"
    }


def test_listener_serves_the_name_that_it_advertises(cell):
    issue_credential(cell, "desk")
    context = ssl.create_default_context(cafile=cell.plan / "credentials/node-ca.crt")
    context.load_cert_chain(cell.plan / "desk.crt", cell.plan / "desk.key")
    port = cell.api.get_resource("service", "listener")["spec"]["ports"][0]["targetPort"]
    connection = socket.create_connection((cell.get_pods("listener")[0].ip, port), 30)
    request = make_request("OPTIONS", f"sip:{CORE_ADDRESS}", "TLS desk.invalid", [])
    with context.wrap_socket(connection, server_hostname=f"sip.{SERVICE_NAME}") as stream:
        stream.sendall(request.replace_text("caller@", "desk@").data)
        assert stream.recv(4096).startswith(b"SIP/2.0 200 ")


def test_phones_keep_their_flows_while_a_pod_of_each_role_is_replaced(cell):
    alice, bob = start_phone(cell, "alice"), start_phone(cell, "bob")
    complete_call(alice, bob)
    for role in "control", "store", "gateway", "proxy", "listener":
        cell.replace_pod(cell.get_pods(role)[0])
        complete_call(alice, bob)
    assert len(set(re.findall(r"flow=(\w+)", bob.agent.read_log()))) == 1
    assert "proxy:k1-" in cell.run_sigedge("flow", "show", bob.uri)
    cell.run_sigedge("flow", "revoke", bob.uri)


def test_proxies_take_a_renewed_shared_certificate(cell):
    admin = cell.pods["admin-0"]
    admin.run_command(
        "sigedge", "cert", "node", "proxy:k1-*", "--host", SERVICE_NAME,
        "--authority", "edge/credentials/node-ca", "--out", "new",
    )
    for suffix in "crt", "key":
        admin.run_command("mv", f"new.{suffix}", f"edge/credentials/proxy-shared.{suffix}")
    cell.apply_secrets()
    proxy = cell.get_pods("proxy")[0]
    proxy.update_volumes()
    proxy.send_signal(signal.SIGHUP)
    proxy.process.wait_for_log("credentials reloaded")
    certificate = proxy.run_command("cat", "/etc/sigedge/credentials/proxy-shared.crt")
    assert certificate == (cell.plan / "credentials/proxy-shared.crt").read_text()
    start_phone(cell, "carol")


def test_labelled_node_gets_a_proxy_with_no_command(cell):
    cell.add_node("a")
    [pod] = cell.start_new_pods(1)
    assert f"proxy:k1-{pod.ip}" in json.dumps(cell.wait_until_healthy())


def test_store_is_added_by_scaling_its_zone(cell):
    host = "store-a-1=store-a-1.nodes.sigedge.svc.cluster.local"
    cell.run_sigedge("add", "store", "--host", host, "--zone", 0, "--no-wait")
    cell.apply_secrets()
    cell.api.run_kubectl("scale", "statefulset", "store-a", "--replicas=2")
    cell.start_new_pods(1)
    cell.run_sigedge("add", "store:3")
    cell.wait_until_healthy()
