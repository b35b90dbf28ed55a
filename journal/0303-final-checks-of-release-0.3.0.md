# The final checks of release 0.3.0

Each part had passed its own tests. Running everything on the merged code found seven more faults, and one that is still open.

| Found by | Fault | Change |
|---|---|---|
| The independent audit | A message took 7.15 s, because the 4 s backoff began at the fifth timeout, however early that came. | It begins when the message is 4 s old (0302). |
| Two integration tests | The fallback to TCP took 5.4 s, and a closed flow's CLOSE was not sent. | TCP is reached within 5 s at any phase of the rounds, and unanswered routes are closed too. |
| Seed 23129 of 100,000 | P5: the gateway took any copy after 1 s for a retransmission, but a trunk can hold the second copy for longer. | Trunk extension 0x0d passes on the phone's own mark. |
| `calls/two-zones-dead` at full size | 1,437 of 24,000 phones had no second route after 35 s. An idle phone that had lost both zones took its timeouts for congestion. | A changed minority flag makes it try those paths again: 7 phones were late. |
| TSan | One thread filled the extension cache of a shared CA certificate while another read it. OpenSSL is not instrumented, so this may be a false report. | The cache is filled when the certificate is loaded. |
| The property test, in one of its random runs | A discovered proxy that claimed the zero epoch got datagrams under an empty key. Only a holder of the flow's secret can claim it. | A new route always derives its keys. |
| The same with 30,000 inputs for each target | fmt 9's `{:?}` aborts on some invalid UTF-8, as in a plain-text answer of etcd. | That text is escaped by Abseil. Errors about command-line arguments still use `{:?}`. |

**Open: old phones when a partition heals.** `scripts/test-upgrade` fails its `partition` case with both releases, and passes the others. Within 0.6 s of the
end of a zone's cut, the carrier got two requests of 0.1.0 phones twice, 120 ms apart, and two of their calls failed with 480. With 0.2.0, one call failed
with 482. No request of a new phone was affected. We have not traced it. Probably the proxies regain their gateways and clear the minority flag at different
moments, so that the two copies, which name no gateway, take different ones.

## Results

| Check | Result |
|---|---|
| Seeds 1 to 100,000, at fbdf694 | P5 holds in all. Seven fail: 16058, 17489 and 24936 miss P2 after congestion, 42277 misses it on TCP after a radio gap, and 26323, 77095 and 84909 exceed P8 by one datagram. |
| Network audit, 30 cases | All pass. 24 ran at 2a44a37; the recorder lagged in the other six, and they were repeated on idle CPUs at fbdf694. At 701cdaf it counts 349 repeats at the carrier, 18 failed calls with a cut link, and 66 duplicates in the libraries. |
| Message audit | Passes. |
| Call audit | **Invalid twice.** The recorder fell behind, by 273 ms in the second run, when a total outage of 20 s ended, and three calls placed at that moment rang after 1.06 s instead of 1. Its other checks passed on 10,412 calls. |
| `scenarios/faults` and `membership` | 67 of 67 passed at eb2a210. |
| `scenarios/partitions` and `radio-gaps` | The latest run of each of the 22 passed. A cut zone with a core node fails 60 to 91 calls in progress, and none placed from 5 s later. |

## Congested links

One run of each `congestion/network-*.toml`, counted from 15 s after the cause:

| | Lost messages | Later than 5 s | Phones with late routes | Verdict |
|---|---|---|---|---|
| Surge | 0 | 1 | 1 | Fails; p99 is 721 ms |
| Outage | 0 | 0 | 0 | Passes |
| Surge, 10x | 61 | 137 | 61 | Fails; p99 is 5.2 s, and 35 messages reached the core twice although no gateway failed |
| Outage, 10x | 0 | 0 | 58 | Fails |

## Calls at 2,000 a second

One scenario at a time on a 32-core VM. Failures are those that no exemption covers; entry 0345 has release 0.2.0's.

| Scenario | CPU steal | Failures | Longest added delay until ringing | Verdict |
|---|---|---|---|---|
| `gateway-kill` | not sampled | 4,705 | 9.2 s | Invalid: the generator lagged by 1.7 s |
| | 1 to 11% | 0 | 537 ms | Passes |
| `core-kill` | 10% in one sample | 4,333 | 5.9 s | Fails |
| | 15 to 22% | 1,822 | 5.4 s | Fails |
| | 2 to 14% | 0 | 81 ms | Passes |
| The same, release 0.2.0 | 1 to 5% | 0 | 15 ms | Passes |
| `two-zones-dead` | under 2% | 391 | 4.2 s | Fails; release 0.2.0 failed 25,221 calls in all, and this run 5,533 |
| `zone-power-loss` | 1 to 24% | 0 | 224 ms | Passes |
| `gateway-pauses` | 24 to 62% | 7,139 | 11.5 s | Invalid: the generator lagged by 1.6 s |

We first suspected the gateway, but it uses the same CPU time as in 0.2.0. Kamailio's busiest processes use about a fifth more, in one sample of each.
The failures coincide with the VM's steal time. Release 0.2.0 was not run under the same steal, so a smaller margin is not ruled out.
The other scenarios of `scenarios/calls` were not repeated at this size.
