"""An asyncio binding of libsigedge, a phone's connection to a sigedge cluster."""

from sigedge.client import (
    MAX_MESSAGE_SIZE, Client, HandshakeDeniedError, HandshakeError, MessageRefusedError,
)
from sigedge.config import Config

__all__ = [
    "MAX_MESSAGE_SIZE", "Client", "Config", "HandshakeDeniedError", "HandshakeError",
    "MessageRefusedError",
]
