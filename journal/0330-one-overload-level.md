# One overload level per worker

## Problem

A proxy judged overload in four ways: the share of time in which a worker ran or waited for a core (handshakes), the number of ticks
without an empty socket (0173), a backlog at this instant, and the number of waiting store reads (alerts). They disagreed. A worker that
caught up once per tick shed nothing, and too many keepalives turned second copies off, which made the next takeover cost 524 ms.

## The signal

| Option | Verdict |
|---|---|
| CPU time | With batching it says little: a worker uses about 0.45 cores at 39,000 datagrams a second, and one core at 170,000 |
| The kernel's receive timestamps | They are wall-clock times, on which nothing else depends. Not built |
| Failed sends | Linux reports no drop in a queueing discipline without `IP_RECVERR`, and a forged source address causes the other errors. Not built |
| Phones' reports of loss | They gained nothing beside the phone's budget in an earlier experiment. Not built |
| **The time since each socket was last empty, and its drops** | Chosen. A drop counts only beside a backlog, because the kernel also counts wrong checksums |

The level is the highest that any socket calls for, and only the message socket can turn second copies off.

## Four sockets

The steering program selects a socket by the datagram's size. These are single runs of `takeover/overloaded-takeover.toml` on a 32-vCPU
AMD EPYC VM, with 1.2 million messages each.

| Sockets | Lost | Slowest | Takeover p99.9 | Periodic keepalives dropped |
|---|---|---|---|---|
| Messages; path checks and first contacts; keepalives | 754 | 9.4 s | 610 ms | 150,000/s |
| First contacts apart, read once per 16 batches of keepalives; no new TCP streams | 0 | 535 ms | 12.5 ms | at most 2,100/s |

The second run also had a newer client, which retries less.

**Wrong guess.** We took the path responses in the message socket for the fault. But a new route costs as much as four keepalives, so with
equal shares it starved the keepalives of working routes, and phones gave those up too. A first contact had the size of a fragment with one
byte, so PHONE_STATUS now carries only half of a proxy ID.

`UDP_GRO` makes the program see the total size of merged datagrams, so `worker.segmentation_offload` now affects only sending, where its
measured gain was (0020).

## BUSY

| Use | Result |
|---|---|
| In keepalive replies to phones of 0.2.0, for 30 s instead of 100 | They prefer a dead route to a busy one. Uplink takeover p99.9 was 274 ms in `takeover/kill.toml`. Removed |
| None for newer phones | At three times a worker's keepalives, one phone in five lost four in succession and tried TCP. Refusing 4,000 connections a second left CPU time for 8% of the keepalives, and 41 of 6,252 messages were lost |
| For newer phones only, meaning "open no connection because of silence" | No message lost. The same change stopped a discovery from reopening an unchanged epoch, after which a phone rejected messages until a keepalive got through; we did not run the two apart |

## Standing queues

A slow worker's message socket held over 10 s of datagrams, so it relayed only expired fragments, whose retransmissions kept the socket full.
A socket is now emptied unread after 400 ms of backlog. That for messages allows a burst 1.5 s, and then 100 ms: in the simulator, standing
delays of 1.5, 0.5 and 0.1 s failed 13, 3 and 0 of 18 seeds. The first version stopped discarding after 100 ms, which never emptied the socket.

**Second wrong guess.** We first emptied the keepalive socket after any 250 ms of backlog. But a saturated worker reads a full socket in 100 ms, so
those keepalives were not late, and their loss made phones doubt working routes. The limit now restarts once a socket's capacity has been read. In
`overloaded-takeover.toml`, uplink takeover p99.9 went from 285 to 9.0 ms and the slowest message from 539 to 15 ms, together with the restored read
limit of 0332, and on another VM.

**Not kept:** the same rule for frames that wait in a trunk (`alternatives/0330-discard-trunk-queue.patch`). We built it because
`congestion/small/worker-surge-10x-messages.toml` never recovered, with acknowledgements apparently waiting there. It still did not
recover: on that VM, the scenario's CPU limit was below its normal load. With a calibrated limit both builds recovered in the same 10 s, and the
surge itself cost 157,000 messages without the rule and 165,000 with it.
