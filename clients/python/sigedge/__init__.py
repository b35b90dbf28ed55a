"""An asyncio client of the sigedge phone protocol, version 1."""

from sigedge.client import Client
from sigedge.handshake import Config, HandshakeDeniedError, HandshakeError
from sigedge.messages import MAX_MESSAGE_SIZE, MessageRefusedError

__all__ = [
    "MAX_MESSAGE_SIZE", "Client", "Config", "HandshakeDeniedError", "HandshakeError",
    "MessageRefusedError",
]
