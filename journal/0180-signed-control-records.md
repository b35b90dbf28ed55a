# Signed control records

## Problem

etcd accepts every certificate of the node authority, and nodes believed whatever it held. The key
of a store or gateway could delete a revocation, revoke any phone, drain every node, or register a
"proxy" at any address.

## Options

| Option | Verdict |
|---|---|
| etcd's users and roles | Not built. Users are named by the common name, which in released certificates is the role and not the node, so one proxy could still rewrite another's address. It also does nothing against a stolen etcd member, and an empty etcd comes back with authentication off. |
| A MAC under a cluster key | Every verifier could sign. |
| Everything signed with TLS certificates | A revocation must outlive the administrator's one-year certificate and a change of authority. An expired signature would silently readmit a phone. |
| **An Ed25519 key for the administrator, and certificates for nodes** | Chosen. The key does not expire. A registration is signed again after each reload, and a partition map by any store once its signer is no longer valid. |

The signature is the last member of the JSON value and covers the exact text before it. Release
0.1.0 ignores unknown members, so both releases share one etcd. Signing a parsed and re-serialised
object was the first plan; it would run a recursive serialiser on unauthenticated input.

## Details that were not obvious

- **When to enforce.** Nothing in etcd can say so, because an attacker would delete it. The switch
  is `admin_public_key` in the node's file. The price is a second rolling restart in the upgrade.
- **An empty value meant "exited".** That let anyone remove a proxy from all views at once. It is
  now a signed record, and an empty or invalid value counts as an expired lease: 5 s of grace, in
  which the owner writes its value again at its next renewal (3.3 s).
- **Replayed registrations.** Binding one to its lease does not help, because a client can choose a
  lease ID. Records carry the wall time as a sequence number. A lower one is ignored only for the
  grace period; otherwise a node whose clock was set back could never return.
- **Stores must write the partition map,** to finish moves. The administrator signs the list of
  stores in the same transaction, and a node checks each change of the map against that list. A
  rule on the map alone, without its predecessor, would reject every map for ever after an empty
  etcd is initialised from a plan that differs from the stores' disks.

## What remains

Signatures do not stop deletion or overload, so a stolen key can deny service until etcd rejects
it; `sigedge exclude` writes the revocation list for that. A stolen store can also lie to proxies
directly, which the quorum protocol does not tolerate.
