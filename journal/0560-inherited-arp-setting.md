# The network audit failed in set-up on some hosts

**Found by** the test itself: all 30 cases of `test_network_audit.py` failed on a host with `net.ipv4.conf.all.arp_ignore=1`.

**Cause.** A new network namespace inherits the host's IPv4 settings, and the audit relies on ARP answers for addresses of other interfaces.

**Fix.** `enter_network_namespace` sets it to 0 inside the namespace. The product is unchanged, and the audit is the test.
