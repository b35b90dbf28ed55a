"""Kamailio as the registrar and proxy of DOMAIN."""

import re
from pathlib import Path
from typing import NamedTuple

from harness.ports import Address
from harness.processes import ChildProcess
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until

DOMAIN = "sigedge.test"

LOG_STATEMENT = 'xlog("L_NOTICE", "received $rm from $sp via $sel(via[1].port)\\n");'


class ReceivedRequest(NamedTuple):
    method: str
    source_port: int
    via_port: int


class Kamailio(ChildProcess):
    """Runs Debian's routing configuration. It logs each request, and has no control socket.

    `reconnects` applies the change in docs/sip.md that lets a response use a new connection.
    """

    def __init__(self, directory: Path, address: Address, reconnects: bool = False) -> None:
        self.address = address
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "kamailio-local.cfg").write_text(
            f'listen=udp:{address}\nlisten=tcp:{address}\nalias="{DOMAIN}"\n'
            "auto_aliases=no\ndns=no\nrev_dns=no\ntcp_rd_buf_size=81920\ntcp_script_mode=1\n"
            # The default UDP receive buffer overflows when the worker waits for CPU time.
            f"maxbuffer={4 << 20}\n"
        )
        config = Path("/etc/kamailio/kamailio.cfg").read_text()
        config = re.sub(r'(?m)^(loadmodule |modparam\()"(jsonrpcs|ctl)\b.*', "", config)
        config = config.replace("\nrequest_route {", "\nrequest_route {\n" + LOG_STATEMENT)
        if reconnects:
            config = config.replace("set_reply_no_connect();", "").replace("force_rport();", "")
        config_path = directory / "kamailio.cfg"
        config_path.write_text(config)
        super().__init__(
            ["/usr/sbin/kamailio", "-f", config_path, "-DD", "-E", "-n", 1, "-m", 256,
             "-Y", directory, "-w", directory],
            directory / "kamailio.log",
        )

    def wait_until_ready(self) -> None:
        probe_address = self.address._replace(port=self.address.port + 1)
        with SipSocket(probe_address, Peer(self.address)) as probe:

            def is_answering() -> bool:
                self.check_running()
                probe.send_message(probe.make_request("OPTIONS", f"sip:{DOMAIN}"))
                try:
                    return probe.receive_message(timeout_s=0.2).status_code == 200
                except TimeoutError:
                    return False

            wait_until(is_answering, "Kamailio answers OPTIONS")

    def get_requests(self) -> list[ReceivedRequest]:
        """Return the requests received so far, except readiness probes."""
        return [
            ReceivedRequest(method, int(source_port), int(via_port))
            for method, source_port, via_port in re.findall(
                r"received (\w+) from (\d+) via (\d+)", self.read_log()
            )
            if int(source_port) != self.address.port + 1
        ]

    def count_requests(self, method: str) -> int:
        return sum(request.method == method for request in self.get_requests())
