# An unreachable node undoes a correction of cluster time (open)

**Found by** a tester (a model), on real processes. Cluster time was 10 h ahead, and one store was cut off. The other stores and all proxies were stopped, corrected and started.
When the cut healed 25 s later, the time was 10 h ahead again, and 156 of 168 requests were lost. None was lost if that store restarted first.

This is a regression of 0732, before which the earlier time won. A cut-off proxy 1 h ahead, or a cut-off store 1 h behind, undid a correction then too.

**Why the stores cannot tell.** Compare two histories:

- The cluster is 10 h ahead, and two stores restart with corrected clocks.
- The cluster is right, and two stores restart with clocks 10 h behind.

In both, two stores start a new time, and then meet an older one that is 10 h later and fits their records. Their disks, clocks and messages are the same.
Only the true time differs, and no node has it. Any rule thus gets one history wrong. The present one protects running nodes, whose fault needs no operator.
A fix needs a new input, such as a command that records the correction. None was attempted.

**What changed.** Only the runbook, which now says to stop an unreachable store or proxy before it reconnects.

**Test.** `ProvisionalTimeTest.StoreThatWasUnreachableDoesNotUndoACorrection`, expected to fail.
