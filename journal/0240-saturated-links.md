# Links at 85% of their limit still collapse

**Goal.** From 15 s after a 10x surge or a 45 s outage, no message is lost and p99 is under 500 ms. **All four cases miss it:** the
congestion lasts to the end of the run, 90 s later.

## Method

`scenarios/congestion/network-*.toml` have 4,800 phones, 3 proxies, 2 gateways and default node settings. A run without an effective
limit gave the busiest proxy's rate: 170 packets/s with the production mix, of which 128 are UDP, and 495 with 10x the messages, of
which 295. The limits of 200 and 580 drop any packet of a proxy, without a queue.

A limit that lasts the whole run exempts every message from P2, so these scenarios would have passed with any loss. Hence
`[expect.window]`.

## Result

806d7f0 on 2 cores, one valid run each. No message of the first 15 s was lost; the limit starts at 5 s.

| Scenario | Lost 15 to 45 s after | 50 to 80 s after | Duplicated | New handshakes | Generator lag p99, ms |
|---|---|---|---|---|---|
| `network-surge` | 85% | 84% | 26 | 10 | 2 |
| The same with the nodes of aa7a684 | 78% | 70% | 70 | 59 | 3 |
| `network-surge-10x-messages` | 64% | 62% | 1,824 | 0 | 4 |
| `network-outage` | 92% | 96% | 16 | 91 | 3 |
| `network-outage-10x-messages` | 69% | 64% | 1,494 | 17 | 10 |

Shedding and busy notices (0173) do not help, because they depend on a socket backlog, and these workers are idle.

Today's generator cannot start aa7a684, which rejects its configuration keys and signed records. The second row used a generator
from about 3c3ed42, so its phones are newer than its nodes.

## Cause

The proxies' inbound links stayed at the limit. Two loops add load when packets are lost:

1. **Phones take loss for a proxy's failure.** After three timeouts on a route, they open a third route, which costs a store read and a
   path validation. With too few usable routes, they also probe the silent ones after 1, 2 and 4 s.
2. **Trunks share the link with phones.** TCP backs off while keepalives do not, and after 2.5 s of silence the trunk closes. In one run, a proxy
   logged at least 24 trunk resets, 51 failed connections to gateways and 73 to stores. Without a trunk it answers "unavailable", which phones count as a silent route.
   It also sent 900 to 1,500 datagrams/s in four 5 s samples, while it received under 180. We infer that these were route alerts about
   live proxies whose trunks had closed.

We removed each loop separately (`alternatives/0240-congestion-variants.patch`). With `X_CALM`, a connected phone leaves a silent route to its
next keepalive round, unless it was alerted. With `X_UDP`, only UDP is limited, to 150 or 345 packets/s, as if TCP had priority.
Cells are the messages lost 15 to 45 s after the end.

| Variant | Surge | Outage | Surge, 10x messages | Outage, 10x messages |
|---|---|---|---|---|
| Unchanged | 465 of 589 | 445 of 569 | abandoned | 301 of 5,922 |
| No early repair (`X_CALM`) | 428 of 590 | 494 of 603 | 70 of 5,937 | 124 of 5,960 |
| Trunks have priority (`X_UDP`) | 107 of 588 | 97 of 592 | 511 of 5,931 | 455 of 5,912 |
| Both | 2 of 593 | 56 of 582 | abandoned | 145 of 6,097 |

**Only one of these 16 runs is valid,** the outage with `X_UDP`. Running them together on 8 cores was a mistake. The others in the first
two columns lagged by at most 31 ms at p99, but were interrupted after the measured window. The last two columns lagged by 200 ms or
more, and show little: the unchanged product lost 5% there, and 69% in the valid run, perhaps because starved nodes send fewer TCP segments.

## Decision

No variant meets the goal, so the product is unchanged. `X_CALM` would also leave a phone with one route while a proxy is cut off from phones
only, which breaks P2. The next steps, by measured gain:

1. Give trunks and store connections priority over phones' packets, by a separate interface or a DSCP class.
2. Defer a repair only if the phone's other route has also needed a retransmission recently. That distinguishes congestion from one proxy's failure.
3. After an outage, restore the second route only in the next round. One exchange for every phone takes 11 s at this limit, so two cannot fit in 15 s.

## Limits

- At this size TCP is a quarter of a proxy's packets, and a trunk has too few in flight for fast retransmission. Both may overstate the second loop.
- The limit ends with the run, so the messages of the last 10 s can still be delivered afterwards.
- No expectation states that both routes answer within three intervals. After the outage with 10x the messages, 71 phones were unrepaired at the end.

## Not run

`worker-surge`, `worker-outage`, `keepalive-overload`, `gateway-surge`, `gateway-overload` and `churn-after-zone-loss` need 32 idle
cores, and have only been validated. Their rates are estimates, so measure the capacity first. Workers with 10x the messages, and an outage
at a loaded gateway, have no scenario.

The patch has two untested candidates for the loop of entry 0192. The keepalive socket's 64 MiB buffer holds an estimated 160,000
datagrams, or 1 to 3 s of work, while phones retransmit after 750 ms; `X_BUF` reduces it to 4 MiB. And a busy notice does not stop a phone from
opening a third route; with `X_BUSY` it does.
