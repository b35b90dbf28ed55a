# Event loop, HTTP and metrics

**Problem.** The data path, the stores, the control plane and the phones' library all need sockets, timers and TLS. The
design suggested Asio, an HTTP library and prometheus-cpp. A test host runs many proxies, so every fixed thread multiplies.
These choices were made from the libraries' interfaces; the rejected options were not built or timed.

| Part | Chosen | Rejected, and why |
|---|---|---|
| Event loop | epoll, one timerfd and one eventfd | Asio exposes no descriptor that an application's loop can poll, its timers do not advance during a suspend, and a cancelled operation still runs its handler. `recvmmsg` and `SIOCOUTQ` would bypass it anyway. |
| TLS | An I/O-free session over a custom BIO | A socket BIO cannot put a cleartext verdict before the handshake, or run public-key work on another thread. |
| HTTP | libhttp-parser on the main loop | cpp-httplib blocks: two threads for the admin endpoint, and three for etcd's requests and watches. libhttp-parser is no longer developed upstream, so it is confined to `service/http_parser.cc`. Debian 12 has no package of its successor llhttp as a library. |
| Metrics | One cache line per thread and series, summed at a scrape; prometheus-cpp formats the text | Its own counters are one shared atomic per series, and its server starts threads. |

The runtime and the etcd client therefore add no thread to a node.

**Details that matter.**

- Timers run only when their timerfd is among the ready descriptors, and after the others. `epoll_wait` returns `EINTR`
  after SIGCONT; checking the clock at that point would time out requests whose replies are already in the socket.
- A TLS 1.3 client finishes before the server has checked its certificate. A channel's server therefore sends an empty
  first message, or a rejected proxy would briefly count its trunk as open.
- A failed `send` does not close a stream until the input is read, which may hold the TLS alert or retry hint.
- The role is checked inside certificate verification, so that the rejected side gets an alert instead of a reset.
