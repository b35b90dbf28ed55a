# Directories by job, tests by feature

**Problem.** `src/proxy` had 115 files in one directory, `src/store` 84, `src/sip` 75, `tools/load` 139 and `tests/integration` 156. The only
structure was a file name's prefix, and many test files were named after the incident that had prompted them.

| Option | Verdict |
|---|---|
| One library for each job | The linker would enforce the order. But the include graph has cycles, which only changes of logic remove: a worker's types name its overload level, and the load generator's threads share `LaneState`. Not built |
| Subdirectories of one library, with unchanged base names | **Chosen.** 997 renames that git follows, and no change of logic |
| Also drop prefixes, as `cells/cell_router.h` to `cells/router.h` | A file would no longer have the name of its class. Not built |

The include graph between the proposed directories corrected the first grouping: `worker_types.h` belongs in a role's root, because every job includes it, and
SIP tokens are a job of their own, because both phone and gateway use them. The subdirectories of `src/protocol` and `src/control` have no cycle. The others have a few.

The move changed the order in the unity builds, which exposed two files that had compiled only after their neighbours. The lists of unit tests and of
integration tests, and the simulator's digest of 100 seeds, were equal before and after.

**Merging tests.** 31 files went into the file of their feature. A module's tests share one Kamailio network, so a test that leaves it changed
cannot join others: those of a partitioned node edit its `dispatcher.list`, and keep their file. We guessed that waiting for all probes
before each test would suffice for the tests that only pause a node. That passed without the slow tests, and failed after them: a node that has resumed behaves differently
for seconds longer. The four tests that came from files of their own now get a network of their own.
