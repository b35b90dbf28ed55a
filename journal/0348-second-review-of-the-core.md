# A second review of the Kamailio configuration

## The log

Kamailio quotes a message before any script runs: when it parses the first headers, and when its TCP reader meets a bad
Content-Length. We had not known of the second.

| Option | Verdict |
|---|---|
| Lower the log level in `core:msg-received` | The TCP reader runs before that event. |
| Lower it globally | Hides connection and memory errors. |
| **The JSON log engine** | Escapes every statement, also those that we have not found. |

The first two were rejected from the source of 5.6.3. There, only the command line selects the engine, so the plan has a
systemd drop-in. The tests take their options from that file; it has not run under systemd itself.

## Who has a mailbox

Voicemail got every call without a binding: national numbers, feature codes, an emergency number that was not listed, other
domains, and all outside numbers if no carrier was listed.

| Option | Verdict |
|---|---|
| Send all digits to a carrier | A phone could dial the carrier's feature codes on a shared trunk. |
| Only users who have registered | A restart forgets exactly those who need voicemail. |
| **A local domain and a pattern of users, by default names only** | Chosen. A carrier's `+DIGITS` count too, since it sends only the operator's numbers. |

Without a subscriber database, a misspelled name still reaches the voicemail server, which must refuse it.

## Other findings

Each has a test that failed before its fix.

| Finding | Fix |
|---|---|
| A signed Contact was valid through any listed server. A voicemail server that copies the dialled user into its Contact let a phone send that user to a carrier. | A voicemail server's signature is a shorter form, which is invalid toward a carrier. |
| A call to a voicemail server's own address kept parameters such as `target`. | They are removed, and the mailbox rule applies. |
| A server that answered probes with 404 counted as down. | 401, 404, 405, 407 and 501 count as available. 403 does not, because a node gives it to an unlisted peer. |
| A carrier whose TCP refused the connection at once failed the call, because no failure route runs then. | The next server gets it. |

## The tests' time

We took a 4.5 s memory test for Python's slowness. Its profile showed it waiting for Kamailio: 400 requests with 3,840 Via
parameters each took 10 ms apiece with the default allocator. With `-xtlsf`, which `sigedge-load` always used, the test takes
0.8 s, so the drop-in now selects that. A teardown also waited 2 s for a paused agent, and three restarts waited for the
bindings of an earlier test. Most of the rest is SIP's and the probes' real timers.

The same tests now take 53 s in total instead of 63, in one run each on shared CPUs. The new ones add 0.5 s.
