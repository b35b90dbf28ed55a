# Trying the old flow before a handshake

**Problem.** After 130 s without an access network, 39 of 48 phones handshook again although their records were intact. A
phone cannot tell a dead network from a lost record, because a proxy without the record has no key to answer with. After
60 to 90 s it tried both, and TCP's own retransmissions usually won the race against a keepalive every 4 to 15 s.

| Option | Verdict |
|---|---|
| A longer silence timeout | Moves the limit, and delays every phone that did lose its record. |
| A keepalive just before each attempt | The network can return during the 3 s in which the SYN is retransmitted. |
| Hold the admitted connection while retrying the flow | Occupies one of the proxy's handshake slots for seconds, for every phone at once. |
| An unauthenticated "unknown flow" reply | Lets anyone start the storm. |
| **Ask for a verdict, close, retry the flow for 4 s** | Chosen. A verdict proves that the network, the proxy and a store quorum work. It needs no new message. |

A phone that did lose its record pays one TCP connection and 4 s. With a 1 s silence timeout and a 6 s outage, 8 of 8 agents
handshook again in 0.1.0, and none does now.

The retry interval while cut off was a quarter of the keepalive interval, which suited only 30 s: at 10 minutes, the silence
timeout passed between two attempts. It is now also at most an eighth of that timeout.
