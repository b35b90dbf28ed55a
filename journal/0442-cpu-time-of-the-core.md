# Kamailio's CPU time per call

## Problem

The checks of 0340 made a call a fifth more expensive than in 0.2.0, and one node cannot carry `two-zones-dead` at 2,000 calls/s.

## Method

`sigedge-load` with one node of four processes per socket, and calls with one re-INVITE. The figure is Kamailio's user and system time over 14 s.
Other work shared the machine's physical cores, and runs of one build in turn differed by up to 12%. Running both builds at the same time on the same six CPUs
brought that to about 2%, so the later steps were measured that way. Release 0.2.0 ran with its own gateways.

`perf` showed two costs beside the interpreter. A call passed the script 21 times, half of them in the selector. And 15% went to fetching descriptors: a
process caches eight, by connection ID modulo 8, and waits for the TCP main process after a miss. For the script's own lines, we built a 5.6.3 that counts
cycles in `run_actions`. They were flat: no check took over 8%.

## Steps

| Change, cumulative | Against 0.2.0 | Runs |
|---|---|---|
| None | +21%, +10% | In turn; three gateways of four workers, 250 calls/s |
| 100 Trying skips the selector | +9%, +11% | |
| So does a phone's ACK | +7%, +8% | |
| Cheap conditions first; the first branch is charged with its request; the selector does not check a Content-Length that it replaces | -1%, -3% | |
| Responses use one connection per worker | +3%, +6%, +4% | |
| None | **+24%** | Together; one gateway of four workers, 500 calls/s |
| All of the above but the ACK; the chosen worker is cached for each of 256 hashes; no estimate for a small response below 300 | +4%, +8% | |
| With the ACK | 0% | |
| Ports instead of socket names; a From equal to the identity needs no regular expression | -4%, +9% | |
| Each worker's connection gets a cache slot of its own | **-4%, -2%, -5%** | 1.9 ms per call |
| The same | **-5%, -7%** | Together; three gateways of four workers |

Fewer connections alone gained nothing that we could measure, and we first blamed noise for the +9%. Only system time varied, which fits four random
connections colliding in eight slots. It stopped varying once the slots were chosen.

The gain is all system time: user time is still 3 to 12% above 0.2.0's. The ACK also moves work from the selector to the processes that read TCP.

Entry 0344 found `s.corehash` uneven over the workers. That was its correlation with the dispatcher's hash, which no longer selects the gateway. Computed
for three styles of Call-ID, the busiest of 12 workers gets at most 5% over the mean.

## Not done

| Option | Why not |
|---|---|
| Trust a gateway's framing, or drop the selector's second check for an empty line | Together about 15% of the script's time, but they keep one parser's mistake from becoming a forged message. |
| Final responses skip the selector | tm cannot change their destination, so they would be lost with their gateway. |
| `onsend_route` instead of the selector | From the source: dropping a response there logs an error and disables the transaction's later ones. |
