# A BYE was lost just after a zone cut healed

**Found by** a tester (a model): 5 and 10 of 240 BYEs that were sent in the first second got 500, and never reached the other phone.

**Cause**, by reading. Only its own zone's gateway answered the returned node's probes yet, and that one still lacked its trunks. It refused both copies, which ended the request.

**Fix.** After `no-trunk`, the node lets tm retransmit any request but an INVITE, up to five copies in 3.5 s.

**Cost.** If no gateway gets a trunk, the error comes 3.5 s later.

**Test.** `test_request_is_repeated_after_both_gateways_lacked_trunks` counted two copies before. The tester's script lost none of 240 BYEs in one run.
