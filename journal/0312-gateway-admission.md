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
400 calls/s it failed:** a few callees got no CANCEL (next section). The calls of the first 4 s alone overload the worker for about 12 s, so that messages
of the highest priority are dropped too.

## Lost CANCELs and the initial backlog

We guessed that proxies dropped the CANCELs. The gateway's log showed instead that Kamailio closed its connection in every failed run,
as it does when its probe gets no response within 1.5 s. We infer that the CANCELs waited on that connection; none was traced. The counters
also showed that the trunks' backlog of the first 4 s took up to 15 s to read, during which the worker read only about 500 of the core's
requests per second. Six changes were measured together, not singly:

- During admission, the worker pauses trunk reads for 300 ms at a time while the core has a backlog.
- It refuses the core's new requests until the trunks' initial backlog is read, for at most 10 s.
- Its retransmission timeout is at least 3 s during admission, because the acknowledgements wait in its own queue.
- For 15 s after an overload, a core backlog of 750 ms restarts admission. The next peak of the ring delay fell from 5.2 to 0.4 s.
- A proxy sends no copy of a fragment that still waits behind an unanswered probe. `TrunkWriter` does so only beyond 1 MiB plus the socket buffers.
- A proxy refuses a new request whose predicted delay exceeds 5 s, even before admission starts.

Each figure is one run of a `small` scenario on a shared machine. The gateway's capacity at 10% of a core was only about 3,000 to 4,500
messages/s, so the surge and outage scenarios overloaded it before their fault. Nothing was run at full size.

| | Before | After |
|---|---|---|
| `gateway-call-overload`: phones left ringing | 4; 1 | 0; 0; 0; 0 |
| Its connections that Kamailio closed | 4; at least 4 | 0; 2; 0; 2 |
| Its failed calls, of 17,600 | 8,896; 8,814 | 9,595 to 10,033 |
| `gateway-overload`: delivered/s, of a goal of 5,400 | 174; 1,170 | 2,459; 3,744 without the early restart |
| Its refusal delay at p99 | 12 s; 5.2 s | Under 1 s in both |
| The same with downlink alone, delivered/s | 2,608 | 2,397 |
| `gateway-surge`: undelivered from 15 s after the surge | 30,348 | 26,684 |
| The same with 13%, and 15%, of a core | 10,457; 42,009 | 8,678; 7,240 |
| `gateway-outage`: undelivered from 15 s after the outage | Not run | 61,235 |

Failures:

- **Pausing the trunks without the rule for the initial backlog** made 49 calls fail that had been admitted. A short batch with paused trunks looked
  like an empty queue, so admission ended with seconds of input unread.
- **Not counting ACK, CANCEL and BYE toward the pause of core reads** changed nothing: connections closed in two of three runs.

## What remains

- The core's probe can still time out in the 4 s before admission, as in half of those runs, so a CANCEL can still be lost. Reading the core
  first during a burst would reverse 0067, which needs a measurement at full size.
- With downlink alone, the goodput is what the cost of a refusal allows: 5,400 forwarded or 19,300 refused per second give 2,800 of 12,000.
- Admission starts after 4 s, so that a burst within P2's bound loses nothing. The queue of those 4 s must then be worked off, during
  which nearly every new request is refused: for 4 to 6 s at twice the capacity, and 10 s after a 10x surge.
- `gateway-surge.toml` and the small surge and outage scenarios fail. At 85% of the nominal capacity the worker is within noise of
  saturation, and once admission is on, its goodput is below that load. In the full runs, 2 to 5% of the messages from 15 s after the surge
  were refused; 701cdaf lost 50%.
- Calls that were admitted load the gateway seconds later, so admission of calls oscillates, with a period of about 20 s.
- The detector of late acknowledgements remains separate. It measures the path to the phones, not the worker.
