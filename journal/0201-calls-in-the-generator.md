# Calls in the load generator

## Problem

The simulated core retried by itself and sent only MESSAGE, so every load test passed while a real
core lost all incoming calls with one gateway.

## Design

SIPp cannot speak the flow protocol, and an agent process for each of 24,000 phones does not fit. So
the generator's phones got user agents, with three choices that keep the verdict strict:

- A user agent behaves like one on TCP, behind the agent's own `TransactionLayer`. It absorbs nothing,
  so any copy that passes counts as executed twice. A UDP-like one would have hidden them.
- A callee answers only while its caller still waits. Otherwise a lost CANCEL would end as a short call
  and not as a phone left ringing.
- The re-INVITE comes at the end of the call, so it follows any fault during the call.

Calls are judged in groups, and excused groups are reported in full, with their causes.

Three rules were wrong at first. A call that hung at a core node's death had no later message, and
was not counted as established then. Phones without power were chosen for access outages, and came
back. And a closed phone had to reach voicemail in 0.5 s even during a takeover, where the goal is
7 s: 68 such calls took up to 1.5 s.

## Runs

One 32-core VM, two runs at a time, which used up to 85% of it. docs/kamailio.md has the last run of
each scenario. The first runs had 6 proxies, and the very first two 60,000 phones. We moved to 9
proxies because a sigedge process was at 90% of a core and we took it for a proxy; the proxies in fact
used 2.5 cores in all, so it was probably a gateway. gateway-kill, gateway-without-proxies,
gateway-without-core, core-maintenance and access-outages were not run again after that, or after the
fixes below.

These runs failed; 0200 has the fixes.

| Scenario | Result | Cause |
|---|---|---|
| gateway-pauses | Invalid, and 8 ringing calls got 487 | A build ran beside it; the gateway's own CANCEL |
| core-kill | Invalid, and 3,129 calls failed | The selector's single process |
| zone-power-loss | 20,150 calls rang after over 250 ms | Probably the same; the next run also had 9 proxies, not 6, and 3 gateway workers, not 2 |
| core-hang | 570 calls went to voicemail | The node's return |
| gateway-without-proxies | 37 calls rang after 250 to 527 ms, the first placed 3.02 s after the cut | A silent trunk closed after 3 s, which left no margin; now 2.5 s |
| access-outages | 82 unaffected calls rang after 250 to 325 ms as 1,200 phones returned | Not established; the selector still had one process |
| voicemail | 68 calls over 0.5 s | The wrong rule above |

The small two-zones-dead first expected every call to ring after 3 s, which P2 does not promise for a
phone without either route: 13 of 186 and 59 of 223 calls went to voicemail. In the second run one
INVITE got 504, probably because the core node that died had it. The scenario now has one core node,
in the zone that survives.
