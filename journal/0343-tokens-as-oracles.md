# Tokens that identify a caller or outlive a revocation

## Anonymous calls

The gateway consumed a Route only if its token was the sender's. The callee writes that route set, so
the ACK's arrival told it whether a suspect's token was the caller's. Looking for other comparisons of a
token with the sender found one in responses: every Record-Route of the phone's own was replaced.

| Option | Verdict |
|---|---|
| Refuse permanent tokens in anonymous requests | A private token from an earlier call still links two calls. |
| Never check the owner | The request goes to the core anyway, but the 403 is documented. |
| **Ignore the owner in an anonymous message** | Chosen |

The agent's address was in its Record-Route and in the Via parameters. Encrypting both into the gateway's
token would also cover old agents, but no released gateway could restore them. The agent now writes
`agent.invalid`, and restores only the last entry of a response, since the callee could add others.

Two things remain. A callee can send a suspect a request with the dialog's identifiers, which only the
true caller's phone knows (see journal 0347). And an application without an agent, whose From is not anonymous, must repeat
Privacy in each request.

## Bindings of a revoked device

Such a binding could divert requests with another phone's concealed Contact, block a replacement, and
keep getting pushes with each caller's name. The first two are now impossible with or without a revocation.
For the third, somebody must know whose binding it is, and a gateway keeps nothing for a phone without a
flow.

| Option | Verdict |
|---|---|
| `flow revoke` calls the core | Needs an interface and a credential for each kind of core. |
| A hash of the identity in Path | Every worker would have to index all revocations at each change. |
| **Identity, flow time and certificate tag in Path** | One lookup. It needs no MAC, since only the gateway writes a Path. |

Kamailio stores 255 bytes of Path for a branch, so with a long gateway name an identity near the
112-byte limit is left out, and its binding gets pushes until it expires. So does one that a gateway of
0.2.0 registered. The push now waits for the gateway's first response.

We did not make the gateway compare a request's addressee with that identity. After call forwarding, no
header names the binding's user.
