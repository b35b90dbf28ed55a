# Resumption, measured again

## Until it rings

`bench/wake_latency.py`, seven calls a row, on a link of 101 ms and three CPUs of their own, with [refused INVITEs repeated by the core](1560-a-refusal-is-true.md). The grant's address token has removed one round trip from a start without state.

| Until the INVITE, in ms | Minimum | Median | Maximum | Goal |
|---|---|---|---|---|
| Library, no state, after a close; a kill | 413; 415 | 415; 417 | 425; 522 | 530 |
| Agent from `exec`, no state (539 before) | 432 | 437 | 440 | 530 |
| Library, saved state, after a close, kill or sleep | 206 | 208 | 211 | 230 |
| Agent from `exec`, saved state | 224 | 229 | 233 | 230 |
| Its own INVITE has passed the core | 57 | 58 | 61 | 50 |

## CPU time

The runs of [1281](1281-building-resumption.md) were invalid. `bench/resumption_cost.py` alternates with 0.4.0 on four CPUs of their own, and accepts only runs that pass. It resumes 10,000 flows a second at three proxies, and 0.4.0 makes 1,000 handshakes.

| µs in proxies and stores | Handshake of 0.4.0 | Resident | Times | With three reads | Times |
|---|---|---|---|---|---|
| At first | 1,648 | 70 | 23.8 | 88 + 24 | 14.7 |
| Stores read new records from a hash table, and loops poll | 1,871 | 72 | 26.2 | 90 + 5 | 19.9 |
| No key of client epoch 0 is tried: run 1 | 1,656 | 67 | 24.7 | 96 + 6 | 16.3 |
| Run 2 | 1,733 | 73 | 23.8 | 78 + 6 | 20.5 |
| Run 3 | 1,883 | 67 | 28.5 | 107 + 6 | 16.5 |

**With reads, which is the usual case for an app that was stopped for minutes, it misses 20 times in two runs of three.** The last change saves nine derivations, about 2 µs by count, which the spread hides.

The profile is flat. The kernel has 42%: 16% sends the replies, including their delivery on loopback, and 8% is scheduling. SHA-256 has 10%, AES-GCM 5%, and no other function of the product over 1.1%. By thread, workers have 74%, the store client 13%,
the stores 6% and the hint writer 5%. What stands in the way is the count: three routes, each with a read and two exchanges.

| Idea | Result |
|---|---|
| Write consecutive hint slots at once | No gain, since freed slots are reused in random order. Sorting them would help only after this scenario's mass close. Reverted |
| Open the third route a round later | It only moves the cost out of the measured seconds. Not built |
| Give a resumed flow an address token after its first challenge | One exchange of six less, about 10 µs. It changes what proves an address (I7), so it needs the model and a review first. Not built |

`restart-storm` passed on eight CPUs: 240,000 resumptions, no handshake or write for them, and none of 649,051 messages lost. The first route came 6.3 ms (p99 27, at most 50) after two round trips.

## The upgrade tests

The tests of mixed releases take up to 280 s each, which had been mistaken for a hang. The one that failed at times was `test_state_works_at_each_step_of_an_upgrade`: with two routes, both reply in every round, so the first was always the one
that the phone asked for a plan. If that was a proxy of 0.4.0, the phone got no third route, and saved nothing. It now asks the other next. Alternating after every plan was tried first; it changes all phones, and failed one simulated seed of 400, which was not traced.

The network audit then counted two routes where agents had three, because it knew only the opening with a challenge. It now also accepts a first reply in the epoch of the phone's datagram, for a phone and proxies of this release, within the token's lifetime and before any move.

## Other checks

With OpenSSL 3.5.9 on both sides, the ServerHello selects X25519MLKEM768, and the tests of port 443 pass with the larger ClientHello. No test in CI can check that on Debian 12. PJSIP is still in neither Debian 12 nor conda-forge.
