# Debian packages and systemd units

**Problem.** The packages should be tested on every CI run, within a 25-minute budget on 2 cores.

**Options.** debhelper is Debian's standard, but compiles everything again with its own flags.
CPack packages the binaries that the other tests have just run. With CPack, the whole test
(package, unpack, start from the units' `ExecStart` lines, carry a call through a crash) takes 12 s.

**Choice.** CPack. The four units come from one template, so their hardening cannot diverge.

**Checked once, in a fresh debootstrap root:**

- The packages install with only their declared dependencies.
- All four roles become ready as the user `sigedge`, from an export in `/etc/sigedge`.
- `strace` of that run shows five system calls outside the units' filter: `chroot`, `fchownat`,
  `capset`, `setgroups` and `setresuid`. The check's own `chroot`, `chown` and `setpriv` make those.
- `systemd-analyze security` rates the proxy's unit 1.7 on its scale of 0 to 10; lower is better.

**Not checked:** the units under a running systemd, which the test machine lacks.

**Wrong guesses.** The units first had `WatchdogSec`, but nodes send no watchdog notification, so
systemd would have killed each one after 30 s. The dependency installer first removed only new
`*.wants` links; the fresh root showed that etcd, Kamailio and Prometheus also get SysV start links.
