# A role's only node was ignored after a restart with an earlier clock

A lead from a tester (a model), confirmed by a unit test. A registration with a lower sequence number is accepted
once the known one has been absent for half a lease. That wait shared its start time with the grace period, which
restarts at every update while no member is registered. With one member, it never ended, and watchers kept the
previous registration's addresses and epoch.

The wait now has its own start time. There is no cost.

Test: `MemberTrackerTest.AcceptsOnlyMemberThatRestartsWithAnEarlierClock`.
