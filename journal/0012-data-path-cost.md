# The cost of a datagram

## Roofline

| Stage of one keepalive | Lower bound | Source |
|---|---|---|
| Kernel: receive and reply on loopback | 3.7 to 5.5 us | Measured before the project, 2 cores |
| Two AES-GCM operations with key set-up | 0.4 us | `alternatives/aead_scaling.cc` |
| Hash slot and 3 cache lines of the flow, among 1 million | 0.1 us if the misses overlap, 0.6 us if not | Estimate |
| Parsing, window, rate limit | 0.05 us | Estimate |

User space can reach about 0.6 us, an eighth of the kernel's share. A relayed message is two datagrams (fragment and
acknowledgement) and two trunk messages, whose TLS and TCP cost is shared by a batch.

## User space, change by change

`data_path_benchmark`, 1 million flows, CPU time in ns; 32-core AMD EPYC VM, one run each.

| Build | Keepalive | 800 B up | Ack up | 800 B down | Load a flow |
|---|---|---|---|---|---|
| OpenSSL 3.0 EVP | 1,895 | 1,794 | 1,389 | 1,413 | 12,440 |
| + intel-ipsec-mb | 1,200 | 1,187 | 1,081 | 985 | 11,722 |
| + prefetch of a receive batch, one HKDF context per thread | 785 | 734 | 561 | 1,095 | 13,144 |
| + prefetch of a trunk batch (another VM, with huge pages) | 663 | 639 | 499 | 488 | 9,535 |

**Wrong guess:** reusing the HKDF context gains nothing measurable. A load is 46% libcrypto, spread over allocation, name
lookups and cleansing inside three HKDF calls. The deprecated SHA-256 functions would avoid that, but only by writing HMAC
here. At 13 us, 500,000 loads are 6.5 core-seconds over all surviving proxies, so it stays.

## Which AES-GCM

ns per call with another key on each call, for 24 / 800 bytes (`alternatives/aead_scaling.cc`, same VM).

| Library | 1 thread | 4 threads | 8 threads | 16 threads |
|---|---|---|---|---|
| OpenSSL 3.0 EVP | 481 / 711 | 618 / 812 | 634 / 928 | 661 / 966 |
| Nettle 3.8 | 193 / 662 | 255 / 692 | 256 / 720 | 262 / 748 |
| intel-ipsec-mb 1.3 | 214 / 284 | 300 / 373 | 502 / 751 | 842 / 1,115 |
| The same, with 1 million cached expanded keys | 492 / 743 | 396 / 686 | 355 / 694 | 330 / 662 |

- **Caching:** the 28-byte derived keys are cached, since deriving one costs over 1 us. Expanded keys are not: they take 1,008
  bytes, and on one thread fetching them is slower than expanding again.
- **Surprise:** Debian's ipsec-mb does not scale. Its disassembly shows a store to a global error variable in every call, and
  back-to-back calls level off at about 19 million per second in all. Eight saturated workers make about 2 million.
- **Chosen:** ipsec-mb in the x86-64 programs, because a production proxy has one or two workers. Nettle would be the choice
  beyond 8. The client library keeps OpenSSL, so that applications get no further dependency.

## Memory

A resident flow was 184 bytes plus its identity, or 224 bytes of heap. In `takeover-kill.toml`, two proxies held 3 million flows
in 825 MB: 275 bytes each. A phone has two, and 12.4 replay floors of 8.14 bytes, so 651 bytes against a goal of 640. The rate
limiter's refill time now serves as the time of last activity, and the creation time is a 32-bit distance from the expiry. That
makes 176 bytes, and one malloc size class less for identities of up to 24 bytes. The same scenario then measured
810 MB, or 270 bytes each: a third of the expected gain.

## Where the time really goes

The first 32-core run showed that the user-space work above is the small part. At 400,000 keepalives/s, four workers used
3.25 cores: 8 us each. The largest symbols were wake-ups (7%), enqueueing at the receiving socket (4%) and freeing buffers that
another core allocated (3%); GCM key set-up had 3% and the prefetch 2%. On loopback a sender also pays for the receiver's half of
the stack, and on 32 cores every buffer crosses caches, which the 2-core floor did not include.

At low rates per worker it is worse: 12 workers sharing 135,000 datagrams/s used 25 us per datagram, because a wake-up of a
virtual CPU costs more than the datagram. Hence `batch_interval_ms`, with which a busy loop sleeps briefly so that events share a
wake-up, and one worker as the default. That gained less than expected: 12.0 to 11.3 us per datagram at a production proxy's
rate, for 0.36 ms of p99 delay (0013).
