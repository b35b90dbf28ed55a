# Presumed privacy no longer hides a dialog

**Problem.** A callee answered, reconnected to a listener or restarted its agent, and repeated its 200. The caller's ACK and BYE then reached it under another Call-ID. The audit of
calls met this in 2 of its first 7 runs.

**Cause.** The new process cannot know whether the 180 had asked for privacy, so it adds `Privacy: id` ([0535](0535-privacy-in-the-wrong-messages.md)). The isolator took that for a private answer, and hid the dialog from
requests with a public token ([0347](0347-probing-for-a-dialog.md)). The caller had the first, public 200.

| Option | Verdict |
|---|---|
| Hide a dialog only if this process delivered its INVITE | A flood of requests could evict that entry. A listener's session can also outlive the connection |
| Admit only ACK and BYE | A BYE is a probe too, and a re-INVITE would still end the call |
| A proof of the public answer in its Contact | It keeps both properties, but changes every call's Contact, and does not help a transfer |
| **Mark the presumed privacy in the gateway's Via, which the gateway removes** | Chosen |

The answer still withholds the identity, and still gets private tokens. This also fixes the transfer of [0802](0802-transfer-after-an-agent-restart.md), and reverses that entry's choice.

**Cost.** If a callee asks for privacy only in its 180, and restarts or reconnects before its 200, a caller who suspects it can confirm the dialog at its public address.
A restart just after the 200 has always had that effect, because the table is in memory. Against that stood every public call that was answered around a restart.

**Tests.** `test_callee_gets_the_bye_at_another_listener` and `test_answer_that_is_repeated_after_an_agent_restart_hides_only_a_private_call`. The audit's exemption is gone.
