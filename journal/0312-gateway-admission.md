# Gateway admission

**Goal** (0241). At twice its capacity, a gateway keeps 90% of its peak goodput, and promptly refuses the excess, new calls first.
**The goodput goal is missed.** The refusals are prompt and in that order.

**Problem.** On 32 cores, a worker carries about 100,000 messages/s, half in each direction. Offered 200,000 for 30 s, 701cdaf
refused nothing: messages took up to 49 s, 1.3 million were neither delivered nor reported, and half were still lost 25 s after the end.

## Options

"Small" is `congestion/small/gateway-overload.toml`: a gateway with 10% of a core, whose capacity was 5,000 to 6,000 messages/s
depending on the machine's other load, is offered 12,000. Those are single runs on a shared machine. "Full" is one worker offered
200,000 on a quiet one.

| Design; each adds to the previous one from the second | Small, delivered/s | Full, delivered/s |
|---|---|---|
| The gateway refuses both directions (`alternatives/0312-refusal-in-the-gateway.patch`) | 156; the generator lagged | |
| Proxies refuse uplink by the trunk's delay, and the gateway the core's requests | 2,455 | |
| Proxies also refuse while the core's requests wait | 3,605 | |
| The core's requests may wait 4, then 10 times as long | 4,271; 3,863 | 61,000 to 77,000 in one run |
| A percentage instead of on and off, with a target of 100 ms | 3,677 | 65,900; 83,000; 71,700 |
| **A target of 250 ms, and 20 times as long** | 4,971 | Not run |

- **A `503` to a phone costs more than forwarding its request:** two copies are read, and the response is a reliable message. The queue
  never emptied, so the gateway refused everything. 0241 had guessed this.
- **A proxy's refusal is free for the gateway,** and it also stops retransmissions. Only the phone knows that every copy was refused, so
  the phone makes the `503`. The unmarked priority is the highest, so nobody needs to verify a mark.
- **Refusing the core's request costs a quarter to a half of forwarding it,** where 90% needs under 0.09. Its profile is flat: framing,
  parsing, and building the response. So uplink yields first. With downlink alone at twice the capacity, almost nothing was delivered
  (5,000 to 20,000/s, in a run on a contended host). With uplink alone it was 75,000 of about 82,000.
- **A target of 100 ms** took ordinary stalls for a queue. It kept shedding 95% of the uplink with 6,000 offered.
- **Ending the overload when queues are short** never ended it, because short queues also occur below capacity. It now ends when under 5%
  is refused.

Refusals took 98 to 131 ms at p99 in the full runs. In `small/gateway-call-overload.toml`, only new calls failed at 300 calls/s. **At its
400 calls/s it fails:** a few callees get no CANCEL. The calls of the first 4 s alone overload the worker for about 12 s, so that messages
of the highest priority are dropped too.

## What remains

- Admission starts after 4 s, so that a burst within P2's bound loses nothing. The queue of those 4 s must then be worked off, during
  which nearly every new request is refused: for about 5 s at twice the capacity, and 10 s after a 10x surge.
- `gateway-surge.toml` and the small surge and outage scenarios fail. At 85% of the nominal capacity the worker is within noise of
  saturation, and once admission is on, its goodput is below that load. In the full runs, 2 to 5% of the messages from 15 s after the surge
  were refused; 701cdaf lost 50%.
- Calls that were admitted load the gateway seconds later, so admission of calls oscillates, with a period of about 20 s.
- The detector of late acknowledgements remains separate. It measures the path to the phones, not the worker.
