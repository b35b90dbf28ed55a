# The generator's file descriptors, and one phone's history

## Descriptors

**Problem.** The worker scenarios with 10x messages were invalid, because phones' TCP attempts used up the generator's descriptors (0332). The
hard limit is 20,000. Each row adds to the one above, and is one run of `congestion/limited/worker-surge-10x-messages.toml` on six CPUs.

| Change | Result |
|---|---|
| Close an unused connection after 3 s, as a session does, instead of 100 to 130 s. Let streams and handshakes share one count, instead of a third and a half of the limit | The outage scenario became valid. The surge did not: 120,000 phones make 12,000 attempts a second, which need 36,000 descriptors |
| Once unanswered attempts hold two thirds of the limit, each new one closes the oldest | Enough descriptors, but a lag of 586 ms at p99: the attempts that had been skipped now took CPU time |
| Six phone threads instead of three | Valid. The largest lag in the surge was 84 ms, and the phones offered 250,000 datagrams/s at the peak instead of 178,000 |

- **Wrong guess:** that the long idle time was the whole cause.
- A proxy still gets every connection and its datagram. What it is spared is the end of the wait, after 0.7 s at the highest rate, so the
  time series counts those attempts. A connection that has received data is never closed early.
- Delaying an attempt until a descriptor is free would have capped the rate just when the cluster is slow.
- A saturated phone thread's profile is flat: 21% in `sendmmsg`, 22% in the system calls of TCP, and no function above 5%.
- A handshake flood may now use every free descriptor. `benchmarks/handshake-overload.toml` passes at 17,000 a second.

## Histories

**Problem.** A report named one late phone among 1.5 million, and nothing that had happened to it. Several causes stayed "probably".

| Option | Verdict |
|---|---|
| Trace a given phone in a second run | Runs are not deterministic, so another phone fails |
| A ring for each phone | A cache miss for each datagram, and a busy phone overwrites the cause |
| **One append-only log for each thread, searched once at the end** | Chosen. An entry has 48 bytes. Datagrams are decrypted with the route's key, which saves a derivation |

The first version cut a section at 400 entries, which for a busy phone were all fragments. Now only messages are cut.

The first history explained a late route at once: the phone had lost both keepalives of a round, 12 s after the overload. In that second a message had
waited 119 ms, and the proxies' keepalive buffers had dropped 1,952 datagrams.

## Speed: profiled, not improved

- **Connecting.** Six CPUs establish 2,200 flows a second. The proxies' handshake threads take 46% of the samples, and the generator's 20%, of which 12 points
  are in libcrypto. A generator that cost nothing would save a quarter of the time.
- **Lag.** One thread with 280,000 phones and histories saturates at 60,000 to 80,000 datagrams a second each way during a repair. No function has over 3.2%.
  Below that rate its largest lag in a second is 1 to 10 ms, with the nodes on the same six CPUs. Sixteen such threads and the nodes fill 32 cores, so a clean
  measurement of 4.5 million phones needs a second machine for the generator.
