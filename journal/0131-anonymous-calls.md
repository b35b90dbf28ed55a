# Anonymous calls without dialog state

## Problem

The gateway asserted the identity in every message, and removed it toward the callee only if that
message had `Privacy: id`. linphonec sets it in requests but not in responses. Reading what a callee
receives showed three more links to the caller: the permanent token, the device label in the Contact,
and the branch, an unkeyed hash of the endpoint ID and of fields that the callee sees.

## Where the privacy of a dialog lives

| Option | Covers | Misses |
|---|---|---|
| A table in the gateway | | Any message that passes another gateway |
| The Record-Route token | Requests with the route set, responses, restarts, library clients | CANCEL; a callee that deletes the entry from its 200 |
| A list of Call-IDs in the agent | CANCEL, a changed route set | Restarts, library clients |
| An anonymous From | Everything, without state | Phones that keep their name in From |

We use the last three, because each covers what the others miss.

## Tokens

A private token is a salt and the AES-GCM encryption of the endpoint under a key derived from that
salt. The salt is a MAC of endpoint and Call-ID. A random one would change with each retransmission.

The first plan for the Contact was a label per call, made by the agent. Its key derives from the
identity, the host name and the listen address, so a callee could test a guess. The gateway now
encrypts the whole URI, padded to 96 bytes, which also hides a user part or GRUU and needs no new
agent. Such a token selects its endpoint even against the Route. Otherwise a callee could address it to
itself, and have the gateway decrypt it.

## Branch

CANCEL must get its INVITE's branch, and shares only From with it. So the hash is keyed exactly if
From is anonymous; with any other From the callee has the name anyway. It uses the key with the lowest
ID, which an activation does not change. An anonymous call that is ringing at the moment when that key
is removed, or when the last old gateway leaves, gets another branch for its CANCEL, and rings until
the core's timeout. Keying every branch would extend that to all calls. Dropping the endpoint from
the hash would let a callee occupy the transaction of the caller's BYE.

## Old gateways

A gateway of 0.1.0 answers 403 to a private token, and the callee's BYE may reach any gateway. A
configuration switch would have left the leak as the default. Instead each gateway registers its token
version in etcd, and all issue permanent tokens while an old one is a member.
