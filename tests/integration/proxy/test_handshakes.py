"""Handshakes that a proxy must refuse, that are slow, or that never finish."""

import asyncio
import contextlib
import datetime
import socket

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.x509.oid import NameOID

from harness.handshake import NEW_FLOW_PREAMBLE, REFUSAL_PREFIX
from harness.library_phone import EventType, LibraryPhone, open_tcp_core
from harness.python_phone import PythonPhone, run_event_loop_thread
from harness.sip_socket import complete_transaction
from harness.takeover import count_store_writes
from harness.waiting import wait_until

MAX_CONNECTION_COUNT = 64
MAX_IDENTITY_SIZE = 112
VERDICT_DELAY_S = 3.5


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    overrides = {"proxy.handshake.max_connections": MAX_CONNECTION_COUNT}
    return start_module_cluster(proxies=1, core_transport="tcp", overrides=overrides)


@pytest.fixture
def issue_certificate(cluster, tmp_path):
    """A function that certifies the cluster's phone key, without the checks of `sigedge cert`."""

    def read_file(name):
        return (cluster.credential_directory / name).read_bytes()

    def write_certificate(identity="sip:alice@sigedge.test", authority="phone-ca", lifetime_days=1):
        now = datetime.datetime.now(datetime.timezone.utc)
        names = x509.SubjectAlternativeName([x509.UniformResourceIdentifier(identity)])
        builder = x509.CertificateBuilder(
            issuer_name=x509.load_pem_x509_certificate(read_file(f"{authority}.crt")).subject,
            subject_name=x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "phone")]),
            public_key=x509.load_pem_x509_certificate(read_file("phone.crt")).public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=now - datetime.timedelta(days=2),
            not_valid_after=now + datetime.timedelta(days=lifetime_days),
        ).add_extension(names, critical=False)
        key = serialization.load_pem_private_key(read_file(f"{authority}.key"), None)
        certificate = builder.sign(key, hashes.SHA256())
        path = tmp_path / "phone.crt"
        path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))
        return path

    return write_certificate


def count_failures(cluster, reason):
    return cluster.sum_metric("proxy", "sigedge_handshake_failures_total", reason=reason)


@pytest.mark.parametrize(
    "properties, expected_error, reason",
    [
        ({"lifetime_days": -1}, "rejected our certificate: it has expired", "certificate"),
        ({"authority": "node-ca"}, "does not trust its authority", "certificate"),
        ({"identity": "sip:".ljust(MAX_IDENTITY_SIZE + 1, "a")}, "112 bytes", "invalid_identity"),
    ],
    ids=["expired", "foreign", "identity_too_long"],
)
def test_unacceptable_certificate_gets_a_clear_error(
    cluster, issue_certificate, properties, expected_error, reason
):
    failure_count = count_failures(cluster, reason)
    write_count = count_store_writes(cluster)
    with LibraryPhone(cluster, certificate=issue_certificate(**properties)) as phone:
        event_type, error = phone.receive_error()
    assert event_type == EventType.CREDENTIAL_ERROR and expected_error in error
    assert count_failures(cluster, reason) > failure_count
    assert count_store_writes(cluster) == write_count


def test_phone_rejects_a_proxy_of_a_foreign_authority(cluster):
    with LibraryPhone(cluster, authority=cluster.credential_directory / "phone-ca.crt") as phone:
        event_type, error = phone.receive_error()
    assert event_type == EventType.CREDENTIAL_ERROR and "not issued by a trusted authority" in error


def test_longest_identity_reaches_the_core_whole(cluster, issue_certificate):
    identity = "sip:" + "@sigedge.test".rjust(MAX_IDENTITY_SIZE - 4, "a")
    certificate = issue_certificate(identity)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster, certificate=certificate) as phone:
        assert identity.encode() in complete_transaction(phone, core, phone.make_request()).data


def test_stalled_clients_are_bounded_and_time_out_while_a_phone_connects(cluster):
    (proxy,) = cluster.proxies
    stalled_count = 4 * MAX_CONNECTION_COUNT
    partial_inputs = [b"", NEW_FLOW_PREAMBLE[:9], NEW_FLOW_PREAMBLE, NEW_FLOW_PREAMBLE + b"\x16"]

    # On a slow machine, admission refuses some of the burst before it can stall.
    def count_refusals():
        return proxy.get_metric("sigedge_handshakes_total", result="refused")

    excess_count = stalled_count - MAX_CONNECTION_COUNT + count_refusals()
    with contextlib.ExitStack() as cleanup:
        clients = []
        for index in range(stalled_count):
            clients.append(cleanup.enter_context(socket.create_connection(proxy.address, 30)))
            clients[-1].sendall(partial_inputs[index % len(partial_inputs)])
        wait_until(
            lambda: count_failures(cluster, "evicted") + count_refusals() >= excess_count,
            "the excess connections are evicted or refused",
        )
        assert proxy.get_metric("sigedge_handshake_connections") <= MAX_CONNECTION_COUNT
        wait_until(
            lambda: proxy.get_metric("sigedge_handshake_connections") == MAX_CONNECTION_COUNT,
            "the connection table is full",
        )

        with LibraryPhone(cluster) as phone:
            wait_until(lambda: phone.get_status().state == "connected", "the phone is connected")
        assert count_failures(cluster, "timeout") == 0

        refused_count = 0
        for client in clients:
            reply = b""
            with contextlib.suppress(ConnectionResetError):
                while chunk := client.recv(100):
                    reply += chunk
            refused_count += reply.startswith(REFUSAL_PREFIX)
    failed_count = count_failures(cluster, "evicted") + count_failures(cluster, "timeout")
    assert failed_count + refused_count == stalled_count
    assert count_failures(cluster, "timeout") > 0


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while data := await reader.read(4096):
            writer.write(data)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["library", "python"])
def test_handshake_completes_with_a_late_verdict(start_cluster, ports, kind):
    """A phone connects although its verdict takes as long as two round trips of 1.75 s."""
    cluster = start_cluster(core_transport="tcp")
    address = ports.allocate_address()

    async def relay_connection(phone_reader, phone_writer):
        await asyncio.sleep(VERDICT_DELAY_S)
        reader, writer = await asyncio.open_connection(*cluster.proxies[0].address)
        await asyncio.gather(copy_stream(phone_reader, writer), copy_stream(reader, phone_writer))

    with contextlib.ExitStack() as cleanup:
        loop = cleanup.enter_context(run_event_loop_thread())
        start_server = asyncio.start_server(relay_connection, *address)
        server = asyncio.run_coroutine_threadsafe(start_server, loop).result()
        cleanup.callback(loop.call_soon_threadsafe, server.close)
        core = cleanup.enter_context(open_tcp_core(cluster))
        if kind == "python":
            phone = PythonPhone(cluster, cleanup, core, proxy_addresses=[address])
        else:
            phone = cleanup.enter_context(LibraryPhone(cluster, proxies=str(address)))
        wait_until(
            lambda: cluster.sum_metric("proxy", "sigedge_path_validations_total"),
            "the phone has a route", 40,
        )
        request = phone.make_request()
        phone.send_message(request)
        core.receive_message(like=request)
