# After a correction, restarted stores move the running nodes' time (open)

**Found by** a tester (a model), on real processes. A flow was granted while cluster time was ahead, and the time was corrected as the runbook says. Then two stores restarted with wrong clocks,
and reached the others 10 s late. Every node followed them: 162 of 168 requests were lost at +10 h, as before 0732, and 60 at -45 s.

**Cause.** A time that precedes a stored record's creation replaces no provisional time. That record is dated in the future, so the right time is refused for as long as the time had been ahead.

**Failed attempts.** The bound is what refuses a frozen machine's time, which also has a greater age and precedes a record. Two relaxations were tried in unit tests, for samples with an origin:

| The bound applies | Restart at -45 s | Restart at +10 h | A store that was frozen 3 h before the record resumes after the correction |
|---|---|---|---|
| Always (kept) | Wrong | Wrong | Right |
| Only if the store's own time satisfies it | Right | Wrong | 7 h wrong |
| Only to proxies | Right | Right | 7 h wrong |

Each exchanges one fault for another. Counting the nodes that agree was not tried: it is a new guess, and the machines of one host freeze together.
Saving the origin of the time that dated the newest record might separate the cases, but changes the store's format.

**Tests.** The two `ProvisionalTimeTest.CorrectedTimeSurvives...` cases are expected to fail. `StoreThatWasFrozenBeforeTheNewestRecordDoesNotUndoACorrection` fails with either relaxation.
