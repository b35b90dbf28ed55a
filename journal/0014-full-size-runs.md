# Full-size runs on one machine

**Question.** Do the takeover goals hold with 500,000 flows a proxy, and does the whole deployment fit on 32 cores?
`docs/performance.md` has the takeover figures. This is what the attempts taught.

| Attempt | Outcome |
|---|---|
| `takeover-kill`, 1.5 million phones | Passed at the first attempt, and again after the last changes. |
| `one-proxy` | Never finished connecting: admission refuses handshakes while workers are busy, as designed. The scenario lifts that limit. |
| `deployment`, 12 million phones | Abandoned at 400,000. They connected at 6,000/s, so all would have taken over 33 minutes. |
| `burst-standby`, 3 proxies | Stopped while connecting, at a rate that had fallen to 2,700/s. The cause was not found. |
| `burst-standby`, 2 proxies | Invalid; 6.3 s. |
| `takeover-all`, 2 proxies, 4 phone threads | Invalid: the generator fell 2 s behind within 3 s of the pause. |
| `takeover-all`, 3 proxies, 10 phone threads | Invalid: abandoned with 40,851 messages undelivered or in flight. |
| `takeover-pause` | Invalid: 100,023 spurious retransmissions. It recovered within 20 s of the resumption. |

**Wrong guess: that a flow costs about its two TLS handshakes.** It costs the machine 2.7 to 4 ms: 1.0 to 1.5 in the generator's
TLS, 0.7 to 1.0 in the proxy's, and the rest in TCP, three synced writes, two reads and two path validations, each with its own
wake-ups. Churn of 4,000 flows/s would take a third to a half of the machine, and 900,000 keepalives/s over half. The deployment
needs its generator on other machines.

**Wrong guess: that two proxies are a cheaper equivalent of three.** With two, every phone lacks a standby during the fault, and
probes the silent proxy from 1 s on.

**A resuming proxy is harder than a dead one.** In `takeover-all` the proxies received 125,000 datagrams/s before the pause and
320,000 after it, when each returning phone needs a resync. Once anything saturates, here the generator first, replies take longer
than the 155 ms timeout, and phones add up to four probes each. The gateway at 100,000 messages/s (0013) and the network of 123
machines (0101) failed in the same way.

Nothing reduced load under congestion. Entry 0015 fixes that, and entry 0019 has the later runs.

`takeover-all` then passed unchanged, in one run of b58f2f5 on OpenSSL 3.5, with all 1,448,881 messages delivered once. The p99.9 takeover
delays, uplink / downlink, were 172 / 255 ms for the pause, 166 / 254 ms for the isolation and 166 / 254 ms for the kill. The longest added
delay of any message was 846 ms.
