"""P4, P5 and P6 for a listener's clients, while they exchange requests with the core."""

import contextlib
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.kamailio import DOMAIN
from harness.listener_client import ListenerClient, make_tls_context
from harness.sip_socket import Binding, Peer, SipSocket

CLIENT_COUNT = 8
FAULT_DURATION_S = 3
MAX_DELAY_S = FAULT_DURATION_S + 5


def kill_node(node):
    node.kill()
    time.sleep(FAULT_DURATION_S)


def pause_node(node):
    node.pause()
    time.sleep(FAULT_DURATION_S)
    node.resume()


def flood_handshakes(node):
    """Send ClientHellos from one address, and complete no handshake."""
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    client_hello, end_time = output.read(), time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < end_time:
        with (
            contextlib.suppress(ConnectionError),
            socket.create_connection(node.address, 5, ("127.0.8.2", 0)) as connection,
        ):
            connection.sendall(client_hello)
            connection.recv(1)


def exchange_requests(client, has_fault_ended):
    """Send one request at a time, and answer the core's. Return the Call-IDs of both kinds."""
    sent_ids, received_ids = [], []
    while not has_fault_ended.wait(0.02):
        request = client.make_request("MESSAGE", "sip:core@x", body=client.uri.encode())
        client.send_message(request)
        sent_ids.append(request.get_value("Call-ID"))
        start_time, is_answered = time.monotonic(), False
        while not is_answered or len(received_ids) < len(sent_ids):
            message = client.receive_message()
            if message.status_code is None:
                assert message.body == client.uri.encode()
                received_ids.append(message.get_value("Call-ID"))
                client.send_message(message.make_response())
            elif message.status_code >= 200:
                assert (message.status_code, message.get_value("Call-ID")) == (200, sent_ids[-1])
                is_answered = True
        assert time.monotonic() - start_time < MAX_DELAY_S
    return sent_ids, received_ids


@pytest.mark.parametrize(("apply_fault", "role", "index"), [
    (kill_node, "gateway", 1), (pause_node, "gateway", 1), (pause_node, "listener", 0),
    # It has none of the clients, but half of their directory entries.
    (kill_node, "listener", 1), (pause_node, "listener", 1), (flood_handshakes, "listener", 0),
])
def test_no_request_is_lost_altered_or_repeated(start_cluster, apply_fault, role, index):
    cluster = start_cluster(proxies=1, gateways=2, listeners=2, listener_workers=2)
    has_fault_ended = threading.Event()
    with contextlib.ExitStack() as resources:
        core = SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp"))
        resources.enter_context(core)
        clients, bindings = [], {}
        for number in range(CLIENT_COUNT):
            credential = cluster.issue_phone_credential(f"sip:user{number}@{DOMAIN}")
            context, transport = make_tls_context(cluster, credential), ["tls", "wss"][number % 2]
            client = resources.enter_context(ListenerClient(context, f"user{number}", transport))
            request = client.make_request("REGISTER", client.uri)
            client.connect(cluster.listeners[0]).send_message(request)
            received = core.receive_message(like=request)
            core.send_message(received.make_response(), core.last_source)
            client.receive_final_message(request)
            contact_uri = received.get_value("Contact").split(">")[0][1:]
            bindings[client.uri.encode()] = Binding(contact_uri, received.get_value("Path"))
            clients.append(client)

        def run_fault():
            time.sleep(0.3)
            apply_fault(cluster.get_nodes(role)[index])
            time.sleep(0.5)

        executor = resources.enter_context(ThreadPoolExecutor(CLIENT_COUNT + 1))
        fault = executor.submit(run_fault)
        fault.add_done_callback(lambda _: has_fault_ended.set())
        runs = [executor.submit(exchange_requests, client, has_fault_ended) for client in clients]

        # The core follows each new request with one of its own, which it repeats every second.
        uplink_vias, downlink_ids, unanswered = {}, [], {}
        while unanswered or not all(run.done() for run in runs):
            assert not any(run.done() and run.exception() for run in runs), runs
            for call_id, (request, sent_at) in list(unanswered.items()):
                if time.monotonic() - sent_at > 1:
                    core.send_message(request)
                    unanswered[call_id] = request, time.monotonic()
            try:
                message = core.receive_message(timeout_s=0.1)
            except TimeoutError:
                continue
            call_id = message.get_value("Call-ID")
            if message.status_code is not None:
                assert message.status_code in (100, 200, 503)
                if message.status_code == 200:
                    unanswered.pop(call_id, None)
                continue
            assert message.get_values("P-Asserted-Identity") == [f"<{message.body.decode()}>"]
            with contextlib.suppress(ConnectionError):
                core.send_message(message.make_response(), core.last_source)
            if call_id not in uplink_vias:
                request = bindings[message.body].make_request(core, body=message.body)
                downlink_ids.append(request.get_value("Call-ID"))
                unanswered[downlink_ids[-1]] = request, float("-inf")
            # A copy is a SIP retransmission.
            vias = message.get_values("Via")
            assert uplink_vias.setdefault(call_id, vias) == vias

        fault.result()
        sent_ids, received_ids = (sum(lists, []) for lists in zip(*(run.result() for run in runs)))
        assert sorted(sent_ids) == sorted(uplink_vias)
        assert sorted(received_ids) == sorted(downlink_ids)
