"""The gateway's connection to the core, its life cycle and its HEP export."""

import secrets
import select
import signal
import socket
import time
import tomllib

from harness.core_node import CoreNode
from harness.processes import ChildProcess
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until

TRANSACTION_TIMEOUT_S = 32


def open_core(cluster, transport="udp", **options):
    return SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, transport), **options)


def open_phone(agent, ports, transport="udp", **options):
    address = ports.allocate_address(agent.address.host)
    return SipSocket(address, Peer(agent.address, transport), **options)


def count_acknowledged(agent):
    return agent.get_metric("sigedge_flow_sends_total", result="acknowledged")


def send_to_gateway(phone, gateway, request):
    # The counter includes each retransmission of an earlier request that the core did not take.
    def count_attempts():
        return gateway.get_metric("sigedge_sip_messages_total", direction="uplink")

    attempt_count = count_attempts()
    phone.send_message(request)
    wait_until(lambda: count_attempts() > attempt_count, "the gateway has received the request")


def test_message_is_acknowledged_only_after_the_cores_tcp_has(start_cluster, ports):
    cluster = start_cluster(core_transport="tcp", overrides={"gateway.core.connections": 1})
    agent, gateway = cluster.start_agent(), cluster.gateways[0]
    with open_phone(agent, ports) as phone, socket.socket() as listener:
        send_to_gateway(phone, gateway, phone.make_request())
        time.sleep(0.3)
        assert count_acknowledged(agent) == 0

        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.bind(cluster.core_address)
        listener.listen()
        wait_until(lambda: count_acknowledged(agent) == 1, "the queued message is acknowledged")

        # This message fits the gateway's send buffer, but not the core's receive window.
        send_to_gateway(phone, gateway, phone.make_request(body=b"x" * 20000 + b"end"))
        time.sleep(0.3)
        assert count_acknowledged(agent) == 1
        with listener.accept()[0] as connection:
            connection.settimeout(30)
            stream = b""
            while b"xend" not in stream:
                chunk = connection.recv(65536)
                assert chunk, "the gateway closed its connection"
                stream += chunk
        wait_until(lambda: count_acknowledged(agent) == 2, "the read message is acknowledged")
        assert stream.count(b"MESSAGE sip:") == 2


def test_gateway_reconnects_to_restarted_core_over_ipv6(start_cluster, ports):
    cluster = start_cluster(core_transport="tcp", ipv6=True)
    with open_phone(cluster.start_agent(), ports) as phone:
        with open_core(cluster, "tcp") as core:
            binding = register_phone(phone, core)
        wait_until(
            lambda: cluster.gateways[0].get_metric("sigedge_gateway_core_connections") == 0,
            "the gateway has lost its connection",
        )
        with open_core(cluster) as core:
            complete_transaction(phone, core, phone.make_request())
            received = complete_transaction(core, phone, binding.make_request(core))
        assert received.start_line == f"MESSAGE sip:phone@{phone.address};transport=udp SIP/2.0"


def test_uplink_avoids_gateway_that_cannot_reach_the_core(start_cluster, ports):
    cluster = start_cluster(
        gateways=2,
        core_transport="tcp",
        overrides={"gateway:1.core.address": str(ports.allocate_address())},
    )
    with open_core(cluster) as core:
        wait_until(
            lambda: cluster.gateways[0].get_metric("sigedge_gateway_core_connections"),
            "gateway:0 has connected to the core",
        )
        # Each endpoint prefers either gateway with equal probability.
        for _ in range(10):
            with open_phone(cluster.start_agent(), ports) as phone:
                request = phone.make_request()
                phone.send_message(request)
                core.receive_message(like=request, timeout_s=5)


def test_message_too_large_for_peer_without_tcp_gets_513(start_cluster, ports):
    overrides = {"gateway.core.max_message_size": 65507}
    cluster = start_cluster(core_transport="udp", overrides=overrides)
    with (
        open_core(cluster, "tcp", accepts_tcp=False) as core,
        open_phone(cluster.start_agent(), ports, accepts_tcp=False) as phone,
    ):
        binding = register_phone(phone, core)
        for sender, request in ((core, binding.make_request(core)), (phone, phone.make_request())):
            sender.send_message(request.pad_to_size(65500))
            assert sender.receive_message(like=request).status_code == 513


def test_any_gateway_delivers_and_a_draining_one_fails_probes(start_cluster, ports):
    cluster = start_cluster(gateways=2)
    draining_gateway, remaining_gateway = cluster.gateways
    with open_core(cluster) as core, open_phone(cluster.start_agent(), ports) as phone:

        def probe_gateway():
            probe = core.make_request("OPTIONS", f"sip:{draining_gateway.address}")
            core.send_message(probe)
            return core.receive_message(like=probe).status_code

        binding = register_phone(phone, core)
        assert probe_gateway() == 200
        draining_gateway.send_signal(signal.SIGTERM)
        wait_until(lambda: probe_gateway() == 503, "the gateway drains")
        complete_transaction(core, phone, binding.make_request(core))

        core.default_peer = Peer(remaining_gateway.address)

        def exchange_messages():
            has_exited = not draining_gateway.is_running()
            complete_transaction(core, phone, binding.make_request(core))
            complete_transaction(phone, core, phone.make_request())
            return has_exited

        wait_until(exchange_messages, "messages have crossed after the gateway's exit")


def test_drain_waits_for_the_answer_to_a_ringing_call(cluster, ports):
    gateway = cluster.gateways[0]
    with open_core(cluster) as core, open_phone(cluster.start_agent(), ports) as phone:
        phone.send_message(phone.make_request("INVITE"))
        invite = core.receive_message()
        core.send_message(invite.make_response(180))
        assert phone.receive_message().status_code == 180
        gateway.send_signal(signal.SIGTERM)
        time.sleep(4)  # An idle gateway exits after 2 s.
        core.send_message(invite.make_response(200))
        assert phone.receive_message().status_code == 200
        gateway.wait_for_exit(timeout_s=20)


def test_registration_survives_key_rotation_until_its_key_is_removed(cluster, ports):
    gateway = cluster.gateways[0]
    key_ring_path = gateway.config_path.parent / tomllib.loads(gateway.config_path.read_text())[
        "key_ring"
    ]
    old_key = "[[key]]" + key_ring_path.read_text().partition("[[key]]")[2]
    new_key = f'active_key_id = 99\n[[key]]\nid = 99\nsecret = "{secrets.token_hex(32)}"\n'
    with open_core(cluster) as core, open_phone(cluster.start_agent(), ports) as phone:
        old_binding = register_phone(phone, core)
        key_ring_path.write_text(new_key + old_key)
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: register_phone(phone, core) != old_binding, "tokens use the new key")
        complete_transaction(core, phone, old_binding.make_request(core))

        key_ring_path.write_text(new_key)
        gateway.restart()
        request = old_binding.make_request(core)
        core.send_message(request)
        assert core.receive_message(like=request).status_code == 403


def test_sngrep_reads_hep_export_of_selected_identity(start_cluster, ports, tmp_path):
    collector = ports.allocate_address()
    capture_path = tmp_path / "capture.pcap"
    cluster = start_cluster(
        overrides={
            "gateway.hep.collector": str(collector),
            "gateway.hep.identities": ["selected"],
            "gateway.hep.max_messages_per_s": 10,
        }
    )
    gateway = cluster.gateways[0]
    sngrep_command = ["sngrep", "-F", "-N", "-L", f"udp:{collector}", "-O", capture_path]
    with (
        ChildProcess(sngrep_command, tmp_path / "sngrep.log") as sngrep,
        open_core(cluster) as core,
        open_phone(cluster.start_agent("selected"), ports) as selected_phone,
        open_phone(cluster.start_agent("other"), ports) as other_phone,
    ):
        sngrep.wait_for_log("Dialog count")
        for phone in (other_phone, selected_phone):
            request = register_phone(phone, core).make_request(core, body=b"text")
            complete_transaction(core, phone, request)
        sngrep.wait_for_log("Dialog count: 2")
        wait_until(lambda: gateway.get_metric("sigedge_hep_packets_total") >= 4, "4 are exported")
        assert gateway.get_metric("sigedge_hep_packets_total") == 4
        sngrep.stop()
        assert request.data in capture_path.read_bytes()

        for _ in range(100):
            selected_phone.send_message(selected_phone.make_request())
        for _ in range(100):
            core.receive_message()
        assert gateway.get_metric("sigedge_hep_packets_total", result="dropped") > 0


def test_reload_starts_tracing_an_identity(cluster, ports):
    gateway = cluster.gateways[0]
    with (
        open_core(cluster) as core,
        open_phone(cluster.start_agent("traced"), ports) as phone,
        socket.socket(type=socket.SOCK_DGRAM) as collector,
    ):
        address = ports.allocate_address()
        collector.bind(address)
        with gateway.config_path.open("a") as config_file:
            config_file.write(f'\n[hep]\ncollector = "{address}"\nidentities = ["traced"]\n')
        gateway.send_signal(signal.SIGHUP)
        wait_until(
            lambda: register_phone(phone, core) and select.select([collector], [], [], 0)[0],
            "the collector has a packet",
        )
        assert b"CSeq: 1 REGISTER" in collector.recv(65536)


def test_gateway_with_a_udp_core_exits_before_the_transaction_timeout(start_cluster, ports):
    """A drain does not wait for requests whose responses another worker has forwarded."""
    cluster = start_cluster(proxies=1, core_transport="udp", gateway_workers=4)
    (gateway,) = cluster.gateways
    with CoreNode(cluster.core_address):
        for _ in range(4):
            with SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address)) as phone:
                phone.send_message(request := phone.make_request())
                assert phone.receive_message(like=request).status_code == 200
        start_time = time.monotonic()
        gateway.send_signal(signal.SIGTERM)
        gateway.wait_for_exit()
        assert time.monotonic() - start_time < TRANSACTION_TIMEOUT_S * 2 / 3
