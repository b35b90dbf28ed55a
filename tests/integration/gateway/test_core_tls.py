"""Mutual TLS between a gateway and its core."""

import contextlib
import os
import signal
import socket
import ssl
from pathlib import Path

import pytest

from harness.call_setup import find_busiest_gateway, run_core, run_subscriber
from harness.kamailio import DOMAIN, CoreNode, Kamailio
from harness.listener_client import ListenerClient, make_tls_context, write_subscriber_table
from harness.processes import run_command, run_sigedge
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until

CORE_NAME = "core.sigedge.test"
REJECTION_LOGS = {
    "other-name": "hostname mismatch",
    "other-issuer": "not issued by a trusted authority",
    None: "peer did not return a certificate",
}


def issue_certificate(directory: Path, name: str, issuer: str | None, alt_name: str) -> None:
    issuer_flags = [
        "-CA", directory / f"{issuer}.crt", "-CAkey", directory / f"{issuer}.key",
        "-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName={alt_name}",
    ]
    run_command(
        "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
        "-subj", f"/CN={name}", "-out", directory / f"{name}.crt",
        "-keyout", directory / f"{name}.key", *(issuer_flags if issuer else []),
    )


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    directory = tmp_path_factory.mktemp("certificates")
    for name, issuer, alt_name in [
        ("ca", None, ""), ("other-ca", None, ""), ("core", "ca", f"DNS:{CORE_NAME}"),
        ("other-name", "ca", "DNS:other.sigedge.test"),
        ("other-issuer", "other-ca", f"DNS:{CORE_NAME}"), ("loopback", "ca", "IP:127.0.0.1"),
    ]:
        issue_certificate(directory, name, issuer, alt_name)
    return directory


@pytest.fixture(scope="module")
def cluster(start_module_cluster, certificates):
    return start_module_cluster(proxies=1, gateways=1, overrides={
        "gateway.core.transport": "tls",
        "gateway.core.tls.authority": str(certificates / "ca.crt"),
        "gateway.core.tls.name": CORE_NAME,
    })


def make_context(cluster, certificates, protocol, name):
    context = ssl.SSLContext(protocol)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cluster.credential_directory / "node-ca.crt")
    if name:
        context.load_cert_chain(certificates / f"{name}.crt", certificates / f"{name}.key")
    return context


def test_phones_call_through_kamailio(cluster, certificates, ports):
    settings = {
        "certificate": certificates / "core.crt", "private_key": certificates / "core.key",
        "ca_list": cluster.credential_directory / "node-ca.crt", "method": "TLSv1.2+",
        "verify_certificate": "yes", "require_certificate": "yes",
    }
    with contextlib.ExitStack() as resources:
        core = Kamailio(cluster.directory / "kamailio-tls", cluster.core_address, settings)
        resources.enter_context(core).wait_until_ready()
        alice, bob = (
            resources.enter_context(run_subscriber(cluster, ports, user))
            for user in ("alice", "bob")
        )
        for caller, callee, first, second in [(alice, bob, alice, bob), (bob, alice, alice, bob)]:
            caller.start_call(callee)
            callee.answer_call(caller)
            first.end_call(second)


@pytest.mark.parametrize("name", ["core", "other-name", "other-issuer"])
def test_gateway_verifies_server(cluster, certificates, name):
    context = make_context(cluster, certificates, ssl.PROTOCOL_TLS_SERVER, name)
    with socket.create_server(cluster.core_address) as server:
        server.settimeout(30)
        with server.accept()[0] as connection:
            connection.settimeout(30)
            if name != "core":
                with pytest.raises((ssl.SSLError, ConnectionError)):
                    context.wrap_socket(connection, server_side=True)
                cluster.gateways[0].wait_for_log(REJECTION_LOGS[name])
                return
            with context.wrap_socket(connection, server_side=True) as stream:
                probe = SipMessage(stream.recv(4096))
                assert probe.get_value("Via").startswith("SIP/2.0/TLS ")


@pytest.mark.parametrize("name", ["core", "other-name", "other-issuer", None])
def test_gateway_verifies_client(cluster, certificates, ports, name):
    context = make_context(cluster, certificates, ssl.PROTOCOL_TLS_CLIENT, name)
    address = cluster.gateways[0].address
    with (
        SipSocket(ports.allocate_address(), Peer(address, "tls")) as sender,
        context.wrap_socket(socket.create_connection(address, 30)) as stream,
    ):
        if name == "core":
            stream.sendall(sender.make_request("OPTIONS", f"sip:{address}").data)
            assert SipMessage(stream.recv(4096)).status_code == 200
        else:
            with contextlib.suppress(ssl.SSLError, ConnectionError):
                assert stream.recv(4096) == b""
            cluster.gateways[0].wait_for_log(REJECTION_LOGS[name])


@pytest.mark.parametrize("transport", ["udp", "tcp"])
def test_cleartext_is_refused(cluster, ports, transport):
    address = cluster.gateways[0].address
    with SipSocket(ports.allocate_address(), Peer(address, transport)) as sender:
        sender.send_message(sender.make_request("OPTIONS", f"sip:{address}"))
        with pytest.raises(TimeoutError):
            sender.receive_message(timeout_s=0.5)


def test_own_certificate_is_reloaded_and_peer_needs_its_ip(start_cluster, certificates, tmp_path):
    def install_certificate(name):
        for suffix in ("crt", "key"):
            (tmp_path / suffix).touch(0o600)
            (tmp_path / suffix).write_text((certificates / f"{name}.{suffix}").read_text())

    install_certificate("core")
    gateway = start_cluster(proxies=1, gateways=1, overrides={
        "gateway.core.transport": "tls",
        "gateway.core.tls.authority": str(certificates / "ca.crt"),
        "gateway.core.tls.certificate": str(tmp_path / "crt"),
        "gateway.core.tls.key": str(tmp_path / "key"),
    }).gateways[0]

    def read_gateway_name(client_name):
        context = ssl.create_default_context(cafile=certificates / "ca.crt")
        context.check_hostname = False
        context.load_cert_chain(*(certificates / f"{client_name}.{end}" for end in ("crt", "key")))
        with context.wrap_socket(socket.create_connection(gateway.address, 30)) as stream:
            stream.sendall(b"\r\n\r\n")
            return stream.recv(2) == b"\r\n" and stream.getpeercert()["subject"][0][0][1]

    assert read_gateway_name("loopback") == "core"
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        assert not read_gateway_name("core")
    install_certificate("other-name")
    gateway.send_signal(signal.SIGHUP)
    wait_until(lambda: read_gateway_name("loopback") == "other-name", "the reload has finished", 10)


def test_shipped_core_survives_the_concurrent_handshakes_of_its_start(start_cluster, ports):
    address = ports.allocate_address()
    cluster = start_cluster(
        proxies=1, gateways=3, gateway_workers=4, core=str(address), core_transport="tls"
    )
    for _ in range(2):
        with CoreNode(cluster.directory, 0, address, process_count=8) as core:  # As by default.
            core.wait_until_ready()
            wait_until(lambda: not cluster.list_problems(), "all gateways reach the node")
            assert core.poll() is None and "BUG" not in core.read_log()


def test_shipped_core_keeps_a_call_when_a_gateway_and_a_node_crash(start_cluster, ports):
    addresses = [ports.allocate_address() for _ in range(2)]
    cluster = start_cluster(
        proxies=1, gateways=2, gateway_workers=2, listeners=1, listener_workers=1,
        core=",".join(map(str, addresses)), core_transport="tls",
        overrides={"listener.client_authentication": "core"},
    )
    write_subscriber_table(cluster, {"carol": "password"})
    with contextlib.ExitStack() as resources:
        cores = [
            resources.enter_context(CoreNode(cluster.directory, index, address))
            for index, address in enumerate(addresses)
        ]
        for core in cores:
            core.wait_until_ready()
        wait_until(lambda: not cluster.list_problems(), "the gateways reach both nodes")
        alice, bob = (
            resources.enter_context(run_subscriber(cluster, ports, user))
            for user in ("alice", "bob")
        )
        carol = ListenerClient(make_tls_context(cluster), "carol", password="password")
        resources.enter_context(carol).connect(cluster.listeners[0]).register_contact()
        for core in cores:
            wait_until(lambda: "carol" in core.run_rpc("ul.dump"), "each node has the binding")
        request = carol.make_request("MESSAGE", carol.uri, body=b"x" * 60000)
        carol.send_message(request)
        carol.send_message(carol.add_credentials(request, carol.receive_final_message(request)))
        assert carol.receive_final_message(request).body == request.body

        alice.start_call(bob)
        find_busiest_gateway(cluster).kill()
        bob.answer_call(alice)
        core = max(cores, key=lambda core: core.count_requests("INVITE"))
        child_pids = Path(f"/proc/{core.pid}/task/{core.pid}/children").read_text().split()
        for pid in [core.pid, *map(int, child_pids)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        alice.end_call(bob)
        bob.start_call(alice)
        alice.answer_call(bob)
        alice.end_call(bob)


def test_shipped_core_believes_only_a_gateways_certificate(start_cluster, certificates, ports):
    cluster = start_cluster(proxies=1, core_transport="tls")
    address = cluster.core_address

    def send_request(credential_prefix):
        """Return the status, and the serial number of the core's certificate."""
        context = ssl.create_default_context(cafile=cluster.credential_directory / "core-ca.crt")
        if credential_prefix:
            context.load_cert_chain(f"{credential_prefix}.crt", f"{credential_prefix}.key")
        with context.wrap_socket(
            socket.create_connection(address, 30), server_hostname=f"core.{cluster.service_name}"
        ) as stream:
            stream.sendall(make_asserted_request().data)
            response = SipMessage(stream.recv(4096))
            return response.status_code, stream.getpeercert()["serialNumber"]

    def make_asserted_request():
        identity = f"sip:caller@{DOMAIN}"
        return sender.make_request("MESSAGE", "sip:1@x", [f"P-Asserted-Identity: <{identity}>"])

    with run_core(cluster) as core, SipSocket(ports.allocate_address(), Peer(address)) as sender:
        sender.send_message(make_asserted_request())
        assert sender.receive_message().start_line.endswith("A Gateway's Certificate Is Required")
        assert send_request(cluster.credential_directory / "proxy-0")[0] == 403
        for prefix in (None, certificates / "core", cluster.credential_directory / "phone"):
            with pytest.raises((ssl.SSLError, ConnectionError)):
                send_request(prefix)
        status_code, serial_number = send_request(cluster.credential_directory / "gateway-0")
        assert status_code == 404

        run_sigedge("cert", "renew", "--dir", cluster.directory)
        core.run_rpc("tls.reload")
        status_code, new_serial_number = send_request(cluster.credential_directory / "gateway-0")
        assert status_code == 404 and new_serial_number != serial_number
