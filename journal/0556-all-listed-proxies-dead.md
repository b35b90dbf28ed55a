# Finding a proxy after all listed ones have died

**Found by** `congestion/keepalive-overload`, whose phones needed up to 40 s (0421), and by a simulator seed that needed 236 s after the records were lost too (0382).

**Cause.** Each discovery went to the next configured address, dead or not, and P8's budget pays for only a few. Each admission check that failed waited for more unanswered keepalives.

**Fix,** in C++ and Python. While a message waits in silence and the best route refuses a connection, the phone asks each unlisted address for a verdict on TCP, and sends a discovery only where it gets one.
A refused admission check moves to the next address at once, because neither an outage nor congestion refuses. The Python client had also added 16 to its budget at each admission, which P8 does not allow.

**Failed attempts.** The scan at first needed no refusal. Our congestion scenarios have three proxies, and so no unlisted address. With six, `network-outage` then failed 2 of 2 runs, which it had passed before.
Moving on after a timeout too would cover hosts without power. It tripled the checks at the end of an outage of 75 s, which then lost over 140 messages in each of five runs (0401).

**A bug of the fix,** found by simulator seed 29978. We had removed repeated addresses from every handshake's order. When DNS changed the list during a renewal, the only live
route came last, and the flow expired. Renewals alternate as before again: `RenewalTriesARouteSecondAlthoughTheConfiguredAddressesHaveChanged`.

**Cost.** A phone with a waiting message makes one more connection attempt every 10 s of an outage.

**Tests,** seen to fail first: the first two of `ProxySearchTest`, in which one of twelve addresses is alive. An integration test runs the C and Python clients.

**Open.** Dead hosts that drop packets look like an outage, so the old delays remain for them, of over 100 s in a tester's run and 4 minutes in seed 53867: `ClientDiscoveryTest`. An idle phone's 60 to 90 s start only with its
first unanswered keepalive: `ClientRecordLossTest` needs 110 s from the fault.
