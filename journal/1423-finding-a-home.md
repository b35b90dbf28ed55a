# 1423: Finding a home

## Problem

A phone has one name, and has to end up in the cell that [the weights](1400-cells.md) give its endpoint in its nearest region, before any public-key work. A single cell must pay nothing, and proxies and phones of 0.4.0 must keep working.

## Saying that the phone understands cells

A proxy of 0.4.0 rejects a preamble with another size, version or purpose, and a phone of 0.4.0 a grant with another size. A renewal uses every field.

| Where the home key could go | Verdict |
|---|---|
| A further ALPN protocol | The proxy would have to wait for the whole ClientHello, which is two segments with ML-KEM, and cannot know whether one is coming |
| The low bits of the time | Nothing distinguishes them from an old phone's microseconds |
| The flow ID | It has no spare bits, and a new flow has none |
| **The high bits of the time, which becomes milliseconds** | Chosen. An old proxy accepts it, but gives such a renewal no priority. So a phone adds it to a renewal only once its plan says that all proxies are new |

The proof does not cover the key or the scope. Changing them only steers the phone, as a forged verdict already can.

## Choosing the region

Round trips until the grant, at a phone's first contact. A single cell needs 3.

| Option | Round trips | Verdict |
|---|---|---|
| Race preambles, and take the first verdict | 6 | Needs no new call in the session API, and notices a paused region at once. But every loser takes an admission |
| UDP probes | 6 | An unauthenticated echo, and nothing where UDP is blocked |
| Send the ClientHello to every region | 5, like the next | Public-key work in each |
| **Race TCP connections** | 5 | Chosen. A loser costs three packets, and no proxy sees it |
| The same, keeping the first connection if its cell wins | 5 | The phone still has to wait one round trip for the others. It saves four packets in one case of three, for a second state machine on both sides |

**The goal of one extra round trip is missed by one:** the redirect takes one, and the new connection another. Only TCP Fast Open, or a query beside the first SYN, would remove that, and a single cell would pay for the query.
Later handshakes add none. The grant has the list, so it is authenticated, current and saved with the flow.

**Two addresses for each region,** because the map lists dead proxies too. With one, a lost zone would send a third of a region's new phones to another region for hours. A renewal uses two of the flow's routes instead, which also
makes a guest renew in the partner without knowing that it is one. The other regions start 30 ms later: less than the distance between regions, and more than most jitter.

**An overloaded home keeps its phones.** The first design moved a phone after six refusals, so that a cell without stores would not hold it for ever. By count, nine in ten attempts of a cold start are refused, so most of a
cell's phones would have moved to another region for hours. A proxy without stores now says so in its verdict, and only that and silence count against a region. It first sent the hint 0 for that, which broke P6 while a region restarted.

## Challenged registrations

Gateways look for a phone in its token's region and that cell's partner. After a change of region, the client registers again, but only the application can answer a challenge. Until its next refresh, the phone could not be called.

| Option | Verdict |
|---|---|
| Such a phone never changes its region | A traveller, or a phone that handshook during an outage, stays far away for ever |
| Keep both flows until the refresh | Twice the keepalives, for up to an hour |
| Move, and return if the registrar challenges | Two handshakes, and the same end as the first option |
| **Renew early at the application's own refresh, and hold the challenge until the new flow works** | Chosen. The answer then registers the new flow. Other renewals keep the region |

"Early" is within half of the lifetime that the renewal would leave: 45 to 90 minutes by default. A process that has resumed a flow does not know its predecessor's bindings, so it keeps the region too, until it has registered.

## Phones of 0.4.0

They renew at a random configured address, and alternate with their routes after a refusal. A cell that does not have the flow's key therefore refuses a renewal, once for each flow ID. A second attempt is admitted, because the flow's own
cell cannot verify a flow under a removed key either. A flow ID does not name its cell, so while any cell drains, the others have to accept all, and old phones can change their cell at any renewal.

A test with the released agent found that it rejected the certificate of every proxy outside cell 0, whose URI named the cell.

## Result

In `regions/no-fault`, 6,000 phones with the addresses of all three regions ended up 2,000 in each, with the added delay of one cell.

With 2.25 million phones on 36 machines, 103 got their first flow in another region. A race is one sample: that run's fault-free delay had a p99.9 of 264 ms, against 80 ms between regions. A stall of the generator also opened all attempts at once,
which is fixed, but the two causes were not separated. The next renewal corrects such a phone.
