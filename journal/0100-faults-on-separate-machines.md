# Faults that need separate machines

## Question

Processes on one kernel share a page cache, a clock and a loopback interface. SIGKILL keeps unsynced writes, so no local
test can tell whether a store syncs before it acknowledges. Hence, on 10 machines at MTU 1500:

1. Does P1 hold when stores lose power under churn, one and then all three at once?
2. Does P2 hold under one-way partitions, delay between zones, a slow disk, and wrong or stepped clocks?

## Set-up

Ten 2-core AMD EPYC VMs: 3 with a store and an etcd member, 3 with a proxy, 2 with a gateway, and 2 with 5,000 phones each.
Commit 64c6969, OpenSSL 3.5, one run each. The scenarios are in `scenarios/machines/`. A power loss kills the machine's
processes and discards the writes that were not synced. It tears no block.

## Results

| Scenario | Flows established | Messages | Undelivered | Largest added delay | Verdict |
|---|---|---|---|---|---|
| `power-loss` | 38,373 | 79,458 | 0 | 255 ms | Passed: every record is on at least 2 disks |
| One power loss of all stores, with `fsync` and `fdatasync` replaced by no-ops | 12,357 | 9,513 | 0 | 28 ms | **Failed, as it must:** 1,695 records are missing |
| `one-way-partitions` | 22,432 | 100,123 | 0 | 262 ms | Passed |
| `wrong-clocks` | 24,080 | 111,985 | 0 | 258 ms | Passed; 10 duplicates at the gateways' failures |
| `slow-disk`, cold takeover | 16,864 | 56,030 | 0 | 209 ms uplink takeover, 7.0 s downlink | Passed; 51 downlink messages were outside P2 |

No phone handshook again in any run. The answer to both questions is yes. With all stores down, handshakes got retry
hints, and they resumed within 5 s of the restart.

## What we got wrong

- **The first `power-loss` failed its own limit, and the scenario was at fault.** It restarted all three proxies at once, to
  make them read every record. That leaves no route, which P2 excludes: an idle phone is reachable again only after its next
  keepalive, 5 s here. One downlink sample took 5,049 ms against `max_takeover_ms = 5000`. P1 held for all 35,461 flows and
  no message was lost. The scenario now restarts the proxies one at a time, with the same limits and power losses.
- Cold downlink takeover took up to 2 s longer than the keepalive interval. The probable cause, not confirmed, is that the
  gateway keeps an absence report for 1 s and then waits up to 1 s to retransmit.

## Limits of these runs

- Power losses and partitions came within about 0.5 s of their declared times, some of them early. The table therefore gives
  the largest delay of all messages, not of the takeover samples.
- A power loss also ends the store's observer, so P7 is judged there from the number of records, not of writes.
- The slow-disk runs show that a slow replica delays no message while a fast one works. We did not count how many of their
  reads reached the disk.
- Clock steps change only the wall clock. A frozen `CLOCK_BOOTTIME` is covered by the simulator alone.
