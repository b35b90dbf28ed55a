# Paths that drop large datagrams

**Problem.** Below an MTU of 1,228, keepalives succeed and INVITEs vanish, so the TCP fallback never started.

| Option | Verdict |
|---|---|
| Smaller fragments | Their size is fixed in version 1, and the gateway keeps nothing per idle phone. |
| Pad every keepalive | Over 10 times the bytes on the phone's radio. |
| Probe only after a loss | The first call of every such phone is late, and the phone sees nothing of a lost one-fragment message. |
| Probe only on a new path | Misses an MTU that shrinks later. |
| **Probe on a new path, and on the gateway's loss notice** | Chosen: 2,400 bytes per flow and address. |

Loss must not move phones to TCP, least of all under congestion. A probe therefore counts only if a keepalive beside it was answered, and
4 must fail in a row. A proxy answers a probe without moving the flow, so a phone on TCP can test UDP at no risk.

A path that sends no ICMP errors stalls TCP too. Fallback connections, and handshakes after a failed one, use a segment size of 536.

With packets over 700 bytes dropped on loopback, a message to an idle phone took 1.5 s when the MTU had just shrunk, and 13 ms
on a path that was small from the start. In 0.1.0 it never arrived.
