# A signature that completes later, mobile targets, and the hybrid key exchange

## Signatures

A hardware keystore can take hundreds of milliseconds, or wait for the user. `sigedge_config.sign` runs inside the TLS
handshake, so the phone's current flow stopped for that time at every renewal, and Java held the client's lock.

OpenSSL cannot return from `SSL_do_handshake` at the signature. The options, of which only the last was built:

| Option | Why not |
|---|---|
| `SSL_MODE_ASYNC` | Its fibres need `makecontext`, which Android lacks, and Android is where the keystores are. |
| Pause in the certificate callback | It runs before the server's Finished has been read, so the digest does not exist yet. |
| Sign a placeholder, then rewrite CertificateVerify and Finished from the key log | A hand-written part of TLS. |
| Run the step on another thread's stack, with a strict handoff (chosen) | One short-lived thread for each input of a handshake, only if the application asks for it. |

The two threads never run at once, so the session needs no lock and stays deterministic. The request is an event rather than a second
form of the callback: both C APIs and Java already deliver events, and the JNI layer lost its upcall. A child of `fork()` has no copy of the
thread, so it leaks the task instead of joining it.

## macOS and Android

The only obstacle was `explicit_bzero` in `Secret`. `memset` with a compiler barrier replaces it on every platform, which also removed
the Windows shim. `scripts/cross-compile` takes 20 to 30 s of CPU time for each target.

zig ships the C headers of macOS, and neither it, Debian nor conda-forge has Android's. The script therefore compiles for Android's target with musl's
headers, which checks Clang, libc++ and the ABI, and would not notice a function that only bionic lacks. Once, the same translation unit was also compiled, with no
warning, against the headers of bionic 731631f30 for API level 24.

## X25519MLKEM768

The group list is tried at run time, because a library built against OpenSSL 3.0 can be loaded with 3.5. The client sends both key shares, so
a proxy on OpenSSL 3.0 needs no HelloRetryRequest. With conda-forge's OpenSSL 3.6 in `LD_LIBRARY_PATH`, the unit test sees the hybrid group in the
ServerHello, and the handshake, portable-client and small-MTU integration tests pass. `openssl speed` on a shared machine: the server's encapsulation takes 93 µs instead of 75,
and the client's two operations take 145 µs instead of 73, plus 34 for its second share.

## PJSIP

Neither Debian 12 nor conda-forge packages PJSIP, so a transport for it could not be tested, and none is shipped.
