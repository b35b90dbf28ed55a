# Two revocations succeeded, and one was lost

Found by a tester (a model), with two copies of one plan: 3 and 4 of 16 pairs of concurrent `flow revoke`
commands left a certificate valid. The gateway's and the starting proxy's parts were known from journal 0351.

## Concurrent commands

One record held everything about an identity, and the higher wall-clock version replaced the whole record.
The compare-and-swap in etcd used a revision that was read after the change had been computed. Confirmation
accepted any digest that the command had seen since, including one without its change.

| Option | Verdict |
|---|---|
| Compare-and-swap on the revision that was modified | The command must work without etcd, where nothing serializes two commands. |
| Merge the fields of two records in each node | A node cannot sign the result, so it could not pass it on. |
| A new kind of record | Released nodes skip it, so their digests would never confirm a change during an upgrade. |
| **A record for each serial number and for the identity, under the old prefix** | Chosen. |

These *decisions* have a tab in their key, which no certificate's identity has. Released nodes therefore
store, forward and count them, and enforce the old record, which is now a *summary*. A command that
sees another's decision rewrites the summary. A summary from an older program has no `base_version`, and
overrides the decisions before it.

A digest now confirms a change only if its records have the change's effect. Without etcd, a command reads
the other commands' records from a store, where it used to time out. It also reads a store before every change,
because an etcd that was just restored would give it a stale summary to build on.

Of the other records, exclusions never conflict in the nodes, but each copy of the plan wrote a certificate list
for etcd with only its own exclusions. `exclude` now adds the others. The list of stores has its partition map's
version, and is written in one transaction with the map (journal 0502).

## A proxy that lacks an older record

Proxies reported their highest version, which does not change when an older record is missing. The gateway
used the same number to remember which flows it had checked, so a record that reached the gateway late
rechecked nothing either. Proxies now report a digest, and the gateway counts its own changes.

## A node that starts after etcd's outage

etcd's answer made a starting proxy or store up to date, although etcd lacks what was pushed during its outage.
Only a store's answer counts now. Plans of release 0.1.0 keep the old rule until `cluster upgrade`, because
their stores may not serve records.

The first test of this failed on 0.3.0 only because of its message: a lone restarted store did not let the proxy
serve within the test's 2 s. A second test makes a handshake as soon as the proxy is ready. It passed on
0.3.0 twice, until the proxy had no saved map and no other node could write the record back.

## Cost

- Twice the records, and an 8-byte digest in a trunk's heartbeat once a revocation exists.
- A store that restarts while all stores of the other zones are down starts no proxy until one returns.
  Running proxies still load flows from it.
- With no store running, `flow revoke` and `exclude` take 5 s longer to fail.

## Tests

`test_revocation_merging.py`, `revocation_records_test.cc`, and
`RelayTest.SendsNothingToRevokedDeviceThroughProxiesThatHaveOnlyANewerRevocation`.
