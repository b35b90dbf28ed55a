# Checking the protocol document with a second implementation

## Problem

Phone vendors implement `docs/protocol.md`. The C++ client and proxy share their codecs, so their
tests cannot show that the document is sufficient. Decoding the test vectors would check the
formats only. `clients/python` is therefore a whole client, written from the document and
`docs/test-vectors.txt` as of commit ef961f5, without reading the C++ sources.

## Result

**The formats and the cryptography needed no guess.** All vectors matched on the first run, and so
did the first 8 tests on a running cluster: messages up to 65,536 bytes, proxy authentication,
takeover in each direction, resync, discovery, drain and renewal. The gaps are in the client's
behaviour, mostly the route states. The section on datagrams over TCP was not implemented, and is
unchecked.

### Wrong or harmful if followed literally

Findings 6 and 8 were observed on a cluster. The others come from reading; the client never had
the literal behaviour.

| | The document | Consequence | The Python client's first choice |
|---|---|---|---|
| 1 | A route answers if its *latest* reply was validated. Silence has no end. | A dead proxy stays "the first answering route". | Three exclusive states: unconfirmed, answering, silent. A validated reply or RESYNC ends silence. |
| 2 | The digest goes only to the first answering route. | After discovery no route answers, so the route list comes one keepalive interval late. | Sends it to the best route while none answers. |
| 3 | A list opens its epoch on a route with no accepted datagram. | With an unchanged epoch, `min_echo` rises above the reply in flight. If RESYNC is not "accepted", a stale list undoes it. | Opens only a different epoch, and counts RESYNC. |
| 4 | Nothing updates the address of a known proxy ID. | A proxy that moved is unreachable until renewal. | Takes the address from discovery, or from a list if the route does not answer. |
| 5 | CLOSE goes to a proxy that is "no longer needed". | Read as "inactive", it closes the third route between a retransmission and its ACK. | Waits for 10 s without traffic. |
| 6 | "Move on at once on UNAVAILABLE." | With the only gateway killed, proxies answer fragments with UNAVAILABLE, so this resends once per round trip. | Moves on only when the route becomes silent: 61 datagrams in 10 s, keepalives included. |
| 7 | "A local monotonic clock." | `CLOCK_MONOTONIC` stops during suspend, so deadlines are then in the past. | `CLOCK_BOOTTIME`. |
| 8 | Discovery probes "one configured address after another", at no stated rate. | The first version sent one probe per backoff step, which takes time exponential in the number of dead addresses. | Up to 8 probes per step. |

With three of four proxies dead, the discovery test took 44 s before the last change and 18 s after
it. These are single runs on a loaded 2-core machine, and include starting the cluster.

### Ambiguous

| Question | Choice |
|---|---|
| Does a reply without `path_validated` answer a keepalive? | No |
| Is the keepalive beside PATH_RESPONSE retransmitted if a fragment caused the challenge? | Yes |
| What is "the best route", and where does a message go while none answers? | Answering, then unconfirmed, then silent; it is sent at once |
| Before any ACK, does a timeout resend all fragments or only the last? | All |
| Does "at most 1 s" cap the doubled timeout? | No |
| Which round-trip time? | The latest sample of each route |
| Does the old flow send ACKs and keepalives in its last 5 s, and share the socket? | Yes |
| How many answering routes are "too few" or "enough"? | 2, or 1 without `standby`; at most the list's size |
| What caps and resets the backoff for silent routes? | The keepalive interval; losing the last answering route |
| Where does a discovered route go? | Last |
| Is a denial retried? | It is an error at first, and retried every 60 s at renewal |

UNAVAILABLE makes a route silent, so a gateway outage also starts discovery. Each probe resyncs a
route whose epoch was right (9 times in the 10 s above). The client follows the document here;
excluding UNAVAILABLE from the condition would save that traffic, but would not find a proxy that
has a gateway when only the listed ones have none.

### Missing

- Which fragments are valid (index, count, size, copies that disagree), that a rejected one gets no
  ACK, and that an ACK's sender instance is the fragment's.
- Whether a flag above 1, a time of 2^62, an empty route list or a frame in the wrong direction is
  malformed, and whether unknown frames count toward the 4. A downlink has at least 61 bytes, not 53.
- A handshake timeout, whether SNI is needed, and that the renewal key and the lifetime come from
  the current flow's grant.
- Vectors for ACK, ROUTES, RESYNC, PATH_RESPONSE, an admitted verdict, a retry and a denial.

## After the document's revision

The document was revised from these findings, and the client now follows that text. Several first
choices above were wrong guesses, although each interoperated:

- There is a fourth state, suspect, so new messages leave a dead proxy after one timeout, not four.
- The 1 s cap also applies after doubling, and the round-trip time is the best route's.
- The old flow sends no keepalives, and a denial at renewal is retried like any failure.
- Discovery does send one probe per retry, but with the backoff capped at an eighth of the keepalive
  interval, so its time is linear in the number of dead addresses.
- CLOSE goes out with the periodic keepalive, with no idle period.

Three points remain in the revised text:

- "On UNAVAILABLE, move at once to an untried route" means one that the message has not tried, but
  *untried* is now also a route state. The client still moves on only when the route becomes silent.
- An unlisted route is kept "until it is silent or closed", and only a route that has replied is
  closed. A third route that was never contacted is neither, so such routes would accumulate with
  each membership change. The client removes them with the periodic keepalive.
- The vectors listed under "Missing" are still absent.

## Other observations

- Python's `ssl` module has no exporter, so the client needs pyOpenSSL, which checks no host name.
  The client compares the service name itself, before it sends its certificate.
- Checked once, outside the test suite: 15 messages of 65,536 bytes in each direction arrived intact
  and once, with 10% loss each way and every received datagram duplicated. A revoked identity got
  its denial, and sending resumed after the gateway restarted.
