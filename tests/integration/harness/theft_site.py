"""A deployment from which a test steals a credential, and the operator's steps in response."""

import contextlib
import re
import shutil
import signal
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.etcd import read_etcd_entry, run_etcdctl
from harness.kamailio import CoreNode
from harness.kamailio_network import SERVER_SETS, UserAgent, answer_call, end_call, start_call
from harness.node import Node, reload_node
from harness.ports import PortAllocator
from harness.processes import SIGEDGE, run_sigedge
from harness.sip_dialog import get_contact_uri
from harness.sip_message import SipMessage
from harness.sip_socket import Binding, Peer, SipSocket, complete_transaction
from harness.waiting import wait_until

MAP_KEY = "/sigedge/shared/partition-map"
ALICE = "sip:alice@sigedge.test"


def assert_not_delivered(
    request: SipMessage, sender: SipSocket, receiver: SipSocket, peer: Peer | None = None
) -> None:
    sender.send_message(request, peer)
    with pytest.raises(TimeoutError):
        receiver.receive_message(like=request, timeout_s=3)


class Site(contextlib.ExitStack):
    """A cluster, a scripted core, and the registered `phones` that must keep getting calls."""

    def __init__(self, cluster: Cluster, ports: PortAllocator) -> None:
        super().__init__()
        self.cluster = cluster
        self.ports = ports
        self.core = self.start_core()
        self.bindings: dict[UserAgent, Binding] = {}
        self.phones = [
            self.start_phone(cluster.start_agent(f"sip:{user}@sigedge.test"), user)
            for user in ("alice", "bob")
        ]
        self.agents = [phone.agent for phone in self.phones]
        self.stolen_nodes: list[Node] = []

    def start_core(self) -> SipSocket:
        """Return a socket from which the gateways accept requests."""
        gateway = Peer(self.cluster.gateways[0].address)
        return self.enter_context(SipSocket(self.cluster.core_address, gateway))

    def start_phone(self, agent: Node, user: str) -> UserAgent:
        phone = UserAgent(self.ports.allocate_address(), Peer(agent.address), user)
        phone.agent = agent
        self.bindings[phone] = self.register_phone(self.enter_context(phone))
        return phone

    def register_phone(self, phone: UserAgent) -> Binding:
        request = phone.send_request("REGISTER", phone.uri)
        received_request = self.core.receive_message(like=request)
        contact = received_request.get_value("Contact")
        response = received_request.make_response(200, [f"Contact: {contact}"])
        self.core.send_message(response, self.core.last_source)
        assert phone.receive_response(request).status_code == 200
        return Binding(contact.strip("<>"), received_request.get_value("Path"))

    def wait_for_new_registrations(self) -> None:
        stale_phones = {binding.contact_uri: phone for phone, binding in self.bindings.items()}
        while stale_phones:
            register = self.core.receive_message()
            if not register.data.startswith(b"REGISTER "):
                continue
            contacts = [f"Contact: <{binding.contact_uri}>" for binding in self.bindings.values()]
            self.core.send_message(register.make_response(200, contacts), self.core.last_source)
            if not register.get_elements("Contact"):
                continue
            if owner := stale_phones.pop(get_contact_uri(register), None):
                path = register.get_value("Path")
                self.bindings[owner] = self.bindings[owner]._replace(path=path)

    def remove_gateway_from_core(self, gateway: Node) -> None:
        """The scripted core has no list of gateways."""

    def call_phone(self, phone: UserAgent) -> None:
        request = self.bindings[phone].make_request(self.core, "INVITE")
        complete_transaction(self.core, phone, request)

    def call_from_phone(self, phone: UserAgent) -> SipMessage:
        """Return the INVITE as it was received."""
        return complete_transaction(phone, self.core, phone.make_request("INVITE"))

    def list_own_nodes(self, *roles: str) -> list[Node]:
        nodes = self.cluster.nodes.values()
        return [node for node in nodes if node.role in roles and node not in self.stolen_nodes]

    def copy_credentials(self, node: Node, directory: Path) -> None:
        """Restart `node` on its own copy of the credentials, which no distribution changes."""
        self.stolen_nodes.append(node)
        shutil.copytree(self.cluster.credential_directory, directory, dirs_exist_ok=True)
        text = node.config_path.read_text()
        config_path = directory / "node.toml"
        config_path.write_text(text.replace(str(self.cluster.credential_directory), str(directory)))
        node.command = [*node.command[:-1], str(config_path)]
        node.restart()

    def distribute_files(self) -> None:
        for node in self.list_own_nodes("store", "gateway", "proxy"):
            assert reload_node(node)

    def change_keys(self, *arguments: object) -> None:
        path = self.cluster.credential_directory / "cluster-keys.toml"
        run_sigedge("key", *arguments, "--file", path)
        self.distribute_files()

    def restart_etcd(self, is_rebuilt: bool = False) -> None:
        members = self.list_own_nodes("control")
        for member in members if is_rebuilt else []:
            member.kill()
            shutil.rmtree(str(member.data_directory))
        for member in members:
            command = [SIGEDGE, "cluster", "exec", member, "--dir", self.cluster.directory]
            member.command = list(map(str, command))
            member.restart(wait=not is_rebuilt)
        wait_until(lambda: read_etcd_entry(self.cluster, MAP_KEY).value, "etcd has the map")

    def rotate_node_authority(self, directory: Path) -> None:
        run_sigedge("cert", "authority", "New nodes", "--out", directory / "new-ca")
        bundle_path = self.cluster.credential_directory / "node-ca.crt"
        new_certificate = (directory / "new-ca.crt").read_text()
        bundle_path.write_text(new_certificate + bundle_path.read_text())
        shutil.copy(directory / "new-ca.key", bundle_path.with_suffix(".key"))
        self.distribute_files()
        self.restart_etcd()
        self.cluster.run_admin_command("cert", "renew")
        self.distribute_files()
        bundle_path.write_text(new_certificate)
        self.distribute_files()
        self.restart_etcd()
        for agent in self.agents:
            agent.send_signal(signal.SIGHUP)

    def assert_phones_get_calls(self) -> None:
        for phone in self.phones:
            self.call_phone(phone)
        self.call_from_phone(self.phones[0])

    def assert_cluster_serves(self) -> None:
        self.cluster.wait_until_healthy()
        self.assert_phones_get_calls()
        self.cluster.start_agent().kill()

    def assert_phone_is_out(self, phone: UserAgent) -> None:
        assert_not_delivered(phone.make_request(), phone, self.core)
        assert_not_delivered(self.bindings[phone].make_request(self.core), self.core, phone)

    def use_alices_identity(self, config_path: Path) -> UserAgent:
        """Return a phone with the agent configuration `config_path`, once it has acted as ALICE."""
        phone = self.start_phone(self.cluster.start_agent(config_path=config_path), "alice")
        assert self.call_from_phone(phone).get_value("P-Asserted-Identity") == f"<{ALICE}>"
        self.call_phone(phone)
        return phone

    def assert_etcd_rejects(self, credential_name: str) -> None:
        run_etcdctl(self.cluster, "get", "health")
        result = run_etcdctl(
            self.cluster, "get", "health", "--dial-timeout=1s", "--command-timeout=1s",
            credential_name=credential_name, expected_status=None,
        )
        assert result.returncode != 0


class KamailioSite(Site):
    """The same with the shipped Kamailio configuration. Each call rings, is answered and ends."""

    def start_core(self) -> SipSocket:
        address = self.cluster.core_address
        self.carrier = UserAgent(self.ports.allocate_address(), Peer(address), "carrier")
        self.enter_context(self.carrier)
        directory = self.cluster.directory / "kamailio/core-0"
        with (directory / "dispatcher.list").open("a") as list_file:
            list_file.write(f"{SERVER_SETS['carrier']} sip:{self.carrier.address}\n")
        with (directory / "node.cfg").open("a") as node_file:
            node_file.write('modparam("dispatcher", "reload_delta", 0)\n')  # Instead of 5 s.
        self.kamailio = self.enter_context(CoreNode(self.cluster.directory, 0, address))
        self.kamailio.wait_until_ready()
        # On UDP, a gateway accepts only Kamailio's own port.
        gateway = Peer(self.cluster.gateways[0].address, "tcp")
        return self.enter_context(SipSocket(self.ports.allocate_address(), gateway))

    def read_binding(self, phone: UserAgent) -> Binding:
        """Return the newest binding of the phone's user."""
        output = self.kamailio.run_rpc("ul.lookup", "location", phone.uri.removeprefix("sip:"))
        return Binding(*(re.findall(f"{name}: (.*)", output)[0] for name in ("Address", "Path")))

    def register_phone(self, phone: UserAgent) -> Binding:
        phone.register_contact()
        return self.read_binding(phone)

    def wait_for_new_registrations(self) -> None:
        for phone, binding in self.bindings.items():
            wait_until(lambda: self.read_binding(phone).path != binding.path, "a new Path")
            self.bindings[phone] = self.read_binding(phone)

    def remove_gateway_from_core(self, gateway: Node) -> None:
        """Also assert that its host can pose as ALICE before, and not after."""
        address, callee = self.ports.allocate_address(gateway.address.host), self.phones[1]
        with UserAgent(address, Peer(self.kamailio.address, "tcp"), "alice") as host:
            headers = [f"P-Asserted-Identity: <{ALICE}>"]
            request = callee.receive_request(host.send_request("MESSAGE", callee.uri, headers))
            callee.send_response(request, 200)

            path = self.kamailio.directory / "dispatcher.list"
            path.write_text(re.sub(f".* sip:{gateway.address}.*\n", "", path.read_text()))
            assert "error" not in self.kamailio.run_rpc("dispatcher.reload")
            request = host.send_request("MESSAGE", callee.uri, headers)
            assert host.receive_response(request).status_code == 403

    def call_phone(self, phone: UserAgent) -> None:
        complete_call(self.carrier, phone)

    def call_from_phone(self, phone: UserAgent) -> SipMessage:
        return complete_call(phone, self.phones[1])

    def assert_phone_is_out(self, phone: UserAgent) -> None:
        owner, callee = self.phones
        invite = phone.make_request("INVITE", callee.uri).replace_text("caller@", "alice@")
        assert_not_delivered(invite, phone, callee)
        invite = self.carrier.make_request("INVITE", ALICE)
        assert_not_delivered(invite, self.carrier, phone)
        answer = answer_call(self.carrier, owner, invite, owner.receive_request(invite))
        end_call(self.carrier, owner, answer)


def complete_call(caller: UserAgent, callee: UserAgent) -> SipMessage:
    invite, received_invite = start_call(caller, callee)
    end_call(caller, callee, answer_call(caller, callee, invite, received_invite))
    return received_invite
