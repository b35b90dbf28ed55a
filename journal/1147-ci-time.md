# Where CI's time goes

**Problem.** One run of `.ci/run` took 1,643 s, and tests were being added.

The phases were measured one by one on 20 shared CPUs, with the 1,055 integration tests of 0.4.0. No whole run was timed.

| Phase | CPU time | Elapsed | Bound with many cores |
|---|---|---|---|
| Unity build, empty cache | 610 s | 95 s with 8 jobs | Its largest file, 36 s |
| `ctest` | 86 s | 42 s | `control_test`, which waits for etcd |
| Model | 29 s | 29 s | It is serial |
| Integration tests | 790 s | 3,315 s in sum; 209 s with 56 workers, one module each | The longest module, 198 s; the longest test, 40 s |
| Linters | 49 s for three large directories; the whole was not measured | Beside the rest, with `SCHED_IDLE` | |

These add up to about 7 minutes with 32 cores and 16 workers, and to well over 20 with two. So the 1,643 s were probably from two cores, or included the installation of packages. With two cores, CPU time is the bound, and no scheduling helps.

| Change | Gain |
|---|---|
| Two workers a core, up to 48 instead of 16 | With 16, the 1,102 tests of a later commit took 274 s on a busy machine, against a bound of 248. With 48, the bound is 83 s. 56 workers on 20 CPUs failed no test. |
| The model beside the tests, with `SCHED_IDLE` | 29 s |
| One module for each worker | Rejected: one module takes 198 s. |
| Longest test first | Not built. It could save at most the longest test, and needs a file of durations that goes stale. |
| `ctest` beside pytest | Not built. It would save 42 s, but put timed unit tests beside 48 starting clusters, and on two cores save nothing. |
