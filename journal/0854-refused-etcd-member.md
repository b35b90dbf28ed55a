# A refused `add control` left etcd without a quorum

Found by a tester (a model), who grew etcd from one member to three with two `add control --no-wait` commands. etcd refused the second, but the plan kept it. The first new member then
exited at every start, because its `--initial-cluster` had a member that etcd lacked. Without it there was no quorum, which `drain` needs.

**Fix.** `add` refuses another member, before it changes the plan, while one is joining and not ready.

**Rejected.** Undoing the plan's change after an error. After a timeout, etcd may have admitted the member.

**Limit.** In a plan that is already in that state, set the refused member's `is_spare` by hand.

**Test.** `test_etcd_grows_by_one_member_at_a_time`.
