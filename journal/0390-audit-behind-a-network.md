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
- P8's check first took TCP segments for datagrams. A phone that spent 11 s on TCP seemed to exceed the bound by 17, because
  streams use 524-byte segments and the ends of fragments were small. The relay now reassembles the stream.
- The call audit was invalid three times, by a recorder that was 0.3 to 1.3 s late in the burst after an outage. Its receivers
  now yield after each read: 0.16 s, with the same limit. One upgrade run on an overloaded machine (2.6 s late) lost and
  repeated messages; that test now reports such a run as invalid.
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

The first four were fixed, and have not recurred.

## Results

One 32-core VM that also ran other tests, with one worker per proxy and two per gateway. A case has about 1,660 calls and
MESSAGEs. The code changed between runs: 0dffeba and 7d4a2a4, then 1861e7c, then 41cc6c4 for the zones and 01f57f6 for two gap cases.

| Cases | Runs | Repeated executions | Failed without exemption | Failed, exempt | Slowest ring after the recovery |
|---|---|---|---|---|---|
| A zone with a core node: 3 and 9 proxies, both ways and each way | 18 | 0 | 0 | 21 to 32 a run | 0.73 s |
| The same without a core node | 18 | 0 | 0 | 0 | 0.74 s |
| One link: proxy to gateway, gateway to core, core to core; seven of stores and etcd at once | 20 | 0 | 0 | 0 | 0.72 s |
| 262 radio gaps, alone and with seven gateway faults | 18 | 0 | 0 | 0 to 2 | 7.4 s, in a gap |

The exempt calls had a transaction in progress at the cut, or began one within 5 s. In the six zone runs examined, the last was
placed 3.1 s after the cut, and up to 11 callees were still ringing 50 s later. Phones stayed within P8's bound, with a margin of 0 to 6.5 datagrams,
except for the miscounted run above. In both gap runs that counted it, 9 of 48 phones tried TCP.

The message audit passed at eb2a210: 81,981 messages, none duplicated, and at most 4.2 s for one to which P2 applies. The call audit
passed at 41cc6c4: of 10,457 calls, 166 failed, all exempt.

## Mixed releases

| Case | Result |
|---|---|
| New agents, C library and Python client on nodes of 701cdaf: a proxy's crash and pause; a gateway's crash | 0 of 3,889 calls failed, with no handshake |
| Phones of both releases on new nodes, and on a half-upgraded cluster: a proxy's crash and pause | None failed |
| The same phones on new nodes, with a zone cut off | No repeat at the carrier, and no failure from 5 s. Old libraries delivered 3 and 4 requests twice |
| Rolling upgrade of stores, proxies and gateways from either release, in both orders, at 300 messages/s | Each of about 18,000 messages a run was delivered once |
| The same from 701cdaf with calls, and then its three Kamailio nodes | None failed before the Kamailio nodes' turn. Then 4 to 10 of 3,250: an old node's 503 at the start of its maintenance, or a re-INVITE in progress when it stopped |
| All nodes of 701cdaf are replaced at once without etcd, and then rolled back | Address hints, flows and a revocation worked both times |
