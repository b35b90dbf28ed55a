# Java's loop spun after an interrupt, and close() leaked

**Found by** a tester (a model). After `Thread.interrupt()`, as from `ExecutorService.shutdownNow`, the loop used a whole core. Fifty clients that were closed before `runEventLoop` leaked 100 descriptors.

**Cause.** `select` returns at once while the interrupt flag is set, and only the loop released the resources.

**Fix.** The loop frees the client and throws `InterruptedIOException`. `close()` frees a client whose loop has not started, and a later `runEventLoop` then returns at once.

**Cost.** An interrupted client does not release its flow, which expires instead.

**Tests.** `test_java_event_loop_ends_on_an_interrupt` and `test_java_client_that_never_ran_is_freed_by_close` failed without the fix.
