"""Debian's softphones with a console, each on another SIP stack."""

import os
import re
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import ClassVar

from harness.ports import Address
from harness.processes import ChildProcess
from harness.sip_socket import Peer
from harness.waiting import wait_until


def make_uri(user: str) -> str:
    return f"sip:{user}@sigedge.test"


class ConsolePhone(ChildProcess):
    """A phone that registers as `uri` when it starts. It has the commands `call` and `answer`."""

    hangup_command = "bye"
    calls_anonymously = False
    # Patterns in the output, for the events registered, incoming, established and ended.
    event_patterns: ClassVar[dict[str, str]]

    def __init__(self, directory: Path, user: str, command: Sequence[object]) -> None:
        self.uri = make_uri(user)
        input_path = directory / "commands"
        os.mkfifo(input_path)
        super().__init__(
            ["env", f"HOME={directory}", "sh", "-c", 'exec "$@" < "$0"', input_path, *command],
            directory / "phone.log",
        )
        self._input = input_path.open("w")
        self._consumed_log_size = 0

    def stop(self) -> None:
        self.kill()
        self.wait()
        self._input.close()

    def send_command(self, command: str) -> None:
        print(command, file=self._input, flush=True)

    def wait_for_event(self, event_name: str, timeout_s: float = 30) -> None:
        pattern = re.compile(self.event_patterns[event_name])

        def find_event() -> re.Match[str] | None:
            self.check_running()
            return pattern.search(self.read_log(), self._consumed_log_size)

        match = wait_until(find_event, f"{self.log_path} shows the event {event_name}", timeout_s)
        self._consumed_log_size = match.end()


class Twinkle(ConsolePhone):
    event_patterns = {
        "registered": "registration succeeded",
        "incoming": "incoming call",
        "established": "far end answered call|call established",
        "ended": "far end ended call|call ended",
    }

    def __init__(self, directory: Path, user: str, address: Address, proxy: Peer) -> None:
        config_directory = directory / ".twinkle"
        config_directory.mkdir()
        (config_directory / "twinkle.sys").write_text(
            f"sip_port={address.port}\nrtp_port={address.port + 2}\nvalidate_audio_dev=no\n"
            "dev_speaker=alsa:null\ndev_mic=alsa:null\nplay_ringtone=no\nplay_ringback=no\n"
        )
        (config_directory / "twinkle.cfg").write_text(
            f"user_name={user}\nuser_domain=sigedge.test\noutbound_proxy={proxy.address}\n"
            f"sip_transport={proxy.transport}\npres_publish_startup=no\n"
        )
        super().__init__(directory, user, ["twinkle-console"])


class Linphone(ConsolePhone):
    hangup_command = "terminate"
    calls_anonymously = True
    event_patterns = {
        "registered": "LinphoneRegistrationOk",
        "incoming": "Receiving new incoming call",
        "established": r"Call \d+ with .* connected",
        "ended": r"Call \d+ with .* ended",
    }

    def __init__(self, directory: Path, user: str, address: Address, proxy: Peer) -> None:
        (directory / ".local/share/linphone").mkdir(parents=True)
        proxy_uri = f"<sip:{proxy.address};transport={proxy.transport};lr>"
        config_path = directory / "linphonerc"
        config_path.write_text(
            f"[sip]\nsip_port={address.port}\nsip_tcp_port={address.port}\nsip_tls_port=0\n"
            "use_ipv6=0\nipv6_migration_done=1\nauto_net_state_mon=0\ndefault_proxy=0\n"
            "register_only_when_network_is_up=0\n"
            f"[rtp]\naudio_rtp_port={address.port + 2}\n"
            f"[proxy_0]\nreg_proxy={proxy_uri}\nreg_route={proxy_uri}\n"
            f"reg_identity={make_uri(user)}\nreg_sendregister=1\nprivacy=8\n"
        )
        super().__init__(directory, user, ["linphonec", "-c", config_path, "-d", 1])
        self.send_command("soundcard use files")


class SofiaEndpoint(ConsolePhone):
    event_patterns = {
        "registered": "nua_r_register 200",
        "incoming": "nua_i_invite",
        "established": "nua_i_active",
        "ended": "nua_i_terminated",
    }

    def __init__(self, directory: Path, user: str, address: Address, proxy: Peer) -> None:
        super().__init__(directory, user, [
            sys.executable, Path(__file__).with_name("sip_sofia_endpoint.py"), make_uri(user),
            f"sip:{address};transport={proxy.transport}",
            f"sip:{proxy.address};transport={proxy.transport}",
        ])
