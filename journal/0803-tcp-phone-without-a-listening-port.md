# linphonec on TCP is unreachable after an agent restart

**Found by** a tester (a model): 30 requests got 480 within 61 s, and in another run a call's BYE did. It works on UDP, and baresip, Twinkle and Sofia-SIP work on TCP.

**Cause.** Its Via and Contact have the source port of its connection, and it reconnects only after 60 s.

**Open.** No message names a port on which it listens, so the agent could only guess one and send a call to whatever program has it. The manual recommends UDP for this phone.
`test_restarted_agent_reaches_a_tcp_phone_whose_contact_has_a_source_port` is expected to fail.
