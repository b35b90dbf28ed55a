# Cells, homes and partners

## Problem

One cluster cannot span regions: with its zones 80 ms apart, none of 30 phones stayed local, and a request that needs 1 ms took 163.
It cannot grow tenfold either: 850 proxies and 100 gateways would exchange 5.4 million heartbeats a second. With a separate cluster in
each region, a region's loss causes the handshake storm that the product exists to prevent.

## Design

A **cell** is a whole cluster. No cost in it grows with the number of cells, and it needs no other to serve its phones.

**The cell map** is a file, `cells.toml`, that every node reads at its start and at SIGHUP. It lists each cell's ID, name, region, weight,
partner and addresses. A node without one is a single cell with ID 0, so an existing cluster becomes cell 0 by a reload or a rolling restart.
It is a file because the key rings that must change with it are files, and because a map in one cell's etcd would make the others depend on that cell.

**Names and trust.** All cells have one node authority, phone authority, service name and administrator, so adding a cell changes no phone.
Node names are unique across cells, and so are proxy IDs. A node's certificate names its cell, and a node accepts another cell's only on the links below.

**Keys.** Each cell has its own ring of record keys. The upper 6 bits of a key's ID are the cell's ID. A record has its key's ID in cleartext, so a store
knows the **home** of a record without a new format. A partner's proxies also hold that ring, but never seal with it. The keys of SIP tokens are common to all cells.

**Partner.** Stores copy their own cell's records to the partner's stores, asynchronously and in that direction only. A phone gets the addresses of three of the partner's
proxies with its routes. When its home is silent, it tries them as discoveries, and becomes a **guest** with the same flow. A guest asks its home now and then,
and returns when that admits it. A guest that renews gets a flow of the partner.

**Home.** A phone finds its nearest region before any public-key work. In a region, its cell is the weighted rendezvous hash of its endpoint ID, which phone, proxy
and gateway can each compute. A renewal applies today's weights, so adding or draining a cell moves phones over a flow's lifetime, or faster on RENEW.

**Finding a phone.** A SIP token has the home of the flow that it was written for. A token without one means cell 0. A gateway tries, in this order:

| Cell | Finds |
|---|---|
| The token's | Nearly all phones |
| The endpoint's cell in that region by today's weights | A phone that a change of weights has moved |
| The token's partner, and that cell's | A guest, and a phone that handshook while its home was down |
| Only inside a dialog: the endpoint's cell in each other region | A phone that changed its region during a call. Its registration has moved with it |

**Revocations** go from the administrator's command to each cell, and between partners.

**P3, P4 and P5** need nothing new between two cells that serve one flow: they are two sides of a partition. Each proxy process has its own
epoch, and so its own keys and replay windows. A message names one gateway, and a cell that lacks it needs both copies.

## Alternatives to the home's choice

| Option | Why not |
|---|---|
| The first proxy relays the TCP connection to another cell | It doubles a handshake's packets on links that are the limit of a cold start, and cannot choose by endpoint. An app that restarts in a call would change its cell |
| The first proxy finishes TLS, and asks the home to issue the flow | Two calls between proxies, because the secret depends on the flow ID. Each proxy needs a connection to every cell, and any stolen proxy can make flows in all of them |
| The phone races connections to all addresses of the name | A single cell with 24 addresses would pay for it in every handshake |
| The old cell remembers where each phone went | State for each moved phone, which a drained cell takes with it |
| A gateway asks all cells | A call to a sleeping app is common, and its cost would grow with the cells |
