# Kamailio's defaults changed or refused valid requests

**Found by** two testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A phone rang for up to 60 s after its binding's expiry, if a node had restarted. | `save()` raised a replicated lifetime to `min_expires`. | That is now 1 s, so a phone that asks for under 60 s also gets no more. | `test_replication_does_not_extend_a_bindings_last_minute` |
| A Contact with a long push token got 400. | `contact_max_size` is 512. | 1,023, the most that a further branch can have. The manual had said 4,096. | `test_unusual_contact_is_registered` |
| So did a host with `_`. | The URI parser | `uri_host_extra_chars` | The same |
| A request with a Bearer token was dropped, and one with an empty nonce got 400. | `sanity_check()` parsed credentials, which this core never uses. | That check is off. | `test_credentials_are_ignored` |

A lower CSeq with the binding's Call-ID still gets 400 after the 60 s of journal 0633, as RFC 3261 requires a failure. The manual now says so.
