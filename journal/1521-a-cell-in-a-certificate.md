# A cell, or many nodes, in one certificate

## Problem

All cells have one node authority, so that adding a cell changes no phone. Nodes can check a peer's cell themselves. etcd cannot: it gives full access to every
certificate of an authority that it trusts, so one stolen node could read and destroy every cell's etcd.

## Options for etcd

| Option | Outcome |
|---|---|
| A DNS name for the cell, and `--client-cert-allowed-hostname` | Built first, and failed: etcd 3.4.23's JSON gateway connects to its own member, and the option rejects that connection with "client certificate authentication failed". |
| etcd's users and roles | Not built. They go by common name, and the nodes use the JSON gateway. |
| An intermediate authority for each cell | Not built. Every phone would verify one more signature in each handshake. |
| A copy of the authority with a name constraint, and the cell in the URI's host: `sigedge://proxy.cell-1/proxy:3` | etcd enforced it, and cell 0 needed no new certificates. But released phones parse a proxy's first `sigedge:` URI strictly, and rejected every other cell. The guess that only nodes read that URI was wrong. |
| The same constraint, and a second URI, `sigedge-cell://cell-1` | Chosen. |

Go applies a trust anchor's name constraints, and does not verify its signature. The copy is therefore signed with a throwaway key, and works for an operator's own authority too.

A constraint cannot require a name, so a certificate without the second URI passes at every etcd. Hence `cell init` renews cell 0's certificates, and a node with a cell map
refuses one without its cell. `cell add` offers cell 0's members a certificate that only an unconstrained one accepts, and refuses if they do.

## Shared credentials

| Option | Outcome |
|---|---|
| Share a constrained intermediate, with which each node certifies itself | No peer would change, but phones would verify a longer chain. |
| A name that is a pattern, `proxy:pool1-*` | Chosen. A server or signer is checked against the name that the verifier expects. A client sends its name as the TLS server name. |

A holder can claim any matching name, so excluding one name would exclude nobody. The pattern is the unit of exclusion, and a replacement gets a new prefix, as a replaced node gets a new name.

Only etcd lists such nodes. A revocation without etcd would have been reported as confirmed without them; it now fails if a proxy knows more proxies than the command does.
