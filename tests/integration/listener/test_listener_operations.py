"""Adding, draining, reloading and excluding listeners, and the keys of their tickets."""

import contextlib
import json
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.listener_client import ListenerClient, make_tls_context
from harness.node import reload_node
from harness.processes import run_command, run_sigedge
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(
        proxies=1, listeners=2, listener_workers=1, overrides={"listener.drain_period_s": 2}
    )


def make_client(cluster, user="alice"):
    credential = cluster.issue_phone_credential(f"sip:{user}@sigedge.test")
    return ListenerClient(make_tls_context(cluster, credential), user)


def is_resumed(client, listener):
    with client.connect(listener):
        client.exchange_keepalive()
        return client.socket.session_reused


def test_listeners_are_no_proxies_and_can_be_added(cluster):
    cluster.run_admin_command("add", "listener")
    cluster.load_nodes()
    with make_client(cluster).connect(cluster.nodes["listener:2"]) as client:
        client.exchange_keepalive()

        def count_connections():
            output = cluster.run_admin_command("status", "--json", expected_status=None).stdout
            return sum(node.get("connections", 0) for node in json.loads(output)["nodes"])

        wait_until(lambda: count_connections() == 1, "status counts the connection")
    cluster.assert_healthy()
    assert cluster.proxies[0].get_metric("sigedge_known_proxies") == 1

    cluster.run_admin_command("exclude", "listener:2")
    wait_until(lambda: not cluster.nodes["listener:2"].is_ready(), "its trunks are closed")


def test_excluded_listener_closes_its_connections(cluster):
    listener = cluster.listeners[0]
    with make_client(cluster).connect(listener) as client:
        client.exchange_keepalive()
        cluster.run_admin_command("exclude", listener.name)
        wait_until(lambda: not listener.is_ready(), "its trunks are closed")
        client.wait_for_close(timeout_s=2)


def test_listener_without_gateways_answers_no_keepalive_and_then_closes(cluster):
    listener, gateway = cluster.listeners[0], cluster.gateways[0]
    with make_client(cluster).connect(listener) as client:
        client.exchange_keepalive()
        gateway.kill()
        wait_until(lambda: not listener.is_ready(), "its trunks are closed")
        with pytest.raises(TimeoutError):
            client.exchange_keepalive(timeout_s=0.5)
        gateway.restart()
        client.socket.settimeout(30)
        assert client.socket.recv(100) == b"\r\n"

        killed_at = time.monotonic()
        gateway.kill()
        assert 9.9 < client.wait_for_close() - killed_at < 15
    metric_name = "sigedge_listener_closed_connections_total"
    assert listener.get_metric(metric_name, reason="no_gateway") == 1


def test_drain_closes_connections_gradually_and_waits_for_a_transaction(cluster):
    listener, first = cluster.listeners[0], make_client(cluster)
    with contextlib.ExitStack() as resources:
        core = resources.enter_context(
            SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp"))
        )
        clients = [
            resources.enter_context(ListenerClient(first.context, "alice").connect(listener))
            for _ in range(40)
        ]
        busy = resources.enter_context(make_client(cluster, "busy").connect(listener))
        request = busy.make_request("MESSAGE", "sip:bob@x")
        busy.send_message(request)
        received = core.receive_message(like=request)

        executor = resources.enter_context(ThreadPoolExecutor(len(clients) + 1))
        close_times = [executor.submit(client.wait_for_close) for client in clients]
        drain = executor.submit(cluster.run_admin_command, "drain", listener.name)
        wait_until(lambda: sum(future.done() for future in close_times) >= 10, "the drain runs")
        core.send_message(received.make_response(), core.last_source)
        assert busy.receive_final_message(request).status_code == 200
        with pytest.raises(ConnectionError):
            first.connect(listener)
        times = sorted(future.result() for future in close_times)
        assert times[-1] - times[0] > 1
        drain.result()
    listener.wait_for_exit()
    cluster.wait_until_healthy()
    refusal = cluster.run_admin_command("drain", "listener:1", expected_status=1).stderr
    assert "the only listener" in refusal


def test_ticket_keys_rotate_and_only_listeners_hold_them(cluster):
    paths = cluster.credential_directory.glob("cluster-keys.*.toml")
    assert [path.name for path in paths if "session_ticket" in path.read_text()] == [
        "cluster-keys.listener.toml"
    ]
    key_path = cluster.credential_directory / "cluster-keys.listener.toml"
    assert "sip_token" not in key_path.read_text()
    client = make_client(cluster)
    assert not is_resumed(client, cluster.listeners[0])
    old_session = client.session

    def change_keys(*arguments):
        run_sigedge("key", *arguments, "--file", cluster.credential_directory / "cluster-keys.toml")
        assert all(map(reload_node, cluster.listeners))

    change_keys("add")
    change_keys("activate", 2)
    assert is_resumed(client, cluster.listeners[1])
    change_keys("deprecate", 1)
    change_keys("retire", 1)
    assert is_resumed(client, cluster.listeners[0])
    client.session = old_session
    assert not is_resumed(client, cluster.listeners[0])


def test_public_certificate_and_phone_authority_are_reloaded(cluster, tmp_path):
    listener = cluster.listeners[0]
    certificate_path, key_path = tmp_path / "public.crt", tmp_path / "public.key"

    def issue_certificate(key_type):
        """Like those of public authorities, it has no common name."""
        run_command("openssl", "req", "-x509", "-nodes", "-newkey", *key_type,
                    "-subj", "/O=Example",
                    "-addext", "subjectAltName=DNS:edge.sigedge.test", "-out", certificate_path,
                    "-keyout", key_path)
        client = make_client(cluster)
        client.context.load_verify_locations(certificate_path)
        return client

    first = issue_certificate(["rsa:2048"])
    listener.config_path.write_text(listener.config_path.read_text().replace(
        "[tls]\n", f'[tls]\npublic_certificate = "{certificate_path}"\npublic_key = "{key_path}"\n'
    ))
    listener.restart()
    with first.connect(listener):
        second = issue_certificate(["ec", "-pkeyopt", "ec_paramgen_curve:P-256"])
        with pytest.raises(ssl.SSLCertVerificationError):
            second.connect(listener)
        assert reload_node(listener)
        assert not is_resumed(second, listener)
        first.exchange_keepalive()

        key = key_path.read_text()
        key_path.write_text("")
        assert not reload_node(listener)
        assert is_resumed(second, listener)

        key_path.write_text(key)
        run_sigedge("cert", "authority", "Other", "--out", tmp_path / "other")
        other_authority = (tmp_path / "other.crt").read_text()
        (cluster.credential_directory / "phone-ca.crt").write_text(other_authority)
        reloaded_at = time.monotonic()
        assert reload_node(listener)
        assert first.wait_for_close() - reloaded_at < 5
    with pytest.raises((ssl.SSLError, ConnectionError)):
        is_resumed(second, listener)


def test_request_survives_the_crash_of_its_gateway(start_cluster):
    cluster = start_cluster(proxies=1, gateways=2, listeners=1, listener_workers=1)
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp")) as core,
        make_client(cluster).connect(cluster.listeners[0]) as client,
    ):
        request = client.make_request("MESSAGE", "sip:bob@x")
        client.send_message(request)
        first_copy = core.receive_message(like=request)
        max(cluster.gateways, key=lambda gateway: gateway.get_metric(
            "sigedge_sip_messages_total", direction="uplink"
        )).kill()
        second_copy = core.receive_message(like=request, timeout_s=10)
        assert second_copy.get_values("Via") == first_copy.get_values("Via")
        core.send_message(second_copy.make_response(), core.last_source)
        assert client.receive_final_message(request).status_code == 200


@pytest.mark.parametrize(("line", "message"), [
    ('client_authentication = "none"', "client_authentication"),
    ('proxy_protocol_ips = ["10.0.0.0/33"]', "10.0.0.0/24"),
    ('advertised_address = "sip://host"', "HOST or HOST:PORT"),
    ('advertised_address = "0.0.0.0:5061"', "can connect"),
    ('advertised_address = "[::]"', "can connect"),
    ('advertised_address = "host:0"', "can connect"),
    ('allowed_origins = ["https://app.example.net:443"]', "default port"),
    ('unknown_key = 1', "unknown_key"),
    ('allowed_origins = []', "at least one origin"),
])
def test_check_names_an_invalid_setting(tmp_path, line, message):
    run_sigedge("cluster", "plan", "--dir", tmp_path, "--hosts", "a=192.0.2.1", "--listeners", 1,
                "--core", "192.0.2.9:5060")
    path = tmp_path / "config/listener-0.toml"
    run_sigedge("listener", "--config", path, "--check")
    text = path.read_text()  # Its last table is [websocket].
    path.write_text(f"{text}\n{line}\n" if "origins" in line else f"{line}\n{text}")
    assert message in run_sigedge("listener", "--config", path, "--check", expected_status=1).stderr
