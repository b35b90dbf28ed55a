# The cost of establishing a flow

**Problem.** 12 million phones must connect, and 4,000 a second must be replaced, on one 32-core VM that runs both the
cluster and the generator. A flow cost that machine 2.5 ms, so they connected at 11,700/s.

    bench/handshake/measure_connect_rate.py scenarios/benchmarks/deployment.toml

Microseconds of CPU per flow, on OpenSSL 3.5, with 1.5 million phones. Each column adds one change to the one before it,
and is one 5 s sample. The first is from another VM than the rest.

| Threads | Start (3947c64) | Minimal TLS client | Fewer segments | Store batches | 8 ms proxy batches |
|---|---|---|---|---|---|
| Generator handshakes | 950 | 432 | 506 | 480 | 462 |
| Proxy TLS | 680 | 586 | 649 | 579 | 563 |
| Proxy handshake I/O | 274 | 220 | 254 | 203 | 161 |
| Proxy workers and phones | 293 | 221 | 250 | 212 | 215 |
| Stores | 305 | 207 | 254 | 128 | 124 |
| Whole machine | 2,533 | 1,686 | 1,938 | 1,622 | 1,542 |
| Flows/s | 11,723 | 18,155 | 15,046 | 18,381 | 19,021 |
