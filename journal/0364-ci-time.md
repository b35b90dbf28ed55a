# Shortening CI without checking less

**Problem.** CI took 21 of its 25 minutes on 2 cores, and the code was growing.

| Change | Gain |
|---|---|
| One unity file per target, instead of one per 8 sources | A build without ccache took 12.3 CPU-minutes instead of 14.3. Both ran at once on a loaded machine, once each. |
| Run the linters beside the tests, with `SCHED_IDLE` | Not measured. At most the linters' whole time, since the tests mostly wait for timers. Any waking test process preempts them. |
| Run a test that alters its network without a second pytest process | Not built. It would save one interpreter start for each of about 25 tests. |

`scripts/lint` already compiled each target as one file, so the first change adds no constraint on names.
