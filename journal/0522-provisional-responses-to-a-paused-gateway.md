# A paused gateway swallowed provisional responses

**Found by** a tester (a model). 6 s after a gateway was paused, no copy of a reliable 183 reached the caller, and the callee ended the call after 32 s.

**Cause.** The shipped Kamailio configuration sends a response on its request's connection while that is open, and a paused gateway's kernel keeps it open. Only a final response or a
copy of the request replaced that entry, and a caller that has its 100 sends no copy.

**Fix.** When a gateway fails its probe, the node forgets the entries of its IP address, so that responses pass any live gateway. A draining gateway keeps them, because it waits for
those calls.

**Cost.** One scan of the table for each failure. An unreliable provisional response that is sent before the probe has failed is still lost.

**Test.** `test_provisional_response_avoids_the_paused_gateway_of_its_invite`.
