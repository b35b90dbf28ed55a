# Two routes that came a round late

**Problem.** With 1% loss, the network audit's `kill-two-of-3` once gave a second route after 41 s instead of 35, and once a third after 164 s instead of 150.
The first guess was one cause, a lost reply with a route list. The recorded packets showed two.

## The second route

| Seconds after the proxies' return | Datagram |
|---|---|
| 11.7 | The round's keepalive, on the only route. The reply with the new list is lost |
| 12.5 | It times out. Every route has a timeout, so the flow is silent, and the search would repeat it |
| Soon after | An acknowledgement ends the search, and clears the miss |
| 41.1 | The next round gets the plan |

With two routes, a timeout passes the request to the other one, and an idle phone's search repeats it. Only a busy phone with one route had no retry.

**Fix.** A reply that ends a silence without answering a keepalive causes one more keepalive, if the round has no plan, a required route is missing, and the last plan had `capacity`.
It comes from the phone's budget, and only after a loss, so P8's bounds stand. In `route_plan_test.cc`, the route opens within 2 s instead of 27 to 29.

**A wrong first version** had no limit per round. Four tests of renewal then failed, because their fixture acknowledged everything and answered no keepalive, so the retries never ended.
A path can do that too, so there is now one retry. Two of the tests still failed, and the fixture now answers keepalives, as its comment had said. No assertion changed.

## The third route

| Seconds | Round |
|---|---|
| 17 | Opens the second route. A plan adds only one |
| 46 | Admits the third. The keepalive is lost |
| 76 | Does not admit it; 5 of 8 rounds do |
| 105 | Admits it. The reply is lost |
| 134 | Does not admit it |
| 164 | Opens it |

Five intervals allow for one lost datagram, and this phone lost two. A retry within the round would fit the phone's budget, but a loaded proxy refuses a new route by dropping its keepalive,
so every refusal would be tried twice. Admitting a phone in every round after a failed attempt has the same effect. Neither was built. It is a known issue, and the phone has two routes meanwhile.
