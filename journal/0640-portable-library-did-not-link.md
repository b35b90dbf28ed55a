# The portable library of 0.3.0 did not link

**Found by** a developer (a model), while building the Java binding to run a test through it.

**How it showed.** `src/client/portable` ended with `undefined reference to sigedge::escape_text`, so no program could link
`libsigedge_session`.

**Cause.** That project lists its source files itself. `net/certificate.cc` began to use `base/quote.cc`, which was not on the list. Only
`scripts/test-platforms` builds the project, and CI does not run it.

**Fix.** The list has the file. It cost nothing.

**Test.** `test_portable_client.py` builds the project for the host, without optimization, in CI.
