# A revoked binding stayed if its user had a hashed key

**Found by** a tester (a model), after the fix of journal 0530. Nothing was delivered to the binding.

**Cause.** That fix missed the `unregister()` in `PHONE_RESPONSE`, which still got the address instead of its key.

**Fix.** It calls `GET_AOR_KEY` too, at no cost to other responses.

**Test.** `test_revoked_device_with_a_hashed_user_loses_its_binding` failed before.
