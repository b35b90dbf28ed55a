"""The registrar in deploy/kamailio, on three nodes. A scripted gateway stands for the cluster."""

import contextlib
import hashlib
import os
import re
import signal
import time
from pathlib import Path

import pytest

from harness.kamailio import DOMAIN, CoreNode
from harness.ports import Address
from harness.processes import run_sigedge
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until


class ContainerNode(CoreNode):
    """Its processes have the same IDs as those of every other node."""

    def __init__(self, plan_directory, index, address):
        super().__init__(plan_directory, index, address, ["unshare", "--pid", "--kill-child"])

    def stop(self):
        if self.poll() is None:
            children_path = Path(f"/proc/{self.pid}/task/{self.pid}/children")
            os.kill(int(children_path.read_text()), signal.SIGKILL)
            self.wait()


class CorePool(contextlib.ExitStack):
    def __init__(self, directory, ports):
        super().__init__()
        self.directory = directory
        self.addresses = [ports.allocate_address(f"127.0.1.{number}") for number in (1, 2, 3)]
        pool = ",".join(map(str, self.addresses))
        run_sigedge(
            "cluster", "plan", "--dir", directory, "--hosts=edge=127.0.0.1", "--gateways=1",
            "--core", pool,
        )
        for path in directory.glob("kamailio/*/dispatcher.list"):
            gateway_address = Address.parse(re.search(r"(?m)^1 sip:(.*);", path.read_text())[1])
            with path.with_name("node.cfg").open("a") as node_file:
                node_file.write(f'modparam("dispatcher", "list_file", "{path}")\n')
        self.gateway = self.enter_context(
            SipSocket(gateway_address, Peer(self.addresses[0], "tcp"))
        )
        time.sleep(1 - time.time() % 1)  # Kamailio derives IDs from the second of its start.
        self.cores = [self.start_core(index) for index in range(3)]
        for core in self.cores:
            core.wait_until_ready()

    def start_core(self, index):
        return self.enter_context(ContainerNode(self.directory, index, self.addresses[index]))

    def send_register(self, core_index, user, contact, device="phone", headers=()):
        token = hashlib.sha256(f"{user} {device}".encode()).hexdigest()[:36]
        request = self.gateway.make_request("REGISTER", f"sip:{user}@{DOMAIN}", [
            f"Contact: {contact}",
            f"Path: <sip:{token}@edge.invalid;lr;ob>",
            "Supported: path",
            f"P-Asserted-Identity: <sip:{user}@{DOMAIN}>",
            "Via: SIP/2.0/UDP phone.invalid;branch=z9hG4bKphone",
            *headers,
        ])
        self.gateway.send_message(request, Peer(self.addresses[core_index], "tcp"))
        return self.gateway.receive_final_message(request)

    def register_contact(self, core_index, user, host, device="phone", expires_s=600):
        contact = f"<sip:{user}@{host}>;expires={expires_s}"
        response = self.send_register(core_index, user, contact, device)
        assert response.status_code == 200
        return response

    def wait_for_hosts(self, user, expected_hosts, core_indexes=(0, 1, 2)):
        def list_hosts(core):
            output = core.run_rpc("ul.lookup", "location", f"s:{user}@{DOMAIN}")
            return sorted(re.findall(r"Address: sip:.*@(.*)", output))

        for index in core_indexes:
            wait_until(
                lambda: list_hosts(self.cores[index]) == sorted(expected_hosts),
                f"the Contacts of {user} on core:{index} have the hosts {expected_hosts}",
                timeout_s=10,
            )


@pytest.fixture(scope="module")
def pool(tmp_path_factory, module_ports):
    with CorePool(tmp_path_factory.mktemp("plan"), module_ports) as started_pool:
        yield started_pool


def test_first_bindings_of_two_nodes_stay_with_their_users(pool):
    users = ["+15550000000", "+15550010003"]  # Kamailio's hash of their addresses is equal.
    for index, user in enumerate(users):
        pool.register_contact(index, user, f"phone{index}")
        pool.wait_for_hosts(user, [f"phone{index}"])
    pool.wait_for_hosts(users[0], ["phone0"])
