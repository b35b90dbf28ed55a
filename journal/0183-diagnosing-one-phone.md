# Diagnosing one phone

## Problem

`flow show` downloaded and decrypted every record, and could still say nothing about addresses, the
last datagram, or why a call failed. Only proxies and gateways know those.

## Options

| Question | Options | Choice |
|---|---|---|
| Which port | A new one would shift the consecutive ports of released plans. The phones' port faces the Internet. Plain HTTP would disclose phones' addresses. | The admin port, which hands a connection that starts with a TLS record to a channel that accepts only the administrator. |
| Finding an identity's flows | An index costs memory and time for every flow, to serve a rare query. Placement cannot select proxies, because the endpoint ID includes an instance that support does not know. | Every worker scans its table, a few thousand flows in each loop iteration. |
| Remembering failures | In one ring buffer, a single busy phone erases everyone else's events. | The last 6 events for each of 50,000 phones, with repetitions counted. |

A gateway knows only the endpoint of a downlink message, so the command asks proxies first. Proxies
also log the end of each flow, or the endpoint of a phone that lost power would be unknown once its
flow is evicted. At 170 ended flows a second on a proxy, 50,000 phones last about 5 minutes; that is
calculated, not measured.
