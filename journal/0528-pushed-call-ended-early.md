# A pushed call went to voicemail early, and a sleeping app's binding expired

**Found** in a black-box check. With the app's flow still resident, a call waited 6 s instead of 20. Journal 0643 has the agent's part.

**Cause.** The node did not count a gateway's `timeout` as a sleeping app. And nothing woke an app to refresh its binding.

**Fix.** The node hides that response too during the first 20 s. From 150 s before a push binding expires, the nodes take turns in sending the relay a MESSAGE
with `Subject: refresh`. An OPTIONS through a gateway first shows whether the device is revoked.

**Cost.** A call to an app that never wakes can wait up to 28 s, since the last copy has its own timeout. Relays must tell the new MESSAGE from a call.

**Tests.** The first three cases of `test_kamailio_push.py` failed before.

**A sole gateway** cancelled the INVITE at its timeout, so the call still went to voicemail after 6 s. A first attempt hid that response too, which gave 9 of a tester's 12 callers a 487 and no voicemail.
Now a sole gateway does what several do, and cancels only when the core acknowledges the 430. The node recognizes an older gateway's 430 by its To tag. The cost: a core that dies
before its ACK leaves that phone to the ringing query. `test_pushed_call_waits_20_s_behind_a_sole_gateway` was an expected failure before.
