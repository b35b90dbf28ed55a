"""The SIP core in deploy/kamailio."""
