# A library's failure response is lost in a long cut

**Found by** a tester (a model). With their core node cut off for 16 s, 12 of 12 C and Python callees' 603s never arrived. Agents lost none, and neither did a cut of 7 s.

**Cause**, by reading. The agent resubmits a final response for 30 s. A library reports the failed send after 10 s and leaves the rest to its application, although `docs/core.md` can be read to promise the 30 s for both.

**Open;** no fix was tried. `test_failure_response_of_a_library_outlasts_a_failed_send` is expected to fail.
