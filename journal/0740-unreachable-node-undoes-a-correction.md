# An unreachable node undoes a correction of cluster time

**Found by** a tester (a model), on real processes. Cluster time was 10 h ahead, and one store was cut off. The other stores and all proxies were stopped, corrected and started.
When the cut healed 25 s later, the time was 10 h ahead again, and 156 of 168 requests were lost. None was lost if that store restarted first.

This is a regression of 0732, before which the earlier time won. A cut-off proxy 1 h ahead, or a cut-off store 1 h behind, undid a correction then too.

**Why the stores cannot tell.** Compare two histories:

- The cluster is 10 h ahead, and two stores restart with corrected clocks.
- The cluster is right, and two stores restart with clocks 10 h behind.

In both, two stores start a new time, and then meet an older one that is 10 h later and fits their records. Their disks, clocks and messages are the same.
Only the true time differs, and no node has it. Any rule thus gets one history wrong. The present one protects running nodes, whose fault needs no operator.
A fix needs a new input.

**Fix.** The operator supplies that input: the file `data_directory/correct-time` states that the wall clock is right at the next start. Until a majority confirms its time, such a store
ignores every running time that differs from its wall clock, so a node that reconnects in the middle of the correction changes nothing. The new time starts with an age of one hour. It is
therefore never provisional, on this store or on one that adopts it, and the unreachable node follows the majority. The store then deletes the file. No message changed.

**Rejected.** A generation number in the configuration and in status messages. New stores and earlier releases would lack it, and one proxy's key could claim the highest.
A configuration key without a number would stay in force at a later start with a wrong clock.

**Cost.** One more step in the runbook. A store with a forgotten file, whose wall clock is over 2 s from cluster time, waits and names the file.

**What remains.** A restart without the file is the second history above. That includes a later restart of every corrected store and proxy, while the unreachable node still runs.

**Tests.** `ProvisionalTimeTest.StoreThatWasUnreachableDoesNotUndoACorrection`, which now supplies the input, `NodesThatReconnectDuringACorrectionDoNotUndoIt`,
`CorrectedTimeIsFinalOnAStoreThatAdoptsIt`, and `test_nodes_that_run_through_a_correction_take_the_corrected_time` on real processes.
