# Revocations and exclusions without etcd

## Problem

Any node's key can run `etcdctl auth enable`. `exclude` and `flow revoke` then failed, and `exclude`
wrote no revocation list. The same key can remove members or fill the quota, so the kind is: the
response to a theft depended on a service that the stolen key controls.

`flow revoke` also succeeded while no store had the record, although stopped nodes rely on the stores.

## Options

| Option | Verdict |
|---|---|
| etcd's users and roles | Still no help against a stolen member (journal 0180). |
| Rebuild etcd first, then exclude | The stolen node keeps its trunks and store connections meanwhile. |
| Push to the stores only | A node whose watch is open but never updated does not ask them. |
| **Push to every node's admin port** | Chosen. The command already contacts each port to confirm. It pushes if etcd failed, or a node still differs after 500 ms. |

With authentication enabled, the test of a stolen store now runs from cluster start through `exclude`,
`flow revoke`, a rebuilt etcd and the store's replacement in 8.5 s.

## Stopped nodes

Requiring every store would make `revoke` fail whenever a zone is down. Counting a stopped store as
safe repeats the fault, because it may be the first to answer a starting proxy. A read quorum of two
stores would stop a proxy that P2 lets work with one. So:

- The command tolerates stopped stores in one failure domain.
- A store that starts answers proxies only after it has heard etcd or a store of another domain.

Gateways had no source but etcd, so one that missed the exclusion of a proxy accepted its trunk. Stores
now accept a gateway's certificate for the record protocol only. A gateway does not wait for them,
because loaded flows work without any store.

A record that was pushed while etcd was down is missing from etcd until a node writes it back, within
1 s of reconnecting. A proxy that starts in that second gets it only with the first store's answer.

## Downlink at the gateway

A gateway knows only the endpoint of a downlink message. Learning the identity from the phone's
acknowledgement leaks the first message, and all messages to a phone that never acknowledges. Asking
before every message doubles the trunk's messages. Instead each proxy reports the version of its
newest revocation, and only a proxy that is still behind after 1 to 2 s is asked first, by the existing
search. A proxy that lacks an older record but has the newest is not detected this way; `revoke` names it.

## Earlier certificates

etcd rejects only serial numbers. `cert renew` and `cert node` now record them. Nothing can recover
one that 0.2.0 replaced, so that case needs a new authority.
