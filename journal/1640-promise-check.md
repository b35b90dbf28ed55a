# The promise check for one cell

**Method.** A model that had not written the product listed the promises of the requirements and the manual, and checked what real clients sent and received against them. No person has reviewed this.
It then wrote the three fixes below, so those have had less independent checking. Each audit also rejects mutated records. The final runs used **774c6e59**. Two small changes to the client followed: a proxy with ID 0, and the order in the window's reserve.

| Audit | Final runs |
|---|---|
| Messages: 16 minutes of scripted faults | Two runs were **invalid**, because the recorder lagged on a busy machine. In the second, every check of a promise passed, but an etcd member exited while the disk was full. The figures are of a valid run just after the three fixes |
| Clients: restarts from old, damaged or shared state, tokens, listeners and revocation, under random faults | 8 of 8 valid runs pass, with 227,064 messages |
| Their calls, with pushes, softphones, privacy and key rotation, on a TCP, TLS and UDP core | 5 of 6 valid runs pass. Those have 6,758 calls, and with the row above 809 faults |
| Calls under scripted faults of the core | Passes, with 10,442 calls |
| Network: 48 phones behind NAT, delay and 1% loss | Of 43 cases, 40 pass, 1 fails as expected, and 2 fail. Four of the passes, and a repetition of four zone partitions, used 96eec057, which has both changes |
| Power loss; revocations and clocks | 1 of 1; 12 of 12 |

| Promise | Result | Evidence |
|---|---|---|
| P1: a durable record of under 256 bytes | Held | 3,381 grants, each on two stores' disks, of at most 156 bytes. 665 more survived 12 simulated power losses |
| P2: takeover in 5 s, with no handshake | Held | 250,676 messages under that bound, and 35,088 of restarting clients |
| P2: surviving routes, and their repair | Held in the final runs; **known misses** | A third route after [two lost datagrams](1641-late-routes.md). A second one after two proxies are cut off from phones only |
| P2 after the path's MTU falls | **Broken** | In each of two runs, one of 12 first calls to idle phones failed. The others rang after 2.2 to 5.1 s in the first |
| P3: no nonce reuse | Held | 1.2 million headers, and 967,521 of resumed and cloned clients |
| P4: no forgery or replay | Held | 145,716 replayed and 11,043 altered keepalives; none was accepted twice or altered |
| P5: acknowledged means delivered, and "not sent" is true | Held | Over 135,000 acknowledgements, and 8,180 refusals |
| P5: at most once | Held for a process; **broken** across a reconnection | 6,280 requests that the core sent twice. After a gateway's fault, the failed run's one request reached a listener's client on two connections, and 3 of 627 pushed calls rang an app's next process too |
| P6: overload | Held for a handshake flood | 5,967 refusals, each with a hint. Other overloads and fairness are **not checked** here |
| P7: one write per flow | Held | The stores' counters in the message audit and the 8 client runs |
| P8: a phone's packets, and unprompted datagrams | **Broken** once | Two radio gaps dropped three MTU probes, so one phone moved to TCP. It was 5.5 packets over the bound, as the audit credits only changes that it caused. The fleet's rate is **not checked** here |
| Revocation, and cluster time | Held | None of 9,405 messages of revoked phones was delivered. 12 runs with restored files and wrong clocks |
| Calls survive faults and restarts | Held | 44,476 and 16,245 transactions; 2,006 BYEs after a party's restart; 526 calls of softphones |
| Tokens, resumption and listeners | Held | Half of the devices with a flow had a token. 2,403 starts from usable state, and 254 from damaged or shared state. 5,292 bounded messages through listeners |
| Privacy | Held | No identity in 7,054 messages of private parties |
| Rotation of node certificates and cluster keys | Held, up to `deprecate` | 110 renewed flows, and no failed call |
| TLS on port 443, IPv6 and NAT64, CRLs, exclusion, `key remove`, a core's loss with listeners | **Not checked** under random faults | Only their feature tests cover them |

## What it found and fixed

- A repeated 200 hid its call from the caller's ACK and BYE ([1642](1642-presumed-privacy.md)).
- A busy phone with one route did not repeat a lost request for its plan ([1641](1641-late-routes.md)).
- Undeliverable messages filled the congestion window ([1643](1643-window-of-undeliverable-messages.md)).
- Earlier: a phone that resumed an older flow got no downlink for an interval, and a deeply nested JWKS crashed a proxy.

Five deliberately broken builds were each caught: without `fsync`, with an early confirmation, without the replay floor of client epochs, without the request filter, and without presumed privacy.

## Checks that changed

A second model has read the first two.

- A call to a phone that had only two routes, and lost both, may fail until its next keepalive. P2 has always said so. It occurred in two runs.
- After a gateway's fault, an app's next process may get one more copy of a pushed call. P5 promises one for each process. A listener's second connection has no such exemption, so that audit can fail.
- The exemption for a prefixed Call-ID is gone.

## Invalid runs

At a load of 95 on 16 cores, the recorders lagged by up to 5 s, and calls failed by the hundred. Those runs were repeated, not judged. They also showed duplicates. In the message audit, all 1,866 repeated requests were at UDP phones that answered late, where
the agent must retransmit, and none was at the library. Some TCP phones got two CANCELs, probably the agent's and the core's. Two requests that executed twice in one client run were not traced, because its record was lost.

## A third run of the message audit

At 3996fb67, on a quiet machine, it was **invalid** again: the recorder stalled for 0.6 s, against a limit of 0.5. Of 251,999 messages, 10 reached a phone twice. The five that it listed were sent just before a store's directory was wiped or rolled back,
when the delays were 0.8 s. An agent repeats a request to a UDP phone after 0.5 s, which would explain them, but that was not confirmed. Every other check passed.

## Checks that became weaker

A reviewer who wrote none of them read the latest changes of tests. These are not corrected:

- The simulator allows a partner one notice of a missing record for each datagram from an address, even if it answered that datagram otherwise. So it would miss some amplification.
- The regions' audit takes a guest's connection that opened over 1 s before its first datagram for a lost SYN.
- Two expected failures accept more than their cause: any timeout on Windows with a small MTU, and any failure of the shared endpoint's test.
- The mutations of pacing and of the epoch check each remove two mechanisms.
