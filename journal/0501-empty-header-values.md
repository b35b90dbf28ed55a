# An empty Call-ID let a phone send as another user

**Found by** a tester (a model) that reviewed the parsers. With no fault, one MESSAGE with an empty Call-ID reached a callee with another
user's From, or left the shared connection without an empty line, which lost 10 of another phone's 156 acknowledged requests, or aborted the gateway.

**Cause.** The parser trimmed a value from the left first. For an empty value that consumed the line's CRLF too, so the view pointed at the
start of the next line. Nothing refused an empty Call-ID, and the rule that restores an anonymous call's Call-ID wrote text from the phone's
To tag there, after the header checks. Every check was on the input; none looked at the edited text. The fuzzer did check its output, but never
produced an empty Call-ID together with a tag suffix.

**Fix.**

1. A value's view always lies inside its line.
2. An empty Call-ID, and a From or To that is empty or has only parameters, are syntax errors, in both directions and at the agent. Parameters alone
   count, because removing a tag would leave the header empty.
3. Agent and gateway parse what they have edited, and refuse it unless it is one well-formed message with the received body's size.

**The same mistake elsewhere.** A new property test makes each header of each sample empty, blank, folded, repeated, first and last, and checks
everything that the four hops write, local responses included. Its first run showed two more cases, both from the core: an empty To put the
gateway's timeout tag before the next header's name, and an empty Call-ID in a response to an anonymous call destroyed its CSeq. Steps 1 and 2 fixed
both. Before step 3 was added, so that it could hide nothing, libFuzzer ran 232,398 inputs with these edits and found no other case.

**Not done.** The tester suggested limiting the suffix's Call-ID to RFC 3261's `word`. Inside its own line it can be nothing that the phone could
not write there itself.

**Cost.** One more parse of each forwarded message; its CPU time was not measured. A peer that sends an empty From or Call-ID now gets 400.

**Tests.** `EditedMessageTest`, both cases of which fail without the fix, and `test_sip_messages.py`. The tester's three scripts pass.
