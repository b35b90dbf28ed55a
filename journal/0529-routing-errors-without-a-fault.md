# Routing errors without a fault

**Found by** two testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A number of two identities went to voicemail although one was registered | `numbers` kept only the latest change, even a removal | It lists every owner, and a registered one is preferred. |
| `urn:service:sos.country-specific.pl.998` got 416 | The pattern lacked digits | It has them. |
| A busy callee gave 503 if voicemail failed | The server's status replaced the callee's | A diverted call ends with 486, 480 or 404. |
| One device's 403 kept a call from voicemail although another was busy | tm selects the lowest status | The failure route examines all branches. |
| A carrier's Contact `sip:a?b@IP` lost the ACK | The signature was inserted at the first `?` | It follows the host. |
| A request of about 65,000 bytes got 500 | The selector's hop is UDP | It gets 513. With Kamailio 6.0.9 it gets 504, which was not traced. |

**Cost.** A lookup for each owner of a shared number.

**Tests.** `test_kamailio_routing.py` has a test for each row, and each failed before. The first tester's script passes.

**Open, and a wrong guess.** A response of that size is dropped. We blamed the selector too, and made the node replace it with a 500, which changed nothing. A trace showed that it
never reaches the node: it had 65,629 bytes at the agent, whose limit is 65,536. That change was removed. `test_response_that_is_too_large_becomes_500` is an expected failure.
