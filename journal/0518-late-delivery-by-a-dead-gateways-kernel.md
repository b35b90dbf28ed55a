# A killed gateway's kernel delivered a request 26 s late

**Found by** a tester (a model), who cut a gateway's link to the core, killed it 0.7 s later and healed the link at 20 s. 7 of 18 requests arrived again at 26.5 s.

**Cause.** The gateway asked for a reset only when it closed a connection itself. After SIGKILL, the orphaned socket kept retransmitting. A paused gateway's socket does the same.

**Fix.** A connection has `SO_LINGER` 0 while it has an unacknowledged message, and always a `TCP_USER_TIMEOUT` of 10 s. A permanent `SO_LINGER` would be simpler, but every exit
would then reset the connection, and a core may discard acknowledged input that it has not read.

**Cost.** Two system calls each time a connection goes from idle to busy and back; not measured.

**What remains.** The kernel's 10 s count from the write. A message that had already waited in the gateway can thus arrive later than 10 s after its submission, if the gateway is
paused while its link is cut.

**Test.** `test_kernel_of_a_failed_gateway_delivers_nothing_after_an_outage`, for a kill and for a pause.
