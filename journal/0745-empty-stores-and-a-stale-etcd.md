# Two empty stores and a stale etcd admit a revoked phone (open)

Found by a tester (a model). All three stores confirm a revocation while etcd and a proxy are down. Then every node stops, two stores lose their data and state
directories, and the third stays down. After the restart, that proxy granted the revoked phone 96 of 100 handshakes. It denied them about 1 s after the start of a gateway
that had the revocation. SIP delivery was not tested.

**Cause.** A store is up to date once any two of etcd and the other zones have answered. Each empty store has the answers of etcd and of the other empty store, and neither
has the revocation.

**Not fixed.** It takes faults in all three zones and in etcd, and no running node has the record. A fix would make the proxy wait for the third store, and so
must distinguish emptied stores from those of a new cluster.

Test, an expected failure: `test_revocation_holds_with_two_empty_stores_and_an_etcd_that_missed_it`.
