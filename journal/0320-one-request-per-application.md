# One request per application

## Problem

Kamailio repeats a request through another gateway after 0.5 s. To the flow that is a new message, so only SIP can
recognize it. In 701cdaf that logic was a branch of `TransactionLayer` that only the agent ran, although client.md called
the library a reliable transport: 1 s radio gaps executed MESSAGEs twice, and rang a cancelled call again. When the
agent's table was full, it forwarded without state. `tests/integration/calls/test_request_copies.py` fails on 701cdaf for both
C interfaces, and for the agent's full table.

`TransactionLayer` served both roles through an `is_agent_` flag, with one record type for both. It could not go into the
portable library as it was.

## Where the filter belongs

| Option | Verdict |
|---|---|
| Gateways tell each other what they delivered | Rejected: a replicated write per request, and wrong in a partition |
| Derive the flow's message ID from the SIP branch, so that `MessageReceiver` removes the copy | Rejected: its memory ends with the 10 s deadline, and the copy would get no response |
| Document the library as an unreliable transport | Rejected: every stack would run timers A and E on top of the flow's, and none handles a new branch |
| Run the agent's whole layer in the library | Rejected: its timers would answer 480 and 504 for a stack that has its own, and wake the phone |
| **A filter without timers in `Session`, beneath the agent too** | Chosen |

The layer is now `RequestFilter`, `AgentTransactions` (timers) and `GatewayTransactions` (what the core has).

## What the old filter got wrong besides

- **Keys.** `absl::HashOf` returns a `size_t`. On 32-bit Arm, a new request would match one of 37,000 records once in
  116,000, and be dropped. The filter uses 128 bits of SHA-256.
- **Lifetime.** 42 s assumed that the core's last copy spends at most 10 s on the way. A gateway resubmits a BYE or a
  CANCEL for 32 s. A record now lasts 74 s, and its response, which the core no longer needs then, 42 s.
- **Other branches.** Only one could wait for the response, and any request was delivered again after a failure
  response. Now only a new call is: a hunt group and a push both ring again with the same CSeq.
- **ACKs** were never filtered. Dropping all copies would be wrong too, because an agent's UDP hop can lose the first.
  The application's repeated final response is the sign that it needs one.

## A full table

Evicting the oldest record delivers its copy twice. Evicting only responses leaves a copy unanswered. A stateless refusal
is untrue if a later copy finds room. So a refusal has a record of its own, in a reserve of half the capacity, which also
admits BYE, CANCEL and ACK. Beyond the reserve a request gets no response. The status is 480: a gateway turns a phone's
503 into 500, and 480 neither ends a dialog nor keeps a call from voicemail.

## Memory of pending messages

`TransactionSender` kept a copy of each downlink message beside the `Relay`'s, which alone was accounted. It now takes the
bytes back when the send completes. A CANCEL that waits for its INVITE was not accounted at all, and can have 64 kB; those
now have a pool. With 500 INVITEs and CANCELs of 60 kB each, the layer holds under 3 MB, where it copied all 60 MB.
