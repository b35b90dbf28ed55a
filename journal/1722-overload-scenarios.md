# 1722: The proxy's overload scenarios on this release

One run each at 774c6e59, on 4 to 6 CPUs of a saturated 32-core VM. The `network-*` and `proxy-links` runs shared 4 CPUs, as did two or three of `small/worker-*` and `small/keepalive-overload`.
"Lost" counts the messages from the scenario's recovery time on. `congestion/large-messages` was invalid on 4 CPUs, and was repeated on 6.

| Scenario | Result | Measured |
|---|---|---|
| `congestion/network-outage`, `-10x-messages`, `-six-proxies` | Passed | None lost; the worst second's p99 was 25, 25 and 20 ms |
| `network-surge`, `-10x-messages` | Passed | None lost; 17 and 37 ms |
| `network-outage-two-routes` | **Missed** | None lost, but a p99 of 2.4 s instead of 0.5, 5 messages over 5 s, 6 duplicates and 42 admission checks without a verdict |
| `network-long-outage` | **Missed** | None lost (61 and 102 before [1721](1721-late-refusals-and-outages.md)), but 7 of 4,800 phones handshook, with 6 duplicates and 71 checks without a verdict |
| `proxy-links` | Passed | 373 messages/s at ten times the load, on a link for 600; no TCP stream |
| `proxy-links-without-offload`, at 8fbbae59 | **Missed** | 7 messages/s, and 3 lost; no TCP stream ([1720](1720-a-proxys-own-link.md)) |
| `forgery-fine-steps` | Passed | 454,000 to 493,000 datagrams examined a second, of 600,000 and 700,000; none lost |
| `large-messages` | Passed | |
| `small/proxy-overload` | Passed | At 1.2, 2, 3 and 10 times a measured 12,250/s: 13,013, 17,565, 14,471 and 17,679; 47 to 48% uplink; the mean of the seconds' refusal p99 was 278, 321, 233 and 24 ms |
| `small/proxy-large-messages` | Passed | For a measured 250/s: 286, 299, 266 and 356; refusals in 318 to 365 ms |
| `small/forgery-steps`, `keepalive-overload`, `overloaded-takeover` | Passed | |
| `small/worker-surge`, `-10x-messages` | Passed | None lost; 0 and 1,048 TCP attempts |
| `small/worker-outage` | Passed | None lost; 27 ms |
| `small/worker-outage-10x-messages` | **Missed** | 1 of 50,480 lost. Two earlier runs lost none, and had 2 and 92 second routes late |
| `small/successive-faults` | **Missed** | After all proxies restart, 7,179 of 90,000 second routes took over 37 s, and the packet rate stayed 27% above normal instead of 10; one duplicate; a takeover p99.9 of 67 ms instead of 30 |
| All five of `congestion/limited` | Passed | |
| All ten of `overload` | Passed | Beside misbehaving phones, a p99 of 42 ms; `pbx-steps` served in 33 ms or refused |

## What these runs do not show

- **Goodput against the best step.** The scenario compares with the capacity that it measures before the run. The machine's speed varies by a third, so the lowest step had 74% of the best one here, and 97% in another run.
  In a third, beside a build on every CPU, one step had 57% of the measured capacity, and the scenario failed.
- **Prompt refusals at the onset, or with many phones.** The 3 or 4 s after a step had a p99 of up to 1.4 s. In `small/worker-surge-10x-messages`, where a phone rarely hears from the worker, it was 3 to 7 s ([1220](1220-overload-of-a-proxy.md#the-limit)).
- **Capacity.** Only the two `small/proxy-*` scenarios measure it. The `worker-*` ones and `successive-faults` assume a machine, so on a faster one they test less.
- **Full size.** `congestion/worker-outage`, `worker-surge`, `keepalive-overload`, `churn-after-zone-loss` and `takeover` need 32 idle cores, and were not run. `takeover/kill-short` on 4 CPUs had a p99.9 of 37 ms instead of 10.
- The handshakes after a long outage were not traced. Probably a check is admitted while the link is full, and all five discoveries are then lost.
