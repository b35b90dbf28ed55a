# The retransmission timeout, and sending on both routes

A takeover is a retransmission on the next route, so its delay is the timeout: 1.5 x RTT plus an 80 ms margin, or an initial
250 ms without an RTT sample. A phone always has a sample. A gateway has one only for a phone that it recently sent to.

## Method

`bench/cluster/build-alternatives && bench/cluster/measure_cluster.py OUTPUT retransmission`, at `5b602fe` on a 32-core AMD EPYC
VM, with 2 cores per case. The variants are `alternatives/0010-*.patch`. 3,000 phones exchange 2,000 Zipf messages/s through three
proxies for 17 s, and one proxy is paused from 10 to 16 s. Each cell has three runs in order, with 415 to 555 takeover samples per
direction. All 45 runs passed the checker and delivered every message. Delays are in ms, and exclude messages that lost a fragment.

| Network | Variant | Uplink p50 | Uplink p99 | Uplink max | Downlink p50 | Downlink p99 | Downlink max | Spurious | Datagrams at proxies, thousands |
|---|---|---|---|---|---|---|---|---|---|
| 50 ms RTT | Default | 159, 159, 159 | 164, 163, 164 | 167, 164, 167 | 157, 157, 157 | 251, 252, 251 | 251, 252, 251 | 0, 0, 0 | 41.6, 41.7, 40.9 |
| | Margin 10 | 88, 88, 88 | 92, 91, 92 | 94, 99, 94 | 87, 87, 87 | 252, 252, 252 | 252, 252, 252 | 0, 0, 0 | 41.4, 41.5, 41.0 |
| | Initial 125 | 159, 159, 159 | 163, 162, 162 | 167, 164, 168 | 126, 126, 126 | 158, 159, 159 | 158, 160, 159 | 0, 0, 0 | 40.6, 40.7, 40.8 |
| | Margin 200, initial 500 | 279, 279, 279 | 283, 283, 283 | 285, 286, 286 | 279, 276, 279 | 501, 502, 502 | 501, 502, 502 | 0, 0, 0 | 41.1, 41.0, 40.8 |
| | Both routes | 1, 1, 1 | 1, 2, 1 | 2, 3, 2 | 1, 1, 1 | 1, 2, 1 | 2, 5, 2 | 19581, 19735, 19830 | 70.3, 70.9, 70.9 |
| 50 ms RTT, 2% loss, 10% reordering | Default | 159, 159, 159 | 194, 198, 193 | 210, 204, 210 | 157, 157, 157 | 262, 259, 281 | 279, 277, 286 | 111, 129, 115 | 44.8, 45.7, 45.0 |
| | Margin 10 | 89, 89, 89 | 127, 129, 122 | 140, 133, 127 | 87, 87, 87 | 274, 257, 276 | 283, 281, 283 | 127, 145, 156 | 46.1, 46.0, 46.2 |
| | Initial 125 | 159, 159, 159 | 200, 191, 193 | 209, 193, 200 | 126, 31, 126 | 207, 193, 209 | 313, 218, 263 | 105, 97, 118 | 45.4, 44.8, 44.9 |
| | Margin 200, initial 500 | 279, 279, 281 | 313, 313, 311 | 322, 322, 320 | 279, 279, 279 | 528, 532, 520 | 533, 533, 536 | 122, 106, 119 | 44.8, 45.9, 45.2 |
| | Both routes | 1, 1, 1 | 34, 34, 33 | 35, 35, 35 | 1, 1, 1 | 35, 30, 32 | 36, 36, 35 | 4669, 4791, 4662 | 74.2, 74.8, 74.8 |
| 100 to 300 ms RTT, 10% reordering | Default | 406, 412, 391 | 618, 590, 618 | 696, 655, 684 | 151, 75, 155 | 606, 573, 553 | 959, 808, 1283 | 1310, 1247, 1269 | 44.3, 44.6, 44.1 |
| | Margin 10 | 328, 322, 322 | 522, 518, 504 | 576, 571, 539 | 27, 110, 164 | 479, 506, 477 | 698, 622, 679 | 1357, 1311, 1402 | 44.6, 44.6, 44.6 |
| | Initial 125 | 397, 383, 395 | 610, 586, 627 | 655, 662, 659 | 46, 30, 81 | 590, 565, 541 | 921, 1013, 613 | 2508, 2515, 2609 | 46.3, 46.4, 46.7 |
| | Margin 200, initial 500 | 520, 520, 520 | 696, 754, 725 | 795, 814, 808 | 434, 410, 428 | 709, 717, 766 | 1078, 856, 844 | 654, 629, 618 | 43.2, 43.6, 43.3 |
| | Both routes | 1, 1, 1 | 114, 115, 122 | 136, 139, 140 | 1, 1, 1 | 98, 115, 112 | 128, 419, 144 | 20709, 20925, 20583 | 74.8, 75.8, 75.0 |

A retransmission counts as spurious only outside the fault, and if its phone has lost no datagram since the message was sent.
"Both routes" repeats every message, so its count approximates the number of eligible messages.

## Decision: the default stays

- **Both routes** removes the delay, but costs 64 to 73% more datagrams here, with a proxy paused for a third of the run. Without a
  fault it doubles every fragment, on the phone's radio and at the gateway, which has the least headroom (0013).
- **A 10 ms margin** saves 70 ms at almost no cost in these runs. They do not justify the 80 ms: that is for a core that delays
  its TCP acknowledgement by 40 ms (0061), and no run here shows that delay. The default already has half of the 500 ms goal to spare.
- **A 125 ms initial timeout** saves 92 ms on the slowest downlink messages, and doubles spurious traffic on slow networks.
- **Longer timeouts** miss the 500 ms goal on the downlink.

**Miss:** the 0.1% goal for spurious retransmissions holds at 50 ms without reordering. The default has about 2.5% on the lossy
network and 6% on the slow one. The longer timeouts leave 2.5% and 3%, so that part is not a timeout. The likely cause, not
isolated, is the immediate repair after a partial acknowledgement, when a message's last fragment overtakes its first. The other
3% fits the gateway's 250 ms initial timeout, which is below the RTT of a quarter of those phones.

## With delayed repair and a longer second timeout

`bench/cluster/measure_cluster.py OUTPUT retransmission-default`, three alternating runs of two commits, each with its own generator,
which contains the client. All 18 runs passed and delivered every message. Another benchmark used other cores during `f7d3dce`'s runs.

| Network | Commit | Uplink p50 | Uplink p99 | Uplink max | Downlink p50 | Downlink p99 | Downlink max | Spurious | Datagrams at proxies, thousands |
|---|---|---|---|---|---|---|---|---|---|
| 50 ms RTT | `3947c64` | 159, 159, 159 | 164, 162, 162 | 173, 162, 163 | 157, 157, 157 | 252, 251, 251 | 252, 251, 251 | 0, 0, 0 | 40.7, 40.9, 40.8 |
| | `f7d3dce` | 159, 159, 159 | 163, 163, 163 | 173, 163, 168 | 1, 1, 1 | 158, 158, 158 | 251, 251, 251 | 0, 0, 0 | 40.4, 41.6, 41.0 |
| 50 ms RTT, 2% loss, 10% reordering | `3947c64` | 159, 159, 159 | 193, 190, 194 | 205, 194, 210 | 35, 157, 157 | 272, 252, 274 | 283, 275, 282 | 128, 110, 133 | 45.0, 44.7, 45.2 |
| | `f7d3dce` | 159, 159, 159 | 191, 193, 198 | 214, 263, 223 | 1, 1, 1 | 196, 171, 251 | 270, 251, 251 | 1, 0, 1 | 43.2, 43.7, 43.6 |
| 100 to 300 ms RTT, 10% reordering | `3947c64` | 401, 397, 397 | 627, 565, 590 | 709, 710, 669 | 251, 237, 251 | 578, 573, 586 | 836, 676, 695 | 1324, 1337, 1309 | 44.3, 44.7, 44.7 |
| | `f7d3dce` | 399, 393, 391 | 639, 594, 586 | 850, 653, 644 | 1, 1, 1 | 578, 481, 471 | 1293, 618, 507 | 903, 909, 870 | 42.9, 43.2, 43.0 |

Relative to the eligible messages estimated above, spurious retransmissions fell from 2.7% to 0.02% on the lossy network, which meets
the goal. **On the slow network they fell from 6.4% to 4.3%, which still misses it.** The gateway's initial timeout remains the likely
cause. The commits differ by many changes, so neither these gains nor the lower downlink p50 is attributed to one.
