# A portable client

**Problem.** Phones run Android, iOS, Windows and embedded Linux, and keep their keys in keystores. The library needed epoll and
a PEM key. Journal 0072 had rejected an interface without I/O, because every application would rewrite the fallback and the timeouts.

**Boundary.** Those now live in `client::Session`, together with TLS, so a driver only moves bytes. The Linux library is one
such driver. Events are polled rather than delivered by callbacks: their order alone guarantees that a message is delivered before
its acknowledgement is sent (P5), nothing is reentrant, and a binding needs no upcalls except for signing.

| Decision | Options | Choice |
|---|---|---|
| Stalled TCP | Polling `SIOCOUTQ`, as before; `TCP_USER_TIMEOUT` | The socket option, which replaced a timer per connection. Java lacks it, and times unanswered writes while no route answers. |
| External key | An OpenSSL provider; `EC_KEY_METHOD` | The deprecated method: 70 lines against several hundred. It covers ECDSA, the only algorithm of the Secure Enclave. An OpenSSL without it will need the provider. |
| New certificate | Use it at the next renewal; renew at once | At once, so that the old certificate can be revoked without ending the flow. |
| Hashes | Nettle everywhere; OpenSSL in the library | OpenSSL. A phone derives a few keys per hour, so Nettle's speed buys nothing there. |
| Java | The foreign function API; JNI | JNI and the Java 8 library, which Android has. |

Debian has no OpenSSL for MinGW. The Windows build links conda-forge's DLLs, whose C interface works with either compiler.
