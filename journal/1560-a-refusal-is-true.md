# A refused INVITE is never sent

## Problem

[1301](1301-waking-an-app.md) let a gateway keep a pushed INVITE for 1.5 s after refusing it, and send it when the app's path returned. That made `no-flow` false (P5): with two
gateways, the core ended the call through one, and the other still rang the app. [1360](1360-review-of-changed-checks.md) found it, and the test allowed it.

## Options

| Option | Why not |
|---|---|
| A new reason that means "may still be sent" | True, but the app still rings for a call that has ended. |
| Delay the refusal until the copy is dropped | The core repeats every 0.5 s, so three copies are always unanswered, and "every copy was refused" never holds. It would have to tell the gateways to stop, and a cancelled call would end 1.5 s later. |
| The gateway asks the core to repeat the INVITE (chosen) | One round trip between gateway and core. |

Only the core knows whether the call still waits, so it alone sends. The gateway answers a path notice with `100` and the reason `flow-returned`, and every INVITE that reaches
an app is an ordinary copy, with an ordinary response. The shipped core already kept a request to retry a 503.

A killed app's proxies still have its flow, so its INVITE is pending, not refused, and the gateway would absorb the repetition. A path notice now retransmits what is pending
through that proxy, which also serves other messages.

The CANCEL had the same fault: its kept copy could follow a 503. It is now sent from there only after its own send has timed out, which promises nothing.
