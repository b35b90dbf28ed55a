# Listeners' phones in sigedge-load

**Problem.** Only eight scripted clients had checked P4, P5 and P6 for a listener, and none of them lost its own connection.

**Decision.** A second fleet with a ledger of its own, beside the flows. The flows' ledger judges one-way messages by routes, copies and datagram losses, none of which
exist here, and a listener needs whole transactions. The faults, the core's receiver and the report are shared. The new ledger judges at the end of the run, which costs about 80 bytes a request.

A request is covered only while its connection lasts, so the end of a connection could excuse anything. It is therefore judged by itself: it needs a fault of that listener, or the loss of all gateways.
The core keeps sending to disconnected phones, because that is where a false "not sent" would arise. Three mutants of the listener show that the checks fail.

## What it found

| Finding | Cause | After |
|---|---|---|
| Under floods, connected phones' p99 was 92 ms | An iteration accepted 512 connections but served 256 descriptors, and refused connections stayed until the next 50 ms tick. The two were changed together | 58 ms, although that run shared its CPUs and the first did not. The maximum is still 170 ms |
| Flows' messages were refused for 0.8 s after a gateway was cut off | In the choice of a gateway, not in the listener | Fixed there |

No run violated P4 or P5. With one of two gateways failing in five ways, none of 42,000 requests failed, and the slowest took 3.3 s.

**A wrong guess.** The first runs reconnected only 350 phones a second, and failed two scenarios' own limits. That looked like the listener's limit. The generator's new TLS context had taken its
key exchange from the host's `openssl.cnf`, which was P-384: 3 ms on each side. It now names X25519, as the flows' handshakes do. A flood can choose P-384 too, and then gets fewer handshakes from the same time slices.
