"""Handshakes and the TCP fallback on a network that passes only TLS."""

import contextlib
import socket
import socketserver
import ssl
import threading

import pytest

from harness.app_link import open_app_link
from harness.client_phones import CLIENT_KINDS, PhoneFactory
from harness.library_phone import LibraryPhone
from harness.processes import SIGEDGE, run_command
from harness.sip_socket import complete_transaction, register_phone
from harness.waiting import wait_until

TLS_PORT = 443
FIREWALL_PORT = 4443
CHANGE_CIPHER_SPEC, ALERT, HANDSHAKE, APPLICATION_DATA = range(20, 24)
CLIENT_HELLO, SERVER_HELLO = 1, 2


@pytest.fixture(scope="module")
def cluster(start_module_cluster, issuer):
    cluster = start_module_cluster(
        core_transport="tcp", distinct_ips=True, overrides=issuer.make_overrides()
    )
    for proxy in cluster.proxies:
        line = f'tls_listen_address = "{proxy.address.host}:{TLS_PORT}"\n'
        proxy.config_path.write_text(line + proxy.config_path.read_text())
        proxy.restart()
    cluster.wait_until_healthy()
    ports = ", ".join(str(proxy.address.port) for proxy in cluster.proxies)
    chain = f"type filter hook input priority 0; th dport {{ {ports} }} drop;"
    run_command("nft", f"table inet test {{ chain input {{ {chain} }}; }}")
    return cluster


class TlsFirewall(socketserver.ThreadingTCPServer):
    """Relays whole records to TLS_PORT of the same host, and ends a connection at anything else."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, host, service_name):
        super().__init__((host, FIREWALL_PORT), None)
        self.service_name = service_name.encode()
        self.violations = []

    def finish_request(self, request, _client_address):
        with contextlib.suppress(OSError):
            with socket.create_connection((self.server_address[0], TLS_PORT)) as upstream:
                arguments = upstream, request, SERVER_HELLO
                threading.Thread(target=self.relay_records, args=arguments, daemon=True).start()
                self.relay_records(request, upstream, CLIENT_HELLO)

    def relay_records(self, source, destination, hello_type):
        expected_types = [HANDSHAKE, CHANGE_CIPHER_SPEC]
        with contextlib.suppress(OSError):
            while len(header := source.recv(5, socket.MSG_WAITALL)) == 5:
                body = source.recv(int.from_bytes(header[3:], "big"), socket.MSG_WAITALL)
                expected_type = expected_types.pop(0) if expected_types else APPLICATION_DATA
                is_valid = header[0] == expected_type and header[1] == 3 and b"SGED" not in body
                if expected_type == HANDSHAKE:
                    is_valid &= body[0] == hello_type
                    is_valid &= hello_type == SERVER_HELLO or self.service_name in body
                if not is_valid:
                    self.violations += [header] if header[0] != ALERT else []
                    break
                destination.sendall(header + body)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def connect_tls(cluster, *protocols):
    directory = cluster.credential_directory
    context = ssl.create_default_context(cafile=directory / "node-ca.crt")
    context.load_cert_chain(directory / "phone.crt", directory / "phone.key")
    context.set_alpn_protocols(protocols)
    connection = socket.create_connection((cluster.proxies[0].address.host, TLS_PORT), 30)
    return context.wrap_socket(connection, server_hostname=cluster.service_name)


def request_grant(cluster):
    """Use a TLS client that knows no preamble."""

    def try_request():
        with contextlib.suppress(ssl.SSLError), connect_tls(cluster, "sigedge/1") as stream:
            stream.sendall(b"\x01" + bytes(16))
            return (response := stream.recv(512))[0] == 0 and response

    return wait_until(try_request, "the proxy grants a flow")


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_client_needs_only_port_443(cluster, core, ports, tmp_path, kind):
    with PhoneFactory(cluster, ports, tmp_path, tls_port=TLS_PORT) as factory:
        phone, binding = factory.open_phone(kind, core)
        complete_transaction(core, phone, binding.make_request(core).pad_to_size(30_000))


def test_flow_survives_its_proxy_behind_a_firewall_that_inspects_records(cluster, core, issuer):
    with contextlib.ExitStack() as resources:
        hosts = [proxy.address.host for proxy in cluster.proxies]
        firewalls = [TlsFirewall(host, cluster.service_name) for host in hosts]
        for firewall in firewalls:
            resources.enter_context(firewall)
            threading.Thread(target=firewall.serve_forever, args=[0.05]).start()
            resources.callback(firewall.shutdown)
        token = issuer.make_token("sip:alice@sigedge.test")
        phone = LibraryPhone(cluster, lambda _: token, tls_port=FIREWALL_PORT)
        proxy = resources.enter_context(phone).find_serving_proxy()
        binding = register_phone(phone, core)
        proxy.kill()
        resources.callback(proxy.restart)
        complete_transaction(core, phone, binding.make_request(core).pad_to_size(60_000))
        complete_transaction(phone, core, phone.make_request().pad_to_size(60_000))
        status = phone.get_status()
        assert (status.transport, status.handshake_count) == ("tcp", 1)
        assert [header for firewall in firewalls for header in firewall.violations] == []


def test_fallback_works_at_a_round_trip_of_300_ms(cluster, core):
    with open_app_link(rtt_s=0.3) as link, contextlib.ExitStack() as resources:
        with link.namespace.enter_thread():
            phone = resources.enter_context(LibraryPhone(cluster, tls_port=TLS_PORT))
        phone.find_serving_proxy()
        complete_transaction(core, phone, register_phone(phone, core).make_request(core))
        assert phone.get_status().handshake_count == 1


@pytest.mark.parametrize("data", [
    b"GET / HTTP/1.1\r\nHost: edge.sigedge.test\r\nConnection: close\r\n\r\n",
    b"\x16\x03\x01\x00\x00" + bytes(41),
    b"\x16\x03\x01\x00\x40" + b"\xff" * 64,
    b"\x16\x03\x01\xff\xff" + bytes(20_000),
], ids=["http", "empty record", "no hello", "long record"])
def test_other_input_ends_only_its_connection(cluster, data):
    with socket.create_connection((cluster.proxies[0].address.host, TLS_PORT), 30) as connection:
        connection.sendall(data)
        with contextlib.suppress(ConnectionResetError):
            assert connection.makefile("rb").read()[:1] in (b"", bytes([ALERT]))
    request_grant(cluster)


def test_stream_needs_a_flow_and_valid_records(cluster):
    def open_stream(flow_id):
        preamble = (b"SGED\x01\x02" + flow_id).ljust(46, b"\0")
        return connect_tls(cluster, "sigedge-stream/1", f"sigedge-preamble/{preamble.hex()}")

    flow_id = request_grant(cluster)[1:17]
    for open_invalid_stream in (
        lambda: open_stream(bytes(16)),
        lambda: connect_tls(cluster, "sigedge-stream/1"),
        lambda: connect_tls(cluster, "h2", "http/1.1"),
    ):
        with pytest.raises(OSError):
            open_invalid_stream()
    for send_bytes in (ssl.SSLSocket.sendall, socket.socket.sendall):
        with open_stream(flow_id) as stream:
            send_bytes(stream, b"\xff" * 3000)
            with contextlib.suppress(ssl.SSLError, ConnectionError):
                assert stream.recv(1) == b""
    request_grant(cluster)


def test_check_refuses_an_unusable_port(cluster):
    proxy = cluster.proxies[0]
    path = proxy.config_path.with_name("checked.toml")
    text = proxy.config_path.read_text()
    path.write_text(text.replace(f':{TLS_PORT}"', f':{proxy.address.port}"'))
    result = run_command(SIGEDGE, "proxy", "--config", path, "--check", expected_status=1)
    assert "tls_listen_address" in result.stderr
    path = cluster.directory / "checked.toml"
    path.write_text(f"tls_port = 65536\n{cluster.agent_config_path.read_text()}")
    result = run_command(SIGEDGE, "agent", "--config", path, "--check", expected_status=1)
    assert "tls_port is 65536" in result.stderr
