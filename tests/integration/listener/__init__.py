"""Standard SIP over TLS and WSS."""
