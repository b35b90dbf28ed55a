# 12 million flows on one machine

**Question.** Does the user's deployment keep its promises through a proxy's crash, a pause, and a zone's loss in a 10x SIP burst?
Entry 0014 could not even connect it. Cheaper handshakes (0073) and a cheaper generator (0084) now connect all phones in 698 to 822 s,
on one 32-core VM with OpenSSL 3.5.

Steady state takes 25 of the 32 cores: 14 in proxies, of which 4 are handshakes, 2 in gateways, 1.4 in stores and 7.5 in the generator.

| Run | Kill, p99.9 up / down | Pause | Zone | End |
|---|---|---|---|---|
| `deployment` | 232 / 268 ms | 243 / 274 ms | 1,647 / 3,015 ms, and 202,194 samples still in flight | Invalid: the generator was 2 s behind 4 s into the burst |
| `deployment-without-surge`, 2 workers a proxy, another VM | 1,036 / 868 ms | 1,466 / 1,270 ms | 1,212 / 729 ms | Invalid: the generator lagged up to 1.2 s at the first faults, and 2 s from 8 s after the zone's loss |
| The same, with the generator's phone and core threads at nice -10 | 1,045 / 274 ms | 684 / 326 ms | 1,106 / 395 ms | Invalid 19 s after the zone's loss. 43 messages had taken over 5 s |
| `zone-in-surge`: 9 proxies and 4.5 million flows, so the same load on each | | | 228 / 270 ms | Passed, with 23 cores busy at the peak |

No run had a duplicate, a repeated handshake or more than one write per flow.

**The zone's loss does not fit.** Scaled from the last row, it needs about 60 cores in the burst and 40 without. A second machine for the
generator does not help here: machines of a cluster have at most 8 cores, and their tunnels lose packets from 50,000 a second (0101).

**Wrong guesses.**

- That admission control would free the handshakes' 7 cores for the takeover. It refuses by each proxy's own worker load and queue
  delay. A worker that waits for a core looks lightly loaded, so 2,000 to 3,700 handshakes/s continued on a saturated machine.
- That a second worker would help. It does on a machine of the proxy's own. The runs with it used up to 2 more cores in steady state,
  which left too few even for one proxy's failure; the VM differed too, so we cannot say how much is due to the worker.
- That the generator only lacked priority. With it, the proxies waited for cores instead.

After the paused proxy resumed in the first run, some messages took up to 1.1 s for 25 s. The probable cause is its one worker,
which had every returning phone's resync on top of its load.

## Making it fit

The estimate of 60 cores was wrong in two ways: it took the loopback path's cost as fixed, and it blamed saturation for delays that
a defect caused. Short runs found both. They have all 24 proxies and the full rates, but 1.2 to 2.4 million phones with a keepalive
interval shortened in proportion, so they connect in 2 minutes. Each row adds to the one before it, and is one run. All but the first
allow 10 times the generator's lag, so that they are not abandoned.

| Change | Added delay p99 | Undelivered | Generator lag, maximum |
|---|---|---|---|
| Segmentation offload (0020) | abandoned | | 2.2 s |
| The same, not abandoned | 8.2 s | 330 | 6.1 s |
| 16 phone threads, and 10 ms batches | 13.3 s | 555,181 | 4.7 s |
| Admission counts waiting for a core (0070), with a limit of 0.45; core requests sorted by size; 14 threads | 12.6 s | 586,753 | 3.8 s |
| Transparent huge pages set to `always` | 12.6 s | 561,143 | 2.8 s |
| No sleep while input remains; longer hints; a limit of 0.35; 12 threads | 255 ms | 0 | 361 ms |

**Longer batches made it worse, which was the clue.** A third of the uplink was stuck for 13 s while the simulated core's threads used
0.2 cores. A batching event loop read one buffer from each connection and then slept, so the interval capped each connection's
throughput. Gateways queued the rest, phones retransmitted, and the retransmissions and the queues' page faults then did saturate the
machine. The same cap applied to trunks and to a proxy's socket, at 768 datagrams an interval; with the default intervals it is far above
what a worker can handle. A callback that stops at its limit now tells the loop, which starts the next batch at once.

**Smaller steps.** Huge pages saved 7% of the proxies' CPU time in steady state. Decoding a header straight into its result, instead of
copying an unaligned temporary, took that function from 0.57 to 0.14 cores. AES-GCM with AVX2 instead of AVX-512 precomputes fewer hash
keys, but saves only 33 ns of 192 for a keepalive and is slower from 256 bytes, so we left it.

## The full runs

These are all six, in order. Load, faults, timing and limits were the same as in the first table; only the settings of nodes and generator
changed. Every run delivered its 11 million messages once, with no repeated handshake, no second write and no drop at the generator's
sockets. "Cores" is the whole steady state, and so shows the VM's speed. Delays are p99.9, uplink / downlink.

| Run | Commit | Load limit, store readers | Cores | Connect | Kill | Pause | Zone | New flows/s from the burst on | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `e6f46df` | 0.35, 32 | 9.0 | 656 s | 253 / 270 | 261 / 287 | 258 / 279 | 3,999 | Passed |
| 2 | `e6f46df` | 0.35, 32 | 15.0 | 649 s | 264 / 218 | 266 / 293 | 627 / 356 | 48 | Passed, with a lag p99 of 79 ms |
| 3 | `d53b48b` | 0.5, 32 | 13.2 | 625 s | 255 / 277 | 261 / 284 | **1,188** / 762 | 3,799 | **Failed** the zone's goal |
| 4 | `4aa33ac` | 0.35, 32 | 15.6 | 677 s | 254 / 279 | 270 / 287 | **1,491 / 1,253** | 244 | **Invalid:** lag p99 182 ms |
| 5 | `4aa33ac`, run 4's VM | 0.35, 2 | 15.6 | 676 s | 262 / 281 | 268 / 291 | 301 / 291 | 293 | Passed, with a lag p99 of 10 ms |
| 6 | `0dd98eb` | 0.35, 2 | 19.9 | 700 s | 259 / 281 | 266 / 283 | 709 / 504 | 47 | **Invalid:** lag p99 108 ms, against 100 |

**Run 1 misled us.** It peaked at 19 cores, because its VM was 1.5 to 2.2 times as fast as the others. Those are at or near saturation
for the 5 s in which the burst overlaps the loading of new standby routes.

**A higher load limit** was meant to stop the refusals after the burst, when 10 cores are idle. It did, but handshakes then continued into
the burst and the zone's loss. One number cannot tell a worker that has taken over half as much again from one that waits for a core.

**Trimming was not enough.** Before run 4, the generator stopped decrypting messages a second time during faults, and stopped computing key
shares for handshakes that would probably be refused. It took about a core less, and the stores' 64 reader threads took that core.

**Limiting the readers** defers the one kind of work that no message waits for. It has a price, which run 6 shows. There the stores served
fewer reads than the phones asked for, the phones kept probing their new standby, and the proxies' datagram rate climbed to 3.2 million a
second instead of 1.25. From a second after the burst, every message took under 0.5 s, but 2.3 million routes
were still missing at the end. A proxy could tell a phone that its load is queued, so that it stops probing; we have not built that.

**What these runs understate.** Offload makes datagrams cheaper than real phones' (0020), and lets a socket buffer hold about 8 times as
many. From run 4 on, most refused handshakes send no ClientHello. No limit of the scenario requires a new flow to be admitted.

On the slower VMs, some messages still took 1.1 s after the paused proxy had resumed.
