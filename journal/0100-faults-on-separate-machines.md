# Faults that need separate machines

## Question

Processes on one kernel share a page cache, a clock and a loopback interface. SIGKILL keeps unsynced writes, so no local
test can tell whether a store syncs before it acknowledges. Hence, on 10 machines at MTU 1500:

1. Does P1 hold when stores lose power under churn, one and then all three at once?
2. Does P2 hold under one-way partitions, delay between zones, a slow disk, and wrong or stepped clocks?
