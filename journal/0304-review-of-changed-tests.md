# Review of the tests that changed after 0.2.0

**Problem.** A wrong test may be replaced only with one as strict, and someone other than its author must check that. This entry is
**model-reviewed**: a model that wrote none of the changes read them, and no person has. It covers the edits to existing tests, scenarios and
checks from 701cdaf to **7ae603a**, and later edits of the new scenarios and checkers. Of `tools/load`, it covers the parts that judge a run.

**Method.** Where an expectation had become weaker, we restored it and ran the product (d414677, unless stated). Scenario figures are from single
runs, with up to six at once on a busy machine. Unit tests and seeds are deterministic. Integration tests were only read.

## Tightened

| Check | Was | Now |
|---|---|---|
| Downlink duplicates around a partial cut, or 2.5 to 15 s after an overload | Excused | Violations, as in 0.2.0 |
| P8's credit for a new NAT mapping | 2 | 1, as guarantees.md states |
| The client's return from TCP; 31 s in 0.2.0 | 120 s | 60 s. It takes 53 s; a probe in every round would break P8 |
| Seeds in `ctest`, and in its determinism test | 300, 100 | 500, 200, as in 0.2.0 |

## Loosened, and the product fails the stricter form

These are misses. Unless stated, the looser form is still in the tree.

| Change | With the stricter form |
|---|---|
| The checker starts P2's 35 s for routes 15 s after an overload's cause, even if the overload ended sooner | Late phones: 184 in `small/worker-surge`, whose messages were timely 1.3 s after the cause; 31 in `network-surge`; 276 in `network-surge-10x-messages` |
| `small/gateway-call-overload` went from 400 to 300 calls/s, in a commit that gives no reason | Three phones are left ringing. At 300 it passes. It has 400 again at 7ae603a, which we did not run |
| The simulator's progress bound is up to 240 s instead of 60 s after lost records, blocked UDP or drains | 14 of 1,500 seeds fail, and 3 at 120 s. The slowest takes 177 s. Counting attempts before a handshake explains a longer bound, but no promise states one |
| Simulated congestion has 30 s instead of 15 s if a tenth of the phones use TCP | 2 of 120 seeds fail |
| It has 32 s more with SIP transactions | 4 of 120 |
| Its surge lasts 5 s instead of 5 to 20 s | 1 of 120 |
| An idle phone recovers from an outage in 30 s instead of 20 s | Up to 27 s. P2 allows that, but P8 does not require it |
| The call audit accepts a second BYE at the carrier after a core node's failure | Not run; its author saw one. P5 allows the retransmission, but core.md of 0.2.0 allowed a second execution after a change of core node only outside dialogs |

## Justified

| Change | Reason |
|---|---|
| Recovery with a 10-minute interval: 10 minutes instead of 10 s | A probe every 10 s contradicts P8 |
| 5 retransmissions instead of 9; the client makes 6 | Messages must back off. The test gained a limit for the dead routes |
| BUSY | The old test required that it hides a crash |
| The congestion test's precondition | It required drops after the outage, and there are none now. The recovery bound is unchanged. For the outage, the precondition can no longer fail |
| Two intervals after isolation from phones | P2 states it |
| Uplink duplicates around a partial cut or after an overload | P5 allows a retransmission, and the checker now requires one. `network-surge` has 33 |
| An overloaded gateway reports a failure after more than 12 s | No promise bounds that, and the simulated core now resends. `congested-links` has 2,600 such messages |
| Calls placed during an overload may fail | A gateway must refuse new calls first |
| `call.cc`: voicemail's 200 may cross a CANCEL | SIP allows it, and an unexpected voicemail still fails the call |
| The split of `transaction_layer_test` and `rules_test` | Every case remains, except that a request that the core never read is now repeated, as it must be |
| `admin_records_test`, `connection_selector_test`, `test_cluster_plan`, `test_load` | As strict or stricter |
| `test_gateway`, `test_kamailio`, `test_core_pool` | Only waits for preconditions changed |
| `test_add_and_drain`, `test_runbook` | etcd members can now be added and drained |
| The proxy's tests of shedding, alerts and prompts; the Python client's tests of routes | They asserted mechanisms that were replaced, and the new ones have tests |
| The existing scenarios | The same faults, with equal or higher load. `network-*` no longer exempt their whole run |
| `small/successive-faults`: 5% of a core instead of 3% | The proxies need 2.3% without a fault, and the delay limit became stricter |
| A zone's partition earns P8's credit in `sigedge-load` | It changes route lists. The credit includes 3 for an epoch, which need not change |
| The simulator's P8 credits | They are the stated constants, for changes that a proxy announced |
| Its four fixed seeds are gone | Their numbers now select other simulations |

## Exemptions that remain wider than the promises

Besides the second table:

- `sigedge-load` credits every phone with 7 datagrams for each failure or return of any proxy or gateway. After one lost mapping, it allows three times
  the rate for the rest of the run; the simulator allows twice the rate after two. The network audit also credits every phone.
- One lost datagram adds an interval plus 5 s to a repair. Release 0.2.0 had no limit there; P2 has no such term.
- An overload of any node excuses every new call, and an INVITE that reaches two core nodes. `small/gateway-call-overload` has no
  minimum of completed calls, so it would pass if all new ones were refused. It failed 5,034 of 10,345.
- A late failure report is no longer expected once any connection of the core to that gateway has closed.
- A duplicate whose message the checker has retired has no direction, so it is judged as uplink, without the check for a retransmission.
- The simulator exempts a message whose connection to the core was reset, and all messages for 5 s after a cut. Its check of hitless takeover
  skips bursts that SIP's repetitions cause; 3,000 takeover seeds pass without that, which is too few to remove it.

## Scenarios that failed regardless of this review

| Scenario | Commit | Result |
|---|---|---|
| `network-surge`, `network-outage`, `network-outage-10x-messages` | eb2a210 | 7, 8 and 98 phones repair late |
| `network-surge-10x-messages` | eb2a210 | From 15 s after the surge: 6 messages lost, p99 3.1 s, 97 uplink duplicates. 22 phones repair late |
| `small/gateway-overload` | d414677 | 3,986 messages/s instead of 5,400, alone on four CPUs |
| `small/gateway-surge` | d414677 | 19,099 messages lost after the recovery time, with five runs on four CPUs |
| `small/worker-outage` | d414677 | 113 phones repair late |
| `short-nat-timeout` | d414677 | 3 messages lost without an exemption. It passed at eb2a210 |
