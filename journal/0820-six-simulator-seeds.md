# Six seeds that missed a bound

**Found by** six of 200,000 simulator seeds at d379757. Each was traced there.

| Seed | History | Cause | Fix |
|---|---|---|---|
| 7022130 | An idle phone had lost its record, and the hosts of most proxies were gone. Three admission checks timed out, and the fourth came 147 s after the first. | The pause between checks grew from the first failure, although other addresses had had none. | **Open.** We gave each round a check until every address had had one, and undid that (0826). |
| 7003838 | A gateway that had just started answered 430 for a connected phone, whose proxy had yet to connect. | It believed the latest proxy count, 3. A fourth proxy had just started, and filled the count. | It takes the highest count of all trunks, and a proxy counts itself before its view does. |
| 31423 | See 0774. | The last copy went to a third proxy that had failed. The second counted as tried, because it had lacked the flow 4 s earlier. | For the last copy, only the proxy that has just timed out counts as tried. |
| 60573 | A phone's answer to a challenge was lost, its NAT rebound, and its budget was empty (0773). | The new challenge counted as a repetition. | In C++ and Python, new tokens are free if they answer one datagram of the round. |
| 7098253 | Both copies of a message were lost 15 s after a surge, and it got no retransmission in 5 s. | The gateway's budget was empty. Six of its next nine tokens went to messages that were 6 to 10 s old. | A message that is 4 s old leaves a sixteenth of the budget. |
| 7009026 | A replaced flow validated its address after its renewal had. The proxy then challenged the new flow each second. | It took the old flow for a restarted phone's misdated one (0771). | A flow that the newest has displaced causes no check: a dead client displaces nothing. |

**The limit on free answers** keeps a NAT that rebinds for each datagram from causing the loop of 0773. It gets one more answer for each route and round.

**Cost.** While one proxy's view is stale and too large, a gateway
answers 503 instead of 430. An overdue message waits until 2,048 tokens have accumulated.

**Tests,** seen to fail first: `StaleProxyCountDoesNotHideAProxyThatHasYetToConnect`, `ProxyCountIncludesThisProxyBeforeItsViewDoes`,
`LastCopyUsesAProxyThatHasLoadedTheFlowSinceItWasTried`, `OverdueMessagesLeaveRetransmissionsForNewOnes`, `RenewedFlowTest` and `ChallengeTest`.

**Open.** A second rebinding in one round can still find the budget empty (`ClientKnownMissTest`). A misdated flow's challenges are not among the unprompted datagrams that P8 lists.

## Four more, in the next 100,000 seeds

| Seed | Cause | Fix | Test, seen to fail first |
|---|---|---|---|
| 9020077, 9076609 | Admission checks repeated a dead address. They indexed a list that DNS and the ranking change, and our first fix had fixed only the routes' order. | The phone remembers the failed addresses, and handshakes where it was admitted. | `AdmissionChecksRepeatNoAddressAlthoughDnsReordersThem` |
| 9044578 | As 7009026, but the replaced flow had not been displaced. | Two flows with one address cause no check either. | `PreviousFlowOfTheSameSocketCausesNoUnpromptedDatagram` |
| 9060992 | One address change was challenged in two rounds. The phone counted two NAT expiries, and shortened its interval. | In C++ and Python, only the first challenge since a validation counts. | `RepeatedChallengeOfOneAddressChangeDoesNotShortenTheInterval` |

A restarted phone with a misdated flow and its previous public port again waits until the dead flow has missed a keepalive.
