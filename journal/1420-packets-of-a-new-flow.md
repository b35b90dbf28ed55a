# 1420: The packets of a new flow

## Problem

Twelve million phones needed 403 s to connect ([1005](1005-full-size.md)), against a goal of 130 s, while a third of the proxies' CPUs was idle. The samples of that run show three causes.

| Cause | Evidence |
|---|---|
| **The generator's closed loop** | 48 generators had 256 handshakes open each, and completed 42,000 a second: 290 ms each, of which a proxy saw 125 ms. Slots sat in the queues of three slow proxies. All healthy proxies had the same rate, 1,700 a second, whatever their idle time |
| **Packets** | A new flow cost the proxies' links about 27. With keepalives at 0.136 a second per phone, links of 2.7 million packets/s in all need 184 s: `-(27 / 0.136) ln(1 - 0.136 x 12 / 2.7)` |
| **The tail** | The last 2% took 80 s. A slow proxy had reserved retry times at the pace of its own link, up to 60 s, although its phones retry at another proxy |

The limit of 65 s had assumed 10 packets.

## What a new flow sends

The first column is from that run's counters. The last is counted, and its UDP part was confirmed on one machine: 15.2 datagrams per flow became 10.2, both with the keepalives of the phones that had connected.

| Packets at the proxies, in and out | Before | Now |
|---|---|---|
| TCP with the phone | 9.2 | 7, and up to 2 delayed ACKs |
| Opening three routes | 12 | 6 |
| MTU probe | 2 | 2 |
| Stores | 2.5 | 1.4, from the stores' own work |
| Trunks | 0.7 | Unchanged in total |

- **A reset ends the connection.** The response ends with close_notify, so the phone's FIN and its ACK carry nothing. The library also lacked the generator's delayed ACKs.
- **The address token.** The handshake has already proved that the phone receives at its IP address.

| Option for the routes | Packets | Verdict |
|---|---|---|
| One route's challenge is valid at the others | 10, or 8 if the second waits for the first | Gains nothing behind a symmetric NAT, and a dead first route would delay the second |
| No reply to the challenge's answer | 9 | A lost answer would leave a route closed while the phone counts on it |
| Third routes only after the storm | 8 | Moves the work out of the measurement, and leaves phones without the route that P2 needs |
| **A token in the grant, bound to the flow and the IP address** | 6 | Chosen. Routes also open a round trip sooner |

Merging the MTU probe into a route's first keepalive would save 2 more. It was not tried, because the loss of that datagram would then have two explanations.

### What an attacker gains

The token is bound to no port, as QUIC's is, because a NAT gives UDP another port than TCP. It opens only a path that the flow lacks at that proxy, for 10 minutes, and only in the flow's newest authentic datagram.

- A phone with a valid credential that can forge its source port can direct its own downlink to another port of its public address, such as a neighbour's behind the same NAT. The identity's rate limit bounds that traffic. It could not do that before.
- Someone behind the same NAT who copies the phone's first datagram, and arrives first, gets that route's ciphertext until the phone's retry, 750 ms later, is challenged and answered. Before, they had to relay the challenge for that.

### What went wrong

With the token, 0.5% of the phones lacked their third route for a round or more. That is the share whose first round starts within their first round trip. A new round reset the count that marks a closed route as contacted, so its
first reply was ignored. The challenge had hidden that, because it changed the route's state.

## Retry times

A refusal for a full link or an overloaded worker now scales its interval by the fraction of the cell's proxies that are saturated, and a link's interval uses its spare capacity, not 15% of all. With 4 of 24 saturated, the same refusals
get hints a sixth as long. If all are, hints are as in [1082](1082-retry-times-on-a-full-link.md). The probability of admission is unchanged: a rate below the estimated capacity would never find out that a machine has become faster.

## The generator

A handshake now takes its phone's three round trips, and the proxy holds the connection for one of them. `connect_concurrency` counts only handshakes that wait for a proxy, so a scenario's value does not depend on its round trips.
The emulation costs one packet that a real phone does not send: the kernel acknowledges the ServerHello while the generator holds the answer.

Phones now handshake from the address of their UDP socket. With one socket, the limit per source address then admitted 200 a second, which went unnoticed for an hour, so local runs lift it too. And a redirect first freed its slot at once: all
6,000 phones of a scenario with regions started together, and 5,812 were refused. Holding the slot through the redirect's round trips then limited 256 slots to 620 phones a second. The delays before an initial phone's ClientHello now count as past,
and 128 slots connect about 1,400 a second with no refusal.

## Results

`routes/reconnect-storm`, in one run, lost 17 of 104,050 messages instead of 132, duplicated 62 instead of 214, and peaked at 1.34 times the packets instead of 1.50. It still fails.

**Twelve million phones connected in 212 s,** in one run at d55b49df with OpenSSL 3.5: half by 73 s, and 90% by 157 s. **The goal of 130 s is missed.**

| Seconds | Flows/s | Refusals/s | A proxy's packets/s | Its idle CPUs, of 8 |
|---|---|---|---|---|
| About 10 to 30 | 88,000 | 5,600 | 81,000 | 2.1 |
| 75 to 95 | 66,000 | 12,800 | 94,000 | 2.5 |
| 160 to 180 | 36,000 | 17,400 | 100,000 | 3.5 |

A flow took 20 packets. With the 140,000 packets/s at which most links saturated, filled to 85%, that needs 124 s. What lay between:

- **A wave of saturation.** Proxy 13 refused, then 14, 15 and so on, around the whole list. A refused phone tried the next configured address, so that proxy got twice the handshakes, up to 9,000 refusals a second and 1 s of queue.
  The earlier run shows the same pattern, where we had taken it for slow machines. Each phone now has its own order.
- **The closed loop again.** The other proxies had equal rates and idle time, because the generator's slots sat in those queues: 385,000 attempts waited out the 3 s for a verdict. A slot is now freed after 0.5 s.

Neither change has run at full size.
