# Testing the package under systemd

**Problem.** Release 0.2.0's units were only scored with `systemd-analyze`, and their commands were run
outside them. Under the real units, no node could replace a state file.

| Fault | Options | Choice |
|---|---|---|
| `SystemCallFilter=~@privileged` forbids `fchown`, even to the same owner | Allow `@chown`; or do not call it | Skip a call that changes nothing. A refusal is an error only for root, since a node must also replace a file that root restored. |
| An export made with umask 027 is unreadable | Set modes in `cluster export`; or on the host | On the host, before each start and reload, because `scp` applies a umask again. |
| `rmem_max` silently caps the buffers | `CAP_NET_ADMIN` for the units; a warning; a sysctl file | The file, named `00-` so that any other overrides it, and the warning for hosts without the package. The capability would let a stolen proxy reconfigure the network. |

**The test.** `scripts/test-systemd` boots a Debian 12 guest without a network in qemu, with software
emulation. A container would share the host's sysctls and need its cgroup delegation. Building the root
file system took 41 s, and the tests about 4 minutes.

**What it found.** A last test searches the journal for any denied operation, and found one that no
functional test had noticed. etcd reads its certificate and key for each connection. The documented
`rsync -a --chown root:` resets their owner, even if they are unchanged, so the member rejected every new
connection until its reload. Copying to all hosts first would have closed etcd to every command. The
unit now gives etcd a copy, with both in one file, so that a renewal is also atomic. `LoadCredential=`
was not used, because a reload does not refresh it.

The next run found a second one, through the periodic write check. `rsync -a` also gives `/etc/sigedge` the
export's mode, and the nodes' data paths lead through that directory. With umask 077, running nodes could
open no file until a reload. So correcting modes on the host was not enough: `cluster export` now also makes
its directories searchable.
