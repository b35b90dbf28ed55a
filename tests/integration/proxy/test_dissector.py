"""The Wireshark dissector, run by tshark on the test vectors and on a cluster's traffic."""

import re

from harness.network_namespace import drop_packets, run_in_network_namespace
from harness.processes import REPOSITORY_ROOT, ChildProcess, run_command
from harness.takeover import find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

DISSECTOR_PATH = REPOSITORY_ROOT / "deploy/wireshark/sigedge.lua"
# Wireshark assigns these to other protocols, as it does some of the ports that a cluster may get.
REGISTERED_PORTS = "8200,8554"
VECTORS = dict(
    re.findall(r"^(\w+) = (\w+)$", (REPOSITORY_ROOT / "docs/test-vectors.txt").read_text(), re.M)
)


def dissect_capture(capture_path, display_filter, *fields, expected_status=0):
    """Return the values of `fields` in each packet that `display_filter` selects."""
    result = run_command(
        "tshark", "-n", "-X", f"lua_script:{DISSECTOR_PATH}", "-r", capture_path,
        "-o", "udp.try_heuristic_first:TRUE", "-o", "tcp.try_heuristic_first:TRUE",
        "-Y", f"({display_filter}) || _ws.lua.error", "-T", "fields", "-E", "occurrence=f",
        *(f"-e{field}" for field in fields), "-e_ws.lua.error", expected_status=expected_status,
    )
    rows = [line.split("\t") for line in result.stdout.splitlines()]
    assert not any(row[-1] for row in rows), "the dissector raised a Lua error"
    return [tuple(row[:-1]) for row in rows]


def write_capture(directory, transport_flag, packets):
    """Each of `packets` is I (from the client) or O, and then a hexadecimal payload."""
    (directory / "packets.txt").write_text("\n".join(packets) + "\n")
    run_command(
        "text2pcap", "-r", r"^(?<dir>[IO])(?<data>\w+)$", transport_flag, REGISTERED_PORTS,
        directory / "packets.txt", directory / "packets.pcapng",
    )
    return directory / "packets.pcapng"


def test_datagram_headers_match_the_test_vectors(tmp_path):
    keepalive, reply = VECTORS["keepalive_datagram"], VECTORS["reply_datagram"]
    capture_path = write_capture(
        tmp_path, "-u", ["I" + "10" * 64, f"I{keepalive}", f"O{reply}", f"I{keepalive[:80]}"]
    )
    names = ["direction", "flow_id", "epoch", "generation", "sequence_number", "tag", "malformed"]
    identifiers = VECTORS["flow_id"], VECTORS["epoch"], "7"
    assert dissect_capture(capture_path, "sigedge", *(f"sigedge.{name}" for name in names)) == [
        ("0x10", *identifiers, "1", keepalive[-32:], ""),
        ("0x11", *identifiers, str(0x0200000000000005), reply[-32:], ""),
        ("", "", "", "", "", "", "1"),
    ]


def test_datagram_of_a_resumed_flow_has_its_client_epoch(tmp_path):
    path = write_capture(tmp_path, "-u", [f"I{VECTORS['resumed_keepalive_datagram']}"])
    assert dissect_capture(path, "sigedge", "sigedge.client_epoch", "sigedge.sequence_number") == [
        (VECTORS["client_epoch"], str(0x79000001))
    ]


def test_uplink_datagram_of_each_class_starts_a_conversation(tmp_path):
    for first_byte in ("10", "12", "14", "16", "40", "7f"):
        path = write_capture(tmp_path, "-u", [f"I{first_byte}{VECTORS['keepalive_datagram'][2:]}"])
        assert dissect_capture(path, "sigedge", "sigedge.direction", "sigedge.traffic_class") == [
            ("0x10", f"0x{first_byte}")
        ]


def test_refused_renewal_shows_its_retry_hint(tmp_path):
    capture_path = write_capture(
        tmp_path, "-T", [f"I{VECTORS['renewal_preamble']}", f"O{VECTORS['refusal_verdict']}"]
    )
    assert dissect_capture(capture_path, "sigedge.purpose == 1", "sigedge.flow_id") == [
        (VECTORS["flow_id"],)
    ]
    assert dissect_capture(capture_path, "sigedge.admitted == 0", "sigedge.retry_after_ms") == [
        ("1500",)
    ]


def test_datagram_split_across_tcp_segments_is_reassembled(tmp_path):
    preamble = b"SGED\x01\x02".hex() + VECTORS["flow_id"] + "00" * 24
    stream = f"{preamble}0040{VECTORS['keepalive_datagram']}"
    capture_path = write_capture(tmp_path, "-T", [f"I{stream[:120]}", f"I{stream[120:]}"])
    assert dissect_capture(capture_path, "sigedge.tag", "sigedge.tag") == [(stream[-32:],)]


@run_in_network_namespace
def test_capture_shows_one_flow_across_takeover_and_tcp_fallback(start_cluster, tmp_path):
    cluster = start_cluster(proxies=2)
    ports = [str(proxy.address.port) for proxy in cluster.proxies]
    path = tmp_path / "cluster.pcapng"
    command = ["dumpcap", "-i", "lo", "-f", f"port {' or '.join(ports)}", "-w", path]
    with ChildProcess(command, tmp_path / "dumpcap.log") as dumpcap:
        dumpcap.wait_for_log("File:")
        agent = cluster.start_agent()
        with RegisteredPhone(cluster, agent) as phone:
            find_serving_proxy(cluster, agent).kill()
            phone.exchange_messages()
            drop_packets(f"udp dport {{ {', '.join(ports)} }}")
            phone.exchange_messages()
        wait_until(
            lambda: dissect_capture(path, "tcp && sigedge.direction == 0x11", expected_status=None),
            "the capture has a downlink datagram on TCP",
        )

    headers = set(dissect_capture(path, "sigedge.epoch", "sigedge.flow_id", "sigedge.epoch"))
    assert len({flow_id for flow_id, _ in headers}) == 1
    assert len({epoch for _, epoch in headers if int(epoch, 16)}) == 2
    alpn_field = "tls.handshake.extensions_alpn_str"
    client_hellos = dissect_capture(path, alpn_field, alpn_field)
    assert set(client_hellos) == {("sigedge/1",)}
    assert len(client_hellos) <= 1 + agent.initial_retry_count
    assert not dissect_capture(path, "sigedge.malformed || _ws.malformed || (udp && !sigedge)")
