# 1082: Retry times on a full link

## Problem

With the new routes, 30,000 of 90,000 phones reconnected at once on links of 2,000 packets/s (`routes/reconnect-burst`). The cluster never recovered: 180 s later
19,000 phones had no flow, and 31,695 of 92,855 messages were lost. The time-scaled version had recovered in 15 s, because its waiting phones were twelve times fewer on half
the link. Only the full size showed it.

The links carried 2,300 refusals and 1,500 unanswered attempts a second. A refusal takes four packets, so those alone filled them. Two things kept the hints short:

- The hint was 0.5 s times (1 + the refusal rate times the handshake interval). With *N* waiting phones, that settles at a refusal rate proportional to the square root of *N*: about
  360 a second for each proxy here.
- The stores' connections died on the full link, so most refusals had the reason `store`. That used the CPU time of a handshake as its interval, and gave hints of 0.6 s.

## Decision

Once a proxy has measured its packet capacity, each refusal for any load reserves the next free retry time, at a spacing that takes 15% of that capacity, up to the 60 s that a phone obeys. The
longer of the two hints applies, so a proxy that has never been saturated behaves as before.

| `reconnect-burst`, one run each | Lost | Phones without a flow 130 s later | With three routes at the end |
|---|---|---|---|
| Before | 31,695 of 92,855 | 22,000 | 22% |
| With reserved times | 977 of 104,491 | 600 | 100.0% |

Both runs were invalid, because the generator lagged on a shared machine, and the second also had later changes to the capacity controller. The links were full in the first run for 180 s, and in the second for 25 s.

## Still missed

- Phones without a verdict back off from 100 ms and only at every third failure, so they fill the link for the first 25 s, and many get no flow within 15 s. A steeper backoff after a timeout was not tried.
- A valid run of `routes/reconnect-storm` lost 477 of 103,952 messages and duplicated 2,260. A proxy learns its capacity only from losses, and admits every handshake until then.
- A phone waits up to 1.5 times a hint, so a hint of over 30 s can exceed the 15 s that the checker allows after its end. That limit was left as it is, and a cap of 30 s was not measured.
- The phones that were told 60 s return together, and fill the link again for some seconds.
- No design can answer 3,300 attempts at once on such a link, so `routes/reconnect-storm` spreads them over one interval, and the burst declares an overload.
