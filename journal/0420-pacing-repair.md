# Pacing a repair by its target

## Problem

Phones repaired their routes after P2's bounds (0332). We sampled each proxy's counters once a second, and logged single phones' datagrams.
In `takeover/kill.toml` at f153637, 20 s after the crash:

| Per second | Survivor 0 | Survivor 2 |
|---|---|---|
| Worker's CPU time | 0.94 s | 1.00 s |
| Alerts sent | 30,400 | 0 |
| First contacts dropped | 0 | 30,600, and later 45,500 |

**The loop of 0331 had the wrong sign.** A worker's load comes from the other proxies' alerts. Once one survivor fell behind, it stopped alerting, which
gave the other spare capacity, which that spent on more alerts. A phone whose first three contacts are dropped tries again after 4, 9 and 18 s.
That run's last phone took 34.6 s, so it showed the mechanism but no late phone. In `successive-faults.toml`, late phones had these histories:

| Fault | History | Cause |
|---|---|---|
| Crash | The first alert came after 5 to 9 s | Its sender had fallen to 400 alerts a second, because of its own new routes |
| Pause | Two keepalives were lost, and nothing followed for 29 s | No alert before the return, and the resumed proxy prompted only 5,000 phones a second |
| Restart of all | Five keepalives were dropped, and a resync came 15 s later | A worker opened 23,000 routes a second, of 34,000 that arrived |

That run lost no message, but it dropped up to 19,600 path checks a second. `congestion/small/successive-faults.toml`, on a machine too busy for its CPU limit, showed
how a message is then lost: a called phone's PATH_RESPONSE is dropped, and its budget, spent on the silence, pays for no further prompt.
Entry 0421 has a second cause, and the runs. Loads now yield to path checks, and a prompt's answer has the phone's highest priority.

## The target

| Option | Result |
|---|---|
| Drop first contacts in the kernel (0330) | Costs the worker nothing, but the last phone's time follows its backoff, not the capacity |
| Queue all, and limit the store reads to 256, or 8 during a backlog | 27,000 routes a second at 0.95 cores, and 13,000 at 0.85 beside retries. Stores answer in batches of 2 ms, so the worker idled |
| Queue all, read 512 records ahead, and load 32 between reads of the sockets | 37,000 to 45,000 a second, where the roofline is 42,000. But it collapsed, as below |
| **That, up to 65,536 waiting loads, with no alerts beyond 8,192** | Chosen |
| Serve the newest first, so that most phones never retry | Confirmations would then be timely at any overload. Not built |

A keepalive that has waited over 400 ms gets only its challenge. New flows and flows with a message bypass the queue.

**Wrong guess:** that a queued phone's retries are cheap. Behind a long queue every phone sends five. In `overloaded-takeover.toml`, each worker read 60,000 of them a second,
opened 2,500 routes, and dropped up to 70,000 keepalives. On a slow host, one run of `kill.toml` in three left 350,000 phones late.

The profile stayed flat, with half of it in the kernel, so we tuned no function. Two changes of the protocol would each save an exchange, and are not built:
a challenge beside RESYNC, and a challenge in the alert that the new proxy accepts.

## The sender

| Signal | Verdict |
|---|---|
| Its own load | Wrong, as above. It now only suspends the scan |
| The targets' levels, through the gateways | Every change would go to every worker of 3,000 proxies. Not built |
| A window of unconfirmed notices | Vanished or lying phones would close it |
| **8,000 notices a second, and two more for each that is confirmed within 1 s** | Chosen. A phone confirms once its new route has answered. No phone can lower the base rate, or earn more than two |

The credit is not per target. The lost proxy's two neighbours get 40% of the new routes, so their queues still reach 2 s while the others confirm in time.
Phones of 0.2.0, and drain notices, confirm by a challenge, which says nothing about the target.

## A proxy's return

Phones came back with their next keepalives, and closed the substitute a round later, so the datagram rate was 15 to 40% above normal in the windows after a return.
Now the proxy that a phone keeps invites it, under the same loop, with the rates divided by the number of proxies. At first only the base rate was divided: a resumed
proxy still has its flows, so it confirmed quickly, and was then offered 310,000 datagrams a second. What remains is one CLOSE per phone, which is 9%.

A proxy that was cut off accepts no loss for 8 s, so it would not alert the phones that it had just gained (seed 15865). Its invitations wait for that long.
A phone that returns by itself in those 8 s still has that gap.

## Standing queues

A slow worker emptied its keepalive socket whenever that had not been empty for 400 ms. In `limited/worker-outage.toml`, that discarded up to 1,300 keepalives a second
for 35 s after the outage, and each cost a phone without budget its next round. The socket's length now decides. We did not measure this apart from the phone's new retry.
