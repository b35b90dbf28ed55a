"""An endless series of calls between baresip and SIPp on a listener, and baresip on a flow."""

import contextlib
import itertools
import time
from collections.abc import Generator, Iterator

from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.ports import Address, PortAllocator
from harness.processes import ChildProcess
from harness.sip_socket import Peer
from harness.sipp import Sipp
from harness.tls_softphones import ConsoleBaresip, TlsBaresip

PASSWORDS = {"baresip": "first-password", "sipp": "second-password"}


@contextlib.contextmanager
def open_softphone_calls(cluster: Cluster, ports: PortAllocator) -> Iterator[Iterator[None]]:
    """Each step of the iterator completes one call, or raises an error."""
    directory, user = cluster.directory, "baresip"
    tunnel_address, agent_address = ports.allocate_address(), ports.allocate_address()
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential(f"sip:flow@{DOMAIN}"))
    authority_path = cluster.credential_directory / "node-ca.crt"
    with (
        ChildProcess(
            [cluster.executable, "agent", "--config", config_path, "--listen", agent_address],
            directory / "flow-agent.log",
        ) as agent,
        # Debian builds SIPp without TLS.
        ChildProcess(
            ["socat", f"TCP-LISTEN:{tunnel_address.port},bind={tunnel_address.host},fork",
             f"OPENSSL:{cluster.listeners[0].address},cafile={authority_path}"],
            directory / "socat.log",
        ),
        ConsoleBaresip(directory / "flow", "flow", ports.allocate_address()) as flow_phone,
        TlsBaresip(
            directory / user, user, PASSWORDS[user], ports.allocate_address(), cluster
        ) as tls_phone,
    ):
        agent.wait_for_log("answering_routes")
        flow_phone.add_account(Peer(agent_address))
        for phone in (flow_phone, tls_phone):
            phone.wait_for_event("registered")
        calls = _generate_calls(cluster, ports, [flow_phone, tls_phone], tunnel_address)
        with contextlib.closing(calls):
            yield calls


def _generate_calls(
    cluster: Cluster, ports: PortAllocator, phones: list[ConsoleBaresip], tunnel_address: Address
) -> Generator[None, None, None]:
    sipp_address = ports.allocate_address()
    for phone, peer in itertools.cycle(itertools.permutations(phones)):
        peer.send_command(f"call {phone.uri}")
        _answer_and_end_call(phone)
        peer.wait_for_event("established")
        peer.wait_for_event("ended")
        yield
        with Sipp(
            cluster.directory, "password-caller", sipp_address, tunnel_address, "-t", "t1", "-m", 1,
            "-s", phone.uri.removeprefix("sip:").partition("@")[0],
            "-au", "sipp", "-ap", PASSWORDS["sipp"],
        ):
            _answer_and_end_call(phone)
        yield


def _answer_and_end_call(phone: ConsoleBaresip) -> None:
    phone.wait_for_event("incoming")
    phone.send_command("answer")
    phone.wait_for_event("established")
    time.sleep(1)
    phone.send_command(phone.hangup_command)
    phone.wait_for_event("ended")
