"""The key schedule, datagram encryption and the replay window."""

import struct
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from sigedge.fork_detector import ForkDetector
from sigedge.wire import ProtocolError

UPLINK_LABEL = b"sigedge uplink"
DOWNLINK_LABEL = b"sigedge downlink"
UPLINK_TYPE = 0x10
DOWNLINK_TYPE = 0x11
HEADER = struct.Struct("!B16s12sQ")
KEY_SIZE = 16
IV_SIZE = 12
MIN_DATAGRAM_SIZE = 53
MAX_DATAGRAM_SIZE = 1200
SEQUENCE_NUMBER_LIMIT = 2**32 - 1
REPLAY_WINDOW_SIZE = 64


class DownlinkDatagram(NamedTuple):
    flow_id: bytes
    epoch: bytes
    sequence_number: int
    header: bytes
    ciphertext: bytes


def parse_downlink_datagram(data: bytes) -> DownlinkDatagram:
    if not MIN_DATAGRAM_SIZE <= len(data) <= MAX_DATAGRAM_SIZE:
        raise ProtocolError(
            f"datagram has {len(data)} bytes, expected {MIN_DATAGRAM_SIZE} to {MAX_DATAGRAM_SIZE}"
        )
    datagram_type, flow_id, epoch, sequence_number = HEADER.unpack_from(data)
    if datagram_type != DOWNLINK_TYPE:
        raise ProtocolError(f"datagram type is {datagram_type:#x}, expected {DOWNLINK_TYPE:#x}")
    return DownlinkDatagram(flow_id, epoch, sequence_number, data[:HEADER.size], data[HEADER.size:])


class TrafficKey:
    def __init__(self, key_and_iv: bytes) -> None:
        self._aead = AESGCM(key_and_iv[:KEY_SIZE])
        self._iv = int.from_bytes(key_and_iv[KEY_SIZE:], "big")

    def encrypt_payload(self, sequence_number: int, header: bytes, plaintext: bytes) -> bytes:
        return self._aead.encrypt(self._compute_nonce(sequence_number), plaintext, header)

    def decrypt_payload(self, datagram: DownlinkDatagram) -> bytes:
        nonce = self._compute_nonce(datagram.sequence_number)
        try:
            return self._aead.decrypt(nonce, datagram.ciphertext, datagram.header)
        except InvalidTag:
            raise ProtocolError(f"datagram {datagram.sequence_number} has an invalid tag") from None

    def _compute_nonce(self, sequence_number: int) -> bytes:
        return (self._iv ^ sequence_number).to_bytes(IV_SIZE, "big")


class FlowCipher:
    """A flow's secret and its one uplink counter. A copy of this object would reuse nonces."""

    def __init__(self, flow_id: bytes, flow_secret: bytes) -> None:
        self._flow_id = flow_id
        self._flow_secret = flow_secret
        self._fork_detector = ForkDetector()
        self.next_sequence_number = 1

    def derive_key(self, label: bytes, epoch: bytes) -> bytes:
        size = KEY_SIZE + IV_SIZE
        context = self._flow_id + epoch
        info = struct.pack("!HB", size, len(label)) + label + bytes([len(context)]) + context
        return HKDFExpand(SHA256(), size, info).derive(self._flow_secret)

    def seal_datagram(self, epoch: bytes, key: TrafficKey, plaintext: bytes) -> bytes | None:
        """Encrypt `plaintext` under the next sequence number.

        Return None if no number is left, or if the counter is a copy of the parent process's.
        """
        sequence_number = self.next_sequence_number
        if sequence_number >= SEQUENCE_NUMBER_LIMIT or self._fork_detector.is_in_child():
            return None
        self.next_sequence_number += 1
        header = HEADER.pack(UPLINK_TYPE, self._flow_id, epoch, sequence_number)
        return header + key.encrypt_payload(sequence_number, header, plaintext)


class ReplayWindow:
    """The highest accepted sequence numbers. They have large gaps, so this is not a bitmap."""

    def __init__(self) -> None:
        self._accepted: set[int] = set()

    def accept_sequence_number(self, sequence_number: int) -> bool:
        """Record the number of an authenticated datagram; return False if it may be a replay."""
        if sequence_number in self._accepted:
            return False
        self._accepted.add(sequence_number)
        if len(self._accepted) > REPLAY_WINDOW_SIZE:
            self._accepted.remove(min(self._accepted))
        return sequence_number in self._accepted


class OpenEpoch:
    """A route's keys and replay state under one epoch."""

    def __init__(self, cipher: FlowCipher, epoch: bytes) -> None:
        self.value = epoch
        self.uplink_key = TrafficKey(cipher.derive_key(UPLINK_LABEL, epoch))
        self.downlink_key = TrafficKey(cipher.derive_key(DOWNLINK_LABEL, epoch))
        self.window = ReplayWindow()
        self.min_echo = cipher.next_sequence_number
