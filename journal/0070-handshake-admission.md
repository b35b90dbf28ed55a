# Handshake admission

**Problem.** At 10 times its capacity, a proxy must give the excess a retry hint, keep 80% of its peak goodput, and keep
serving established flows (P6).

**Threads.** With an event loop per low-priority thread, a refusal would wait behind the public-key work that it is meant
to avoid. So one normal-priority loop owns the sockets and decides, and a pool at nice 10 runs only the two TLS steps. The
pool takes handshakes in progress first, then renewals, then new flows.

**The signal.** A fixed queue length means a different delay for each library and key type. The age of the oldest entry,
as in CoDel, reacts late: at 10 times the capacity, about 2 s of work has been admitted when the first entry is 200 ms
old. The pool therefore predicts the delay, as queued steps times their mean wall time, and uses the age only as a lower
bound. These two alternatives were rejected by this arithmetic, not measured.

**The hint** is 500 ms for each multiple of the capacity that is being refused, plus 500 ms, up to 30 s. Reserving a time
slot per refusal would spread retries best, but a flood that ignores hints would push every phone to the cap.

**Result,** with one handshake thread on a 32-core VM (one 5 s run per rate; entry 0071 has the command):

| OpenSSL | Offered/s | Flows/s | Best flows/s at a lower rate | Hints/s | Neither flow nor hint |
|---|---|---|---|---|---|
| 3.0 | 14,995 | 1,549 | 989 | 13,447 | 0 |
| 3.5 | 14,071 | 2,237 | 2,305 | 11,627 | 1.5% |

3.0 holds at 10 to 15 times its capacity; its TLS steps were faster in that run, for a reason that we did not find. 3.5
was offered only 6 times its capacity, and its failures are unexplained: both runs shared the ephemeral ports, but the one
socket thread was also saturated (2,237 x 464 us is a full core). That thread is the limit on refusals per proxy.

**What failed.**
- A refusal first used the same buffered stream and lingering close as a response. It is now `accept`, two `recv`, one
  `send` and `close`, after `TCP_DEFER_ACCEPT`. The machine was too busy to time this change by itself.
- Steps of evicted connections stayed queued until a thread reached them, and a full queue dropped an admitted phone with
  no hint. The stalled-client test found it. The queue now purges them, and the connection table is the only bound.
- Renewals first had the same 200 ms delay limit as new flows. With other processes saturating the CPU, 54 of 100 flows
  with a 20 s lifetime expired. The probable cause, not confirmed, was that starved threads refused the renewals too. A
  renewal may now wait 1 s.

**Stalled clients.** A limit on connections per source would have to be as large as a carrier NAT needs, and so would
protect nothing. A full table instead evicts the connection closest to its timeout. To evict a real phone, an attacker
must open 8,192 connections within that phone's round trip.

## A machine that is short of cores

In the deployment's 10x burst, messages waited for seconds while handshakes kept 7.4 of the 32 cores, generator and stores included
(0019). That breaks P6. The data-path load was a worker's CPU time, which falls when the worker has to wait for a core.

| Option | Verdict |
|---|---|
| `SCHED_IDLE` for the TLS threads | They would get only idle time, but so would renewals, which have starved even at nice 10. They also share locks with the workers. Not tried |
| Refuse when a worker's waiting time alone passes about 10% | An almost idle worker on a busy host passes that, and would refuse everything. Not tried |
| **Count a worker's time in the run queue as load** | Chosen. The default of 0.85 means the same as before on a machine with enough cores |

With that, handshakes stopped within two seconds, but the refusals then took 1.9 cores at both ends. The hint was 500 ms for each
multiple of the TLS threads' capacity, although none of that capacity was available, so each waiting phone retried about twice a second.
While the data path is the reason, the hint now assumes a capacity of 25 a second. One refused phone still gets 500 ms, and 250 refusals
a second give 5.5 s. The refusals of one test run fell from 193,098 to 38,343; the later run also had a shorter overload.
