# `exclude` from a restored plan omits a later certificate (open)

Found by a tester (a model). After a restoration and a repeated `add proxy`, `exclude proxy:3` listed only the certificate that the second `add` had issued. A restoration from before `cert renew` has the same effect.
Proxies, stores and gateways reject the node by its name. etcd keeps accepting it.

**Cause.** etcd rejects only serial numbers, and only the plan records them.

No fix was built. Reading the certificate from the node or its registration fails for a node that is stopped, and lets a thief choose what is listed. A complete fix would copy every issued serial number to the cluster, so that
`cert renew` and `add` would need a running one. The manual says to rotate the node authority instead.

**Test.** The second case of `test_exclusion_rejects_an_unrecorded_certificate`, an expected failure.
