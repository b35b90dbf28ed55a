# Rare faults in the path model

The simulator found these once the model of 0301 passed its unit tests.

## P2 against P8: who pays for the answer to a challenge

**Problem.** In 11 of 60 congestion seeds, a phone still had one route at P2's deadline. Its budget was empty, and a round allows 2.4 datagrams. Two routes that need validation take four. The
rule that one keepalive gives way to an answer let the other route's NAT mapping expire, so the two routes took turns to be broken.

| Option | Verdict |
|---|---|
| Reserve two datagrams for answers | On paper: the rounds during the overload spend them on answers that are lost, and refilling takes five rounds |
| Credit an address change at its challenge, not after its validation | On paper: the same hole, if that one answer is lost |
| Every answer is free | Breaks P8: if all path responses are lost, a round costs four |
| **The first answer to a token is free, and every keepalive repeats it** | 0 of 160 seeds failed |

A lost answer then costs nothing, so no pattern of loss raises the rate. It needs a token that is still valid a round later. Keeping the validation for that long would also keep its held
frames, so the proxy derives the token from the flow, the address and the time in steps of 10 minutes. The change removed the credit for a new address, two of the five
validation states and the rule above.

## The others

| Fault | Fix |
|---|---|
| A radio gap ended both TCP streams after their paths had timed out. Only answering paths were checked after a lost stream, so the phone had no route until its next round | Check the paths in use |
| Two proxies with frozen clocks confirmed a step back of 17 s, although a third disagreed | Every answering proxy must agree |
| A message on a new route named no gateway, and its retransmission 250 ms later reached another | Take the best offer of any route |
| Dead routes still "offered" the named gateway, so the only live one was never allowed to divert | Two timeouts end that |
| Draining proxies listed each other, and each list made the phone try the others again | Being listed again clears only a failure |
| Proxies that drained together, with outdated views, left a phone with only each other | Among few proxies, drain notices repeat when the membership changes |
| A reply that crossed a CLOSE made the closed route count as working, and the phone closed its real one | A reply validates only a route that was asked |
| Without a standby, the first UNAVAILABLE was taken as transient for a whole round | It is retried once |
| After a radio gap the flow was silent, and ignored alerts, which are not replies | An alert makes the phone probe its sender |
| A restarted proxy's only prompt was lost in a radio gap | It repeats like every other notice |
| An epoch was credited at its resync, which an empty budget could not trigger (found by the promise audit) | It is credited at its prompt, once. The simulator now restarts all proxies repeatedly |
| The search replaced the standby's keepalive even when the other was answered, so its mapping expired | It waits for that keepalive's timeout |
| Two proxies with different views alternated their lists, and each list refilled the budget (P8) | Only a list with a new digest for its sender does |
| With unavailable proxies and a 700 ms round trip, late replies moved a flow between UDP and TCP without end (P8) | UNAVAILABLE shows that the carrier works |
| Proxies restarted during a radio gap. The new connections timed out, and the phone had no route until its next round (P2) | For half an interval, a connection that times out is made again with its latest datagram |
| A message that had waited for the TCP fallback gave a round trip of 1.5 s, and the next cold takeover took 6 s (found by `test_access_network.py`) | An ambiguous sample never replaces an estimate |

Most of these failed fewer than 1 in 1,000 seeds of their profile.

Charging the budget for a token that had been answered before failed 15 of 100,000 seeds: the budget was empty, and challenges stayed unanswered.

## What remains

At 713c5d1, 3 of seeds 1 to 100,000 fail.

- 64781 and 88105: links still drop packets 15 to 20 s after a surge. Without the search's TCP attempts, five such seeds recovered in 12 to 21 s
  instead of 16 to 25 s, but a phone must reach TCP within 5 s of a UDP block. Probing both routes on UDP before moving to TCP changed nothing.
- 57244: all records and three of four proxies are gone. The idle phone's first two connections go to dead addresses, and it has a new flow after 236 s.
  More frequent connections would add load at the end of every outage.
- An idle phone that needs TCP, a discovery or a handshake takes up to several intervals longer than 0.2.0's. The simulator's limit for that was 60 s, and is now 60 s plus six intervals.
- While a phone's proxy is of 0.2.0, tokens change after 3 s. If all its path responses are lost, a round costs it two more datagrams.
- The Python client still makes a search attempt without waiting for the other keepalive's timeout.
