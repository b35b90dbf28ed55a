# Comparison with Kamailio, HAProxy and bare UDP

`bench/peers/run --duration-s 3` at commit fe9d02a, three runs on an otherwise idle 32-core AMD EPYC VM, over loopback. Each
server has one worker and 8,000 connections; messages have 800 bytes. Figures are the range of server CPU microseconds per
operation, user and kernel. Memory excludes kernel socket buffers, which favours the peers.

| | Keepalive, 16,700/s | Message, 2,100/s | Keepalive, saturated | Message, saturated | Bytes per connection |
|---|---|---|---|---|---|
| Kamailio 5.6 | 36 to 46 | 57 to 66 | 23 to 25 | 26 to 30 | 42,000 to 42,300 |
| HAProxy 2.6 | 54 to 55 | 49 to 52 | 51 to 56 | 33 to 35 | 22,100 |
| UDP echo | 10.3 to 10.7 | 18 to 19 | 6.3 to 6.9 | 6.2 to 7.8 | |
| sigedge proxy | 10.4 to 11.8 | 77 to 85 | 5.9 to 6.0 at 137,000/s | not measured | 234 to 270 per resident flow |

Kamailio parses SIP and forwards it on UDP. HAProxy copies bytes to one TCP connection per phone, and relays keepalives both
ways. sigedge also relays an acknowledgement of each message, and its gateway is not in this table. With a standby, a phone
costs two keepalives and two flows (470 to 540 bytes, without the replay floors of ended flows). Phones of sigedge and of the
UDP echo share sockets, while each peer connection has its own.

**Against the goals.**

- Keepalives are at the UDP floor, but at 1/4 of Kamailio's cost instead of 1/5; the floor itself is above 1/5. That run
  had 13,856 phones and used 0.81 cores, so it is not saturation.
- At a production proxy's message rate, with no keepalives to share wakeups, sigedge costs 1.6 times as much as HAProxy.
  This was not profiled. The likely causes are the second wakeup for the acknowledgement, and the process's idle cost.

**What went wrong.**

- Kamailio's default allocator made it look worse than it is. On 2 busy cores with 800 connections, TLSF reduced a handshake
  from 12.6 to 3.3 ms, a saturated message from 116 to 25 us, and a connection from 58 to 41 kB. The table uses TLSF.
- The search for sigedge's highest rate stalled at its second step, 333,000 keepalives/s, until the run's time limit, so the
  saturated message figure is missing. The probable cause is that the proxy refuses handshakes above 85% worker load, so
  the last phones never connected. The script now lifts that threshold and bounds each step.

## Second measurement

The rate search now completes. Three VMs of the same type ran three runs of each cell; figures are CPU microseconds, in run order.

- **A:** the whole comparison, with sigedge at `32deb9f` alternating with the peers. `generator.batch_interval_ms` was 1.
- **B:** single sigedge workloads at `f7d3dce`, with that interval at 0, and one at 1 as a control.
- **C:** saturated messages only, with sigedge at `df8eb5c` (interval 0) alternating with the peers.

| | VM | Keepalive, 16,700/s | Message, 2,100/s | Keepalive, saturated | Message, saturated |
|---|---|---|---|---|---|
| Kamailio | A | 46.5, 44.3, 43.2 | 73, 77, 67 | 25.2, 27.9, 25.4 | 27.2, 38.3, 26.5 |
| | C | | | | 30.1, 35.0, 29.6 |
| HAProxy | A | 58.2, 56.6, 57.2 | 57, 60, 56 | 56.9, 64.8, 63.3 | 41.7, 38.5, 40.5 |
| | C | | | | 35.2, 34.9, 34.0 |
| UDP echo | A | 12.1, 11.6, 11.9 | 18, 19, 22 | 7.1, 6.6, 7.4 | 7.1, 7.2, 8.6 |
| | C | | | | 5.8, 6.4, 5.8 |
| sigedge, polling generator | A | 11.4, 13.4, 12.8 | 86, 83, 90 | 5.7, 5.9, 6.1 | 7.9, 7.9, 8.7 |
| | B | | | 5.8, 5.4, 6.1 | |
| with the gateway | A | | 211, 208, 225 | | 14.9, 14.4, 17.2 |
| sigedge, blocking generator | B, C | 18.0, 16.4, 18.4 | 87, 81, 94 | 9.5, 8.3, 8.2 | 13.6, 13.4, 11.9 |
| with the gateway | B, C | | 198, 187, 219 | | 21.9, 21.6, 20.7 |

On A, a connection added 42,151 to 42,199 bytes to Kamailio and 22,098 to 22,101 to HAProxy; a flow added 169, 134 and 192 to sigedge.

**A was unfair to the peers.** The sign was that sigedge beat the UDP echo. Since 0084, a batch interval makes `sigedge-load` poll
and send with `UDP_SEGMENT`, while `edge_load` blocks in epoll, so only the peers paid for waking their receivers. The setting lowers
the saturated proxy's cost by 30 to 40%. The script no longer sets it, and the last two rows are the comparison.

**Saturation still differs.** The peers have 512 operations in flight. On B, sigedge was offered 172,516 keepalives/s and received
104,000 to 122,000; the script's own search accepts a loss of at most 10%. On C, the search ended at 71,796, 71,796 and 80,111
messages/s with 0.95 to 0.98 cores. At 138,564/s, latency reached seconds, and one run exceeded P2's 5 s.

**Against the goals,** by medians:

- 1/5 of the best peer's CPU is missed. Saturated, a keepalive costs 1/3.1 of Kamailio's and a message 1/2.2, or 1/1.4 with the gateway.
- 1.5 times the UDP echo is met for saturated keepalives (1.2), and missed for messages (2.3), which also cross a TLS trunk both ways.
- At 2,100 messages/s alone, the proxy costs 1.5 times as much as HAProxy. **Wrong guess** above: the idle cost is not a cause. At 1
  message/s the proxy used 0.01 CPU seconds in 3 s, against 0.55.
