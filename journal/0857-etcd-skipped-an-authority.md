# etcd skipped an authority after a byte order mark

Found by a tester (a model), who saved `node-ca.crt` with a byte order mark in step 1 of a rotation. `status` succeeded, and after `cert renew` etcd rejected everybody.

**Cause.** sigedge repairs that mark and a missing line break between blocks when it reads a file. etcd got the raw file, and skips such a block silently.

**Fix.** `cluster export` writes the repaired text. For a file that reaches etcd in another way, `cluster up` and `cluster exec` refuse to start the member.

**Cost.** A member that has run with such a file does not start until it is corrected or exported again.

**Test.** `test_etcd_gets_no_authority_that_it_would_skip`.

**Regression.** A tester (a model) showed that the refusal kept all nodes of a `cluster up` host down. That command now repairs the file in place, or warns if it cannot. Only `cluster exec`
refuses. Test: `test_host_restarts_with_a_byte_order_mark_in_its_authority`.
