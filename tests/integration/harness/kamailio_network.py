"""The shipped Kamailio configuration behind a cluster, with scripted phones and servers."""

import contextlib
import itertools
import json
import re
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from harness.cluster import Cluster
from harness.kamailio import DOMAIN, CoreNode
from harness.network_namespace import drop_tcp_ports
from harness.node import Node
from harness.ports import Address, PortAllocator
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until

PROBE_TIMEOUT_S = 1.5
SERVER_SETS = {"voicemail": 4, "carrier": 5, "push_relay": 6}
user_numbers = itertools.count()


class UserAgent(SipSocket):
    agent: Node  # Only of a phone.

    def __init__(self, address: Address, peer: Peer, user: str) -> None:
        super().__init__(address, peer)
        self.uri = f"sip:{user}@{DOMAIN}"
        self.contact = f"Contact: <sip:{user}@{address};transport={peer.transport}>"

    def send_request(
        self,
        method: str,
        uri: str,
        headers: Sequence[str] = (),
        from_uri: str | None = None,
        body: bytes = b"",
    ) -> SipMessage:
        request = self.make_request(method, uri, [self.contact, *headers], body)
        request = request.replace_text(f"sip:caller@{DOMAIN}", from_uri or self.uri)
        self.send_message(request)
        return request

    def make_dialog_request(
        self, method: str, answer: SipMessage, *headers: str, body: bytes = b""
    ) -> SipMessage:
        """Return a request in the dialog of the received 2xx response `answer`."""
        routes = reversed(", ".join(answer.get_values("Record-Route")).split(", "))
        target = answer.get_value("Contact").strip("<>")
        return SipMessage.build(
            f"{method} {target} SIP/2.0",
            [
                f"Via: {self.make_request().get_value('Via')}",
                *(f"Route: {route}" for route in routes),
                *(f"{name}: {answer.get_value(name)}" for name in ("From", "To", "Call-ID")),
                f"CSeq: {1 if method == 'ACK' else 2} {method}",
                *headers,
            ],
            body,
        )

    def send_in_dialog(self, method: str, answer: SipMessage, *headers: str) -> SipMessage:
        request = self.make_dialog_request(method, answer, *headers)
        self.send_message(request)
        return request

    def send_response(self, request: SipMessage, status_code: int) -> None:
        self.send_message(request.make_response(status_code, [self.contact]), self.last_source)

    def receive_request(self, sent_request: SipMessage) -> SipMessage:
        while True:
            message = self.receive_message(like=sent_request)
            if message.get_value("CSeq") == sent_request.get_value("CSeq"):
                return message

    def receive_response(self, request: SipMessage, min_status_code: int = 200) -> SipMessage:
        while ((response := self.receive_request(request)).status_code or 0) < min_status_code:
            pass
        return response

    def register_contact(self) -> SipMessage:
        response = self.receive_response(self.send_request("REGISTER", self.uri))
        assert response.status_code == 200
        return response


class KamailioNetwork(contextlib.ExitStack):
    """Two gateways with two workers each, core nodes, and a server for each of SERVER_SETS.

    With `regions=core_count` among `flags`, each cell has two gateways, and its region's core node.
    """

    def __init__(
        self,
        start_cluster: Callable[..., Cluster],
        ports: PortAllocator,
        core_count: int = 2,
        **flags: Any,
    ) -> None:
        super().__init__()
        self.addresses = [ports.allocate_address() for _ in range(core_count)]
        pool = ",".join(map(str, self.addresses))
        if "regions" in flags:
            cell_pools = self.addresses * flags.get("cells_per_region", 1)
            flags["cell_core"] = [f"{index}={node}" for index, node in enumerate(cell_pools)]
        self.cluster = start_cluster(gateways=2, core=pool, gateway_workers=2, **flags)
        self.voicemail, self.carrier, self.push_relay = (
            self.enter_context(UserAgent(ports.allocate_address(), Peer(self.addresses[0]), name))
            for name in SERVER_SETS
        )
        for path in self.cluster.directory.glob("kamailio/*/dispatcher.list"):
            with path.open("a") as list_file:
                for name, set_id in SERVER_SETS.items():
                    list_file.write(f"{set_id} sip:{getattr(self, name).address}\n")
            with path.with_name("node.cfg").open("a") as node_file:
                node_file.write('modparam("dispatcher", "reload_delta", 0)\n')  # Instead of 5 s.
        self.cores = [self.start_core(index) for index in range(core_count)]
        self.wait_for_probes()

    def wait_for_probes(self) -> None:
        """Return once both nodes have had all gateways and each other active for PROBE_TIMEOUT_S.

        Until then, the timeout of an earlier probe can deactivate a destination that answers.
        """
        active_since = time.monotonic()

        def is_stable() -> bool:
            nonlocal active_since
            duration_s = time.monotonic() - active_since
            counts = {core.run_rpc("dispatcher.list").count("FLAGS: AP") for core in self.cores}
            region_count = len({gateway.region for gateway in self.cluster.gateways})
            if counts == {len(self.cluster.gateways) // region_count + len(self.addresses) - 1}:
                return duration_s > PROBE_TIMEOUT_S
            active_since = time.monotonic()
            return False

        wait_until(is_stable, "the gateways and the other core node answer probes")

    def start_core(self, index: int) -> CoreNode:
        core = self.enter_context(CoreNode(self.cluster.directory, index, self.addresses[index]))
        core.wait_until_ready()
        return core

    def _start_agent(self, identity: str, region: int | None) -> Node:
        """All regions are equally near, so any but `region` is unreachable for the handshake."""
        if region is None:
            return self.cluster.start_agent(identity)
        path = self.cluster.write_agent_config(*self.cluster.issue_phone_credential(identity))
        proxies = [node for node in self.cluster.proxies if node.region == f"region-{region}"]
        line = f"proxies = {json.dumps([str(proxy.address) for proxy in proxies])}"
        path.write_text(re.sub(r"(?ms)^proxies = \[.*?\]$", line, path.read_text()))
        with drop_tcp_ports(node.address.port for node in set(self.cluster.proxies) - set(proxies)):
            return self.cluster.start_agent(config_path=path)

    @contextlib.contextmanager
    def open_phone_factory(self, ports: PortAllocator) -> Iterator[Callable[..., UserAgent]]:
        """The phones use TCP, so they see every duplicate that the agent passes."""
        with contextlib.ExitStack() as resources:

            def start_registered_phone(
                contact_parameters: str = "", user: str = "", region: int | None = None
            ) -> UserAgent:
                user = user or f"user{next(user_numbers)}"
                agent = self._start_agent(f"sip:{user}@{DOMAIN}", region)
                resources.callback(agent.close)
                phone = UserAgent(ports.allocate_address(), Peer(agent.address, "tcp"), user)
                phone.contact = phone.contact.replace(">", contact_parameters + ">")
                resources.enter_context(phone).register_contact()
                phone.agent = agent
                return phone

            yield start_registered_phone


def get_status_code(sender: UserAgent, request: SipMessage) -> int | None:
    while (status_code := sender.receive_message(request, timeout_s=5).status_code) == 100:
        pass
    return status_code


def start_call(caller: UserAgent, callee: UserAgent) -> tuple[SipMessage, SipMessage]:
    """Return the INVITE as sent and as received, once the caller hears it ring."""
    invite = caller.send_request("INVITE", callee.uri)
    received_invite = callee.receive_request(invite)
    callee.send_response(received_invite, 180)
    assert caller.receive_response(invite, 180).status_code == 180
    return invite, received_invite


def answer_call(
    caller: UserAgent, callee: UserAgent, invite: SipMessage, received_invite: SipMessage
) -> SipMessage:
    callee.send_response(received_invite, 200)
    answer = caller.receive_response(invite)
    assert answer.status_code == 200
    caller.send_in_dialog("ACK", answer)
    return answer


def end_call(caller: UserAgent, callee: UserAgent, answer: SipMessage) -> None:
    bye = caller.send_in_dialog("BYE", answer)
    callee.send_response(callee.receive_request(bye), 200)
    assert caller.receive_response(bye).status_code == 200


def cancel_call(
    caller: UserAgent, callee: UserAgent, invite: SipMessage, received_invite: SipMessage
) -> None:
    cancel = invite.replace_text("INVITE", "CANCEL")
    caller.send_message(cancel)
    callee.send_response(callee.receive_request(cancel), 200)
    callee.send_response(received_invite, 487)
    assert caller.receive_response(invite).status_code == 487
