# Java's listener ran under the client's monitor

**Found by** a tester (a model) on 0.3.0.

**How it showed.** The listener took the application's lock, while another thread held that lock and called `sendMessage`. They deadlocked within seconds.

**Cause.** One synchronized method read the sockets, took the events and called the listener.

**Fix.** The loop takes each event under the monitor, and calls the listener after releasing it. Only that thread takes events, so a message is
still acknowledged after the listener has returned.

The new test then saw its listener run again after `close`, and `sendMessage` return an ID for a message that would never be sent. The session
drops the application's events at closing, but Java also passes `RESOLVE_NAMES` to the listener. A closed client now takes no further event for it, and
`sendMessage` throws.

**Cost.** `close` on another thread no longer waits for a running listener.

**Test.** `test_portable_client.py::test_java_listener_does_not_block_other_threads`. It needs `scripts/test-platforms java`, so CI does not run it.
