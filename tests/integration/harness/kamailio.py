"""Kamailio as the registrar and proxy of DOMAIN."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from harness.ports import Address
from harness.processes import ChildProcess, run_command
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until

DOMAIN = "sigedge.test"

LOG_STATEMENT = 'xlog("L_NOTICE", "received $rm from $sp via $sel(via[1].port)\\n");'


class ReceivedRequest(NamedTuple):
    method: str
    source_port: int
    via_port: int


class KamailioProcess(ChildProcess):
    """Runs the kamailio.cfg in `directory`. It uses the port of `address` and the next two."""

    def __init__(
        self,
        directory: Path,
        address: Address,
        command_prefix: Sequence[str] = (),
        options: Sequence[str] = (),
    ) -> None:
        self.directory = directory
        self.address = address
        super().__init__(
            [*command_prefix, "kamailio", "-f", directory / "kamailio.cfg", "-DD", "-E",
             "-n", 1, "-m", 256, "-Y", directory, "-w", directory, *options],
            directory / "kamailio.log",
        )

    def wait_until_ready(self) -> None:
        probe_host = "::1" if ":" in self.address.host else "127.0.0.1"
        probe_address = Address(probe_host, self.address.port + 2)
        with SipSocket(probe_address, Peer(self.address)) as probe:

            def is_answering() -> bool:
                self.check_running()
                probe.send_message(probe.make_request("OPTIONS", f"sip:{DOMAIN}"))
                try:
                    return probe.receive_message(timeout_s=0.2).status_code == 200
                except TimeoutError:
                    return False

            wait_until(is_answering, "Kamailio answers OPTIONS")


class CoreNode(KamailioProcess):
    """Runs the configuration that the plan in `plan_directory` has for a node of its core pool."""

    def __init__(
        self,
        plan_directory: Path,
        index: int,
        address: Address,
        command_prefix: Sequence[str] = (),
        memory_mb: int = 256,
        process_count: int = 1,
    ) -> None:
        directory = plan_directory / "kamailio" / f"core-{index}"
        # The plan of an earlier release has no systemd drop-in.
        drop_in_text = "".join(path.read_text() for path in directory.glob("*.conf"))
        options = drop_in_text.partition("\\\n")[2].split()
        for size_mb in re.findall(r"PKG_MEMORY=(\d+)", drop_in_text):
            options += ["-M", size_mb]
        options += ["-m", str(memory_mb), "-n", str(process_count)]
        super().__init__(directory, address, command_prefix, options)

    def run_rpc(self, *arguments: object) -> str:
        socket_name = f"unix:{self.directory}/kamailio_ctl"
        return run_command("/usr/sbin/kamcmd", "-s", socket_name, *arguments).stdout

    def add_destinations(self, addresses_by_set: Mapping[int, Address | str]) -> None:
        with (self.directory / "dispatcher.list").open("a") as list_file:
            for set_id, address in addresses_by_set.items():
                list_file.write(f"{set_id} sip:{address}\n")
        self.run_rpc("dispatcher.reload")

    def count_requests(self, method: str) -> int:
        """A request that the node relays to a phone counts twice, since it passes the selector."""
        output = self.run_rpc("stats.get_statistics", f"rcv_requests_{method.lower()}")
        return int(output.rpartition("=")[2])


class Kamailio(KamailioProcess):
    """Runs Debian's routing configuration. It logs each request, and has no control socket."""

    def __init__(
        self, directory: Path, address: Address, tls_settings: Mapping[str, object] | None = None
    ) -> None:
        """With `tls_settings`, which are those of tls.cfg, its TCP port takes TLS."""
        directory.mkdir(parents=True, exist_ok=True)
        stream_config = f"listen=tcp:{address}\n"
        if tls_settings:
            section = "".join(f"{key} = {value}\n" for key, value in tls_settings.items())
            tls_path = directory / "tls.cfg"
            tls_path.write_text(f"[server:default]\n{section}[client:default]\n{section}")
            stream_config = (
                f'enable_tls=yes\nlisten=tls:{address}\nloadmodule "tls.so"\n'
                f'modparam("tls", "config", "{tls_path}")\n'
            )
        (directory / "kamailio-local.cfg").write_text(
            f'listen=udp:{address}\n{stream_config}alias="{DOMAIN}"\n'
            "auto_aliases=no\ndns=no\nrev_dns=no\ntcp_rd_buf_size=81920\ntcp_script_mode=1\n"
            # The default UDP receive buffer overflows when the worker waits for CPU time.
            f"maxbuffer={4 << 20}\n"
        )
        config = Path("/etc/kamailio/kamailio.cfg").read_text()
        config = re.sub(r'(?m)^(loadmodule |modparam\()"(jsonrpcs|ctl)\b.*', "", config)
        config = config.replace("\nrequest_route {", "\nrequest_route {\n" + LOG_STATEMENT)
        (directory / "kamailio.cfg").write_text(config)
        super().__init__(directory, address)

    def get_requests(self) -> list[ReceivedRequest]:
        """Return the requests received so far, except readiness probes."""
        return [
            ReceivedRequest(method, int(source_port), int(via_port))
            for method, source_port, via_port in re.findall(
                r"received (\w+) from (\d+) via (\d+)", self.read_log()
            )
            if int(source_port) != self.address.port + 2
        ]


def wait_for_live_destinations(core: CoreNode, expected_count: int) -> None:
    wait_until(
        lambda: core.run_rpc("dispatcher.list").count("FLAGS: AP") == expected_count,
        f"{expected_count} gateways and nodes answer probes",
        timeout_s=20,
    )
