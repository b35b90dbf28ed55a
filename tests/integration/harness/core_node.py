"""A node of a scripted core that answers on its own thread."""

import contextlib
import threading
import time
from typing import NamedTuple

from harness.ports import Address
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket


class Arrival(NamedTuple):
    request: SipMessage
    source: Peer


class CoreNode(contextlib.ExitStack):
    """Answers an INVITE with 180, and any other request with `status_code`, probes included."""

    def __init__(self, address: Address) -> None:
        super().__init__()
        self.address = address
        self.arrivals: list[Arrival] = []
        self.status_code = 200
        self.is_hung = False  # It reads nothing, although its kernel acknowledges data.
        self._is_closing = False
        self._socket = self.enter_context(SipSocket(address, Peer(address)))
        thread = threading.Thread(target=self._serve_requests)
        thread.start()
        self.callback(thread.join)
        self.callback(setattr, self, "_is_closing", True)

    def count_copies(self, request: SipMessage) -> int:
        return sum(
            all(arrival.request.get_value(name) == request.get_value(name)
                for name in ("Call-ID", "CSeq"))
            for arrival in self.arrivals
        )

    def select_status_code(self, request: SipMessage) -> int:
        return 180 if request.data.startswith(b"INVITE ") else self.status_code

    def _serve_requests(self) -> None:
        while not self._is_closing:
            self._socket.probe_status = self.status_code
            if self.is_hung:
                time.sleep(0.02)
                continue
            with contextlib.suppress(TimeoutError, ConnectionError):
                request = self._socket.receive_message(timeout_s=0.05)
                source = self._socket.last_source
                self.arrivals.append(Arrival(request, source))
                status_code = self.select_status_code(request)
                self._socket.send_message(request.make_response(status_code), source)
