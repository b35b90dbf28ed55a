# Hosts that return on other addresses

**Problem.** A plan fixed each host's IP address in six places. Containers return on new addresses, and on each other's.

| Place | Now |
|---|---|
| A node's own listening addresses | The DNS name, resolved at its start |
| etcd's peer URLs and certificates; `control.endpoints` | The name |
| The plan, for commands | Resolved at each load |
| The partition map | An alias, which the store's registration resolves |
| The core's `dispatcher.list` | Addresses, which a script updates |
| Admin ports | A request names its node, and another one answers 421 |

The last was a wrong answer also with fixed addresses: `status` and the confirmation of `flow revoke` believed whichever node had the port. The name is in the query, which 0.4.0 ignores.

A name must be asked for, as `NAME=DNS_NAME`. Keeping the name of every host without an address would have broken plans on Debian, where a host resolves its own name to 127.0.1.1.

## Stores

The map's format is on every disk and is shared with 0.4.0, so it cannot hold a name.

| Option | Verdict |
|---|---|
| A store rewrites its address in the map | The administrator's list could no longer bound addresses, so one stolen store could cut off all others. Two processes with one name would use up the 10,000 versions. |
| Connect to wherever the name is registered | An empty `store:3` from a restored plan would take connections from the real one ([0603](0603-restored-plan-readdresses-a-store.md)), and two processes would act as one replica. |
| The map keeps the address of the planning time as an identifier | Hosts that exchange addresses produce duplicates, and containers do not exist when they are planned. |
| **The map has a hash of the DNS name in 100::/64** | Chosen. The administrator still signs which host a store is on, and only that store's signed registration translates the alias. |

Each channel consults the translation when it connects. It lives in the TLS context, beside the excluded names, because that already reaches every thread and command.

**The first version followed only DNS names.** But many containers get their own IP address written into their file at each start. Such a store must prove that it is the one in the map, and its name does not. Its disk does:
a store saves the map's address once that equals its own, and registers it as its alias from then on. An empty store from a restored plan never saves one. A copy of a running store's disk does have it, and shows as a name conflict.
`status` follows registrations in the same way.

**Limit.** Nodes learn a new address through etcd, for stores as for the other roles. A store with an empty state directory finds no aliased peer while etcd is down.

## The core

Kamailio accepts names in `dispatcher.list`, and can refresh the addresses that it trusts. But the selector looks up a connection by the URI's host for each message, which would be a blocking DNS query,
and removes return paths by that text. Editing the sets through RPC would leave them empty after each `dispatcher.reload`. A script that rewrites the file needs no change of the routes.

**Test.** `test_address_changes.py` runs three hosts in network namespaces, each with every role, and Kamailio. They move one at a time, each to the address that the previous one left, or all exchange addresses at once.
Its first version called an idle phone whose proxies had all moved within 8 s, and failed once: that phone has no route until it next sends. Other cases exchange the addresses in the files of each role.
