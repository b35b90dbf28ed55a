# Probing a suspect for an anonymous dialog

## Problem

Only the true caller knows an anonymous dialog, so its answer to any request that names it differs from a bystander's.
Listing the kind gave more than the reported case:

- Replaces, Join, Target-Dialog and Event name a dialog too, and loop detection needs no To tag.
- The reverse works: the private token, with the identifiers of a public call with the suspect.
- One call's token with another's identifiers links two anonymous calls.
- Our own request filter answers a merged request with the first one's response. Two equal OPTIONS, to the token and to
  the suspect, needed no dialog at all.

## Options

| Option | Verdict |
|---|---|
| The gateway encrypts the Call-ID or the tag | Stateless, and covers old phones. But it must translate Replaces in a Refer-To without knowing whether that other dialog was anonymous, and no released gateway could continue such a call. |
| Every token is bound to its dialog | A transfer legitimately sends Replaces to a user's address, with no token. |
| The agent answers a probe with 481 | Its response differs from the one that a bystander's phone writes. |
| **The gateway binds private tokens to their dialog, and the phone's side hides a Call-ID from other scopes** | Chosen |

Only the last was built. The application gets a probe with a secret prefix in its Call-ID, and writes the response itself.
A token's salt was already a MAC of the Call-ID that nobody verified. It now covers the tag too, so the format is unchanged.

## Holes in the first design

| Hole | Rule |
|---|---|
| A new request through a token earns a token for a Call-ID of the sender's choice. | The tag, which the phone chooses, is bound too. |
| A public request with an anonymous To and a chosen tag earns one for both. | A response in a public dialog gets no private token. |
| A token in a 100, which has no tag, looked like one of 0.2.0, which fits any tag. | The two forms are hashed differently. |
| A flood of requests evicts the call from the phone's table. | Private dialogs have their own table. |
| With a gateway of 0.1.0, an anonymous call has the permanent token, so its BYE would be hidden. | The gateway marks public requests explicitly, and not while such a gateway runs. |

## What remains

Phones of 0.2.0 can still be probed at their public address, as can a phone whose process restarted during the call.
Nothing here hides that a suspect is busy, or a dialog event package that lists its calls to any subscriber.
