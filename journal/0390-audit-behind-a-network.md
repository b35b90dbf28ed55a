# The promise audit behind delay, loss and cut links

## Problem

The audit of journal 0220 passed release 0.2.0, which executes calls twice in a partition. It had no access
network, could not cut one link, and had no library phone in its calls. P5 is now stricter, and P8 is new. This
check is by an author who wrote none of the product, and shares no code with `sigedge-load` or the simulator.

## Promises and checks

Those of journal 0220 remain. `test_network_audit.py` adds these. The last column says what failed with the executables
of 701cdaf; each case also rejects 16 mutations of its own record.

| Promise | Check | At 701cdaf |
|---|---|---|
| P5: nothing executes twice behind the core, unless a zone's cut interrupted it | `carrier_executions` | Zone cut: 349 repeats; 86 of the 110 INVITEs placed from 5 s later |
| P5: an application gets a request once | `phone_executions` | Zone cut: 191; radio gaps alone: 66 |
| P5: "not sent" is true | `refusals` | Zone without a core node: 9 in one run that lacked CPU time, 0 in another |
| P5: an acknowledged message reached a core node's TCP | `acknowledgements` | 2 ACKs in that same run |
| No call placed from 5 s after a cut fails, and no established one | `calls` | Zone cut: 212 calls; gateway to core link: 18 |
| P2: it rings within 5 s, also on an idle phone behind a NAT, with no handshake | `ring_delay`, `handshakes` | Zone cut: 3 calls did not ring in time |
| P8: a phone sends at most 2.5 n + 10 control datagrams | `control_rate` | Exceeded by up to 541 |
| P8: at most 5 unprompted datagrams per cause | `notice_count` | Held in the valid runs |
| A call reaches only its callee, with the caller's identity | `parties` | Held |

**Not checked here:** saturation, and so most of P6 and P8's recovery; the 10 ms goal; a NAT that changes
the address; the Java client; voicemail, push, revocation and privacy; power loss. Kamailio replaces a gateway's refusal
of an initial request with 480, so `refusals` sees only uplink and in-dialog ones. The new code made none in any run.

## Design

| Choice | Alternative | Why |
|---|---|---|
| One network namespace per node, started by `cluster plan`, `export` and `up --host`; a router drops packets | Loopback ports or addresses | An outgoing connection does not show which node made it. Kamailio's files also run unedited, mounted as `/etc/kamailio` |
| A TUN device per phone, relayed by the recorder | netem; a UDP relay | The kernel has no netem. A UDP relay misses TCP, and phones learn the proxies' real addresses. The relay also sees every datagram, which P8 needs |
| P8 classifies datagrams by size | The clients' counters | It trusts no client, and treats all three alike |
| 12 calls/s, 24 busy and 24 idle phones | 40 calls/s, as in the other audit | A case takes about half a core. Six cases on four cores made the recorder up to 1.5 s late; four on three, up to 0.2 s |

A quarter of the phones each are a UDP phone behind an agent, a TCP phone behind one, the C library and the Python
client. Each idle phone has one call, half of them 5.5 s after the fault. The carrier also places calls.

## Mistakes of the audit

- **The carrier could not see a second execution, also in journal 0220.** At 701cdaf the first partition run
  showed 0 repeats, although every mutation was rejected. Two Kamailio nodes derive the same branch from one request,
  and the carrier matched transactions without sent-by. A mutation tests a check, but only a faulty product tests the recorder.
- P8's first limit credited a zone cut with one route change, and a phone exceeded it by 1 in six intervals. The
  protocol credits the list and the `minority` flag separately, and so does the check now.
- The message audit killed a second proxy 35 s after the first was isolated from phones. P2 now allows 65 s; with 35 s,
  2 of 64 idle phones were unreachable for 7.2 s.

## Findings

| Finding | Cause |
|---|---|
| After all proxies had restarted twice in 14 s, 3 of 64 idle phones ignored every prompt, and two lost their message | The budget was empty, and a new epoch was credited only after an exchange that needed budget |
| After a partition had healed, 5 cancelled calls rang for 60 s | A core node copied an unmatched CANCEL only to its first peer. The other tests had two nodes |
| With a gateway paused and a proxy dead, 2 messages took 7.15 s | Five copies entered the paused gateway's trunks, the sixth went to the dead third route, and a new backoff then waited 4 s |
| The documented upgrade of Kamailio failed every call that rang on the second node when it stopped | The first, upgraded node had no bindings, and kept forwarding calls to a node in maintenance. The procedure has a new step |
| A paused core node relays a BYE that another has already relayed: 3 of 10,442 calls | Intended: a gateway repeats a BYE elsewhere after a timeout. core.md now says so, and the call audit allows exactly that |
