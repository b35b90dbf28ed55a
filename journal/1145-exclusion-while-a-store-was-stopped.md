# A store that was stopped during an exclusion

**Problem.** It trusted its saved records, so after a restart without etcd and peers it accepted the excluded node.

[0620](0620-store-without-state-directory.md) argued that no rule can help: the store has the same files with and without the exclusion, and must serve in the second case. The premise was wrong.
A store that restarts alone serves nothing anyway, because it has not caught up (I11). The failed attempt there asked too much, namely two further sources, which stopped two restarted zones.

**Rule.** `exclude` succeeds only if the stores of at most one zone are stopped, and without etcd only if none is. So one other zone, or etcd, has every confirmed exclusion. A store knows the exclusions once its records are
current ([1121](1121-when-revocations-are-current.md)), or it has two of its saved state, etcd and another zone. Until then it closes each proxy's connection at its first request.

Other stores and the exchange of records stay admitted, because they are how it learns. They get no flow record.

**Cost.** A proxy that connects within a store's first milliseconds connects again. A store that waits cannot take its time from proxies; a time that it takes from wall clocks then yields to theirs.

**Test.** `test_store_with_outdated_state_refuses_an_excluded_proxy` passes unmarked, and now also checks that one returning peer ends the wait.
