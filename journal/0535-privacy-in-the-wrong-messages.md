# Privacy was kept after 433, and lost after a callee's response

**Found by** a tester (a model) on 0.3.0, who also confirmed the leak that entry 0440 had noted.

**How it showed.**

- A callee answered with `Privacy: id`. Its later requests showed its identity, through C, Python or a restarted agent.
- After 433, a phone repeated its INVITE without privacy. The agent added it again, and the call got 433 again.

**Cause.** The gateway recognizes a private dialog by the token in its Route. A callee's route set comes from the INVITE, before it has asked for anything,
so only the phone's side can remember its request. Only the agent did, by Call-ID, in memory, and with no rule for removal.

**Fix.** `PrivateCalls` has the rule once for the agent and the libraries, and Python has a copy. A request for privacy holds for all later messages with that
Call-ID, including a CANCEL. It ends when the request that made it is repeated, outside a dialog, without it. A response with an anonymous To adds no entry, because
the requester chooses that header and could flush the table.

No stateless fix exists for a restart: nothing that a callee keeps comes from a message after its response. The agent's Record-Route toward a callee therefore
names its process, and a request or response that returns another process's entry gets `Privacy: id`.

**A wrong first attempt** ended privacy at *any* initial request without it. An existing unit test, in which a REGISTER shares the call's Call-ID, caught that.

**Cost.** After an agent's restart, a callee withholds its identity in the public calls that were ringing or established, until those end. The Record-Route grows by 25 bytes.

**Not covered.** A call that was answered through an agent of 0.3.0, and an
application that carries a dialog over to a new client without repeating Privacy.

**Tests.** The four privacy tests of `test_client_rules.py`. Each fails without its part of the fix.
