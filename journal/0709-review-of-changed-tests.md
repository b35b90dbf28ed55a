# Review of the changed tests

A reviewer (a model) read each change to an existing test, harness, mutation or checker from 5bdbbd0 to bf2df18, with the manual's changes.
The rule is that a wrong test may be replaced only by one as strict.

## Runs

- Of 40 new or rewritten integration cases, 29 failed on the programs of 5bdbbd0, and 3 were expected failures. Of the 8 that passed, 5 guard older behaviour and 2 used the fixed Python client.
  The last was the agent's case of `test_repetition_through_a_new_gateway_goes_to_the_first_node`, whose other two cases failed. Tests added after abfdc7d, and all unit tests, were only read.
- `no-duplicate-suppression.patch` no longer applied, and was updated. It and the two other changed mutations were run, and caught. All patches apply.

## Verdicts

| Change | Verdict |
|---|---|
| The simulator credits a route list at its arrival | **Repaired.** One arrival also credited every lost list before it, which widened P8's check. Now only a list that arrives counts. 10,000 seeds pass. |
| P2's checks exempt a proxy scan | Accepted once `proxy_search_test.cc` bounded those connections |
| The audit judges a loss notice by the next fragment | Accepted: stricter within transactions, and a mutation shows that it can fail |
| `sigedge-load` publishes a kill earlier | Accepted: the fault's interval is unchanged |
| `test_gateway_failover.py` waits for the acknowledgement | Narrower than before. The other case is an expected failure in `request_node_test.cc`. |
| The tests of a call's order and of a shared endpoint pass | Each fix left a part open. Both now have an expected failure and a known issue. |
| The paused node's second BYE is an expected failure again | Accepted: its fix lost BYEs and was withdrawn, and the known issue is back |
| The forked MESSAGE, foreign disk and sole gateway's CANCEL have rewritten tests | Accepted: each fails on 5bdbbd0 |
| The cut-off gateway, revoked Path, anonymous branch, flooding call, forged sources, stolen node and restarted store have rewritten tests | Accepted by reading: the old ones required the bug, or a mechanism that has changed |
| The 513 test sets `core.max_message_size` | Weaker than before. Accepted as the cost of [removing a false response](0758-delivered-request-got-513.md); the changelog has the upgrade step. |
| The races of entries 0667 and 0700 | Accepted: each waits for a condition or corrects an input, and no bound changed |
| `test_cpu_limit_holds_and_time_series_has_node_counters` is `slow` | Its limits are unchanged, and its generator had declared the failed runs invalid. But `test_load.py` has no other test of `limit_cpu`, so it must run before a release. |

## The manual and the code

Three fixes had changed or outdated a promise in the manual without a known issue: the 90 s after the loss of all records, a call's order at a slow core, and an emergency call on two nodes.
Each has one now.

Reading the code found one regression. A client skipped its query's result for any binding with an entity tag, although a node or gateway of 0.3.0 ignores the condition.
It now does so only if the query's response has `Sigedge-Renewal: conditional`.

`takeover/successive-faults-half` was not rerun after the change to retry hints, and is still marked as expected to fail.
