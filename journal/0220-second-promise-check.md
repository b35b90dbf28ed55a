# The second independent promise check

## Problem

Release 0.2.0 has a stricter P2 and new promises about calls. The audit of journal 0110 could see
neither. It used 2 s keepalives and a shortened handshake queue, had no idle phone, exempted downlink for
a keepalive interval after a restart, and sent only MESSAGE to a scripted core. A reviewer who wrote none
of the product brought it up to date.

## Promises and checks

Each check has at least one mutation of a passing record that it must reject.

| Promise | Checks |
|---|---|
| P1, I11, I12 | `replication`, `quorum`, `record_size`, `durability`, `catch_up` |
| P2: 5 s, no handshake; repair in 5, 10 and 35 s; also without etcd; warm restart | `delay`, `flow_count` |
| P3, I1, I2 | `nonces`, `epochs` |
| P4, I3 to I5, I7, I10 | `integrity`, `forgeries`, `replays`, `proxy_fencing`, `amplification`, `routing_headers` |
| P5, I6, I8; "not sent" is true | `acknowledgements`, `duplicates`, `gateway_fencing`, `refusals` |
| P6, for a handshake flood | `retry_hints`, `delay` |
| P7 | `store_writes` |
| No established or ringing call fails | `responses`, `answer_delay` |
| New calls ring within 1 s: at once after a kill or drain, 3 s after other faults | `ring_delay` |
| Nothing executes twice; each transaction ends; no phone is left ringing | `executions`, `final_responses`, `ringing_ends` |
| A call reaches only its callee, with the caller's identity; no new handshake or registration | `parties`, `handshakes` |

**Messages:** 7 proxies, 12 busy agents, the Python client and 64 idle agents, at 300 messages/s. A second
proxy fails exactly at each repair deadline, and only then are the idle phones called. Exempt are only
messages sent while every proxy is down or handed to a failed gateway, from 0.5 s before (formerly 5 s).

**Calls:** 40 calls/s among 40 phones, half on UDP and half on TCP, and to a carrier, through three
gateways and three Kamailio nodes. The carrier has no agent, which would hide a second execution. A
transaction is exempt if the caller's own core node failed while it had it. A call placed in the 3 s after
a silent gateway or core fault may fail, as may a transaction during an access outage.

**Not checked here:** anything that needs network delay, loss or NAT, and so the 10 ms goal (the
development machine's kernel has no netem); fairness between identities; one cut trunk; a gateway cut off from the core; voicemail;
revocation, privacy and upgrades; timer C; power loss. Scenarios and other tests claim those.

## Results

Each row is three message runs and three call runs at once on one VM, from the second row on 8 shared cores.

| Commit | Messages | Calls |
|---|---|---|
| 6b3d52d | Two passed; one failed by a mistake of the audit | The first two findings below. All invalid by the recorder's lag |
| 7fe2808 | All passed | No violation, but all invalid by the recorder's lag |
| **31d6b79** | **All passed:** 23 checks, 32 mutations rejected | **All passed:** 10 checks, 14 mutations rejected |
| 679e2a3 | None passed, with the recorder up to 0.7 s late | None passed, with the recorder up to 2.1 s late |

At 31d6b79, each message run sent 73,000 messages. About 1,700 were exempt from P2, and 34 to 49 of those
were lost. Up to 5 reached the core twice, during a gateway's failure. Messages took up to 3.2 s while a
gateway was paused, and up to 31 ms after all proxies had restarted, idle phones included.

Each call run placed 10,400 calls, and nothing executed twice. 156 to 197 calls failed, all exempt: nearly
all were ringing on a core node that failed, and 42 to 53 of those callees still rang after 50 s.

At 679e2a3 the VM's load average was over 50 and all six recorders stalled. Five runs were invalid by
their lag limits. The violations were:

- 105 requests that a phone received twice. Each was first read over 0.58 s after it was sent, so its
  agent had repeated it after T1.
- 59 calls that rang late. They were not examined one by one.
- Two 200 responses without an ACK, after their callers had got 480 in an access outage. The audit's user
  agent acknowledged only the first final response, which is corrected. The record does not show whether
  those 200 responses arrived.

One further message run of 679e2a3, alone on those cores, passed all 23 checks. That commit has no valid
call run.

With release 0.1.0, the proxy faults alone (at 40 messages/s) give 76 violations of P2, and the whole
schedule stops at the proxy that restarts without etcd. So the idle phones do detect slow repair.

## What the check found

| Finding | How | Outcome |
|---|---|---|
| A core node on a gateway's IP address took a peer's request for a gateway's, and sent every repeated 200 to a gateway instead of that peer. During a 12 s gateway hang, 10 calls to the carrier failed in one run; in the other two, their answers waited for the gateway. | Audit, then a minimal test | Fixed in 5067c7e |
| Every call to a carrier visited all core nodes, so one node's death failed all that were ringing: 71 and 76 calls of other nodes' phones in two runs. | Counting the exempt calls | Fixed in 1abe8c4 |
| With a To tag and `Privacy: id`, a phone sent a MESSAGE with another's From and no asserted identity. | Reading, reproduced | Fixed in 66b89de |
| Kamailio remembered a transaction for 15 s, although core.md requires 42 s. | Reading | Fixed in 66b89de |
| One identity could fill Kamailio's shared memory. | Reading | Limited in 66b89de, to 340 to 820 MB |
| A flapping proxy that stayed listed caused no route alert. | Reading | Fixed in dc59d2a |
| A node confirmed a revocation that it had failed to save. | Reading | Fixed in 9921f90. `flow revoke` still does not wait for the stores' copies. |
| A stolen store could write the highest map version, and the documented response did not discard its map. | Reading | Bounded in 9921f90, except at a node that starts without a map |

It missed the faults that b26bc16, fcefc9c, 54ce803 and 7e18b0c fix, which other tests found.

## Mistakes of the audit

- It first exempted a call if any node in its Via list failed, which hid the second finding.
- It bounded no answer's delay, so the first finding failed only one run of three. `answer_delay` rejects
  all three records.
- It took the gateway of a response from the Via, which all gateways now share, and took the agent's own
  504 for a forged message.
- The call recorder lagged by 0.4 s in every run. Garbage collection was the first wrong guess, and an
  outage's backlog the second, for which 31d6b79 relaxed the limit. It also stopped yielding once per
  overdue call. The lag fell to 78 ms at most, so the limit is restored.
- Without a core, `status` always fails now, so the test that a killed node makes it fail could not fail.

## What remains under defaults, as documented

A ringing call fails with its core node, and a callee whose caller then cancels rings until timer C.
Putting a core node into maintenance gives 503 to the calls of the next 0.5 s. An idle phone whose NAT
rebinds is unreachable until its next keepalive.
