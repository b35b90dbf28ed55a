# 1243: A gateway's failure soon after a proxy's

**Problem.** In `gateways/gateway-crashes`, a gateway falls silent 19 s after a proxy's crash, and a few messages take 2.5 s instead of 1 s. A phone that has had no keepalive since the crash sends its first retransmission through its third route, which is dead.
The next comes 1 s later, at a round trip of 300 ms. By then the first two routes have timeouts too, because of the gateway, so it can take the third again. The same befalls the messages in flight at a zone's loss, whose third route is in their gateway's zone.

One retransmission through one route cannot serve every pair of failures. The third route is right when the first two proxies have failed, and in a partition only it reaches the gateway that may have the message.

| Option | Verdict |
|---|---|
| The first retransmission takes two routes | In a partition, both sides deliver |
| A proxy sends an offer to the phones whose fragments it gave to a gateway that is now avoided, which shows that it works | P8 forbids a datagram that another node's failure prompts |
| [The second retransmission comes by 900 ms, through another route](alternatives/1243-earlier-second-retransmission-on-1fa21b7.patch) | The p99.9 of that second fell from 1,573 to 918 ms, but the slowest message still took 1,931 ms, one run each. A phone with one working route gets one attempt less there, which fails two client tests, and a congested link gets one more. Not kept |
| A third first copy | It would also remove the timeout when both of a message's proxies crash, which is 8% of the phones in `routes/two-proxies-together`. It adds a quarter to the frames of a gateway. Not built |

So both remain known issues. Without a third copy, no message whose two routes are dead can be faster than a round trip, which is up to 300 ms in that scenario, against its limit of 100.
