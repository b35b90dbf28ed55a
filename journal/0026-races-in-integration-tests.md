# Races in the integration tests

**Problem.** Two CI runs each failed on one test that passes on an idle machine. We read every test that CI runs with pytest for
assumptions about timing and ports. Only the first two rows were reproduced; the others follow from the code.

| Race | Fix |
|---|---|
| Wireshark tries a port's registered dissector before heuristics. Of the ports from 8192 to 60999, 91 UDP or TCP ports hid our traffic, and the capture test uses about seven random ones | `try_heuristic_first`, which leaves none. The test vectors now use two such ports |
| One Call-ID served both directions, so a retransmitted request was taken for the next response | A unique suffix per transaction |
| "One handshake" also counted refusals before the first flow, which admission gives whenever its low-priority thread waits 200 ms | Attempts count from the first success on. Tests that expect a certificate error skip retry hints |
| A baseline was read from worker metrics, which are published every 50 ms | `Node.wait_for_worker_metrics` waits for two publications |
| `SIGSTOP` returns before the threads have stopped | `Node.pause` reads their states |
| A phone's status was read twice, and could lose its serving proxy in between | One snapshot |
| A lease expired between listing and revoking it; a registration was briefly absent after a restore | Both are expected states |
| The allowed number of renewals assumed that the test takes under 18 s | It follows from the elapsed time |

**Not changed.** These wall-clock limits are what their tests assert, so a stall of that length still fails them: the 5 s of P2, the 2 s
after a revocation, the 2 s for which an idle gateway drains, the 5 s before stalled clients time out, and 1 s of generator lag. The
certificate expiry test allows cluster time to be 0.2 s behind.
