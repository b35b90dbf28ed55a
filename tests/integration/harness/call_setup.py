"""Two baresip phones that reach Kamailio through their agents and a cluster."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from harness.baresip import Baresip
from harness.cluster import Cluster
from harness.kamailio import DOMAIN, CoreNode, Kamailio
from harness.node import Node
from harness.ports import PortAllocator
from harness.sip_socket import Peer


@dataclass
class Subscriber:
    phone: Baresip
    agent: Node

    def start_call(self, callee: "Subscriber") -> None:
        """Return once `callee` rings."""
        self.phone.send_command("dial", callee.phone.uri)
        callee.phone.wait_for_event("CALL_INCOMING")
        self.phone.wait_for_event("CALL_RINGING")

    def answer_call(self, caller: "Subscriber") -> None:
        self.phone.send_command("accept")
        caller.phone.wait_for_event("CALL_ESTABLISHED")
        self.phone.wait_for_event("CALL_ESTABLISHED")

    def end_call(self, peer: "Subscriber") -> None:
        """Hang up, or cancel a ringing call, and return once `peer` has learned of it."""
        self.phone.send_command("hangup")
        peer.phone.wait_for_event("CALL_CLOSED")
        self.phone.wait_for_event("CALL_CLOSED")

    def find_bypassing_messages(self) -> list[str]:
        """Return the start lines of the phone's messages that did not pass its agent."""
        trace = self.phone.get_sip_trace()
        assert trace, f"{self.phone.log_path} has no SIP trace"
        return [line for addresses, line in trace if self.agent.address not in addresses]


def find_busiest_gateway(cluster: Cluster) -> Node:
    """While only one phone has sent, return the gateway that carries its uplink."""
    return max(
        cluster.gateways,
        key=lambda gateway: gateway.get_metric("sigedge_sip_messages_total", direction="uplink"),
    )


@contextlib.contextmanager
def run_core(cluster: Cluster) -> Iterator[CoreNode]:
    with CoreNode(cluster.directory, 0, cluster.core_address) as core:
        core.wait_until_ready()
        yield core


@contextlib.contextmanager
def run_debian_core(cluster: Cluster) -> Iterator[Kamailio]:
    with Kamailio(cluster.directory / "debian-kamailio", cluster.core_address) as core:
        core.wait_until_ready()
        yield core


@contextlib.contextmanager
def run_subscriber(
    cluster: Cluster, ports: PortAllocator, user: str, transport: str = "udp"
) -> Iterator[Subscriber]:
    """Start an agent with a new certificate, and a phone that registers through it."""
    agent = cluster.start_agent(f"sip:{user}@{DOMAIN}")
    address = ports.allocate_address(agent.address.host)
    with Baresip(cluster.directory / user, user, address) as phone:
        phone.register_account(Peer(agent.address, transport))
        yield Subscriber(phone, agent)
