# 500,000 messages at the instant of a crash

## Roofline

`burst-standby.toml` gives the two surviving proxies 8 workers. A message is 1.2 datagrams in and one out, about 12 us, so they need
0.75 s after the 0.155 s timeout. A cold flow adds a store read and a path validation, or about 2.5 s in all. Both exceed a
retransmission timeout, so the question is how much work the waiting phones add.

## With a standby

One run each on 32 cores, all valid, with every message delivered.

| Second timeout | Takeover p50 / p99.9 / max | Datagrams at the proxies in the first 2 s |
|---|---|---|
| Twice the first, 310 ms | 815 / 2,392 / 4,705 ms | 1.18 million |
| At least 700 ms | 762 / 1,491 / 1,522 ms | 0.82 million |

Most messages waited in the standby's queue for longer than 310 ms. Each then cost a keepalive, and a copy to the third route, which
had to load the flow and validate its path. The workers stayed saturated for 6 s.

A first timeout suggests a failed proxy. A second one, through a proxy in another zone, is far more likely a queue or the phone's own
link. **The cost:** a message whose first two transmissions are lost takes 855 ms instead of 465.

A second wave remains. All 500,000 phones declare the dead route silent 2.25 s after their timeout, and open a new standby together.
That delays other messages by up to 1 s for 3 s. Spreading it would leave phones without a standby for longer, so it stays.

## Cold

The burst itself was delivered within 2.74 s, but the run **failed P2**: the workers stayed saturated for 8 s, and 1,650 later messages
took up to 6.9 s. They received 4.5 million datagrams where 1.1 million would do. While a record was being read, its phone sent up to
three keepalives. Each held datagram then got its own challenge, each challenge a response, and each response a reply.

| Change, cumulative | Burst, max | Any message, max | Checker |
|---|---|---|---|
| None | 2.74 s | 6.92 s | Failed |
| Hold no keepalive behind another datagram from its address, since one challenge answers both | 2.48 s | 6.01 s | Failed |
| **While the socket has a backlog, read 128 records at a time instead of 4,096** | 4.64, 4.14, 4.33 s | The same | Passed 3 of 3 |
| 320 instead of 128 | 3.53, 4.40 s | 4.87, 6.26 s | Failed 1 of 2; reverted |

An iteration handled up to 4,096 records but only 768 datagrams, so the socket's queue grew to 3 s, and resident flows waited in it.
The limit moves delay from them to the burst. Little margin is left. Half of the million loads are wasted, on the third
route of a phone whose second was only slow; avoiding them needs a reply that a proxy cannot authenticate before it has the record.
