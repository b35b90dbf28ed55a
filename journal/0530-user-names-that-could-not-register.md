# Identities that could not register

**Found by** a tester (a model), from public reports: `r&d`, `a%5eb` for `a%5Eb`, and `zo%C3%AB` got 403 or 400. The lead about users of over 64 bytes was real too.

| Cause | Fix |
|---|---|
| The gateway escaped `&$,/` in the asserted user | It keeps them there, and still escapes them in the host. |
| The core compared escaped text | `IS_SENDER_IDENTITY` compares keys, for To, From and the mailbox. |
| usrloc refuses a user that is not ASCII, and on 5.6 one of over 64 bytes | `GET_AOR_KEY` gives it the SHA-256 of the decoded user. That has 64 characters, and every user of that length is hashed, so no user can choose another's key. |

**Cost.** The core and callees now see `r&d` in P-Asserted-Identity, as the manual always said. `kamcmd ul.lookup` needs the hash for such a user; `ul.dump` shows it.

**Test.** `test_kamailio_user_names.py`: all four spellings fail with 0.3.0. The tester's script passes.
