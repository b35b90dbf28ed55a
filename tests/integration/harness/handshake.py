"""The cleartext messages at the start of a handshake."""

NEW_FLOW_PREAMBLE = b"SGED\x01".ljust(46, b"\0")
REFUSAL_PREFIX = b"SGED\x01\x00"
