# A delivered request got 513

**Found** by reading, and shown by a tester (a model): with a UDP core and one gateway's link cut, 4 of 12 requests over 65,507 bytes were delivered by another gateway, and got `513 core-has-no-tcp`.

**Cause.** A gateway took its own failure to connect for a property of the core, and answered for all copies. Entry 0511 removed the 503 with the same flaw.

**Fix.** That response is removed too. Limiting it to a refused connection would still be wrong behind a firewall, or while a node restarts.

**Cost.** With a core that has no TCP, such a request times out, unless `core.max_message_size` is 65507. Every gateway then answers 513.

**Test.** `test_core_connections.py`.
