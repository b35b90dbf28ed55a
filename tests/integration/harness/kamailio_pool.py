"""The shipped Kamailio configuration on three nodes, behind two scripted gateways."""

import contextlib
import hashlib
import itertools
import os
import re
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.kamailio import DOMAIN, CoreNode
from harness.ports import Address, PortAllocator
from harness.processes import run_command, run_sigedge
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until

submission_numbers = itertools.count()


class ContainerNode(CoreNode):
    """Its processes have the same IDs as those of every other node."""

    def __init__(self, plan_directory: Path, index: int, address: Address) -> None:
        super().__init__(plan_directory, index, address, ["unshare", "--pid", "--kill-child"])

    def stop(self) -> None:
        if self.poll() is None:
            children_path = Path(f"/proc/{self.pid}/task/{self.pid}/children")
            os.kill(int(children_path.read_text()), signal.SIGKILL)
            self.wait()


class CorePool(contextlib.ExitStack):
    def __init__(self, directory: Path, ports: PortAllocator) -> None:
        super().__init__()
        self.directory = directory
        self.addresses = [ports.allocate_address(f"127.0.1.{number}") for number in (1, 2, 3)]
        pool = ",".join(map(str, self.addresses))
        run_sigedge(
            "cluster", "plan", "--dir", directory, "--hosts=edge=127.0.0.1", "--gateways=2",
            "--core", pool,
        )
        for path in directory.glob("kamailio/*/dispatcher.list"):
            gateway_addresses = re.findall(r"(?m)^1 sip:(.*);", path.read_text())
            # The scripted gateways answer no probe. They start inactive (flags 9), as the first
            # failure would reroute the responses that are pending at that moment.
            path.write_text(re.sub(r"(?m)^(1 \S+) 8", r"\1 9", path.read_text()))
            with path.with_name("node.cfg").open("a") as node_file:
                node_file.write(f'modparam("dispatcher", "list_file", "{path}")\n')
        self.gateway, self.other_gateway = (
            self.enter_context(SipSocket(Address.parse(address), Peer(self.addresses[0], "tcp")))
            for address in gateway_addresses
        )
        time.sleep(1 - time.time() % 1)  # Kamailio derives IDs from the second of its start.
        self.cores = [self.start_core(index) for index in range(3)]
        for core in self.cores:
            core.wait_until_ready()

    def start_core(self, index: int) -> ContainerNode:
        return self.enter_context(ContainerNode(self.directory, index, self.addresses[index]))

    def restart_core(self, index: int) -> None:
        self.cores[index].stop()
        self.gateway.close_connections()
        self.cores[index] = self.start_core(index)

    @contextlib.contextmanager
    def cut_links(
        self, *index_pairs: tuple[int, int], protocol: str | None = None
    ) -> Iterator[None]:
        """Drop all packets, or those of `protocol`. The module has its own network namespace."""
        rules = "".join(
            f"ip saddr {self.addresses[source].host} ip daddr {self.addresses[target].host} drop;"
            for pair in index_pairs
            for source, target in (pair, reversed(pair))
        )
        if protocol:
            rules = f"ip protocol != {protocol} accept; {rules}"
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        run_command("/usr/sbin/nft", f"table ip cut {{ {chain}; }}")
        try:
            yield
        finally:
            run_command("/usr/sbin/nft", "delete table ip cut")

    def make_register(
        self,
        user: str,
        contact: str,
        device: object = "phone",
        headers: Sequence[str] = (),
        path_parameters: str = "",
    ) -> SipMessage:
        token = hashlib.sha256(f"{user} {device}".encode()).hexdigest()[:36]
        if not any(header.startswith("Sigedge-Submission:") for header in headers):
            submission = f"{time.time():.6f}.{token[:8]}.{next(submission_numbers)}"
            headers = [*headers, f"Sigedge-Submission: {submission}"]
        return self.gateway.make_request("REGISTER", f"sip:{user}@{DOMAIN}", [
            f"Contact: {contact}",
            f"Path: <sip:{token}@edge.invalid;lr;ob{path_parameters}>",
            "Supported: path",
            f"P-Asserted-Identity: <sip:{user}@{DOMAIN}>",
            "Via: SIP/2.0/UDP phone.invalid;branch=z9hG4bKphone",
            *headers,
        ])

    def run_transaction(self, core_index: int, request: SipMessage) -> SipMessage:
        self.gateway.send_message(request, Peer(self.addresses[core_index], "tcp"))
        return self.gateway.receive_final_message(request)

    def send_register(
        self,
        core_index: int,
        user: str,
        contact: str,
        device: object = "phone",
        headers: Sequence[str] = (),
    ) -> SipMessage:
        return self.run_transaction(core_index, self.make_register(user, contact, device, headers))

    def register_contact(
        self, core_index: int, user: str, host: str, device: object = "phone", expires_s: int = 600
    ) -> SipMessage:
        contact = f"<sip:{user}@{host}>;expires={expires_s}"
        response = self.send_register(core_index, user, contact, device)
        assert response.status_code == 200
        return response

    def wait_for_failed_probes(self, core_index: int, set_id: int) -> None:
        def is_set_inactive() -> bool:
            output = self.cores[core_index].run_rpc("dispatcher.list")
            return "FLAGS: A" not in output.split(f"ID: {set_id}")[1].split("SET:")[0]

        wait_until(is_set_inactive, f"set {set_id} of core:{core_index} has no active destination")

    def wait_for_replication(self) -> None:
        def get_log_end(core: CoreNode) -> str:
            outputs = (core.run_rpc("pv.shvGet", name) for name in ("log_id", "log_end"))
            return ":".join(re.findall("value: (.*)", output)[0] for output in outputs)

        def has_read_every_log() -> bool:
            tables = "".join(core.run_rpc("htable.dump", "peers") for core in self.cores)
            return all(tables.count(f"value: {get_log_end(core)}\n") == 2 for core in self.cores)

        wait_until(has_read_every_log, "each node's cursors are at the end of the others' logs")

    def wait_for_hosts(
        self, user: str, expected_hosts: Sequence[str], core_indexes: Sequence[int] = (0, 1, 2)
    ) -> None:
        def list_hosts(core: CoreNode) -> list[str]:
            output = core.run_rpc("ul.lookup", "location", f"s:{user}@{DOMAIN}")
            return sorted(re.findall(r"Address: sip:.*@(.*)", output))

        for index in core_indexes:
            wait_until(
                lambda: list_hosts(self.cores[index]) == sorted(expected_hosts),
                f"the Contacts of {user} on core:{index} have the hosts {expected_hosts}",
                timeout_s=10,
            )
