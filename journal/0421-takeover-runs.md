# Takeover and worker runs with paced repair

The machines have 32 AMD EPYC vCPUs. The **fast** VM is of family 26, and had up to 20% CPU steal in one run. The **slow** VMs are of family 25.
Binaries and the stores' files were in `tmpfs`, because the VM reclaims idle page cache. Delays are p99.9 in the worse direction. Few rows have three runs: one takes 3 to 10 minutes, mostly to connect.

## `takeover/kill.toml`, slow

| | aa7a684 | de958ee, alternating with it | 545b526, with the bounded queue |
|---|---|---|---|
| Takeover, ms | 541, 540, 538 | 9.1, 8.2, 11.4 | 7.3, 8.0 |
| Slowest message, ms | 549, 541, 539 | 542, 18, 15 | 11, 12 |
| Last repair, s | | **over 41**, 28.4, 28.0 | 28.8, 27.7 |
| Spurious retransmissions | 5.4% | 0 | 0 |

No message was lost. The runs of aa7a684 were cut to 22 s.

## Successive faults

| Phones, workers per proxy | Build, machine | Lost | Takeover: pause, crash | Last repair: pause, crash, restart of all | Windows over 10% |
|---|---|---|---|---|---|
| 4.5 million, 1 | f153637, fast, on disk | 0 | 23, 41 ms | 32, 12.6, 104 s | 3 of 4 |
| | 545b526, fast | 2 | 14, 22 ms | 26, 12.1, 60 s | 2 |
| 2.25 million, 1 | de958ee, fast | 0 | 7.4, 8.1 ms | 7.1, 4.9, 29 s | 0 |
| | 545b526, slow | 0 | 8.6, 18.3 ms | 10.3, 6.5, 26 s | 0 |
| | 545b526, slow | 0 | 9.3, 10.3 ms | 7.7, 5.8, 28 s | 0 |
| 2.25 million, 2 | Just before de958ee, fast | | | 6.0, 3.4 s | |

**One machine cannot show the goals at full size.** With one worker, the lost proxy's neighbours need 7 s for their 200,000 routes, and a restart of all overloads every worker for 55 s;
59,000 new phones then waited over 15 s, and 48 exceeded P8. With two workers, even half the phones saturated 12 generator threads and then the machine: the last row's lag was 0.4 s at the crash, and
it was abandoned after the restart.

**The two lost messages** were for one phone, whose paths were validated at 99.98 s. Both proxies were killed at 100 s, before their next 50 ms tick wrote its hints. P2 exempts that, and
the core was told. It is the likelier cause of 0332's one loss too, but that run left no history.

Seven new phones waited over 15 s in the third row. In the second, those that waited at that time had a retry hint of 12 to 15 s from the resumed proxy, although the others admitted. Not fixed.

## Other takeovers

| Scenario | Runs | Result | Misses |
|---|---|---|---|
| `overloaded-takeover` | 2, slow | None lost; takeover 8.8 and 9.5 ms; slowest 552 ms | 1.2 million phones repaired after 35 s, and 5,800 not within 105 s. 15,000 new phones waited too long, and 165 exceeded P8. Offered datagrams reached 3.7 times normal |
| `pause-isolate-restart` | 2, slow | Through the pause and return: takeover 8.5 and 7.4 ms; slowest 18 ms | **Abandoned at the isolation,** because `nft` failed there. 148 new phones waited too long. 1,100 retransmissions were spurious; not traced |
| `zone-in-burst`, half size, 22 s | 2, slow | None lost; takeover 12.2 and 12.9 ms; slowest 21 ms | One phone exceeded P8 |
| `warm-restart` | 1, fast | All of 10,000 within 665 ms | |
| `independent-loss`, 15 s | 2, slow | 5.4 and 4.9 ms, with none excluded | |
| `burst-loss`, `reordering`, 150,000 phones | 1, six shared CPUs | 506 and 46 ms; 0 and 9 spurious retransmissions in 190,000 | |

In `overloaded-takeover`, f48959f left only 512,000 phones late, and its slowest message took 15 ms. Its machine and client differed, but the queue may also be worse there than dropping: even an
admitted phone waits long enough to retry. We did not compare the two on one machine. `repair.toml` did not run.

## Workers at their limit

| `congestion/limited` | Runs | Result |
|---|---|---|
| Surge; with 10x messages | 2; 1 | Passed |
| Outage; with 10x messages | 2; 1 | No late route, and no loss from 15 s after it. 0 and 9 phones exceeded P8; 38 |
| Keepalives, at 4 to 7 times the replies | 3 | None lost, no handshake; p99 22, 34 and 21 ms |

The traced P8 phones had answered a challenge on TCP and stayed on UDP, so their next round was challenged. Two earlier runs of the outage, on a machine with a load average of about 90,
left 16,000 and 199,000 phones late; in the second, the limit was below the normal load. `small/successive-faults` also failed there, before and after the first change.

`congestion/keepalive-overload.toml` killed ten of twelve proxies. All ten traced losses after 40 s were of phones whose listed proxies were all dead, which P2 does not cover. They tried one configured address
in 3 to 4 s, so some needed 40 s to find a live one, which exceeds the checker's exemption. We removed it. An unlimited worker cannot be offered three times its capacity, because it admits no phone beyond it.
