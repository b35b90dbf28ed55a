# Three commands trusted a plan's files too much

Found by a tester (a model).

- `cluster upgrade` judged the Kamailio scripts by which files exist, so a release that only changes scripts never
  reached existing plans. Each core directory now has the digest of the scripts that it was written from.
- `cluster export` into another host's export left that host's keys there, and exited 0. It now refuses. Deleting
  them would damage a directory that is in use.
- An etcd member started with a key that every user could read, because only the other roles check their own.
  `cluster up` and `cluster exec` now check it. That showed that `copy-etcd-credential` relied on its unit's umask.

Cost: each host needs its own export directory. An upgrade moves script edits to `NAME.old` whenever the shipped scripts have changed.

Test: `test_plan_changes.py`.
