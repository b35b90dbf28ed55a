# A pushed call went to voicemail early, and a sleeping app's binding expired

**Found** in a black-box check. With the app's flow still resident, a call waited 6 s instead of 20. Journal 0643 has the agent's part.

**Cause.** The node did not count a gateway's `timeout` as a sleeping app. And nothing woke an app to refresh its binding.

**Fix.** The node hides that response too during the first 20 s. From 150 s before a push binding expires, the nodes take turns in sending the relay a MESSAGE
with `Subject: refresh`. An OPTIONS through a gateway first shows whether the device is revoked.

**Cost.** A call to an app that never wakes can wait up to 28 s, since the last copy has its own timeout. Relays must tell the new MESSAGE from a call.

**Tests.** The first three cases of `test_kamailio_push.py` failed before.

**Open, with a failed attempt.** A sole gateway cancels the INVITE at its timeout. Hiding that response too gave 9 of a tester's 12 callers a 487 and no voicemail. So with one live gateway, the
call still goes to voicemail after 6 s. `test_pushed_call_waits_20_s_behind_a_sole_gateway` is an expected failure.
