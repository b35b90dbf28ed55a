# A wall clock before the peers' certificates

**Found by** a tester (a model). A gateway that restarted with its clock 25 h behind rejected every peer: "certificate is not yet valid". Certificates are backdated by 24 h.

**Cause.** TLS between nodes uses the wall clock, although the manual said that it has no effect. The tests missed it because their clock shift replaced `clock_gettime()`,
and OpenSSL calls `time()`. It now replaces both.

**Fix.** A node ignores the start of validity in another node's chain, in TLS and in signed registrations. That date protects nothing between nodes: a certificate that
exists has been issued. Phones' certificates are still checked in full, at cluster time, and so are proxies' by phones.

**Rejected: verifying nodes at cluster time.** A node learns that time through the connections that it would have to verify.

**Cost.** A node certificate that is dated in the future is accepted early.

**What remains.** A wall clock past a certificate's expiry still keeps a node out, since the alternative is to accept expired certificates. etcd makes its own checks with its own clock.
The manual now says both.

**Test.** `test_nodes_whose_wall_clock_is_a_year_behind_join_and_serve`, which fails on release 0.3.0.
