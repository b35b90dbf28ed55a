# A cheaper data path for simulated phones

## Problem

Most full-size runs on one machine were invalid because the generator lagged (0014). A keepalive
round trip cost the phone threads 10.5 to 16 us, so the deployment's 890,000/s needed 9 to 14 of the
32 cores. `sendmmsg` was 53% of the profile: on loopback the sender also runs the receiver's IP layer.

## Changes

Figures are from 32-core AMD EPYC virtual machines, with 150,000 phones, 24 proxies and a 3 s
keepalive interval (111,000 keepalives/s). Each is one run, and all four are from one machine.

| Step | Phone threads, us per keepalive | Proxy workers, cores |
|---|---|---|
| `3947c64`: 2 threads, 16 sockets each, 2 ms batches | 11.6 | 1.42 |
| `9aee6a4`: polling, contiguous delay buckets, mimalloc with huge pages | 9.6 | 1.54 |
| One socket a thread, so that `UDP_SEGMENT` gets groups of about 5 | 6.5 | 1.31 |
| One thread and 4 ms batches: groups of about 18 | 5.5 | 1.37 |

The allocator alone gains 1.3 us (0085). Of the last row, 1.0 us is the wake-up of proxies that slept
between one thread's batches, 1.5 us the rest of sending, 0.75 us receiving, and 2.1 us user space.

- **`UDP_SEGMENT`.** 0082 rejected it because a batch held under one datagram for each socket and
  proxy. The number of sockets was the thing to change. Phones need 16 only to rebind, so
  `generator.phone_sockets` limits those on which they start. The default stays 16.
- **Groups are per worker.** On loopback and veth, the kernel selects the `SO_REUSEPORT` socket once,
  by the first datagram, and splits the group afterwards. The generator therefore must know the
  worker count, and a scenario may no longer override it.
- **Groups keep a flow's order.** Sorting by size could put a short last fragment first, which makes
  the receiver ask for the others again. A datagram does not join a group that precedes another with
  its flow; a 256-bit filter per group decides that.
- **Polling.** A batching thread sleeps for its interval, and its sockets are in no epoll set.

## A late generator caused its own overload

`burst-standby` at `9aee6a4` was still invalid: 682 ms of lag, with 12 saturated threads for 4 s.
Page faults were 31% (0085). The other cause was in the design. Replies and timers were handled in
time order, which was thought to make lag harmless. But uplink datagrams waited in the same queue,
so from 105 ms of lag no reply could arrive within the 155 ms timeout, and every message was
retransmitted. Uplink datagrams now have their own delay line, which every step empties first.

## Wrong guesses

- **That network namespaces make packets much costlier.** They add 19% in the generator (12.5
  against 10.5 us) and 14% in the proxies, mostly for route lookups, which a group now shares.
  Filtering on loopback was not built, because the objections in 0081 stand.
- **That the flow table was prefetched.** The disassembly had no such instruction: GCC deletes a call
  of Abseil's `prefetch()` that it does not inline. `gnu::flatten` restores it.
- **That an invalid run reported its earlier faults.** An interrupted run wrote no report. An
  abandoned one lacked its last 12 s of messages, showed zero memory, and had one lag figure for the
  whole run. `test_run_that_ends_early_reports_earlier_fault` covers both now.

## All changes together

Three alternating runs of each generator against the nodes of `5857eae`: 50,000 phones, 24 proxies,
5 phone threads, 4 ms batches, and `phone_sockets = 1` in the new one. The figures are the phone
threads' CPU microseconds. Those for messages include the faster HMAC and message formatting.

| | `3947c64` | `5857eae` |
|---|---|---|
| Per keepalive, at 370,000/s | 10.5 (invalid by lag), 9.8, 7.6 | 4.3, 4.3, 3.9 |
| Per message, at 100,000/s | 29.5, 27.2, 24.8 | 14.2, 16.4, 15.6 |

The same proxies used 2.6 to 2.9 cores for the keepalives instead of 2.8 to 3.9, so two builds of the
proxy must be compared with one generator.

## At full size

These runs include the congestion, gateway and handshake changes of the same period, so the separate
uplink line has no figure of its own.

| Scenario | Generator lag, p99 / max | Valid |
|---|---|---|
| `takeover-pause` | 1.1 / 12 ms | yes |
| `takeover-isolate` | 1.0 / 13 ms | yes |
| `burst-standby`, two runs | 75 / 194 and 45 / 188 ms | yes |
| `burst-cold` | 50 / 181 ms | yes |
| `deployment`, the 5 s after the kill and after the pause | 8 / 23 and 9 / 31 ms | |
| `deployment`, abandoned 4 s into its surge | 1,499 / 2,069 ms | **no** |

Before the surge, the deployment's generator used 7.4 to 8.8 cores, and a profile gave its phone
threads 5.4. At 955,000 uplink datagrams/s that is about 5.7 us each, with messages and churn
included, against a goal of 4 us per keepalive; 57% of it is in the kernel. The machine had 7 idle
cores. A message costs at least 11 us in the generator, 10 in the proxies and 8 in the gateways
(the 70,000/s runs of 0085), so the surge needs about 13 more. The processes reached 30 cores in its
first second. By this estimate, the nodes' share alone exceeds the idle cores.
