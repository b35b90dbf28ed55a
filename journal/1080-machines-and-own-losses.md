# 1080: Runs on several machines, and the generator's own losses

## Problem

The first full-size runs of 0.4.0 on 63 machines needed two scripts outside the project, to inject faults and to sample the machines.
They also misled in three ways:

- Generators' links dropped packets in every storm. Only their sockets' drops were counted, so the cluster was blamed for that loss.
- The simulated cores forward requests over those links, and the loss appeared as violations of P5.
- One shard of 24 was still connecting at the start time. It wrote no record, and its core vanished for the others.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who injects faults | A coordinator that sends commands; each host by the clock | Each host, with the injector of local runs. No process takes commands from the network, and the control channel cannot be a victim of the congestion under test. The cost is clock skew, which shifts the takeover samples. |
| Which drops are the generator's | Its sockets; its machine | Its machine: every interface's drops, `Ip:OutDiscards` for queueing disciplines, and `Udp:RcvbufErrors` for a tunnel's socket. |
| How many invalidate a run | Any; 0.1% of the run; 0.1% of any 5 s | 0.1% of any 5 s, or any at all if the run has a violation that loss can cause. A share of the whole run hides a burst. With "any", one stray multicast packet would void 100 core-hours, although a drop cannot help a run to pass. |
| TCP retransmissions between cores | Count them as drops | No. Tail-loss probes occur whenever a machine is descheduled, so every failing run would be invalid. The link's existing limit of 2 s stays. |
| A late shard | Exit; continue | Continue, and mark the run invalid. The other figures still show why it was late. |

Reading the code showed one more cause of false P5 violations: a shard stopped its core 1 s after its own last delivery, while other
shards' requests could still pass through it. Shards now keep their cores for the 12 s in which any message is judged.

Packet filters are not injected on real hosts. They would change the machine's firewall, and the scenarios that need a real link do not use them.
