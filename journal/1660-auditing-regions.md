# 1660: Auditing the regions' promises

**Question.** Do real clients get what [regions.md](../docs/regions.md) promises while regions fail? The checks were written from the manual, not from the cells' code.

**Method.** `tests/integration/region_audit` runs three regions 80 ms apart in network namespaces, each with a cell, a listener and a Kamailio node. 52 phones of six kinds and a carrier start 10 calls and messages a second, over links that lose 1%.
It records every datagram, transaction and command, and judges the record with 21 checks. Each check must also fail on an edited record.

## Results at c9896a89

The 19 cases ran with new seeds. Eighteen passed, with 32,475 calls and messages, 59,259 promised transactions of which none failed, and 1.06 million datagrams. The slowest promised request took 4.4 s.
`default-interval` had no valid run. In one the recorder lagged by 3.4 s, and in the other the machine's disk filled while the phones connected, so that one took another region. Neither had a failed promised transaction, of 16,320 and 16,509.

| Promise | Verdict | Evidence |
|---|---|---|
| A phone's home is in its nearest region, with one cell's delay | Held | 18 cases. `no-fault`: p99 of 6 ms added on four CPUs; on two it failed, with 20.4 ms against 20 |
| After a kill, pause or cut, a sender is served within 5 s, and an idle phone within an interval and 5 s | Held on one machine. **Broken** just after an overload, and for 2% of idle phones [at full size](1601-three-full-regions.md) | Senders took at most 2.4 s in four scenarios; 10,000 idle phones 32.2 s of 35. `client/guest` has the first miss |
| The same if only the proxies, gateways or core nodes fail, and on TCP | Held, but **broken** for [one busy phone](1663-leaving-a-cell.md) in one of four runs of `core`. Not checked for a core that hangs | `proxies`, `gateways`, `core`, `tcp` |
| No handshake or REGISTER for a copied record; a prompt handshake for any other | Held | 18 cases, `kill-with-churn` |
| Established calls survive; guests can call and be called | Held. **Broken** for a listener's client whose old connection stays open | 18 cases, the three `calls-*` scenarios; `regions_calls` has the miss |
| Other regions' phones lose nothing | Held with three times the links. **Broken** with less, and for up to 1 s after a cut ends | `partner-links-3x` passes; `partner-links-2x` and `partner-cpu-3x` fail as expected. `cut-from-all` lost 1 of 35,632 messages |
| Guests return over 16 intervals | Held | 18 cases; at most 31 moves a second of 10,000 guests |
| The lag covers every record | Held. Not checked if two replicas restart after the third has missed a write | 300 seeds of faults in both cells' stores; `young-flows` |
| P3, P4 and P5 while two cells serve a flow, with replays and clocks 90 s apart | Held. **Broken:** 21 requests executed twice at a loss, the known issue; messages time out if clocks differ by 7 to 11 s | `both-serve`, `home-ahead`, `partner-ahead`; `clocks`, `distant-clocks`; `client/guest` |
| A revocation reports each cell truly, and spreads | Held | The cases that lose, cut or slow a region; `cell_revocations` |
| `status` and `flow show` cover all cells | Held | The same cases; `cells` |
| Only stores' and gateways' links cross regions, encrypted; only the partner has the keys | Held | Captures in 18 cases; `cells` |
| Adding or draining a cell, `cell init` and key rotation end no call | Held. **Broken** after several changes of weights in a region of three cells | `drain`, `keys`, `drain-and-add`, `cell_changes`; `gateway/cell_router` has the miss |
| No cost grows with the number of cells; 120 million phones | Not checked again | [1542](1542-120-million-phones.md) |
| The partner admits calls and emergency calls first | Not checked under load | Unit tests only |
| What a stolen node exposes; real distances and NATs | Not checked | |

Of the 19 scenarios in `scenarios/regions`, 13 passed at once on two CPUs, and two failed as expected. `no-fault` and `cut-from-all` failed as above. `kill-with-churn` and `drain-and-add` first met the full disk.
The second run of `kill-with-churn` passed. That of `drain-and-add`, with 66 nodes on two CPUs, was invalid: five phones with empty budgets were redirected and did not renew before their 60 s flows expired. Why their budgets were empty is not traced. On four CPUs it passed.

At b00de03c, `kill`, `pause` and `both-serve` passed again with other seeds. `core` failed: one phone had 12 requests delayed by up to 28 s.

In the simulator at 63887e75, 0 of 2,000 seeds of `region` failed, 4 of 2,000 of `cells`, and 2 of 2,000 of all profiles. None lost data. The four exceed P8 by one packet, around the restart of an app that has no flow.

## What it found

| Finding | Outcome |
|---|---|
| After one gateway of a cell crashed, another cell tried it again instead of the next, and refused requests | Fixed |
| A retransmission at a guest's return reached a second core node | [Fixed](1663-leaving-a-cell.md) |
| Phones stayed in a cell without core nodes; one lost datagram cost a return 16 intervals | [Fixed](1663-leaving-a-cell.md) |
| A phone without a copied record waited 70 to 80 s | [Fixed](1661-a-partner-that-lacks-the-record.md) |
| A callee got a request under an altered Call-ID after it had repeated its 200 | Fixed in the agent, at the same time as the single cell's audit found it |
| A gateway refuses requests for another cell until its next attempt to link, up to 1 s after a cut has ended | A known issue. The refusal is true |
| A restarted home tries its own proxies' hints first for one idle timeout, so messages to its guests are retransmitted once | Not fixed. It lost nothing, and adds about 0.1 s at p99 |

## Checks that were wrong

Both changes were read by someone who had not written them.

- `check_returns` required a large datagram from the home after the last outage of *any* region, which an idle phone elsewhere need not get. It now uses the phone's own home, and excuses a late return only after two lost datagrams instead of one.
- `check_refusals` took any 480 for the result of a gateway's refusal. In one call, the core's own timeout came 0.3 s before the refusal of one copy, and another copy was delivered with its CANCEL. Only earlier refusals count now.
