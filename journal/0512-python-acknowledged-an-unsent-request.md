# Python reported success for a request that it never sent

**Found by** a tester (a model) on 0.3.0.

**How it showed.** An overloaded gateway refused an INVITE. The application's handler for `TimeoutError` sent the same bytes again, and
`send_message` returned normally, in 10 of 10 retries. The core got none of them.

**Cause.** After its local 503, the client must send no copy of that request, or the 503 would be untrue. It kept that rule with a plain `return`.

**Fix.** It raises `MessageRefusedError`, whose text says that a retry needs a new branch. The tester proposed an exception for the ACK of the 503.
That ACK is not sent either, and the C library reports `SEND_FAILED` for it, so it raises too. Every other path through `send_message` ends
in an acknowledgement or an exception.

**Cost.** An application that acknowledges the local 503 now gets an exception for that send.

**Test.** `test_refused_call_gets_a_local_503_and_is_never_sent_later` had asserted the wrong behaviour, by expecting no exception. It now fails on 0.3.0.
