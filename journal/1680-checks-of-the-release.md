# 1680: What the checks outside CI found

**Problem.** CI omits the upgrade, the sanitizers, libFuzzer, the mutations, the packages, the other platforms and 440 slow tests. Most had not run since the redesign began.
Each ran once while the code could still change, and again on the final code.

## Results

Two fixes of the product followed 774c6e59: the null pointer and the order of requests below.

| Check | Commit | Result |
|---|---|---|
| `scripts/test-upgrade` | 774c6e59 | 92 passed, 1 expected failure. In eight rolling upgrades, 158,310 messages arrived once, within 1.3 s, with no handshake |
| Its four upgrades to a cell under calls, and the stored data of 0.4.0 | b00de03c | Passed again |
| `scripts/sanitize` | 774c6e59 | Under each of ASan and TSan, 17 unit test programs and 3 scenarios passed; 200 seeds under ASan; no report |
| `scripts/fuzz`, 30 s each from earlier runs' corpora | 774c6e59 | 31 of 34 targets passed. After the fixes, the other three passed 60 s and their failing inputs |
| Mutations | c4d8428c | 23 of 23 caught |
| Slow tests, without audits, known misses and upgrades; all platforms | 774c6e59 | 200 passed, 2 failed, 28 expected failures, 6 unexpected passes, 2 skipped. One failure was the order of requests, and one a full disk |
| Default tests on 2 cores | c555c68d, 48fcdb43 | All passed, in 21 minutes |
| The same | 774c6e59 | The null pointer crashed `parser_properties`, and 3 of 1,310 integration tests met the full disk |
| `scripts/package`, `test-kubernetes`, `test-systemd` | 6449a667 | 4 packages; 8 and 9 passed |
| `scripts/demo` in a fresh clone | c4d8428c | Passed |

## Findings

Three were defects of the product, and two of those were under two hours old. One was a limit, and two were gaps in checkers. The others were tests that had fallen behind.

| Check | Finding | Action |
|---|---|---|
| Fuzzers | **A client crashed** when a route to a proxy with ID 0 timed out, because that ID equalled the unset entry to another cell. CI's short run found it for a rare seed too | Fixed, with a unit test. 300 more seeds pass |
| Slow tests | **A call's requests reached a slow core out of order,** in 5 of 5 runs. A new message took the [window's reserve](1643-window-of-undeliverable-messages.md) ahead of older ones that waited | The reserve goes to the oldest unsent message. 4 of 4 runs pass |
| Slow tests | A proxy counted a merged packet of malformed datagrams as one drop, because the socket for those kept `UDP_GRO` | Fixed |
| Platforms | On Windows, a client cannot connect through a path that drops large packets, because it cannot set `TCP_MAXSEG`. So it was in 0.4.0 | Known issue |
| Mutations | **`sigedge-load` did not count an offline phone's TCP attempts for P8.** A searching phone with a pending message now makes almost only those, so a client without any budget passed | Counted, one per proxy and stall timeout. The mutant has 175 violations, and five scenarios with outages still pass |
| Mutations | Unpaced admission stayed at 1.01 times the packet rate, because an address token opens the route without a challenge | The mutant also ignores the token: 1.30 times |
| Mutations | A proxy without the epoch check aborted on an assertion before it accepted a replay. A trunk's cut violated I8 first, so P5's check was not exercised. One patch no longer applied | Patches and scenario repaired |
| Simulator | I7's check accepted an address token for any address, at any age | It checks the whole rule |
| Fuzzers | The hostile peers sent none of this release's frames, and saved flows, cell maps and several files had no target. The new target for saved flows crashed its harness, which did not follow a sequence number's carry into the client epoch | Added and fixed |
| Fuzzers | The trunk target encoded a decoded zone of 1,380 bytes again, which no node does | The harness limits it |
| Sanitizers | No report. The scenario had neither regions nor listeners | Two scenarios added |
| Upgrade | Nothing tested the etcd records, key rings, exclusions and dialog tokens of 0.2.0 to 0.4.0, or the programs and settings of 0.4.0's manual | `test_stored_data.py`, `test_released_programs.py` |
| Upgrade | `scripts/test-upgrade` did not build three programs of 0.4.0 that those tests run. They had passed against a complete build | Fixed |
| Slow tests | Three assumed two routes, the old exclusion, or a command that 0.4.0 lacks | Rewritten for the same promises |
| Slow tests | A guest's test needed the phone to select one of two proxies of a zone, so it passed by chance | The proxy has its own zone |
| Slow tests | Filling the Python client's request table took 13 s or 60 s, which outlasts its records | See below |
| Platforms | Nine Windows tests failed when run in parallel | See below |

## Wrong guesses

- **The request table.** We suspected the identity's rate limit, and then the binding. The time per response was bimodal, 4 ms or 51 ms, and constant within a run. The gateway acknowledges
  a response once the core's kernel has, which delays that in about half of the runs ([0061](0061-confirming-delivery-on-tcp.md)). Only the Python phone waited for each acknowledgement.
- **Windows.** The failures looked like the client's. One `wineserver` opens the sockets of all programs of a prefix, so they connected from another test's network namespace. Each namespace now has a prefix.
  That left three real ones: the segment size above, and two tests of a stalled connection, for which Wine 8 lacks `TCP_MAXRT`. **The stall timeout on Windows is therefore untested.**
- **The missed budget mutation** seemed to need a stronger patch. Sending its attempts on UDP would have been caught, and would have left the checker blind.

## Failures that were not traced

Both occurred with a load average of about 40 on 16 shared CPUs, and in no later run.

- Under TSan, 60 control clients on one thread did not all register within 30 s: their leases of 3 s expired before their writes.
- In the emulated systemd guest, no node was registered in etcd for 90 s.

## Not done

- Asterisk's two tests did not run. OpenSIPS 3.6.11 was built from source.
- For P8's bound on one phone, `sigedge-load` counts a race of handshakes to several regions as one packet. The fleet's bound counts each.
