"""Checks the key schedule and the formats against docs/test-vectors.txt."""

from pathlib import Path

import pytest

from wire_client import datagram, frames, handshake
from wire_client.wire import ProtocolError, RouteEntry, RouteList

T = 1_800_000_000_000_000
VECTORS_PATH = Path(__file__).resolve().parents[3] / "docs/test-vectors.txt"


def load_vectors():
    lines = VECTORS_PATH.read_text().splitlines()
    pairs = [line.split(" = ") for line in lines if line and not line.startswith("#")]
    return {name: bytes.fromhex(value) for name, value in pairs}


VECTORS = load_vectors()


@pytest.fixture
def cipher():
    return datagram.FlowCipher(VECTORS["flow_id"], VECTORS["flow_secret"])


def decrypt_downlink(data):
    cipher = datagram.FlowCipher(VECTORS["flow_id"], VECTORS["flow_secret"])
    return cipher.open_datagram(datagram.parse_downlink_datagram(data))


def test_key_schedule_matches(cipher):
    assert handshake.encode_exporter_context(VECTORS["flow_id"]) == VECTORS["exporter_context"]
    assert cipher.derive_key(datagram.UPLINK_LABEL, VECTORS["epoch"]) == VECTORS["uplink_key"]
    assert cipher.derive_key(datagram.DOWNLINK_LABEL, VECTORS["epoch"]) == VECTORS["downlink_key"]


def test_resumed_flow_matches():
    cipher = datagram.FlowCipher(
        VECTORS["flow_id"], VECTORS["flow_secret"], VECTORS["client_epoch"]
    )
    cipher.next_sequence_number = 0x79000001
    sealed = cipher.seal_datagram(VECTORS["epoch"], VECTORS["resumed_keepalive_plaintext"])
    assert sealed == VECTORS["resumed_keepalive_datagram"]
    reply = datagram.parse_downlink_datagram(VECTORS["resumed_floor_datagram"])
    assert cipher.open_datagram(reply) == VECTORS["resumed_floor_plaintext"]


def test_preambles_match():
    grant = handshake.decode_response(VECTORS["grant_response"])
    assert handshake.NEW_FLOW_PREAMBLE == VECTORS["new_flow_preamble"]
    assert handshake.encode_renewal_preamble(grant, T) == VECTORS["renewal_preamble"]


def test_refusal_raises_error_with_retry_hint():
    with pytest.raises(handshake.RetryAfterError) as error:
        handshake.check_verdict(VECTORS["refusal_verdict"])
    assert error.value.retry_after_ms == 1500


def test_grant_matches():
    entries = (
        RouteEntry(1, ("192.0.2.1", 7400), VECTORS["epoch"]),
        RouteEntry(2, ("2001:db8::2", 7400), bytes.fromhex("00000008f0f1f2f3f4f5f6f7")),
    )
    assert handshake.decode_response(VECTORS["grant_response"]) == handshake.Grant(
        flow_id=VECTORS["flow_id"],
        issue_time=T,
        expiry_time=T + 6 * 3600 * 10**6,
        keepalive_interval_ms=30_000,
        standby=True,
        renewal_key=VECTORS["renewal_key"],
        route_list=RouteList(0x0A0B0C0D, entries),
    )


def test_truncated_or_extended_grant_is_rejected():
    grant = VECTORS["grant_response"]
    for response in [grant[:size] for size in range(len(grant))] + [grant + b"\0"]:
        with pytest.raises(ProtocolError):
            handshake.decode_response(response)


def test_uplink_datagrams_match(cipher):
    fragment = frames.Fragment((0x0102030405060708, 1), T + 10**7, 0, 1, b"hello")
    for name, plaintext in [
        ("keepalive", frames.encode_keepalive(1000, 0x0A0B0C0D)),
        ("fragment", frames.encode_fragment(fragment)),
    ]:
        assert plaintext == VECTORS[f"{name}_plaintext"]
        assert cipher.seal_datagram(VECTORS["epoch"], plaintext) == VECTORS[f"{name}_datagram"]


def test_downlink_datagram_matches():
    assert decrypt_downlink(VECTORS["reply_datagram"]) == VECTORS["reply_plaintext"]
    echo, decoded_frames = frames.decode_downlink_plaintext(VECTORS["reply_plaintext"])
    assert echo == 1
    assert decoded_frames == [
        frames.PathChallenge(bytes.fromhex("1122334455667788"), address_changed=False),
        frames.KeepaliveReply(1000, T, path_validated=False),
    ]


def test_extension_frames_match():
    encoded_frames = VECTORS["extension_frames"]
    assert encoded_frames.startswith(frames.encode_phone_status(2 << 32, is_quiet=True))
    assert frames.encode_gateway_name(7, 2, False, frames.Priority.NEW_CALL) in encoded_frames
    decoded_frames = frames.decode_downlink_plaintext(bytes(8) + encoded_frames)[1]
    assert decoded_frames == [frames.GatewayOffer(False, (7, 8)), frames.Renew(), frames.Refusal(5)]


def test_downlink_datagram_with_any_modified_byte_is_rejected():
    for index in range(len(VECTORS["reply_datagram"])):
        data = bytearray(VECTORS["reply_datagram"])
        data[index] ^= 1
        with pytest.raises(ProtocolError):
            decrypt_downlink(bytes(data))
