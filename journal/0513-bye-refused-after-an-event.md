# After an event in a call, the phone's BYE got 403

**Found by** two testers (models). A carrier sent SUBSCRIBE `kpml` or NOTIFY `talk` in a call. The phone took its Contact as the remote target, and could then neither hold nor end the call.

**Cause.** A node signs a server's Contact for the usage "call" or "subscription", so that a call to another user's mailbox does not allow reading it. It inferred the usage from
each message alone, but a dialog has one remote target for all its usages.

**Fix.** Either signature is valid for a request, except for the SUBSCRIBEs that the rule is about: `message-summary`, and at a voicemail server any event that does not
concern the call. Only a `message-summary` transaction produces the stronger signature. The signatures themselves are unchanged, so the dialogs of 0.3.0 go on.

Separating only `message-summary`, as the testers suggested, would have left the bug for a NOTIFY with that event in a call, and let a caller subscribe to `dialog` at another user's mailbox.

**Cost.** A second HMAC for a request that lacks the first signature.

**Tests.** `test_kamailio_events.py`: 7 of its 9 cases fail with 0.3.0, and the other two check the refusals. Both testers' scripts pass.
