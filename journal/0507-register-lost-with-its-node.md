# A confirmed REGISTER was lost with its node

**Found by** a tester (a model): after SIGKILL of a node directly after twelve 200s, 6 phones were unreachable.

**Cause.** The node answered at once, and the others read its log every 50 ms.

**Fix.** The node keeps the response's text, pushes the change to the others, and sends the response at the first `stored`. A peer's cursor confirms
too, which covers a lost push and nodes of 0.3.0. If no peer has read the log for 2 s, the node answers alone, or a core of two nodes would refuse
every REGISTER after one failure. Those 2 s are counted in runs of a timer. By the clock, a node that resumes from a pause would believe itself alone.

| Rejected | Why |
|---|---|
| Wait only for the next read | Up to 100 ms for each REGISTER |
| `t_suspend()` | A transaction stays for 42 s, and takes several times the memory of a binding. |
| Wait while any peer answers probes | A node of 0.2.0 answers them and never reads. |

**Cost.** A round trip between nodes for each REGISTER, and one more copy of it for each peer. When the only peer fails, REGISTERs wait up to 2 s.
A binding is still lost if its node fails while it is cut off from all others; that takes two faults.

**Tests.** `test_confirmed_register_outlives_its_node` and `test_response_waits_for_a_peer_until_none_reads_the_log` fail with 0.3.0. The tester's script passes.

`test_log_wraps_around_and_forgets_expired_changes` then failed in 3 of 12 runs. It ages one node's entry through RPC. With pushes it got there before that node had
read the peers' echo of the change, which restored the entry. It now waits for the echo.
