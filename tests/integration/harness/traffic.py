"""A registered phone whose traffic must survive an operator's actions."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.node import Node
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone


class RegisteredPhone(contextlib.ExitStack):
    """A scripted phone behind `agent`, registered with a scripted core."""

    def __init__(self, cluster: Cluster, agent: Node) -> None:
        super().__init__()
        phone_address = agent.address._replace(port=agent.admin_address.port + 1)
        gateway = Peer(cluster.gateways[0].address)
        self.core = self.enter_context(SipSocket(cluster.core_address, gateway))
        self.socket = self.enter_context(SipSocket(phone_address, Peer(agent.address)))
        self.renew_registration()

    def renew_registration(self) -> None:
        self.binding = register_phone(self.socket, self.core)

    def exchange_messages(self) -> None:
        """Complete one transaction in each direction, with no SIP retransmission."""
        complete_transaction(self.socket, self.core, self.socket.make_request())
        complete_transaction(self.core, self.socket, self.binding.make_request(self.core))

    @contextlib.contextmanager
    def run_traffic(self) -> Iterator[None]:
        """Exchange messages during the `with` block and once after it. A lost one is an error."""
        is_finished = threading.Event()

        def exchange_until_finished() -> None:
            while not is_finished.wait(0.02):
                self.exchange_messages()

        with ThreadPoolExecutor(1) as executor:
            traffic = executor.submit(exchange_until_finished)
            try:
                yield
            finally:
                is_finished.set()
            traffic.result()
        self.exchange_messages()
