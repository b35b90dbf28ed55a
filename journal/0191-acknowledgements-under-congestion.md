# Acknowledged messages under congestion

**Question.** Entry 0101 could not exclude a product fault for 752 messages that were acknowledged and not seen delivered. That
run's receipts crossed the congested network between shards, and its records held no single messages.

**Method.** `overload/congested-links.toml` repeats the conditions with 5,000 phones on one machine: a zone is lost, and for 40 s
the links of all proxies and both gateways drop packets above a low rate, TCP included. Receipts stay inside the generator, and
the report has each message's times. The product is that of aa7a684.

| Seed | Messages | Undelivered | Duplicated | Uplink acknowledged | Of those, undelivered or delivered after the acknowledgement | Downlink lost with no failure report | Generator lag, maximum |
|---|---|---|---|---|---|---|---|
| 1 | 64,417 | 24,806 | 217 | 19,787 | 0 | 0 | 11 ms |
| 2 | 63,490 | 24,700 | 72 | 19,269 | 0 | 0 | 9 ms |
| 3 | 64,184 | 26,193 | 44 | 19,576 | 0 | 0 | 9 ms |

Three runs of 6ffca32, with redundant downlink, had the same zeros for 57,964 acknowledged messages.

**Conclusion.** The congestion is worse than in that run, with 39% of the messages lost against 12%, and it produces the same
duplicates. At that run's rate of 752 in about 2 million uplink messages, 58,632 acknowledgements would have shown about 20 such
reports. They showed none, so we attribute the 752 to the generator's delayed receipts.

**Limit.** The rate limit drops packets and does not queue them, so long queueing delays are not part of this test.
