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
  the last phones never connected. The script now lifts that threshold and bounds each step; it has not run on 32 cores since.
