# A plan from before the first start, and two foreign disks

The README listed both as wrong answers, and the journal (0604, 0830) called both undecidable. Each claim was too wide: the expected-failure test had
evidence that the code did not use. Both tests now pass. A smaller case of each remains, for which the proof holds.

## A plan from before the first start

**Unused evidence.** Every node saves the map in its `state_directory`, and the test's proxy was running with version 6. Nodes now export that version, and
`cluster init` publishes no version 1 while one of them reports a later one. The metrics are not authenticated, but a false answer only causes a refusal that `--lost` ends.

**Rejected.** A first version from the wall clock, so that a new map outranks the old one: the old stores' records would then be reported absent, which is the same
wrong answer. A flag for the first start: the operator of the restored plan would be asked for it in the same words, and documented commands would fail.

**Proof for the rest.** History A is the first start of a plan. In history B, that plan was copied, stores were added, etcd and all running nodes lost their disks,
the added stores are stopped, and the copy is used. The command's inputs are the plan, and the answers of the nodes that it names. The plan is the same file, those
nodes are empty in both, and a stopped machine that the plan does not name sends nothing. A deterministic command acts alike in both, and must publish in A.
B has lost three disks of every partition's first replicas, which is beyond P1.

## Two unlabelled disks of another cluster

**Unused evidence.** 0830 required the answers of all stores, and so blocked ordinary restarts. But an unverified peer needs doubt only if some node *opposes* the map.
And if the change was this cluster's, the store that it added exists, has a certificate of this cluster, and has that map. So an unverified peer counts unless an opposing map lists it.
etcd's map opposes only while some store is silent, so a restored etcd does not block a cluster whose stores all agree.

**Cost.** In the history of 0830, where the third store and etcd have missed an `add` and the added store is down, the two stores now wait. `/ready` names the way out,
which is to write the label.

**Proof for the rest.** In history A, two stores restart on their own unlabelled disks while etcd and the third zone are down. In history B, the disks are those of a
0.1.0 cluster with equal names, addresses and changes. Configuration, disks and messages are equal: 0.1.0 wrote nothing that names its cluster, and stores have no key to open a record.
`docs/store.md` promises that they start in A (`test_unlabelled_stores_verify_each_other_without_etcd`), and a plan without `cluster_id` is in A at every such restart. Once they run, the third
store cannot refuse their map, because it must adopt it in A (0210). Only refusing A avoids B. A plan that `cluster upgrade` has updated labels its disks at their next start.
