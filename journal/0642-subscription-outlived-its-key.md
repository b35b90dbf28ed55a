# A subscription outlived the key of its route set

**Found by** a tester (a model), as a lead from reading. A test confirmed it on 0.3.0.

**How it showed.** After `key remove`, no NOTIFY of an older subscription reached the phone.

**Cause.** A dialog's route set never changes, and a subscription can last for weeks, so no wait before `remove` is long enough. The gateway verified that token in the
core's requests, but not in the phone's, so refreshes kept the dead subscription alive.

**Fix.** Each refresh gives the notifier a Contact token under the active key. The gateway now accepts a request whose Route is invalid if its target has a valid public token of the same endpoint. That grants
nothing: such a target needs no Route. It does not apply to a Path. A refresh along an invalid Route gets 481, upon which a subscriber starts anew.

**Cost.** One HMAC for each refresh, and one new subscription after a removal. A subscription that was not refreshed between `activate` and `remove`, or whose Contact has no token, still
misses NOTIFYs until its next refresh.

**Test.** `test_sip_dialogs.py`.
