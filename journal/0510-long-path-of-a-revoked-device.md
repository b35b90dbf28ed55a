# A revoked device with a long Path kept getting pushes

**Found** in the project's own records (journal 0343).

**Cause.** The Path names its owner, so that a gateway can answer `revoked` before the core sends a push. If the Path would have exceeded 255 bytes, the gateway left the owner out.

**Fix.** It then writes `owner-hash`: 64 bits of the canonical identity's SHA-256, and as much of the identity as fits. 0343 had rejected a hash because every worker would have
to index the revocations. With the prefix, the existing ordered maps are the index. A gateway of 0.3.0 ignores the parameter, as it ignored such a binding's owner before.

Reading Kamailio 5.6's `build_path_vector()` showed that its limit is 254 bytes, not 255, so one length of identity could not have registered at all.

**Cost.** The Path now always has an owner, so with Kamailio 5.6 `sip.advertised_address` may have about 140 characters instead of 190. Bindings from older gateways lack the owner until their next refresh.

**Test.** `BindingOwnerTest.PathOfEveryLengthNamesItsOwner`, and `test_revoked_device_with_a_long_path_gets_no_push`.
