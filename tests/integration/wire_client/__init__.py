"""A minimal client that follows docs/protocol.md and shares no code with the product.

It has the handshake, keys, datagrams and frames, and no path model: a test chooses each datagram.
"""
