# The Kamailio script outgrew its private memory

**Found by** rerunning the testers' scripts after the fixes of 0645 and 0710. No release had it.

**How it showed.** Kamailio exited at its start unless it had `-xtlsf`. The project's tests pass that option, as the manual does, so none failed.

**Cause.** Each operand and operator of a script takes 1,160 bytes of each process's 8 MB, and the default allocator adds about 100. No directive can raise that size.

**Fix.** The script has fewer of them: plain `return` for true, format strings for concatenations, and one iterator over bindings. It also has 8 format buffers of 66 kB instead of 12.

**Test.** `test_host_limits.py` starts a node with the defaults, and requires 600 kB of free memory. The script is close to that limit, so more logic will need `-M`.

**Again.** The fixes of 0842 and 0910 added about 70 kB, and a node without `-xtlsf` no longer started. Most of the 600 kB are fragments, left by the arguments of functions: larger format buffers showed that only 37 kB were
usable with the default allocator, and 1 MB with the shipped one. `kamailio.cfg` now has 6 buffers. By reading, no statement needs more than four at once.
