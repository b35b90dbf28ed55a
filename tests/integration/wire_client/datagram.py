"""The key schedule and datagram encryption."""

import struct
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from wire_client.wire import ProtocolError

UPLINK_LABEL = b"sigedge uplink"
DOWNLINK_LABEL = b"sigedge downlink"
UPLINK_TYPE = 0x10
DOWNLINK_TYPE = 0x11
RESUMED_TYPE_BIT = 0x80
HEADER = struct.Struct("!B16s12sQ")
KEY_SIZE = 16
IV_SIZE = 12
MIN_DATAGRAM_SIZE = 53
MAX_DATAGRAM_SIZE = 1200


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


class FlowCipher:
    """A flow's secret and its one uplink counter. A copy of this object would reuse nonces."""

    def __init__(self, flow_id: bytes, flow_secret: bytes, client_epoch: bytes = b"") -> None:
        """`client_epoch` has 8 bytes in a resumed flow."""
        self.flow_id = flow_id
        self._flow_secret = flow_secret
        self._client_epoch = client_epoch
        self.next_sequence_number = 1

    def derive_key(self, label: bytes, epoch: bytes) -> bytes:
        size = KEY_SIZE + IV_SIZE
        context = self.flow_id + epoch + self._client_epoch
        info = struct.pack("!HB", size, len(label)) + label + bytes([len(context)]) + context
        return HKDFExpand(SHA256(), size, info).derive(self._flow_secret)

    def seal_datagram(self, epoch: bytes, plaintext: bytes) -> bytes:
        """Encrypt `plaintext` under the next sequence number."""
        client_epoch = self._client_epoch
        sequence_number = int.from_bytes(client_epoch[:4], "big") << 32 | self.next_sequence_number
        self.next_sequence_number += 1
        datagram_type = UPLINK_TYPE | (RESUMED_TYPE_BIT if client_epoch else 0)
        header = HEADER.pack(datagram_type, self.flow_id, epoch, sequence_number) + client_epoch[4:]
        aead, nonce = self._prepare_aead(UPLINK_LABEL, epoch, sequence_number)
        return header + aead.encrypt(nonce, plaintext, header)

    def open_datagram(self, datagram: DownlinkDatagram) -> bytes:
        aead, nonce = self._prepare_aead(DOWNLINK_LABEL, datagram.epoch, datagram.sequence_number)
        try:
            return aead.decrypt(nonce, datagram.ciphertext, datagram.header)
        except InvalidTag:
            raise ProtocolError(f"datagram {datagram.sequence_number} has an invalid tag") from None

    def _prepare_aead(self, label: bytes, epoch: bytes, number: int) -> tuple[AESGCM, bytes]:
        key_and_iv = self.derive_key(label, epoch)
        nonce = int.from_bytes(key_and_iv[KEY_SIZE:], "big") ^ number
        return AESGCM(key_and_iv[:KEY_SIZE]), nonce.to_bytes(IV_SIZE, "big")
