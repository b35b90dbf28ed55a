# A transfer misses a call that rang while its agent restarted

**Found by** a tester (a model). In 4 of 4 such calls, an INVITE with Replaces to the callee's public address reached it with a prefixed Call-ID. A transfer to the dialog's Contact works.

**Cause.** A restarted agent adds `Privacy: id` to the answer. The dialog is then private, and a request to the public address must not be able to confirm it.

**Open.** A callee can request privacy in its 180 alone. The new process sees the same 200 whether it did or not, and the agent has no storage. Exempting the header that the agent adds would
let the caller identify an anonymous callee, which is worse than a refused transfer. No change was tried. `test_sip_dialogs.py` has the expected failure and its control.
