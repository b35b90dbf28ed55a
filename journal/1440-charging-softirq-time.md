# 1440: Comparing the whole job

**Problem.** [0230](0230-phones-per-core.md) compared sigedge with Kamailio on the loopback interface, without handshakes, and with connections that were never idle. Each of those can decide a ratio near 1.

## What changed in `bench/peers/run`

| Before | Effect | Now |
|---|---|---|
| Loopback | A server paid for delivering its replies and waking the generator, and not for receiving. sigedge receives 2.3 packets for each that it sends | Each node has a namespace and a veth pair with a NAPI thread, whose time counts for that node. The bridge's ends poll every 100 µs on the generator's CPUs |
| Two proxies | Two routes | Three proxies with 500,000 phones each, three stores and a gateway. The sum is divided by three |
| One worker | Not the default | 8 workers a node, the default with 8 CPUs |
| Handshakes apart | | In the mix, with the end of as many connections |
| 8,000 connections carry 16,700 keepalives/s | Each had input every 0.5 s, so it stayed in Kamailio's reader. A real one is idle for 30 s, and every keepalive passes its descriptor from the main process to the reader and back | Both are measured |

## Idle connections with 20,000 descriptors

| Option | Verdict |
|---|---|
| A lower rate, multiplied | Fewer operations share a wake-up, which overstates Kamailio's cost |
| Six instances | The same |
| **The full rate until each connection has had one keepalive, then 7.5 s of silence** | Chosen. The silence contains the hand-backs, and counts, less an idle server's own time |

Idle connections cost Kamailio 0.3 to 0.8 cores more than busy ones. The method favours it in that its hand-backs come in bursts, and that 16,000 connections fit a cache better than 500,000. It is noisier than the busy figure, because a round has only a second of work.

## Wrong guesses

- **Two TLS workers for Kamailio,** because we expected the whole mix to need over a core. Kamailio 5.6.3 on OpenSSL 3.0 then failed in both runs while phones connected, once logging a double free in its shared memory. That probably explains 0230's reset too. One reader carries the mix, nearly saturated, which
  lets it batch, and gives it a p99 of 5 to 30 ms.
- **That interrupt moderation takes a third off Kamailio,** as it did for keepalives alone. With handshakes and idle connections it took 0 to 16%.
- **That small flow tables flatter sigedge.** `--short` has 60,000 phones with short intervals, and took 1.28 cores where 1.5 million took 1.25.

## What it still gets wrong

A NAPI thread's wake-up is a context switch, and dearer than an interrupt. Without moderation that is half of the softirq time, for both systems. veth needs TSO off, so large TCP writes are segmented in software. Timer softirqs on idle CPUs are not counted.

The UDP echo is gone: it answered every datagram, which sigedge no longer does. [1442](1442-kernel-bypass.md) has the floor of the kernel's path.
