"""Scripted phones that call each other through a real core."""

import contextlib
import re
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from harness.cluster import Cluster
from harness.ports import PortAllocator
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket

ANONYMOUS_ADDRESS = '"Anonymous" <sip:anonymous@anonymous.invalid>'


def get_contact_uri(message: SipMessage) -> str:
    return re.split("[<>]", message.get_value("Contact"))[1]


class ScriptedPhone(SipSocket):
    """The UDP phone of `user`, with an agent of its own."""

    def __init__(self, cluster: Cluster, ports: PortAllocator, user: str) -> None:
        self.user = user
        self.uri = f"sip:{user}@sigedge.test"
        self.agent = cluster.start_agent(self.uri)
        super().__init__(ports.allocate_address(), Peer(self.agent.address))
        self.contact_uri = f"sip:{user}@{self.address}"
        self.contact = f"Contact: <{self.contact_uri}>"
        self.received_messages: list[SipMessage] = []

    def make_own_request(
        self, method: str, uri: str, headers: Sequence[str] = (), sender: str | None = None
    ) -> SipMessage:
        request = self.make_request(method, uri, [self.contact, *headers])
        return request.replace_text("<sip:caller@sigedge.test>", sender or f"<{self.uri}>")

    def receive_message(self, like: SipMessage | None = None, timeout_s: float = 30) -> SipMessage:
        self.received_messages.append(super().receive_message(like, timeout_s))
        return self.received_messages[-1]

    def request_response(self, request: SipMessage) -> SipMessage:
        self.send_message(request)
        return self.receive_final_message(request)

    def exchange_request(
        self, server: "ScriptedPhone", request: SipMessage, response_headers: Sequence[str] = ()
    ) -> tuple[SipMessage, SipMessage]:
        """Return `request` and the 200 response of `server`, each as it was received."""
        self.send_message(request)
        received = server.receive_final_message(request)
        assert received.start_line.split()[1] == server.contact_uri
        server.send_message(received.make_response(200, [server.contact, *response_headers]))
        response = self.receive_final_message(request)
        assert response.status_code == 200
        return received, response


@contextlib.contextmanager
def run_scripted_phone(cluster: Cluster, ports: PortAllocator) -> Iterator[ScriptedPhone]:
    """Register a phone with a new user name."""
    with ScriptedPhone(cluster, ports, f"user-{uuid.uuid4().hex[:12]}") as phone:
        try:
            response = phone.request_response(phone.make_own_request("REGISTER", phone.uri))
            assert response.status_code == 200
            yield phone
        finally:
            phone.agent.kill()


@dataclass
class Dialog:
    """One side of a dialog (RFC 3261 section 12)."""

    phone: ScriptedPhone
    call_id: str
    local_address: str
    remote_address: str
    remote_target: str
    routes: list[str]
    cseq_number: int

    @classmethod
    def from_response(cls, caller: ScriptedPhone, response: SipMessage) -> "Dialog":
        return cls(
            caller, response.get_value("Call-ID"), response.get_value("From"),
            response.get_value("To"), get_contact_uri(response),
            response.get_elements("Record-Route")[::-1], cseq_number=1,
        )

    @classmethod
    def from_request(cls, callee: ScriptedPhone, invite: SipMessage) -> "Dialog":
        return cls(
            callee, invite.get_value("Call-ID"), invite.make_response().get_value("To"),
            invite.get_value("From"), get_contact_uri(invite),
            invite.get_elements("Record-Route"), cseq_number=100,
        )

    def make_request(self, method: str) -> SipMessage:
        if method != "ACK":
            self.cseq_number += 1
        return SipMessage.build(f"{method} {self.remote_target} SIP/2.0", [
            f"Via: SIP/2.0/UDP {self.phone.address};branch=z9hG4bK{uuid.uuid4().hex}",
            *(f"Route: {route}" for route in self.routes),
            "Max-Forwards: 70",
            f"From: {self.local_address}",
            f"To: {self.remote_address}",
            f"Call-ID: {self.call_id}",
            f"CSeq: {self.cseq_number} {method}",
            self.phone.contact,
        ])


def establish_call(
    caller: ScriptedPhone,
    callee: ScriptedPhone,
    invite: SipMessage | None = None,
    response_headers: Sequence[str] = (),
) -> tuple[Dialog, Dialog]:
    """Exchange INVITE, 200 and ACK. Return the dialogs of `caller` and `callee`."""
    request, response = caller.exchange_request(
        callee, invite or caller.make_own_request("INVITE", callee.uri), response_headers
    )
    caller_dialog = Dialog.from_response(caller, response)
    ack = caller_dialog.make_request("ACK")
    caller.send_message(ack)
    callee.receive_final_message(ack)
    return caller_dialog, Dialog.from_request(callee, request)
