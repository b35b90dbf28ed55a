# Three wrong answers of the listener

[The review](1163-listener-review.md) left these open, each with an expected-failure test.

## A revoked password on another user's connection

Only the core knows whose password it has checked, and only the edge knows the revocations.

| Option | Verdict |
|---|---|
| The listener refuses credentials whose user is revoked | A list of what to refuse loses to every spelling that the core's database equates: letter case, trailing spaces, accents, a repeated parameter |
| It forwards only the user and realm of the accepted REGISTER | Breaks a core that challenges INVITE in another realm, or REGISTER not at all. It also needs a parser that agrees with every core's |
| The core compares the table's row with `Sigedge-Registered` | That header withholds a private identity, because a core that does not know it would pass it on |
| **The core compares a hash, salted with the credentials** | Chosen. Whoever gets the credentials reads the user in them, and whoever does not cannot test guesses |

A mismatch only refuses. A connection with two accounts needs the right one for an anonymous request, so the listener looks for its name in the credentials; that is a hint, and proves nothing.

The test with two accounts found another bug: a user with a non-ASCII name could not register, because Kamailio's `s.escape.user` fails on such bytes.

## The first connection, after the second has closed

| Option | Verdict |
|---|---|
| A keepalive takes the endpoint back | Unreachable for up to two minutes, and two devices with one certificate would exchange it all the time |
| The second tells the directory when it closes | A message for every close, and none if its listener crashes |
| The first answers a search as present | When the directory is lost, a dead connection competes with the live one |
| **The first answers as a standby, which the gateway promotes in place of a 430** | Chosen. No cost until a call finds nobody, and no new message type |

While a listener has no trunk, nobody knows whether it has a later connection, so the call gets 503 as before.

## A listener without trunks

Closing at once would turn each restart of a cell's only gateway into a reconnect storm, and baresip and linphonec wait 30 to 60 s after one refused attempt.
So the pong is withheld, and sent if a trunk returns. After 10 s, when both a message and a keepalive have timed out, the connections close at a drain's pace, and that stops if a trunk returns.
An excluded listener skips the 10 s, if it has learned of its exclusion.
