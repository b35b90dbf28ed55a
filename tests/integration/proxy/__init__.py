"""Handshakes, datagrams and routes between phones and proxies."""
