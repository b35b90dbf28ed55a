"""The baresip softphone, driven through its ctrl_tcp module."""

import contextlib
import json
import re
import socket
from pathlib import Path
from typing import Any, BinaryIO

from harness.kamailio import DOMAIN
from harness.ports import Address
from harness.processes import ChildProcess
from harness.sip_socket import Peer
from harness.waiting import wait_until

CONFIG_TEMPLATE = """\
sip_listen {address}
net_interface {address.host}
ctrl_tcp_listen {control_address}
module_path /usr/lib/baresip/modules
module g711.so
module ausine.so
module aubridge.so
audio_source ausine,440
ausrc_srate 48000
ausrc_channels 2
audio_player aubridge,out
audio_alert aubridge,alert
module_app menu.so
module_app ctrl_tcp.so
"""


class Baresip(ChildProcess):
    """The phone of `user`. It uses the port of `address` and the next two."""

    failure_event_types: tuple[str, ...] = ("CALL_CLOSED", "REGISTER_FAIL")

    def __init__(self, directory: Path, user: str, address: Address, settings: str = "") -> None:
        self.uri = f"sip:{user}@{DOMAIN}"
        self._control_address = address._replace(port=address.port + 2)
        self._control = socket.socket(address.family)
        self._control.settimeout(30)
        self._control_input: BinaryIO = self._control.makefile("rb")
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "config").write_text(
            CONFIG_TEMPLATE.format(address=address, control_address=self._control_address)
            + settings
        )
        super().__init__(["baresip", "-s", "-f", directory], directory / "baresip.log")

    def stop(self) -> None:
        # After SIGTERM, baresip would wait for the response to its unregistration.
        self.kill()
        self.wait()
        self._control_input.close()
        self._control.close()

    def register_account(self, outbound_proxy: Peer) -> None:
        self.add_account(outbound_proxy)
        self.wait_for_event("REGISTER_OK")

    def add_account(self, outbound_proxy: Peer, parameters: str = "") -> None:
        self.wait_for_log("baresip is ready")
        self._control.connect(self._control_address)
        self._control.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        proxy_uri = f"sip:{outbound_proxy.address};transport={outbound_proxy.transport}"
        self.send_command("uanew", f'<{self.uri}>;outbound="{proxy_uri}";regint=3600{parameters}')

    def send_command(self, command: str, parameters: str = "") -> None:
        text = json.dumps({"command": command, "params": parameters})
        self._control.sendall(f"{len(text)}:{text},".encode())

    def wait_for_event(self, event_type: str, timeout_s: float = 30) -> None:
        """Discard events up to one of `event_type`. A failure or a closed call is an error."""
        self._control.settimeout(timeout_s)
        with contextlib.suppress(TimeoutError):
            while (event := self._read_netstring()).get("type") != event_type:
                has_failed = event.get("type") in self.failure_event_types
                if has_failed or event.get("ok") is False:
                    raise RuntimeError(f"{self.uri}: event is {event}, expected {event_type}")
            return
        # A file refuses to read after a timeout.
        self._control_input.close()
        self._control_input = self._control.makefile("rb")
        raise TimeoutError(f"{self.uri}: no {event_type} event; see {self.log_path}")

    def get_sip_trace(self) -> list[tuple[set[Address], str]]:
        """Return the two socket addresses and the start line of each sent or received message."""
        return [
            ({Address.parse(source), Address.parse(destination)}, start_line)
            for source, destination, start_line in re.findall(
                r"(?:UDP|TCP) (\S+) -> (\S+)\n([^\r]*)", self.read_log()
            )
        ]

    def count_messages(self, method: str) -> int:
        return sum(line.startswith(method) for _, line in self.get_sip_trace())

    def wait_for_messages(self, method: str, message_count: int) -> None:
        wait_until(
            lambda: self.count_messages(method) >= message_count,
            f"{self.uri} has sent or received {message_count} {method} requests",
        )

    def _read_netstring(self) -> dict[str, Any]:
        size_text = b""
        while (character := self._control_input.read(1)) != b":":
            if not character:
                raise RuntimeError(f"baresip closed its control connection; see {self.log_path}")
            size_text += character
        # baresip uses Nagle's algorithm, so a delayed ACK would delay its next event.
        self._control.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        return dict(json.loads(self._control_input.read(int(size_text) + 1)[:-1]))
