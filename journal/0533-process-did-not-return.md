# `sigedge_process` did not return while a callback resent a refused request

**Found by** a tester (a model) on 0.3.0.

**How it showed.** A callback resent each message on `SEND_FAILED`. After an overloaded gateway had refused one, a single `sigedge_process` reported
over 100,000 failures, and read no datagram.

**Cause.** A copy of a refused request is never sent, and its failure was queued within the send. Each event therefore produced the next.

**Fix.** The session reports that failure from its timer, 100 ms later. No other event is the immediate result of a send. A limit on the events of one
`sigedge_process` would have left the same loop in Java and in every user of `sigedge_session_take_event`, and the application would still have spun.

**Cost.** That failure is reported 100 ms later.

**Test.** `SessionTest.EventsEndAlthoughTheApplicationResendsARefusedRequest`. It injects the refusal, so it needs no overload.
