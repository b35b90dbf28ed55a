# Cheaper keepalives at the proxy

## Roofline

A production proxy receives about 34,000 keepalives and 2,100 messages a second. A receive and a reply cost 3.7 to 7.4 us in the kernel
when batched, and our own work about 1 us. The first release spent 12 us per datagram at that load (0018): with a batch interval of
400 us, a worker woke up to 2,500 times a second for a few datagrams each. A longer interval delayed messages too, so benchmarks overrode it.

## Changes

**Keepalives batch by themselves.** They have their own socket (0173), so they can wait without delaying a message. Above 250 a second, the
worker stops watching that socket, and reads it when it expects 48 to be waiting, after at most 8 ms. That is 125 wake-ups a second up to
6,000 keepalives/s, and one per 48 above. A fixed 8 ms would overflow an unprivileged socket buffer of about 500 datagrams at 64,000/s.
Phones see up to 8 ms more in their round-trip samples, and their first path validation can take that much longer.

**Traffic keys are cached again,** which reverses that part of 0016. 0018 measured their derivation at 0.57 us per keepalive. They take 60
bytes per resident flow.

## Measurement

On the 2-core machine, while it was compiling, 9,000 keepalives/s and 520 messages/s gave 10.4 to 15.4 us per datagram with both changes,
11.7 to 12.5 without batching, and 13.3 to 14.7 without the cache, in three alternating runs each. That shows nothing: a worker that waits
for a core batches anyway.

Neither gain has been measured on 32 cores. With both changes, nine proxies of 500,000 phones used 8.9 cores for 347,000 datagrams and
1,450 handshakes a second (0192), which is far from the roofline. That run was not profiled.
