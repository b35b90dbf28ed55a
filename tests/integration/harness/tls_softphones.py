"""Debian's softphones as clients of a listener, with only a password."""

from pathlib import Path

from harness.baresip import Baresip
from harness.cluster import Cluster
from harness.ports import Address
from harness.sip_socket import Peer
from harness.sip_softphones import ConsolePhone, Linphone, make_uri


class ConsoleBaresip(Baresip):
    """It has the commands and events of a ConsolePhone."""

    failure_event_types = ("CALL_CLOSED",)
    hangup_command = "hangup"
    command_names = {"call": "dial", "answer": "accept"}
    event_types = {
        "registered": "REGISTER_OK", "incoming": "CALL_INCOMING",
        "established": "CALL_ESTABLISHED", "ended": "CALL_CLOSED",
    }

    def send_command(self, command: str, parameters: str = "") -> None:
        name, _, argument = command.partition(" ")
        super().send_command(self.command_names.get(name, name), parameters or argument)

    def wait_for_event(self, event_type: str, timeout_s: float = 30) -> None:
        super().wait_for_event(self.event_types.get(event_type, event_type), timeout_s)


class TlsBaresip(ConsoleBaresip):
    """It uses RFC 5626 outbound."""

    def __init__(
        self, directory: Path, user: str, password: str, address: Address, cluster: Cluster
    ) -> None:
        authority_path = cluster.credential_directory / "node-ca.crt"
        super().__init__(directory, user, address, f"sip_cafile {authority_path}\nmodule uuid.so\n")
        self.add_account(
            Peer(cluster.listeners[0].address, "tls"), f";auth_pass={password};sipnat=outbound"
        )


class TlsLinphone(ConsolePhone):
    hangup_command = Linphone.hangup_command
    event_patterns = Linphone.event_patterns | {"registered": r"to \[LinphoneRegistrationOk\]"}

    def __init__(
        self, directory: Path, user: str, password: str, address: Address, cluster: Cluster
    ) -> None:
        (directory / ".local/share/linphone").mkdir(parents=True)
        proxy_uri = f"<sip:{cluster.listeners[0].address};transport=tls;lr>"
        config_path = directory / "linphonerc"
        # It compares an IP address only with a certificate's DNS names.
        config_path.write_text(
            "[sip]\nsip_port=0\nsip_tcp_port=0\nsip_tls_port=-1\nuse_ipv6=0\n"
            "ipv6_migration_done=1\n"
            "auto_net_state_mon=0\ndefault_proxy=0\nregister_only_when_network_is_up=0\n"
            f"root_ca={cluster.credential_directory / 'node-ca.crt'}\nverify_server_cn=0\n"
            f"[rtp]\naudio_rtp_port={address.port + 2}\n"
            f"[auth_info_0]\nusername={user}\npasswd={password}\n"
            f"[proxy_0]\nreg_proxy={proxy_uri}\nreg_route={proxy_uri}\n"
            f"reg_identity={make_uri(user)}\nreg_sendregister=1\n"
        )
        super().__init__(directory, user, ["linphonec", "-c", config_path, "-d", 1])
        self.send_command("soundcard use files")
