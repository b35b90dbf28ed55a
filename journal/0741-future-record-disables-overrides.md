# After a correction, restarted stores move the running nodes' time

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

**Fix.** The bound was wrong, not the rule that uses it. A store whose own time precedes its newest record knows that the time has stepped back. It saves that time in
`data_directory/time-bound`, and its next start uses it as the bound. It raises the value every 5 s, so a frozen machine is still refused, but not while its time is provisional: a wrong time would
then lock out the right one. The file names the record's time, and a later record makes it void, also one that an earlier release wrote.

**Cost.** One thread, and one small write every 5 s until the time has passed that record.

**Tests.** The two `ProvisionalTimeTest.CorrectedTimeSurvives...` cases, `StoreThatWasFrozenAfterACorrectionDoesNotSetTheTimeBack`, and
`test_corrected_time_outranks_restarted_stores_despite_a_future_record` on real processes.
