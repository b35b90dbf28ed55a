# Waking an app

## Problem

At 100 ms RTT, a pushed app without saved state needs five round trips: TCP, TLS, the flow request, the path challenge, and its answer
with the INVITE's way back. `bench/wake_latency.py` (real cluster, two Kamailio nodes, two gateways, a TUN link whose round trip measures 101 ms,
starts spread over 0.1 to 2.1 s after the push) showed what came on top:

| From the app's start, in ms: min, median, max | 0.4.0 | Now |
|---|---|---|
| INVITE, after the previous process closed its flow | 523, 652, 877 | 515, 522, 525 |
| INVITE, after it was killed and the proxies still have its flow | 542, 704, 1,491 | 521, 522, 524 |
| The first REGISTER's response | 665, 674, 686 | 517, 524, 535 |
| INVITE, after `sigedge_notify_wake` | no such call | 203, 204, 204 |

The limit is 505 ms on that link. The rest is TLS on both sides, the store write, two record reads and the proxy's batching.
The INVITE waited for the core's next copy, or for the gateway's retransmission, which had backed off. The REGISTER was dropped because its address was not
yet validated, and came again after 250 ms.

## One mechanism: the path watch

Both wait for the same event, a validated path, which only the proxy sees. A gateway now asks for it (PATH_WATCH), and the answer is a FRAME without a frame, which
has the address and passes the existing revocation check. A proxy of 0.4.0 ignores the watch, and everything is then as before.

| For the call | Why not |
|---|---|
| The core repeats every 50 ms | 400 INVITEs for each unanswered call, and still late. |
| The INVITE waits in `MessageSender` instead of being refused | The core's push and failover logic depend on the refusals, a send lasts 6 s and the wait 20, and a send to a killed app's flow would still back off. |
| Infer the push from `pn-prid` | A core that follows RFC 8599 takes the 430 as final and sends a new branch later. It would get a call that it has given up, or the app a CANCEL for a live Call-ID. |
| A copy beside the ordinary send, only with `Sigedge-Pushed` (chosen) | The responses to the core are unchanged. The library already absorbs the second copy. |

| For the REGISTER | Why not |
|---|---|
| Forward it without the address, or with an unvalidated one | Cores use that header for emergency calls and fraud checks. |
| The client holds it until a challenge | Old clients gain nothing, and its second copy can still arrive unvalidated first. |
| The proxy relays it again after the validation | The repetition can be diverted while the first copy was not, so two gateways deliver it (I13). |
| The gateway holds it (chosen) | Only the watch's answer or a copy of the same message releases it, so a gateway that lost its trunks meanwhile releases nothing. |

The first version asked for "the current path, if there is one". After a kill, that was the dead flow's, and the answer used up the watch. The watch now names the flow.

## A caller who hangs up

The push makes the system ring before any INVITE, and tm sends no CANCEL for a branch without a provisional response. A second push was rejected: relays written for
0.4.0 would present it as a call, and iOS requires each VoIP push to ring. Sending the INVITE and then its CANCEL would ring once more. The gateway already turned the
ACK of a timed-out INVITE into a CANCEL, by its To tag. Refusals of a pushed call now have such a tag, and that CANCEL waits for the path as the INVITE did.

## Sleep

It is CLOSE on every route, with the flow kept; no new frame was needed. A lost CLOSE only makes that call take the path of a killed app.
The first test failed in about one run of seven. I guessed that the CLOSE had overtaken a keepalive in another queue, and a fix for that changed nothing.
The app had gone to sleep while its third proxy was still reading the record, and that proxy takes a second datagram of the keepalive class for a repetition. It is a
window of milliseconds with the effect of a lost CLOSE, so it stays.

## The last milliseconds

Packet times of a new agent process showed 15 ms beyond the handshake's three round trips. The handshake thread slept for its batch interval after the first
store's reply, although no other handshake was there to share it. It now does not batch while it has exactly one connection, which moved the median from 529 to 516 ms
(both on a busy machine). Under load nothing changes, so a busy proxy still adds up to 32 ms; that was not measured.

From `exec` of the agent, the median is 539 ms, and 229 ms with saved state. It sends its SYN after 20 to 27 ms, of which `sigedge --version` alone takes 15: the one
program of all roles loads 46 libraries. Five round trips of that link and 30 ms are 535 ms, so the agent misses the goal by 4 ms, and the library meets it.
