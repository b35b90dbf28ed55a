# `drain` took a missing registration for a stopped process

Found by a tester (a model). A proxy that could not reach etcd for 15 s was "drained" with status 0 and
served on, absent from `status`. The last proxy was too, because the refusal came after this shortcut.

A process now counts as stopped only if its host refuses a connection to its admin port, which is what
`flow revoke` already required. The same mistake was in two more places: the wait for the end of a drain, which
a lease's expiry also ended, and `--lost`, which accepted a running node that was not ready.

Sending the drain request to the admin port would work without etcd, but the claims that keep two
concurrent drains from removing the last proxy are in etcd. The command fails instead.

A second tester (a model) found that the first version read the registrations only once, and failed for a
node that registered again during its wait. It now waits for either outcome.

Cost: draining a proxy or gateway whose host is switched off needs `--lost`, and fails after 15 s without it.

Test: `test_drain_succeeds_only_once_an_unregistered_proxy_has_stopped`.
