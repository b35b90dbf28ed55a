# A failed client leaked its pending messages

**Found by** reading entry 0160, which had accepted the leak and the assertions below.

**How it showed.** A client that ran out of memory kept its unacknowledged and half-received messages after `sigedge_close`: up to 16 MiB each, when memory was scarcest.

**Cause.** An Abseil table whose growth has failed cannot be destroyed, so the whole client was leaked.

**Fix.** The contents are in standard maps, which are reachable without a damaged table, so they are now freed. The index tables and the client object still leak. Ending that needs other
containers in the gateway's message path, which was not tried.

**Test.** `exhaust_memory.cc` now sends 60 kB and counts the blocks of that size. It fails on 0.3.0. Its first version counted all *larger* blocks too, and reported
one that was no message.

**Assertions are unchanged.** The project's own checks already fail only the client. libstdc++'s bounds assertions abort from `noexcept` functions, so no exception can leave them. Without
them, the same bug would corrupt the host's memory, and a `longjmp` past destructors is undefined. No input or shortage is known to reach one, so no test can show it.
