# A gateway said "not sent" for a delivered request

**Found by** simulator seed 60107 (0402), which still failed at 599be4f.

## The history

| Time | Event |
|---|---|
| 18.8 s | The network is divided for 72 s. Gateway 0 and two of five proxies keep etcd. Phones reach both sides. |
| 27.8 s | The other side's leases have expired. etcd lists one gateway, and each proxy that it lists has trunks to that gateway alone. |
| 61.3 s | Gateway 0 loses its link to its side's core node. |
| 69.2 s | A phone sends a request, which waits in gateway 0. |
| 72.1 s | A retransmission passes gateway 1, reaches the core and is acknowledged. |
| 79.3 s | Gateway 0 has seemed alone for over 42 s, and answers `503 no-core`. |

## Cause

0310 let a gateway answer if it had seen no sign of another. Every such sign comes from leases and trunks, and a partition removes both.
Gateway 0's inputs were those of a cluster whose other gateways had been removed.

## Fix

| Option | Verdict |
|---|---|
| Remember that another gateway once existed | A gateway that restarts during the partition has no such memory |
| Configure the number of gateways | The file is stale while a gateway is added |
| Refuse each copy, and let the phone count them, as for `overload` | Sound, because only the phone knows every copy. It needs a new frame and new clients; not built |
| **Never answer** | Chosen. The response, and the code that inferred solitude, are removed |

The responses to the core (`no-trunk`, `no-flow`, `queue-full`, `overload`) speak only of one copy, which the gateway itself holds, so they stay.

**Cost:** with one gateway and no core, an agent's phone gets 504 after 30 s instead of 503 after 10 s, as it already did with several gateways.
A library still reports a failed send after 10 s.

## Tests

`ReportsNoUnsentRequestThatOtherSideOfLongPartitionDelivered` scripts the history, and fails without the fix. Three tests required the 503.
They now require that the gateway says nothing, and still that an expired request never reaches the core.
