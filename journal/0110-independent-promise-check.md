# An independent check of the promises

## Problem

`sigedge-load` runs the production client and was written together with the system, so it can share
its assumptions. This check was written from the design and the manual, by a model that wrote none of
the product.

## Method

`tests/integration/audits/test_promise_audit.py` runs 12 real agents, one Python client and its own SIP core
at 300 messages/s for two minutes, with 2 workers in each proxy and gateway. It kills, pauses,
isolates, wipes, rolls back, adds and drains nodes, floods a proxy with handshakes, and restarts
everything. A fault lasts 6 s, so that waiting for the node cannot meet the 5 s bound.

| Promise | Evidence |
|---|---|
| P1 | When a grant arrives, its flow ID is in two stores' files. No grant while two stores are paused. |
| P2, I9 | Each message's delay, and the number of flow IDs in captured headers. |
| P3, I1, I2 | Captured headers and tags. No epoch has two ports or outlives a restart. |
| P4, I3 to I5, fencing | Content and identity of each delivery. Replies to replayed, altered and queued keepalives. |
| P5, I6, I8 | The Python client's acknowledgements. Delivery counts while captured datagrams are replayed. |
| P6 | The verdicts of 900 simultaneous ClientHellos. |
| P7 | Store counters, and the growth of store files, across five proxy faults. |
| I7 | Reply sizes at an unvalidated address. Address changes are not covered. |
| I10 | Routing headers, also base64-decoded, contain no flow ID, epoch or proxy port. |
| I11, I12 | A store's files when it becomes ready. Every granted flow answers after the last restart. |
| Commands | `cluster.json`, `/ready`, `/metrics`, `status`, `--check`, signals, shared `agent.toml`, the example scenario. |

Delivered SIP cannot show that a proxy accepted a replay, because the gateway suppresses the
duplicate. Numbered keepalives can. Each of the 22 checks must also reject an edited record.

The manual also promises revocation within 2 s, rotation without loss, renewal, TCP fallback and
tolerance of wrong clocks. Other tests cover these; this check does not, nor `fsync`.

## Findings

1. **A paused gateway broke I8.** On resuming, it delivered what had queued on its trunks, and one
   message twice: a retransmission had reached its second worker. Gateways now fence themselves as
   proxies do. Repeats of messages queued early in the pause fell from 38 to 0.
2. **A slow core broke I8, with no node failure.** A worker whose core connection stalled for 1.5 s
   lowered its own priority, and its sibling delivered the retransmissions: 40 requests arrived as
   71. A starved recorder found this by accident. The reproduction is
   `test_gateway_delivers_each_message_once_to_a_core_that_stalls`. Proxies now prefer or avoid all
   workers of a gateway together, and that test passes.
3. "Only a gateway's own failure can duplicate a message" was too strong. By the code, losing one
   trunk or the core connection can too. `docs/guarantees.md` says so.
4. Two gateway defaults were wrong in the configuration reference.
5. By the code, any node's key can write all of etcd, a gateway can decrypt flow records, and a
   trunk's proxy ID is not tied to its certificate. `docs/security.md` states the exposure.

The first two have one cause: duplicates are suppressed per worker, but I8 speaks of a process.

## Runs and the recorder's own faults

All runs were on 2 cores with a load average of 17 to 67, so they give no takeover figures.

| Run | Result | Correction |
|---|---|---|
| 1 | Finding 1. False reports of nonce reuse and replays. | The capture had recorded and replayed the audit's own probes. |
| 2 | The Python client fell behind. 8 responses were missing at a gateway kill. | The client got its own thread. The core now reads input that precedes a reset, which an asyncio stream discards; this is the likely cause, and a stated limit of P5. |
| 3 | 157 late messages, all queued inside the recorder. | That queue is no longer read one message at a time. |
| 4 | 10 late messages, and too few probes. | The recorder now measures its lag. |
| 5 | Lag of 13 s. Finding 2. | A lag over 1.5 s makes a run invalid. |
| 6 | Aborted at load average 65: no probe got a grant. | |
| 7 | No violation in 35,757 messages, 103,636 headers and 219 grants, but invalid: lag of 3.5 s. 52 messages were lost, all outside P2's conditions, and 4 repeated at gateway failures. | |

No limit of a promise was relaxed. In runs 2 to 5, every check of P1, P3, P4, P7, the
acknowledgements of P5 and the retry hints of P6 passed.

## Review of changed fault tests

| Change | As strict? |
|---|---|
| Gateway restart in `test_sip_calls.py`: on TCP, Kamailio runs without `force_rport()` and `set_reply_no_connect()` | **No, but justified.** The claim is narrower: with Debian's routing on TCP, a ringing call is lost. The core never sends the response to a live socket, so no gateway could pass. The manual states this, and UDP still runs unchanged routing. The failing version was never committed, so its assertions could not be compared. |
| `handshake-flood.toml` (a5ae2e5) | Yes. Only the comment changed; it no longer claims 10 times the capacity. |
| `deployment.toml`, `one-proxy.toml` (176f568) | Yes in events and limits. But they now override batch intervals and `max_data_path_load`, so their figures are not those of the defaults. |
| Simulator (dc5d4b3): recovery timeout of 60 s instead of 80, frozen clocks, a second takeover, a store profile | Stricter. Seeds map to other schedules since then, so an earlier failing seed is no regression test. |
| The same commit: a grant checks only its own record | Yes for that grant. An earlier record's loss is now found only by the other durability checks. |
| The same commit: a move may take 60 s plus its copy time, instead of 80 s | Looser above 13 records at 2 records/s. Justified: the rate limit forces that time. |
| The same commit: the simulated gateway drains for 2 s instead of 0.5 s | Yes. It follows a fix in the product, but it is a copy, so it does not test that fix. |
| Load checker (dfb5338): every gateway failure excuses duplicates for 3 s longer | **Looser, and broader than necessary.** Justified only for uplink after a pause or isolation, whose trunks can time out after the fault has ended. The soak run's one duplicate, 0.8 s after an isolation, fits that, but was not traced. |

The checker's extra 3 s was then narrowed to pauses and isolations. It still covers both directions.

A second reader checked the later changes. The stalled client test had stopped showing that the connection table is full, and
now asserts it. Three benchmarks that had gone from three proxies to two were not equivalent, and are restored. `takeover-all.toml`
keeps its change from two proxies to three, which is lighter on each survivor.

## Repeat after the last fixes

With the servers of c969ef5 on an idle machine, all 22 checks passed and rejected all 30 edited records: 29,771 messages, 85,922
headers and 300 grants, with a recorder lag of 0.2 s. Seven messages were lost outside P2's conditions, and none was duplicated. A
proxy fault alone delayed a message by at most 91 ms, and one during a gateway's pause by 3.7 s.

## Repeat after the speed and congestion changes

At f7d3dce, on the first run, all 22 checks passed and rejected all 30 edited records: 29,981 messages, 82,019 headers and 297 grants,
with a recorder lag of 0.12 s. One message was lost outside P2's conditions, and none was duplicated. A proxy fault alone delayed a
message by at most 91 ms, and one during a gateway's pause by 4.2 s, up from 3.7 s.

Two new code paths had no test on a running cluster. Each now has one, which fails when its code is removed.

| `test_gateway_delivers_each_message_once_` | Mutation | Result of the mutation |
|---|---|---|
| `when_one_worker_loses_its_trunks` | Proxies hash over workers instead of gateways | The request arrives twice |
| `after_its_core_queue_overflows` | No `cancel_delivery` | 46 of 600 requests are lost |

The second test's first version failed with 6,000 deliveries. It used a TCP phone and a core that never answers, so the agent ran
SIP's timer E, as documented. It now uses a UDP phone.

### Finding: the retransmission budget breaks P2 without congestion

A proxy whose datagrams do not reach phones, but which still relays uplink, is never ranked as unresponsive. A third or a half of all
downlink messages then need a retransmission, and at f7d3dce an acknowledgement adds only 0.3 tokens. Below half its capacity, the
budget admits no second retransmission.

The table shows one production `Relay` in virtual time, with such a fault for 30 s, a 50 ms RTT, uniformly chosen endpoints and a
fixed share for the failed proxy. Cells are messages later than 5 s / timed out. It was not reproduced on a running cluster; the
audit's 300 messages/s cannot reach the budget.

| Proxies | Messages/s per worker | Loss | 0.3 tokens | 0.7 tokens | 1,000 tokens |
|---|---|---|---|---|---|
| 3 | 10,000 | 1% | 0 / 0 | | |
| 3 | 25,000 | 1% | 0 / 49 | 0 / 0 | 0 / 0 |
| 3 | 2,100, plus 150,000 in 3 s | 1% | 4 / 3 | 0 / 0 | 0 / 0 |
| 2 | 5,000 | 1% | 21 / 462 | 0 / 0 | 0 / 0 |
| 2 | 10,000 | 0 | 5,432 / 9,444 | 0 / 0 | 0 / 0 |

The budget now earns 0.7 tokens.

### The other changes since 3947c64, by code review

| Change | Verdict |
|---|---|
| Replay window kept across epochs | I3, I4 and I6 hold. Acceptance still compares the whole epoch, and the kept window only rejects more. An echo from an earlier epoch is below the phone's `min_echo` |
| 1-byte epoch number | It can match falsely, which costs a floor or a timeout, but cannot differ falsely |
| Flow arena | Flows never move, each leaves both indexes before it is destroyed, and its destructor runs |
| Coalesced keepalives | Safe. A keepalive behind a close or an altered datagram from its own address gets no reply, costs one timeout, and is in no drop counter |
| Gateway worker selection | I8 holds. With one gateway, a worker without trunks now stops its endpoints' uplink, and keepalive replies do not report that |
| `cancel_delivery` | I8 and P5 hold: every `kQueueFull` precedes the message's first byte |
| `MessageSender` | Timers point to `std::map` nodes, which survive a rehash. With 3 routes and a 50 ms RTT, 5 s now allow 7 transmissions instead of 11 |
| Keepalive timeouts | After a reply that took 4 s, replacing a dead standby takes up to 15 s, in addition to the interval that P2 excludes |
| Downlink throttle | It acts only during a trunk backlog, and the manual excludes saturation from P2 |
| Store batching and smaller log | P1 holds: the delay precedes the synced write, and the reply follows it |

### Changed tests

The failures that prompted the first four edits were not reproduced. Both edited tests passed once.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The snapshot test waits for the standby's path validation (05ab17a) | Yes. It failed both proxies within one keepalive interval, which P2 excludes for downlink | Yes. Traffic must still pass, without loss or a handshake, through the proxy whose generation repeats |
| SIPp's named transaction (05ab17a) | Yes. Order is not promised | Yes |
| Kamailio's buffer (4004134) | Yes. P5 ends when a datagram is sent | Yes for the promises. It no longer shows that the default buffer absorbs a takeover's burst |
| SIPp accepts a repeated ACK or BYE (4004134) | Yes. Each retransmitted 200 gets an ACK | Almost. All 1,000 calls need every message, but a late ACK that the product duplicated would now pass. This audit checks duplicates |
| Two metric waits and `pause_process` (05ab17a) | Yes, races | Yes, with the same conditions |
| Benchmark scenarios (6a69fd0, 8e7366d) | No; the generator was tuned | Yes in traffic, events and limits. **Weaker in one check:** with `phone_sockets = 1`, a datagram for the wrong phone's address arrives more often. Batching adds to measured delays |
| `handshake-overload.toml` connects with a concurrency of 128 instead of 16 | No | Yes. It affects only the initial connections, whose rate can only raise the peak that goodput is compared with |
| Zone loss scenarios (0c9221d) | The layout was too easy | Stricter. The files equal those of the failed first attempt |
| Three mutation patches | Outdated context | Yes: the same mutations and expected violations, and they apply |
| `messaging_test.cc` | No; the timeouts changed | Yes. It asserts the new schedule exactly, and has four more cases |
| `tools/checker` | An abandoned run lacked its last 12 s | Yes. Messages in flight are excused only in a run that is marked invalid |

## Repeat after segmentation offload and the descriptor reserve

At d53b48b, each configuration passed all 22 checks on its first run, and they rejected all 30 edited records. Other work shared the cores.

| `worker.segmentation_offload` | Messages | Headers | Lost outside P2's conditions | Duplicates | Longest delay: proxy fault / with a gateway's pause | Recorder lag |
|---|---|---|---|---|---|---|
| Off | 29,921 | 80,326 | 3 | 0 | 92 ms / 4.2 s | 0.27 s |
| On | 31,088 | 84,249 | 6 | 0 | 1.0 s / 4.3 s | 0.74 s |

The 1.0 s is probably the recorder's lag, but was not traced. That run set `gso_max_segs 1` on the loopback interface, because the capture
would otherwise see only a packet's first header. `test_segmentation_offload.py` sends unsplit packets in both directions. It finds
the same deliveries and drop counts with and without the option.

### Edits since b58f2f5 that weakened a check

| Edit | Verdict |
|---|---|
| `count_handshakes` ignored refused and failed attempts before the first flow | A busy machine explains only refusals. Failures count again |
| Any lease could be missing at its revocation | Now only the dead proxy's can, and the leases are listed before it is killed |
| Tests pass their own `--base-port` | No test was left for `cluster plan --base-port 0`. One is added |
| The generator's sockets use `UDP_GRO` | **Still weaker** where proxies use offload. The kernel counts dropped packets, so the limit of 0.1% overflowed datagrams is up to 64 times looser. A plain socket reported 900 drops for 18,000 datagrams. A proxy's `receive_buffer` counter has the same unit |
| `deployment.toml`: offload | Offered load, events and limits are unchanged, but **socket overflow is less likely than with real phones.** The same buffer held 2,000 datagrams of 64 bytes in packets of 20, and 246 as separate datagrams. Sorting the core's requests by size lengthens downlink packets too |
| `deployment.toml`: `max_data_path_load` below its default of 0.85 | **The carried load can be lower.** Proxies refuse churn earlier, as P6 allows, and no limit requires any churn to complete. Read `handshakes_refused` and `disconnected_phones` with the result |
| After a failed handshake, a batching generator awaits the next verdict before its ClientHello (c40afe2) | **A lighter load.** Most refusals then cost no key share and no read of a ClientHello |
| The gateway avoidance test waits for the core connection | Justified, because P2 needs a working gateway. Its 5 s no longer include the reconnection to the core |
| The Python client's certificate error may take several attempts; a dashboard query may take 60 s instead of 10 | Justified. Every attempt must still fail, and neither time is promised |

The other edits are as strict as before. With 4 pytest workers on one core, 13 new or edited tests passed five times, and all of CI's
integration tests passed once, except that the load and package tests ran alone.
