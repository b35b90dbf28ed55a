# Leaving a slow gateway without duplicates

**Problem.** A missing gateway delivers nothing more. A slow one delivers its backlog later, and only it can suppress a retransmission of
those messages. In 0.4.0, a pause of under 2 s duplicated nothing, because nothing left the gateway.

A first transmission is easy: both proxies divert it, and the quorum of I13 applies unchanged. The question is the messages of the 150 to 250 ms
before the gateway is avoided. Uplink only, 5,000 messages/s, one run each:

| Design | Duplicates: lossy; flapping; crashed and silent | Longest delay in the same order |
|---|---|---|
| Divert every retransmission; the gateway returns what was 100 ms late (98172c8) | 104; 3; 5 | 231; 316; 872 ms |
| **Hold a retransmission until the gateway answers, or has been silent for 750 ms** | 0; 0; 2 | 224; 322; 904 ms |

The first design fences the gateway's input, and we expected that to suffice. But on a lossy link the gateway had read those messages in time, and returned none. What stalled was its
output. No fence covers that, so the retransmission has to wait. 750 ms covers two successive TCP timeouts, and leaves room for the goal of 1 s. It raised
the p99.9 of the silent case from 320 to 754 ms, which we prefer to duplicates after every short stall.

The proxy holds the retransmission because the phone's next one comes 700 ms or more later, which is beyond 1 s at a round trip of 300 ms.

## Returned fragments

When a gateway resumes after those 750 ms, its trunks still have the originals. Each fragment carries the proxy's clock, and the gateway compares its transit time with the fastest ping's.

| Option | Verdict |
|---|---|
| Discard a late fragment | Every stall would cost a phone's timeout, also when all gateways stall. Not built |
| The proxy keeps a copy until the gateway has read it | A copy of each fragment, for a rare case. Not built |
| Return it after 100 ms | A proxy with a lossy link would carry each late fragment three times |
| **Return it after 450 ms, or after 100 ms while avoided, and only if the message is incomplete** | Chosen |

The gateway keeps nothing of it, so for the model it is a datagram that is still in flight. The same holds for a first transmission that a gateway's admission level refuses, which
goes to a gateway without a backlog. That has a unit test, and no measurement.

## What the unit test found

`slow_gateway_test.cc` pauses a gateway for 80 ms to 2.4 s at ten phases, and loses every acknowledgement. The first holding design duplicated up to 25 of 300 messages there:

- A proxy judged "submitted after the avoidance" by a cluster time that was up to one tick old. It now allows 300 ms.
- It remembered a diversion for 1 s, so a second retransmission went back to the named gateway. It now remembers for 5 s.
- A remembered diversion keeps its quorum once, because the named gateway may have the other copy. Keeping it for ever would strand a phone whose other proxy is dead.

**What remains.** A message that a gateway has forwarded, and not acknowledged before a silence of 750 ms, reaches the core twice, as after a crash. So can one whose
retransmission takes a proxy that saw no earlier copy, in the first 300 ms of an avoidance.
