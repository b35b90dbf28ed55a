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
