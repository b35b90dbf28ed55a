# A failed client leaked its pending messages

**Found by** reading entry 0160, which had accepted the leak and the assertions below.

**How it showed.** A client that ran out of memory kept its unacknowledged and half-received messages after `sigedge_close`: up to 16 MiB each, when memory was scarcest.

**Cause.** An Abseil table whose growth has failed cannot be destroyed, so the whole client was leaked.

**First fix.** The contents are in standard maps, which are reachable without a damaged table, so they were freed. The index tables and the client object still leaked.

**Second fix.** `src/messaging` and `FairPool` use standard containers, so a failed client is simply destroyed, and `test_client_that_ran_out_of_memory_frees_every_block` passes at every point of failure.
We first rejected this, because gateways use the same tables for every message: in a microbenchmark on a busy machine, an insertion and a lookup took 325 to 347 ns instead of 176 to 257 ns, and a standard table cannot be prefetched.

**Cost.** `benchmarks/gateway-rate` at 50,000 messages/s for 20 s, four alternating runs on 32 idle cores: the gateway used 19.34 to 19.57 µs of CPU time per message, instead of 19.16 to 19.27. Its memory was 290 to 294 MB, instead of 286 to 293.
Both builds kept the gateway almost always busy, and batches grow with the load, so this may understate the cost. Its capacity was not measured again.

**Test.** `exhaust_memory.cc` now sends 60 kB and counts the blocks of that size. It fails on 0.3.0. Its first version counted all *larger* blocks too, and reported
one that was no message.

**Assertions are unchanged.** The project's own checks already fail only the client. libstdc++'s bounds assertions abort from `noexcept` functions, so no exception can leave them. Without
them, the same bug would corrupt the host's memory, and a `longjmp` past destructors is undefined. No input or shortage is known to reach one, so no test can show it.
