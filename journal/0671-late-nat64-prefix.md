# A move to NAT64 after a short gap took 10.6 s

**Found by** a tester (a model): with 0.3 s between the networks, 13 of 18 sends and all calls failed.

**Cause.** The lookup in the gap found no prefix, and the rate limit discarded the next request. A result was read only at the client's next timer,
when the search was past its IPv6 step.

**Fix.** A limited request is deferred, a network change discards the running lookup, and the result is polled every 50 ms. A new prefix restarts the search and
the handshakes, unless the flow is connected. In the tester's script, all phones now connect after 1.1 s, and nothing fails.

**Cost.** The prefix counts as a second network change in the budget.

**Test.** `test_phone_moves_to_nat64_within_5_s_after_a_short_gap` (slow), which fails on 0.3.0. Its first version, with one proxy instead of three, passed there too.
