# One simulator seed gave two traces

**Found by** the test `simulator_determinism`: at e82e6ef, a restarted proxy of seed 115 used its hints in varying order.

**Cause,** by reading. Idle flows were evicted in the order of a hash table, which differs between processes, and freed hint slots are reused in that order. No phone is affected.

**Fix.** A segment's evictions are sorted by flow ID. Afterwards, 60 runs of seed 115 and 6 of seeds 1 to 200 were identical; other changes may have altered that seed's history.

**Test.** `simulator_determinism`, which failed only now and then.
