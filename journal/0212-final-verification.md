# What the checks found once the parts were combined

Each part had passed its own tests and 300 simulator seeds. These faults appeared only in larger runs, or in a review.

| Found by | Fault | Outcome |
|---|---|---|
| `calls/two-zones-dead` | Keepalive replies listed lost proxies (0171). | Fixed. |
| Seed 76228 | Proxies reported a total without draining ones. A new gateway whose first trunk was a draining proxy's believed it had all, and reported "no flow". | Fixed. |
| Seed 13090 | A trunk opened between a search and its last answer, so its proxy counted as asked. | Fixed. |
| Seeds 54724, 32753 | A phone took a frozen proxy's time from a renewal, or from two proxies that were 13 s and 3 s behind. | Fixed. |
| The audit (0220) | Kamailio took a peer node for a gateway at the same address; every carrier call crossed every node. | Fixed. A node that lacks a binding now relies on the carrier to return the call. |
| The audit's reading | A node confirmed a revocation that it had failed to save; a store could exhaust the map's version. | Fixed. A node that has no map yet still accepts any version. |
| Seed 16821 | Three of a phone's five routes had just been drained. Its retransmissions tried each for 1 s, and returned to a live one after 5 s. | **Open.** It is C3's kind. |
| Seeds 12235, 20969, 63964, 85884 | One downlink message waits for a timeout after a single fault. | **Open.** In the two traces that show it, the round trip is 700 ms, over the first timeout of 500 ms. That probably marks the healthy proxy unresponsive, so that neither copy goes there. |

300 seeds were far too few: each of these occurs about once in 10,000 to 100,000.

## The rolling upgrade

`scripts/test-upgrade`'s test sends 150 transactions/s, 63% of them through one Python client of 0.1.0 that shares the test's
interpreter. On two cores with a load average of 8 to 35, it failed four times in five. In the one failed run that we recorded in full, all
2,448 lost messages were that client's, from the moment when the second new gateway started and its downlink datagrams doubled. The
machine's socket overflow counter rose by 12,000 in another. So redundancy does lower the rate that a slow old client can take.

We left the test unchanged. On four cores of their own, both orders of roles passed: 18,056 and 17,914 messages, each delivered once,
within 173 ms, and no new handshake.

## Runs that were spoiled

The first repetitions of the call scenarios shared a machine with 16 other scenarios, at 30% steal time. `zone-kill` was invalid once,
and failed once with 5,472 failed calls on healthy nodes; its median delay was 229 ms before the fault. Without those scenarios it passed.
`access-outages` was invalid three times on that machine, always with other work on it: the generator lagged, once already before the fault.
Whether that is the machine or a regression is not established.

## Two dead zones at 2,000 calls/s: open

The delay rose from 8 ms to over 1 s when the first calls began to end, and 25,221 of 100,397 failed. The one remaining Kamailio node is
probably saturated, but its CPU time is not recorded. After the fix of the route lists, the only run was invalid. In it, all but 25 phones
repaired their routes in time. It also reported twice that **a phone received a malformed message or another call's**. The report does not
say which, and the cause is unknown.

## Results at 679e2a3, the last product commit

| Check | Result |
|---|---|
| `faults` and `membership`, with both keepalive settings | 66 of 66 pass, `short-nat-timeout` included |
| `overload` | 10 of 10 pass |
| ASan with UBSan; TSan | No report. Under TSan, one test raced with the log's writer, and now waits for it. |
| 18 fuzz targets, 5 minutes each | No finding |
| The audit's calls (0220) | One run beside `access-outages` was invalid. One on the idle machine passed, with 10,457 calls. |

**`takeover/kill.toml` failed, in a valid run.** 9,833 of 346,484 messages were lost, the takeover p99.9 was 815 ms uplink and 25 ms
downlink, and 633,214 phones missed the repair deadline. The proxies used 3.5 cores before the fault, against 2.1 in 0192's runs on another
machine. After it, both surviving workers stayed at 100% until the end, at about 65,000 datagrams/s each, and losses began after 7 s.
0192's runs ended 10 s after the fault, and predate the keepalive socket and the shedding of 0173, so a regression is not excluded. Shedding
did not protect messages. The next step is an alternating comparison of aa7a684, 4f77061 and this commit, with the drop counters sampled.

## Build time

A build from scratch had grown to 23 CPU-minutes. CI now uses a unity build. That first broke the client library, which replaces
single object files of the static libraries at link time, so those libraries keep one source per object.
