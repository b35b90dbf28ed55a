# 1004: Links that queue

**Question for five machines.** [The full-size run](1002-routes-on-machines.md) collapsed behind queues. Where is such a queue, at the sender or the receiver, and do all peers share it? Does a packet's size matter, and
do the two directions share one limit? The answers decide what a proxy can measure, and what the one-machine model must imitate.

**Question for 36 machines.** With shared trunks and the controller below, does a cluster whose proxies, stores and gateways each have their full load survive the deployment's faults? Three eighths is the smallest
size with three proxies and two gateways in each zone.
