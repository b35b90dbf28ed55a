# Making a saturated link recover

**Problem.** Entry 0240: at 85% of a link's packet rate, 62 to 96% of the messages were still lost a minute after a surge or an outage. An
experiment had ended that with a retry budget alone, so we expected the new client (0301) to pass at once. **It did not.** The experiment's
generator had no TCP fallback, and its proxies sent each alert only twice.

Each row adds one change, and is one run of each `scenarios/congestion/network-*.toml`. Cells are the messages lost from 15 s after the cause to the end, of
about 1,500, or 15,000 with ten times the messages.

| Change | Surge | Outage | Surge, 10x | Outage, 10x |
|---|---|---|---|---|
| The budget, with one retry for an idle phone | 719 | 1,023 | 3,228 | 1,366 |
| A worker whose own trunks are late reports no proxy lost; one UNAVAILABLE moves no idle phone | 0 | 1,164 | 0 (invalid) | 3 (invalid) |
| Idle phones open no TCP connection before the admission check | 0 | 0 | 0 | 0 |
| *Regression:* the minority flag no longer depended on that check | 571 | 0 | 4,962 | 0 |
| It does again | 0 | | 38 | |
| Messages wait 4 s from their fifth timeout | 0 | 0 | 1 | 0 |

That last step was wrong for a phone with a short RTT, whose fifth timeout comes early: the independent audit saw a delivery take 7.15 s, over P2's 5.
A message now waits 4 s only once it is 4 s old, and the surge with ten times the messages recovers more slowly for it. Entry 0303 has the runs of the final code.

## The loops

1. **Congestion looks like a failure to the cluster too.** Trunks time out, gateways report running proxies as lost, and the others sent 900 to 1,400
   alerts a second on links that carry 600 packets. One false verdict costs two thirds of the phones 3 datagrams each, which is 100 s of the spare capacity.
   The minority flag was the same loop under another name: the first trunk to reopen looked like a partition. A worker now believes neither for 8 s
   after its own trunks were late. At first one late heartbeat started that wait, so a proxy that had paused for 1 s ignored a real crash; it now takes two.
2. **TCP is the expensive probe.** In the second silent round, 150 phones a second opened a connection. Those pending at the end of the outage were 25 s of
   spare capacity, and the loss that they caused sent the next phones to TCP.
3. **The backlog.** Ten seconds of ordinary messages are pending when the surge's own have expired, and drain at 15% of the link. That is no loop, but with
   ten times the messages it takes 18 to 22 s, where the goal allows 15.

## What did not help with the backlog

The figure is the last second with a message slower than 500 ms in `network-surge-10x-messages`; the goal is 40. Runs marked * were invalid, because we ran 13 at once.

| Variant | Runs |
|---|---|
| 2 s from the sixth timeout | 51*, about 54 |
| **4 s from the fifth** | 44, 43*, 47 |
| 1, 1.25, 1.5, 2 and 3 s | 48*, 47* |
| Only 4 retransmissions a second to a peer that acknowledges nothing | 49*, 47* |
| 4 s, and no second copies for 5 s after a repeated timeout | 49, 42 |
| 4 s, and a congested gateway waits 1 s and then 3 s | 43, 47 |
| 4 s, and no third route for messages | 47, 46 |
| The last two together | 43, 44 |

Nothing beyond the chosen row is outside the runs' spread, and each costs something after a real failure. Most are in `alternatives/0302-*.patch`.

## Open: outages of over a minute

We also ran an outage of 75 s, which no goal asks for. **The link had not recovered 90 s later:** 979 messages were lost, and 815 phones handshook.
After 60 s of silence every phone makes an admission check on TCP, and after 100 s the proxies evict their flows, so that each keepalive needs a store read over the
same link.

| Variant, one run each | Lost from 15 s after it | Handshakes |
|---|---|---|
| Unchanged | 979 | 815 |
| No eviction while all phones are silent or the trunks are late | 411 | 195 |
| That, and no admission check at all | 0 | 0 |

The checks that are pending when the outage ends are 40 s of spare capacity. Spreading them over six rounds would fit, but an idle phone whose record is
lost would then be unreachable for up to 5 minutes instead of 2. We kept the 2 minutes; the variants are in `alternatives/0302-long-outages.patch`.
