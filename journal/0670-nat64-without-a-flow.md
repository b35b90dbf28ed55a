# Behind NAT64, a client with IPv4 proxies could not handshake

**Found by** a tester (a model). Agents that had moved to NAT64 never connected again after a restart or an expired flow.

**Cause.** Only listed addresses were translated, not configured ones. And only a failed UDP send started the lookup of the prefix, but a client without a flow sends none.

**Fix.** A failed IPv4 `connect` starts it too. Handshakes and discovered routes use the prefix. One retry in four stays on IPv4, because an application may
set a prefix on a network that has both, and NAT64 reaches no private address. The tester's script passes. The Python client still needs translated addresses, as its README says.

**Cost.** Those retries fail behind NAT64.

**Test.** `test_phone_with_ipv4_proxies_handshakes_behind_nat64`, which fails on 0.3.0.
