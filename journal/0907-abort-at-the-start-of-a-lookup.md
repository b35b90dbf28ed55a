# Exhausted memory at the start of a lookup aborted the host

**Found by** a tester (a model), at 2 of 80 points of failure, with a proxy that had a host name. `exhaust_memory.cc` used only IP addresses.

**Cause.** The allocation of the thread's state threw. Unwinding destroyed a `packaged_task` whose future still existed, so its `noexcept` destructor allocated a "broken promise" error, and threw again.

**Fix.** The future stays a local variable until the thread has started, and is destroyed before the task. The library has no other promise or task.

The same tester found that 13 points of failure leaked 4 to 9 kB of OpenSSL's objects, which the test did not count. Eleven unwound through OpenSSL from the verification callback, which now saves the exception until `SSL_do_handshake` has returned. Two lost a raw certificate pointer in `emplace_back`.
The test's first limit, 30 blocks, hid three more, which another tester found: a decoded name's buffer. The limit is now 0.

**Cost.** One allocation for each lookup.

**Tests.** `test_host_survives_exhausted_memory_at_every_allocation[localhost]`, and a count of OpenSSL's blocks in `test_client_that_ran_out_of_memory_frees_every_block`.
