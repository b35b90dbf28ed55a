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
therefore never provisional, on this store or on one that adopts it, and the unreachable node follows the majority. The store then deletes the file.

**Two regressions,** found by a tester (a model). One leftover file sufficed to start a final time, against the running proxies. A starting store's status reply now says whether it has the file,
and only a majority of those starts a correction. And a store whose clock was over 2 s from the corrected time waited for ever. It now accepts the time of a peer that it saw starting, or of a running majority.
Tests: `CorrectionOnAMinorityDoesNotOutrankARunningProxy` and `CorrectionFinishesWithWallClocksThatDisagree`.

**Rejected.** A generation number in the configuration and in status messages. New stores and earlier releases would lack it, and one proxy's key could claim the highest.
A configuration key without a number would stay in force at a later start with a wrong clock.

**Cost.** One more step in the runbook. A store with a forgotten file, whose wall clock is over 2 s from cluster time, waits and names the file unless it has such a peer or majority.

**What remains.** A restart without the file is the second history above. That includes a later restart of every corrected store and proxy, while the unreachable node still runs.

**Tests.** `ProvisionalTimeTest.StoreThatWasUnreachableDoesNotUndoACorrection`, which now supplies the input, `NodesThatReconnectDuringACorrectionDoNotUndoIt`,
`CorrectedTimeIsFinalOnAStoreThatAdoptsIt`, and `test_nodes_that_run_through_a_correction_take_the_corrected_time` on real processes.

## A store without the file

A tester (a model) found that a restarted store without `correct-time` cancelled the other two stores' correction. It took a running proxy's time, and they trusted any peer that they had seen starting. They now trust only
those that were correcting (`RestartedStoreWithoutTheFileDoesNotCancelACorrection`). The cost: a store with a leftover file and a wrong clock waits until a majority of the stores has a time.

## An even split

A tester (a model) stopped a corrected store and its proxy before the unreachable ones returned. Stores and proxies were then split evenly, and took the earlier time, which was the wrong one.

**Cause.** A store forgot that its time was a correction as soon as a majority had confirmed it.

**Fix.** A correction is pending until every store agrees, and status replies say so. A store that agrees with such a peer becomes pending too, so one restart loses nothing.
Without a majority, a pending store does not move forward, and all stores take its time if the proxies are evenly split. Two pending corrections that disagree cancel each other.

**Rejected.** Breaking the tie by each store's wall clock: the unreachable store's is still wrong, so both would keep their times. Following a pending peer regardless of the proxies: one store's key could then move the time whenever another store is down.

**Cost.** A 5-byte extension while a correction is pending. If most running proxies are ahead of the correction, the stores keep two times, and expire nothing, until a second corrected store runs.
A thief with the keys of a store and of half the running proxies can, while a second store is down, move the time forward as well as back.

**Tests.** `CorrectionSurvivesAnEvenSplitWithTheUnreachableStore`, which now checks both stores, and the five cases after it.

**Regression.** At first a pending store followed no proxies at all. A tester (a model) left most proxies 2 h behind: two times then ran for as long as the third store was down, and no message was delivered.
A tie with a store of 0.3.0, which ignores the extension, lasted too. In both cases the pending store now goes back as before, which undoes the correction but deletes no record
(expected failure in `StoresAgreeIfMostProxiesAreBehindACorrection`). With proxies ahead, the tester's messages passed.

**Open, and older than this fix.** If the unreachable store runs 0.3.0 with a time that is ahead, it follows only a majority, and the corrected store does not go forward. In the tester's run, no message was delivered while the third store was down.
Going forward would delete records, and that release cannot change. No test shows it, because it needs that release.
