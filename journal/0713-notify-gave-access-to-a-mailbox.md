# A NOTIFY gave a caller access to another user's mailbox

**Found by** a tester (a model) that tried to break the fix of 0513.

**How it showed.** In a call to a mailbox, the caller sent NOTIFY with `Event: refer;id=message-summary`. With the Contact of its 200, it could subscribe to that mailbox.

**Cause.** The node signed a server's Contact for subscriptions in any transaction whose Event had that text, whoever had sent the request.

**Fix.** It does so only in a server's own request, and in the response to a SUBSCRIBE that was not routed as a call to a carrier.

**Test.** `test_notify_in_a_call_gives_no_access_to_the_mailbox` failed before.
