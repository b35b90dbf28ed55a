# 1741: What did not make the mix cheaper

**Problem.** [The profile](1740-profile-of-the-mix.md) is flat, so each candidate is worth a few percent at most, and the same program's result varies by a tenth between runs on a shared VM.

**Method.** The three proxies of one `bench/peers/run --short` cluster ran different programs or settings, so they had the same load at the same time, with 250 µs of moderation. Equal programs then differ by up to 0.01 cores, and once by 0.02.
Changes of one function were compared by its samples instead.

| Candidate | Part measured | Cores: without; with | Verdict |
|---|---|---|---|
| Profile-guided optimization, trained on this mix | Workers | 0.360; 0.349, and 0.384; 0.361 | 1 to 2% of the mix, on its own training load. The build would need root and a running cluster, or a committed profile that every change outdates |
| Link-time optimization | Workers | 0.441; 0.442, and 0.360; 0.371 | No gain |
| Huge pages for the heap | Workers | 0.373 and 0.391; 0.371, and 0.339; 0.337 | No gain |
| One worker instead of 8 | Workers and the store client | 0.441; 0.384, and 0.339; 0.322 | No candidate, but the bound for all sharing between workers: 2 to 5% |
| AVX2 instead of AVX-512 for AES-GCM texts under 320 bytes | That library | 0.0227 and 0.0220; 0.0202 | 0.2%. Alone, a keepalive takes 120 ns instead of 170 |
| One receive buffer for a thread's workers | `recvmmsg` and its caller | 0.0595 and 0.0581; 0.0574 | Within the noise |
| Prefetching only the lines that an object covers | Flow lookups | 0.0246 and 0.0252; 0.0243 | Within the noise |
| Handshake batches of 16 ms instead of 8 | Handshake threads | 0.156; 0.149 | 0.7%, and a handshake waits up to 32 ms longer |
| Of 48 ms | Handshake threads | 0.156; 0.135 | 2%, and up to 160 ms longer, which a pushed app would add to its call's set-up |

None was kept. The three changes of code are in [a patch](alternatives/1741-small-gains.patch); together they left the workers at 0.366, against 0.359 and 0.368.

## Wrong guesses

- **That `_copy_to_iter` (0.012) waits for our buffers,** which each worker uses only every 8 ms. A buffer that stays warm left it unchanged, so it probably waits for the packet, which another CPU wrote.
- **That link-time optimization helps cold code.**
- **That something in the handshake could still be removed.** A second look at [its profile](1421-cpu-time-of-a-new-flow.md) found only X25519's key generation, 35 µs in OpenSSL's 32-bit code. Another library's would need a provider of our own, for about 4% of a flow.

## With too few CPUs

With four CPUs for seven nodes on a busy host, [thread groups](1441-polled-event-loops.md) fell behind and split. A proxy's workers, trunks and store client then woke 6,300 times a second instead of 1,100, and took 0.53 cores instead of 0.36. That is one run, and the cause of the lateness was not traced.
