# The client library's interface

**Problem.** An application has its own event loop and threads. The library has up to two UDP sockets, a handshake
connection, several fallback connections and many timers, and all of them change while it runs.

| Option | Verdict |
|---|---|
| No I/O: the application sends the datagrams and runs the TLS connection | Every application would rewrite the fallback and the timeouts. Kept as the internal `client::Client`, which the simulator and the load generator use. |
| A library thread | Callbacks would arrive on a foreign thread, which SIP stacks must register and lock against. |
| Socket callbacks, as in libcurl's multi interface | Portable, but the application must track a changing set of descriptors. |
| One descriptor and a next-deadline call | The first plan. A `poll` timeout does not count suspended time, so a phone that wakes would wait out the rest of it before its next keepalive. |
| **One epoll descriptor that contains a `CLOCK_BOOTTIME` timerfd** | Chosen: two functions, and no timeout to get wrong. The cost is that the library runs only on Linux. |

**Callbacks, not a receive queue.** An acknowledged message must have reached the application (P5). A `receive()` call
would need either an early acknowledgement or a second call to confirm. `Connection` instead queues the state machine's
effects, runs the callbacks, and sends the datagrams last. A callback can therefore send or close; if it closes while
other messages are undelivered, the queued acknowledgements are discarded.

**The TCP carrier** abandons a connection when TCP has acknowledged nothing for 3 s. Waiting for a reply would not work,
because a phone's acknowledgements get none. A closed connection makes the client contact its routes at once, so over TCP
even a phone without a standby is reachable 2.3 s after its proxy is killed.

That test first reported 4 ms, and proved nothing: the fallback had contacted every route, so other proxies still held
the flow. It now waits until only one does.

On loopback, the median round trip is 0.29 ms over UDP and 0.35 ms over TCP, and a takeover costs the same on both (81 to
181 ms). Detecting that UDP is blocked takes 1.7 s. Racing TCP from the start would save that on the few networks that
block UDP, at the cost of two more connections for every flow elsewhere; it was not built.
