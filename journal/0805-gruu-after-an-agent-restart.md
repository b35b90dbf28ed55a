# A BYE for a GRUU gets 480 after an agent restart

**Found by** a tester (a model): 4 of 4, with a UDP phone that sends no keepalives.

**Cause.** A GRUU names no port, and the agent must leave it unchanged, so a new process knows no socket for it.

**Open;** no fix was tried. The shipped core issues no GRUUs. The agent could authenticate the phone's socket in its Record-Route, but would have to hide that in anonymous calls.
`test_restarted_agent_reaches_a_dialog_whose_contact_is_a_gruu` is expected to fail.
