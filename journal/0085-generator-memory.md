# Allocators, huge pages and first accesses

All figures are from 32-core AMD EPYC virtual machines, whose transparent huge pages are in `madvise`
mode. The candidates were Debian 12's glibc 2.36, jemalloc 5.3 and mimalloc 2.0.9.

## `sigedge`: jemalloc

Three alternating runs of `93dfc39` with each allocator preloaded into the nodes only. On OpenSSL 3.5,
100,000 phones connect to 3 proxies with 3 handshake threads each, and then exchange 70,000 messages/s.

| | glibc | jemalloc | mimalloc |
|---|---|---|---|
| Time to connect, s | 8.5 to 9.2 | 7.5 to 7.7 | 7.5 to 8.1 |
| CPU of all nodes per new flow, us | 886 to 1,001 | 818 to 870 | 827 to 911 |
| Gateway, cores | 0.56 to 0.65 | 0.58 to 0.59 | 0.59 to 0.62 |
| Proxies, cores | 0.68 to 0.79 | 0.73 to 0.76 | 0.73 to 0.83 |
| Memory of 3 proxies, MB | 151 to 154 | 163 to 164 | 167 to 171 |
| Memory of 3 stores, MB | 148 to 149 | 189 to 192 | 175 to 179 |

jemalloc saves 10% of a handshake and nothing measurable on the data path. It costs 4 MB a proxy and
14 MB a store at this size.

**Wrong first conclusion: that no allocator helps.** Three pairs of runs with glibc and mimalloc
connected in 23.9 to 24.3 s and 23.6 to 24.3 s. They used OpenSSL 3.0 at both ends, where a flow cost
6 ms, so a gain of 0.1 ms was within the noise.

## `sigedge-load`: mimalloc

One run each of `3947c64` with 150,000 phones, and the allocator in every process.

| | glibc | jemalloc | mimalloc | jemalloc, huge pages | mimalloc, huge pages |
|---|---|---|---|---|---|
| Phone threads, us per keepalive | 10.5 | 10.0 | | | 9.2 |
| Phone threads at 24,000 messages/s, cores | 0.74 | 0.74 | 0.66 | 0.70 | 0.72 |
| Added delay p99 in that run, ms | 9.2 | 9.2 | 9.0 | 13.1 | 12.2 |
| Memory of 3 stores, MB | 187 | 231 | 213 | 710 | 239 |

The differences are small. mimalloc can turn huge pages on at run time, which the generator does only
with a batch interval: while the heap grows, each new huge page stalls its thread for up to 10 ms.
For the same reason `sigedge` does not ask its allocator for them.

## The first access to guest memory

A 10 ms fault for 2 MB is 5 s per GB, far more than clearing it takes. The likely cause is that the
hypervisor allocates memory on first access. In `burst-standby` the generator grew from 2.6 to 4.3 GB,
and the kernel's preparation of new pages was 31% of its phone threads' time, socket buffers included.

Reserving heap would help only the generator. `generator.prefault_mb` instead writes to free memory
before time 0 and returns it to the kernel, where every process and socket can reuse it.
With 6,000 MB, `init_pages_in_batches` fell from 17% of the phone threads' time to under 1%.

## Memory per phone

With 12 million phones, the whole generator had 18.3 GB at time 0, which is 1.52 kB a phone against a
goal of 1.5, and 19.2 GB after two faults. Of each phone, 112 bytes are rounding: its `Flow` of 272
bytes takes 320, and its three routes of 192 take 640. A `Flow` of 256 and a `Route` of 168 would save
192 bytes.
