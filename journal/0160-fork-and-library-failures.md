# A library that neither reuses a nonce nor ends its host

**Problem.** After `fork()`, a child's `sigedge_close` sealed CLOSE with its parent's counter, so the parent's next datagram
reused a key and nonce (P3). The new test showed a second effect in 0.1.0: the child removed the sockets from the epoll set
that both processes share, and the parent aborted in its own `sigedge_close`. The library also aborted when a thread could
not start, when memory was exhausted, when OpenSSL failed, and on a nested `sigedge_process`.

## What a child gets

| Option | Verdict |
|---|---|
| A new flow, transparently | It has the parent's instance, so it would take over the parent's incoming calls. |
| An error, always | Breaks a program that opens a client and then daemonizes, which worked in 0.1.0. |
| **An error, unless no process has run the client yet** | Chosen. Before the first `sigedge_process` there is no flow. A word in a shared page selects one owner. |

`pthread_atfork` misses `clone` and `_Fork`, and a process ID can repeat in a PID namespace. The owner's ID is therefore kept in a
`MADV_WIPEONFORK` page. Every entry point checks it, and so does the return from every callback, because a callback can fork.
The Python client checks such a page where it takes a sequence number.

## Failures

Making each of the 20 or so checks that the library can reach return an error would have put error paths into the proxy's
data path too. The library instead links a check handler that throws. Each entry point catches, marks the client as failed, and
reports one event.

The test exhausts memory at the first allocation, then at the second, and so on: 124 points from opening to an acknowledged
message. It found that catching is not enough. Abseil's containers are not exception-safe, and destroying the client after a
failed allocation ended in `free(): invalid pointer`. A failed client now erases its keys and leaks its pending messages.

libstdc++'s bounds assertions still abort. They guard memory safety, and no resource shortage reaches them.
