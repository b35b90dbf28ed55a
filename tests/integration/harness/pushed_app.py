"""An app that uses libsigedge, and that the shipped core wakes by push."""

from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.kamailio_network import UserAgent
from harness.library_phone import LibraryPhone
from harness.sip_message import SipMessage

PUSH_PARAMETERS = ";pn-provider=fcm;pn-prid=token"
APP_URI = f"sip:app@{DOMAIN}"


def receive_push(relay: UserAgent, uri: str, timeout_s: float = 30) -> SipMessage:
    while True:
        push = relay.receive_message(timeout_s=timeout_s)
        relay.send_response(push, 200)
        if push.get_value("To") == f"<{uri}>":
            return push


class PushedApp(LibraryPhone):
    """Each start is the same endpoint."""

    def __init__(
        self, cluster: Cluster, certificate: Path, key: Path, uri: str = APP_URI, **overrides: Any
    ) -> None:
        super().__init__(cluster, certificate=certificate, key=key, instance="app", **overrides)
        self.uri = uri

    def receive_request(self, sent_request: SipMessage) -> SipMessage:
        """Return the next message with the Call-ID and CSeq of `sent_request`."""
        names = "Call-ID", "CSeq"
        while True:
            message = self.receive_message()
            if all(message.get_value(name) == sent_request.get_value(name) for name in names):
                return message

    def register_contact(self) -> None:
        contact = f"Contact: <sip:app@app.invalid;transport=tcp{PUSH_PARAMETERS}>"
        request = self.make_request("REGISTER", self.uri, [contact])
        request = request.replace_text(f"sip:caller@{DOMAIN}", self.uri)
        self.send_message(request)
        assert self.receive_request(request).status_code == 200
