# The checker reported replays that had not happened

**Found by** `sigedge-load`, which reported "a captured datagram was accepted twice" in 4 of 5 runs with a proxy's pause and a replay flood.

**Cause.** The checker compares each flow's keepalive replies with its keepalives. It counted replies on both transports, but keepalives only on
UDP, and in a long pause phones try TCP.

**Fix.** It counts keepalives on both. Each keepalive still allows exactly one reply, so the check is as strict for a real replay. What is captured for
the flood is unchanged.

**Confirmation.** `scenarios/overload/replays-in-pause.toml` gave 20 such violations at 599be4f, and none with the count corrected. So every
surplus reply had its own keepalive, and no proxy had accepted a datagram twice.
