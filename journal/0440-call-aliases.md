# Hiding an anonymous call at the gateway

## Problem

Entry 0347 hid an anonymous dialog in the phone's process. That left out every phone of 0.2.0, and any process that restarted
during the call. An agent of 0.2.0 also wrote its local address into Via and Record-Route (0343).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Kamailio remembers anonymous Call-IDs | The probe can reach another node, or one that has restarted. It helps no other core. |
| Every public token is bound to its dialog | Replaces and a new INVITE come with the registration's token. |
| The gateway adds a secret to the callee's tag, or encrypts the caller's | Cheap, but loop detection and `Event: dialog;call-id=` need no tag. |
| **The callee never learns the Call-ID; only the call's tokens contain it** | Chosen. The same tokens take the Vias and Record-Routes. |

Entry 0347 had rejected this for two reasons, and both were wrong:

- "The gateway cannot know whether the dialog in a Refer-To was anonymous." It can, if it appends the alias to the other party's
  tag. Whoever names a dialog names that tag. This also makes the alias survive the removal of a key, and a callee that deletes
  the route set.
- "No released gateway could continue such a call." Gateways already publish a token version. Version 3 starts aliases, and a call
  that began earlier has no suffix, so it stays as it is.

The condition is an anonymous From, and not Privacy, because a CANCEL is sure to repeat only From. A proxy core shows any other From
to the callee anyway.

`test_callee_cannot_probe_a_suspect_with_the_identifiers_of_a_dialog` now also runs with a restarted agent and with a released one.

## What no edge can hide

**That the suspect is busy.** Take two histories that differ only in whether the suspect or a bystander placed the anonymous call.
During it, the callee places an ordinary call to the suspect. In the second history the phone must ring, and its user can answer:
that is the service. In the first, the device refuses, or its user must hold the anonymous call to answer, which the callee hears.
To make the two equal, the edge would have to fail calls to idle phones, or imitate a user. Replacing 486 with 180 and a later
voicemail only postpones the difference, since an idle user sometimes answers and a busy one never does, and the callee can repeat
the test and choose when each call ends. It would also take the busy signal from every ordinary caller.

**Shared resources.** Both addresses lead to one radio link and one process. An outage, a round-trip time, or a queue that the callee
fills through the public address shows at both.

**What the phone says.** The edge changes no body, and cannot know which extension header identifies a device.

## What the gateway does not hide

A callee that first asks for privacy in its 200 has already sent its tag in a public 180, and the caller chose the Call-ID. Both
identifiers are known, so only state can separate that dialog from a public one, and gateways share none. The phone's own table
of 0347 stays for this case, and for a phone whose Call-IDs can be guessed.
