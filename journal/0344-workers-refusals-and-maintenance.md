# Between the core and the gateways: workers, refusals and maintenance

## One connection, one worker

Kamailio opens one connection to an address, so one gateway worker read all of a node's requests.

| Option | Verdict |
|---|---|
| The reading worker hands messages to the others | Works for any core, but needs queues and backpressure between workers that share nothing. |
| A port for each worker | Every dispatcher.list would depend on a gateway's CPU count. |
| **The core sends on the connections that the workers opened** | One header in the probes. Another core gains only if it does the same. |

Only the last was built. CPU seconds of two gateways' workers, for about 5,950 calls at 300/s through one
node, on four cores, one run each:

| | First gateway | Second gateway | Kamailio |
|---|---|---|---|
| 0.2.0 | 5.0, 2.0, 2.0, 2.0 | 4.7, 2.1, 2.0, 2.0 | 22.5 |
| By `s.corehash` of the Call-ID | 2.1, 3.3, 1.3, 3.9 | 3.4, 2.6, 2.9, 2.0 | 24.8 |
| By its MD5 | 2.9, 2.8, 2.6, 2.9 | 2.5, 2.2, 2.4, 2.6 | 23.9 |

Kamailio's figure includes all the new checks. The full-size `two-zones-dead` was not run again.

## When a refusal is final

A gateway's "not sent" concerns one copy, and tm may have sent another through a second gateway. We first
required a refusal from each gateway that had got a copy. The simulator broke that in 5 of 600 seeds: a
gateway can deliver one copy and refuse a later one. Counting refusals against copies is right, and shorter.
If a gateway absorbs a copy, the counts never meet, and tm's timer decides.

## Maintenance

A node in maintenance answered phones with 503 in the half second before the gateways' next probe. The
gateway could retry elsewhere, but cannot know that another core's 503 means "not executed". The node now
serves phones, and fails only probes and servers, which try another node by themselves.

## Other cores

- A CANCEL without Route could be routed without state if every registered Contact had a token. That
  would change each binding's key at the upgrade and at each key rotation, so the gateway remembers
  recent INVITEs instead.
- Only an OPTIONS gets 408 for an unreachable phone. A 408 to a re-INVITE would end calls that a short outage
  now leaves intact.
- The Kamailio tests passed on 6.0.4, built from source. OpenSIPS and Asterisk were not run; their cases
  have scripted tests or only documentation.
