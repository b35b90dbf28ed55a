# Resumption and token login, tested as a user

A model that had written neither feature read their code, and ran real agents and proxies. This lists the first version's defects. A second run of the same tests showed each of them fixed, except the last, which it did not check.

## Resumption

An agent was restarted 150 times, by SIGKILL or SIGTERM, with current or old state, wall clocks up to 2 h off, and proxies that had restarted or were down. It made no handshake, and completed a transaction in each direction after every start.
After `key deprecate`, `retire` and `remove`, its first request took at most 0.11 s, and it had a new flow within 2 s.

| Defect | How |
|---|---|
| **The agent destroyed a private key.** | `--state-file` named the key by mistake. The agent warned that it was no saved flow, and replaced it. |
| **One user's token resumed another's identity.** | The agent read the token's owner once. It started with Alice's expired token, got a flow with Bob's after SIGHUP, and saved that as Alice's. |
| The state outranked the configuration. | After `proxies` and `tls.authority` were changed to another cluster's, the agent resumed at the old one. Saved routes would likewise outlast a rotation of the authority. |
| An idle phone was slow to use its third route. | With the two best proxies silent, it opened after 3.1 s, and once after 6.1 s. |

## Tokens

Of 32 tokens, token files and key sets, among them Keycloak's and Azure's layouts, none gave a flow without a valid signature, and no error had a token in it. Revoking a serial number left the identity's token flows alone.

| Defect | How |
|---|---|
| A key set that lists one key twice loaded, and then denied every token of that key. | Merging the old and the new file during a rotation does that. |
| A token that is bound to a key was accepted as a bearer token. | Its claim `cnf` was ignored. |
| A restoration readmitted some stolen tokens. | Those without `iat`, or from an issuer whose clock is ahead. |
| The limit on what a thief can unregister does not hold for tokens. | All token flows have one certificate tag. |
