# Auditing three routes on the real programs

## Problem

P2's table and P8's bound changed with the new path model, and its prototype had never run with loss on access networks, rebinding, pauses,
partitions, drains or TCP. The network audit checked calls and P8, but not P2's repair times, and ignored TCP connection attempts.

## Method

The audit has no keys, so it reads routes from headers, sizes and times. A route works once the proxy has sent a datagram, the phone has answered under
that epoch, and the proxy has replied. It ends with a CLOSE, a closed connection, a new address, the NAT's timeout or the proxy's failure.
As a control, the path model of 0.4.0 passes the check of the second route and fails that of the third for 45 to 48 of 48 phones.

P8's constants are granted only for changes that the audit caused. A TCP connection or a challenge that follows from loss earns nothing.
The expected failure for final CLOSEs and first answers is gone. The fleet's rate is left to `sigedge-load`: 48 phones send 24 keepalives in
5 s, and the Poisson noise of 60 calls is already 13%.

The NAT changes a phone's address by adding to one 16-bit word of it and subtracting from the other, which keeps every checksum valid.

## What it found in the first versions of the path model

| Case | Result | Cause |
|---|---|---|
| Radio gaps of 1 to 4 s | 8 of 48 phones exceeded P8 by up to 10 | The first attempt after a gap won. If it was on TCP, all routes moved there and back, and each move added tokens. |
| The same, after a confirming keepalive on UDP was added | 7 phones, by up to 3.5. Periodic keepalives were up to 28 s late | A TCP attempt is two packets and cost one token. |
| The MTU falls to 700 bytes, with that keepalive | One busy phone stayed on UDP, and 22 transactions failed | Timeouts of large fragments counted as silence, which discarded the lost MTU probes. |
| A gap that covers a round, after two missed routes were reported at once | 7 phones, by up to 5.5; each moved two healthy routes | The flag of a missed round outlived the silence. |
| Gaps again | 2 phones by 0.5, and one by 7 | A TCP probe that got a reply but no challenge was not charged. Two MTU probes were lost in gaps, and the third comparison had a token only for its TCP half. |
| Gaps, after those fixes | 0 to 2 phones in each of five runs, by up to 9 | Open. While a message waits, the TCP half still gets the last token alone, wins, and moves three routes. Lost probes should probably not count if a keepalive or fragment was lost beside them. |
| Two of six proxies isolated from phones | 9 phones had one route for 52 to 68 s; after a change, 37 to 55 s | No gateway reports such a proxy, and quiet keepalives get no reply. It remains a known issue. |
| One route, on TCP, and its proxy is killed | A request arrived after 6.1 s | The phone retried the dead route first. |
| All listed proxies crash, and 1 of 24 addresses runs | 5 s in one run and 106 s in another, where 0.4.0 took under 10 s | P8 now counts the connections of a scan. It remains a known issue. |
| A zone is cut off, a phone has two routes, and the majority's reply is lost | One phone in six runs followed the minority's plan, and had one route for 51 s | Open. |
| Every TCP connection closes, and a proxy restarts later | The phone returns with its next keepalive, where 0.4.0 took under 5 s | P8 now counts the attempts. It remains a known issue. |

With 1% loss, 0 to 5 of 48 phones have two routes at a given time, and 9 did with 3% loss. A lost keepalive or answer is not retried, so a
third route opens a round later, or a NAT with a timeout under two intervals closes it until the next round.

## Mistakes in the audit itself

- It required three datagrams after every change of epoch. A fenced proxy keeps validated addresses, and a restarted one validates before it reports ready. Both gave false violations.
- It granted a returned proxy's constant at the end of the fault, but phones move there over several rounds.
- Two rebindings made phones shorten their interval, by which P8 counts and which the audit cannot see. The case now has one.
- P2 has always said that a rebound phone is unreachable until it sends. The audit had no rebinding, so it now needs that condition, for calls in progress too:
  on 0.4.0, two requests in established calls failed for that reason.
