# `flow restore` readmitted flows from a time that was ahead

Found by a tester (a model). Flows were granted while cluster time was 2 h ahead, and the time was then corrected. After `flow revoke` and `flow restore`, 10 of 10 earlier flows
were served again, although the command printed that they stay revoked.

**Cause.** Nodes know an earlier flow only by its date, and these were dated after the restoration.

**Fix.** The command reads the records of the creation slots from now on, which are normally almost empty, and fails if one is a revoked flow of the identity. It succeeds after that date, or once their key is retired.

**Rejected.** Dating the restoration after the newest flow would report success for an identity that stays locked out. Proxies that refuse future flows would accept them two hours later.

**Wrong first version.** It counted valid flows too, and so refused the repeated `flow restore` that the runbook asks for after a correction. A second tester (a model) showed that.

**Cost.** `flow restore` of an identity needs 2 ready replicas of each partition.

**Test.** `test_restore_readmits_no_flow_from_a_time_that_was_ahead`.
