# The end of an outage of over a minute

**Problem.** After 60 s of silence, a phone checks on TCP whether its record is lost. The checks that are pending when an outage ends arrive together,
and the loss that they cause sends more phones to check. A link at 85% had not recovered 90 s after an outage of 75 s (0302).

Each row is one or two runs of `network-outage.toml` with a longer outage. Cells have the last second after its end with a lost message, and the new handshakes.

| Variant | 75 s | 150 s |
|---|---|---|
| A plain keepalive follows the admission, before any discovery | No recovery; 710 | |
| And proxies keep idle flows while all phones are silent | 42; 94 | |
| And one connection per check instead of two, the next 1 to 9 attempts later | 9, 13; 5, 0 | 46; 45 |
| The next 1 to 2 attempts later, then 1 to 3, and so on | 59; 163 | 46; 71 |
| **That, and a check waits three round trips instead of 3 s** | 4, 7; 1, 1 | 46, 50; 47, 65 |

The third row failed about 1 in 20,000 simulator seeds: a phone whose record was lost tried two dead addresses, and needed over 4 minutes. Gaps of 1 to 5,
1 to 7 and so on failed as often. So checks must be frequent, and each must be cheap. A short timeout does that, because the cost was TCP's own
retransmitted SYNs. Every fourth check waits the full 3 s, in case the round trip has grown.

After 150 s, the link still needed about 50 s. By then an idle phone's search made mostly discoveries and third routes, and each costs a store read over the same link.

## The loop after 150 s

**Cause.** After two and a half silent rounds, a search attempt replaced the standby's keepalive. So one lost keepalive cost about ten packets instead of one, which
caused the next losses. We had planned a new datagram, "unknown flow", but it would not have touched this loop.

**Fix,** in C++ and Python. An idle phone keeps both keepalives, and spends what is left on a third to the same route. An admission check then finds other proxies (0556).

Cells are the messages lost from 15 s after the outage, and the new handshakes, in each run on a busy machine.

| Variant | 75 s | 150 s |
|---|---|---|
| Before | 0, 0; 6, 3 | 253, 164, 185; 47, 48, 41 |
| Both keepalives; the first check covers every address; an admitted phone may empty its budget | 238, 144; 82, 57 | 4, 6; 4, 2 |
| And the search leaves a budget of 4 | 264, 282, 262; 110, 145, 161 | 0, 0, 0; 6, 10, 15 |
| Only a refusal leads to the next address; the check directly follows the two timeouts | 32, 36, 24; 22, 16, 23 | 26, 0, 13; 50, 25, 26 |
| A third keepalive precedes the check, and an admitted phone tries its standby first | 0, 0; 7, 2 | 3; 32 |
| **The third keepalive, and an admitted phone keeps its previous order and minimum** | 0, 0, 0, 0; 3, 0, 1, 0 | 0, 2, 0, 6, 0; 6, 2, 3, 4, 3 |

**Wrong guess.** We expected an earlier check to help, because fewer would be pending at the outage's end. But a check then followed two losses instead of three,
and that mattered more. Had we run only 150 s, we would have kept the third row.

**A bug of the fix,** found by a tester (a model). With two zones and their stores dead, every admission check got a retry hint, so an idle phone that had lost one datagram never tried its third
route again. A retry hint now calls for a keepalive or a discovery there: `IdlePhoneRetriesAThirdRouteThatGrantsNoFlow`.

With six proxies and twice the phones, 150 s lost 1,156 and 1,387 messages before, and 76, 73 and 6 after.

**Cost.** An idle phone whose routes are all dead finds another proxy only by its one discovery in the second round, or by admission checks.

**Tests,** seen to fail first: `ProxySearchTest.OneLostKeepaliveAfterALongOutageContactsNoOtherProxy` and `test_end_of_a_long_outage_contacts_only_the_routes_in_use`.

**Open.** `network-long-outage` still fails. In three of those five runs, messages were still slow after 15 s. Two runs of the final code, at a load average near 100, lost 70 and 0. A few phones handshake, and admission checks time out more than 5 s after the outage.
