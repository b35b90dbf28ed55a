# Three faults in how commands handle stored revocations

A tester (a model) found the first two, and suspected the third from reading.

- After a rebuild of etcd with 20,000 revocations, `flow revoke` took 64 and 83 s, and the phone got flows until
  the end: the command wrote every lost record back in the order of their names. Its own now go first. The command
  still waits for the rest.
- An identity that was restored while the cluster time was 1 h ahead was denied after the correction, while `flow show`
  said "is not revoked". It now compares with the cluster time, and names the remedy, a second `flow restore`. The denial stays: a
  node knows an earlier flow only by its date, and cannot tell a wrong restoration time from a right one.
- `cluster upgrade` of a 0.1.0 plan signed the map first, which rewrote the plan's records without the unsigned ones. A
  revocation that etcd had lost was gone. Revocations are now signed first.

Cost: `flow show` of a restored identity asks the stores for the time.

Test: `test_revocation_merging.py`.
