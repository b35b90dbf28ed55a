# The same transactions through all five interfaces

Only the C API on small messages had been timed. `bench/clients/measure_clients.py` sends new random bodies through the C, Java and Python clients, the agent and the listener, and checks each. One Python process is the phone's
stack and the core, on loopback, with three CPUs for everything. "Out" is a phone's request with its response, and "in" the core's. The CPU time is that of the client's process, pipes included, for one transaction.

| Median and slowest 1% in ms; CPU time in µs | C | Java | Python | Agent | Listener |
|---|---|---|---|---|---|
| Restart and a request, certificate | 9.3, 15.1; 4,219 | 15.6, 21.7; 17,582 | 11.5, 14.3; 6,713 | 40.6, 44.0; 26,006 | 14.2, 16.9; 4,763 |
| Restart and a request, resume | 4.8, 7.3; 3,228 | 6.5, 10.8; 8,374 | 6.2, 7.4; 4,881 | 30.3, 36.0; 21,319 |  |
| Restart and a request, token | 10.4, 13.0; 4,384 | 11.3, 14.5; 8,021 | 10.6, 12.5; 5,598 | 39.9, 44.2; 25,600 |  |
| 200 B, out, 1 at a time | 2.1, 3.6; 215 | 2.0, 2.9; 425 | 2.2, 3.9; 585 | 2.0, 2.9; 208 | 4.2, 4.5; 221 |
| 200 B, out, 100 at a time | 16.4, 25.5; 80 | 9.8, 15.3; 113 | 10.9, 17.7; 104 | 10.4, 16.6; 61 | 7.4, 11.3; 25 |
| 60 kB, out, 1 at a time | 3.6, 5.5; 957 | 2.8, 6.5; 976 | 3.4, 4.5; 1,085 | 2.5, 4.8; 655 | 4.1, 4.3; 369 |
| 60 kB, out, 20 at a time | 19.6, 45.5; 675 | 15.2, 23.4; 832 | 18.6, 29.8; 784 | 9.9, 19.8; 413 | 7.2, 39.5; 198 |
| 200 headers, out, 1 at a time | 2.2, 3.7; 366 | 1.9, 2.9; 590 | 2.2, 3.9; 621 | 2.0, 2.8; 359 | 4.2, 4.6; 354 |
| 200 B, in, 1 at a time | 2.0, 2.9; 190 | 1.9, 2.8; 413 | 2.0, 3.0; 451 | 2.0, 2.8; 215 | 4.2, 4.6; 315 |
| 200 B, in, 100 at a time | 7.6, 11.5; 54 | 9.5, 14.9; 78 | 8.9, 16.0; 81 | 6.9, 14.7; 52 | 8.4, 11.0; 32 |
| 60 kB, in, 1 at a time | 2.5, 3.9; 570 | 2.8, 3.9; 768 | 3.0, 4.1; 998 | 2.1, 3.5; 418 | 4.1, 5.5; 415 |
| 60 kB, in, 20 at a time | 13.6, 18.8; 417 | 17.8, 24.2; 1,125 | 13.0, 25.4; 494 | 9.7, 18.6; 321 | 7.5, 9.9; 149 |
| 200 headers, in, 1 at a time | 2.1, 3.0; 328 | 2.1, 3.7; 549 | 2.0, 3.9; 576 | 2.0, 2.8; 310 | 4.2, 5.9; 405 |
| 8,000 users, out, 20 at a time | 3.5, 5.2; 86 | 4.0, 6.4; 131 | 3.7, 6.6; 133 | 2.9, 4.7; 82 | 4.4, 6.9; 53 |
| 3,000 calls ring, in, 20 at a time | 3.8, 5.8; 95 | 4.7, 6.6; 163 | 4.6, 7.4; 172 | 3.1, 5.8; 90 | 4.3, 6.8; 52 |
| 200 B beside those, out, 1 at a time | 2.1, 2.9; 233 | 2.0, 3.0; 450 | 2.0, 3.0; 536 | 1.9, 2.8; 196 | 4.2, 4.5; 257 |

With UDP blocked, the fallback's medians were within about 30% of these, or better. Rates are 6,000 to 14,000 small transactions a second, probably limited by the Python driver.

## Gaps, worst first

| Gap | Cause | Change |
|---|---|---|
| Java, 60 kB in: the slowest 1% took 86 ms alone and 792 ms among 20, and the rate was 106 and 213 a second | Both copies of one message overflow the system's default socket buffer. Every functional test passed, by retransmission | A buffer of 1 MiB gave 4.4 and 105 ms. In the same step, datagrams are read in batches, and no event allocates a direct buffer or looks up a class; CPU time among 100 small ones went from 161 and 103 µs to 118 and 81, within the spread of later runs |
| C, Python and the agent, 20 of 60 kB in: 95 to 103 ms in some runs; Java again 798 ms | The same, with 1 MiB | 4 MiB: 15 to 26 ms in all eight runs. `net.core.rmem_max` caps it, and a default Linux has 208 KiB |
| The agent's start: once 269 ms | Probably the state file's `fsync`, which ran on the event loop just when the first message passes | A thread writes it, and a test blocks `fsync` |
| The agent's start takes 25 ms more than a library's | Two thirds of its CPU time are the dynamic loader and the kernel, for the 46 libraries of the one program; OpenSSL is 14% | None. Linking RocksDB statically took `sigedge --version` from 11 to 7 ms, but doubles the file, and ends Debian's security updates for it |
| A lone closed loop takes 2 ms a transaction, and 4 ms through a listener | Back-to-back messages make the nodes batch, for 1 ms and 2 ms | None: it is the delay budget, and `batch_interval_ms` |

Nothing grew with state: a message takes as long beside 8,000 registrations and 3,000 ringing calls as without them.
