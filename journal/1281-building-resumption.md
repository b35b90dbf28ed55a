# Building and measuring resumption

[1280](1280-client-epochs.md) has the design. The figures are from a 32-core AMD EPYC virtual machine that was running other work, at load averages of 50 to 140.

## From the start until it rings

`bench/wake_latency.py`, at 100 ms RTT, through the shipped core, with the C library. Each row has five calls. The limit is two round trips, because an INVITE may go only to an address that has answered a challenge.

| From `sigedge_open` until | Minimum | Median | Maximum | Limit |
|---|---|---|---|---|
| The INVITE, without saved state | 519 ms | 528 ms | 543 ms | |
| The INVITE, after the previous process closed its flow | 207 | 208 | 214 | 200 |
| The INVITE, after it was killed | 207 | 209 | 210 | 200 |
| The INVITE, after it announced its sleep and was killed | 207 | 210 | 215 | 200 |
| Its own INVITE has passed the core | 56 | 59 | 62 | 50 |

## A storm

`scenarios/resumption/restart-storm.toml`: of 160,000 phones on three proxies, 120,000 restart within 10 s, twice, and each sends a message at once. Every proxy thus serves 12,000 resumptions a second, beside the messages of 500,000 phones.
The first time, the proxies have the flows. The second time, the phones have closed them, and each proxy reads every record.

| Run | Resumed | Handshakes and writes | First route, beyond two round trips: p50, p99, maximum | Added delay of messages: p50, p99 | Undelivered |
|---|---|---|---|---|---|
| On 8 CPUs | 240,000 | 0 | 3.5, 389, 675 ms | 1.7, 38 ms | 312 of 649,934, by the generator's fault below |
| After that fix, on 18 CPUs at a load average of 13 (slowest message 1.4 s late, not traced) | 240,000 | 0 | 1.8, 5.2, 17.7 ms | 1.4, 5.3 ms | 0 of 649,869 |

In the first run, the generator stalled once for 307 ms, which is the tail. In the other seconds that were looked at, the p99 of the added delay was 5 to 11 ms. The three proxies together went from 0.9 to 2.05 cores, the gateways from 0.9 to 1.2, and
the stores from 0.05 to 0.43 in the second storm. So the servers mostly waited, and the time is the network's two round trips.

## CPU time

`scenarios/benchmarks/resumption-cost.toml`: 30,000 phones on three proxies, without messages. Each figure is the servers' CPU time above their idle rate, kernel included.

| µs, in two runs | Proxies | Stores | Per core-second | Times 0.4.0's handshakes |
|---|---|---|---|---|
| A handshake of 0.4.0, with its two routes | 1,097 and 1,210 | 314 and 459 | 709 and 599 | |
| A resumption, if the proxies have the flow | 53 and 50 | 0 | 18,900 and 20,000 | 27 and 33 |
| A resumption with three reads | 77 and 63 | 25 and 21 | 9,800 and 11,900 | 14 and 20 |
| The CLOSE at three routes before that | 25 and 25 | 0 | | |

**With reads, it does not reliably reach the goal of 20 times.** Each of three routes reads the record, which adds 34 to 49 µs; the goal leaves 71 to 83 for everything. The handshakes' figures include 2.4 and 3.8 refusals each. The generator
lagged by up to 0.8 s in both runs of the resumptions, so `sigedge-load` calls them invalid; larger batches may have flattered them.

A resumption is seven exchanges: two at each of three routes, and the MTU probe. In `data_path_benchmark`, one route's two cost the worker 5.7 to 5.9 µs, so the kernel has most of the rest.

## What other phones pay

`Flow` still has 208 bytes; the new bit came out of `epoch_number`. A flow that was never resumed adds a test of the first byte and of that bit to each datagram. That was not measured apart from other changes.
A resumed flow has a slot of 41 bytes in `ClientEpochTable`.

| A keepalive among a million flows, in three alternating runs | Not resumed | Resumed |
|---|---|---|
| Look up the client epoch, and then select the key | 669 to 705 ns | 1,131 to 1,392 ns |
| Try the cached key first, which proves the client epoch | 688 to 760 ns | 691 to 883 ns |

The second costs a resumption 0.5 µs more, for a failed decryption of each of its two datagrams.

## Wrong guesses

- **The plan's flag `classes` seemed to say whether every proxy knows client epochs.** Its absence only means "unknown": a proxy withholds it until it has heard every other's capacity. Agents of a new cluster saved nothing, and
  one restarted proxy would have made every resumed flow that asked it renew. A client now saves once any route's proxy has sent a plan, and renews only if the flag is absent *and* a route has never replied.
- **A client that is opened and then forked** was safe, because it had no flow before it first ran. Resuming draws the client epoch earlier, so it now claims the process too.
- **Call-IDs of the library's own REGISTERs** were made of the flow ID and a counter, and would have repeated in the next process. They now include the client epoch.
- **Nearly half of the first messages were sent twice** (1,862 retransmissions in 4,000 resumptions at 20 to 300 ms RTT): the proxy holds the ACK until the challenge is answered, which is two round trips, and the first timeout is 250 ms. A client that
  has answered a challenge now waits. That leaves the phones whose round trip alone exceeds 250 ms, a fifth in the storm.
- **Two silent flows shared one budget.** With a renewal granted while UDP became blocked, neither search reached TCP. Clones made that common enough for the simulator to find it. The newer flow now replaces the older if both are silent.
- **The load generator called phones that had closed their flow and were still half a round trip from resuming it.** Gateways rightly answered "unreachable" 312 times. Such a phone now gets traffic once it has a route.

[A test by a model that had not written it](1342-tests-of-resumption-and-tokens.md) found four more. The agent refuses one of its own files as `--state-file`, and renames any other that is no saved flow; refusing those too would have
made damaged state an outage. The owner of saved state is that of the token and the authorities at the grant. The third route is tried at the first timeout.

## Whether the checks can fail

With an empty window for an unknown client epoch (`tests/mutations/no-client-epoch-floor.patch`), `sigedge-load` reports 720 replays accepted, and 14 of 20 seeds of the simulator's `access` profile violate P4.

The simulator's budget checker needed three changes for restarts. Its count starts again with each process, as `sigedge-load`'s does. A clone's packets and another process's floor add their allowance. And a flow's validation allows the proxy's
three repeated challenges of the endpoint's newer flow, which only a restored backup had made reachable without a fault of the proxy.
