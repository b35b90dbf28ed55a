# A library's failure response is lost in a long cut

**Found by** a tester (a model). With their core node cut off for 16 s, 12 of 12 C and Python callees' 603s never arrived. Agents lost none, and neither did a cut of 7 s.

**Cause**, by reading. The agent resubmits a final response for 30 s. A library reports the failed send after 10 s and leaves the rest to its application, although `docs/core.md` can be read to promise the 30 s for both.

**Fix.** The C++ and Python repeaters forgot a message when its send failed, because an application that has heard of the failure may retry with a new request, and the old one must not follow it. That reason does not
hold for a rejection, which an application cannot take back. It is now repeated until its ACK, whatever became of the first send and whether or not the application sent it again.

**Rejected:** resubmitting everything that the agent does. A SIP stack ends a dialog when its 2xx meets a transport error, so a late 2xx would connect the caller to nobody. A BYE or CANCEL is reported as failed, and its
application decides. The table in `docs/core.md` said "The same" in those cells, meaning the cell above; it now spells each out.

**Cost.** Up to four more copies of a rejection whose ACK is late.

**Tests.** `test_failure_response_of_a_library_outlasts_a_failed_send`, `RepeatsAFailureResponseAfterAFailedSend` and `test_rejection_is_repeated_after_a_failed_send`.
