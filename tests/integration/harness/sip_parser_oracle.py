"""Kamailio as the reference for how a core frames and parses SIP."""

import re
from pathlib import Path
from typing import NamedTuple

from harness.cluster import Cluster
from harness.processes import ChildProcess


class ParsedMessage(NamedTuple):
    is_parsed: bool  # False if a header is malformed; Kamailio's transaction layer then refuses it.
    is_register: bool
    identity: str
    path: str
    body_size: str
    via_fields: str  # Those by which a response is matched and routed.


class ParserOracle(ChildProcess):
    """Runs sip_parser_oracle.cfg as the core of `cluster`."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(
            ["/usr/sbin/kamailio", "-f", Path(__file__).with_suffix(".cfg"), "-DD", "-E", "-n", 1,
             "-l", f"udp:{cluster.core_address}", "-l", f"tcp:{cluster.core_address}",
             "-A", f'GATEWAY_URI="sip:{cluster.gateways[0].address};transport=tcp"',
             "-Y", cluster.directory, "-w", cluster.directory],
            cluster.directory / "kamailio.log",
        )

    def get_messages(self) -> list[ParsedMessage]:
        pattern = r"message\|([01])\|([01])" + r"\|(.*?)" * 4 + "\n"
        return [
            ParsedMessage(is_parsed == "1", is_register == "1", *fields)
            for is_parsed, is_register, *fields in re.findall(pattern, self.read_log())
        ]

    def check_connections(self) -> None:
        log, separator, _ = self.read_log().partition("connection closed")
        assert not separator, f"a connection with the gateway closed after:\n{log[-3000:]}"
