# The search on a new network was late

**Found by** a tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After 12 s without a network, an agent stayed unreachable for 18 to 35 s on one with NAT64 or without UDP. | Its third route was open, but unused. It got no keepalive and so no timeout, and the flow never became silent. | In C++ and Python, a network change sends a keepalive to every open route. |
| After a change of IP version, one lost datagram left a Python phone unreachable for 12 to over 60 s. | It tried the other version once before its pauses began. | It tries that version three times, and the pauses begin after eight attempts. |

The tester's scripts now show 2 to 5 s.

**Cost.** One keepalive per unused open route at each network change or wake-up, within the budget.

**Tests,** seen to fail first: `OpenThirdRouteDoesNotDelayTheSearchOnANewNetwork` and `test_new_network_gets_three_prompt_attempts_in_the_other_ip_version`.
