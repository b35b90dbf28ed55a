# The load generator's CPU and memory

## Problem

12 million phones send 900,000 keepalives/s, and the generator shares 32 cores with the cluster. The
first 32-core run (1.5 million phones) cost 16 us per keepalive in the phone threads, twice the
proxy's 8 us, and 1.62 kB per phone against a goal of 1.5.

The design had assumed that the kernel's UDP path would dominate, and that a binary heap of a few
thousand delayed datagrams was free. The profile, in cores out of 6.5: wakeups 0.42, the heap 0.35,
and about 1.4 in functions that first touch a phone, its flow, its routes or a large table. On that
machine a cache and TLB miss costs 300 to 600 ns.

## Changes

These were made together, so there is no figure for each by itself.

- Buckets of 125 us replace the heap.
- Phones are one array. Eight at a time are prefetched in three passes: phone, flow, routes.
- A received keepalive reply no longer touches the flow's secret.
- The handshake and core loops can batch like the phone loops.
- `M_TOP_PAD` stops glibc from growing each thread's heap in small `mprotect` steps.
- Phones send the ClientHello with the preamble, as the library does. Waiting for the verdict made
  refusals cheap, but cost every admitted handshake a round trip.

By `sizeof`, a phone now takes about 1.55 kB, of which the client, its flow and routes are 1.22.

## Not built

`UDP_SEGMENT`. With 24 proxies and 192 sockets, 3 ms holds under one datagram per pair.
