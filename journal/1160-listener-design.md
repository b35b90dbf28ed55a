# Phones with no added software: the listener

**Problem.** baresip over TLS and JsSIP over WSS were both reset by a proxy. No phone that an operator owns could use the cluster.

**Decision.** A role of its own, which toward the gateways is a proxy and a phone in one: it runs `MessageSender`, `MessageReceiver` and
`GatewayTrunks` with one copy of each message, and an agent's transaction classes for each endpoint that is not idle. The gateways' SIP rules,
fairness, tokens and failover then apply unchanged.

## How a gateway finds a client

A flow's proxies follow from its endpoint ID. A load balancer puts a connection anywhere. Costs are for N listener workers, G gateway workers and E endpoints.

| Option | Per connection | Per call to an idle client | Memory of a node | Verdict |
|---|---|---|---|---|
| Ask all listeners | 0 | 2 N messages | 0 | Grows with the fleet. It remains as the fallback |
| Tell all gateways | G messages | 0 | E entries in every gateway worker | 12 million entries in each, and a restarted gateway must fetch them |
| Name the listener in the token | 0 | 0 | 0 | The Path would change with the listener (I10), and dialogs would be lost |
| A directory in the gateways | 1 | 3 | E / G | The core picks any gateway, and gateways have no links between them |
| **A directory in the listeners** | 2 | 2 | E / N | Chosen |

The directory of an endpoint is its first listener worker by the existing placement. It needed no new state machine in the gateway: a gateway
already sends to the first peer by placement, and moves on when that reports the endpoint absent. The report now names the holder. The
directory is only a cache. If it is lost or wrong, the existing search (I9) finds the holder, which then announces itself again. So a
listener's crash or arrival causes no repair traffic. The price is that a call to a client that is offline costs a search of the cell's listener workers, within the search's rate limit.

The directory also settles which of two connections is the endpoint's. A phone that changes networks leaves a connection that looks open for
minutes. The directory sees both announcements, and tells the older holder. That holder does not close the connection: two devices with one
certificate and no instance would then disconnect each other in a loop.

## Keeping listeners out of the phones' placement

A gateway has a second `ProxyTrunks`. It must know which one an endpoint belongs to, from a token alone.

| Option | Verdict |
|---|---|
| A new kind of token | Changes stored formats, and the shipped core's parsing of Path |
| Search both sets | Doubles the cost of every search, and a missing listener would turn a flow's 430 into 503 |
| **A 40-bit marker in the endpoint ID** | A flow's endpoint has one with probability 2^-39: 2 in 100,000 that one of 12 million phones is unreachable |

The marker has a second use. It says whether a certificate proved the identity, so no flag in a frame decides whether a gateway asserts it.
88 bits of hash remain. The client's own input to that hash is cut to 48 bits, so with 2^24 possible victims, trying every value finds a collision with probability 2^-16.

A connection lands on any worker, so each worker is a peer of its own. Moving sockets between threads would not do: one connection can have several endpoints.

## What an endpoint derives from

- **First guess: the certificate alone.** With two `reg-id`s on two listeners, both REGISTER responses then go to whichever spoke last, and the shipped core keeps one binding for each endpoint.
- **First guess without a certificate: a random value in the ticket.** The tabs of a browser share tickets, so two users would share an endpoint.
- **Chosen:** a hash of what was proved, and of the instance that the client registers. A claim selects only among the client's own endpoints.
  The listener's Record-Route has the instance, because a client may send BYE on a new connection before it registers.
- The serial number is part of it. Otherwise two devices of one user without `+sip.instance` would replace each other's binding.

## Asking for an optional certificate breaks two clients

linphonec stopped at the prompt "Password for (null) on (null)" in the middle of the handshake. Chromium closes a WebSocket connection in the handshake.
A second port, or a setting, would have left the default broken for one group. So the listener reads the ClientHello, and asks neither. It is a fingerprint, and may
have to grow; a wrong guess admits nobody, because that client must then know a password.

## The shipped core

Its script tells a gateway's message by `P-Asserted-Identity`, in six files. `subscribers.cfg` therefore authenticates first and then writes that header, so nothing
else changed. The identity comes from the matched row of the table. `$au` was the obvious source, but a request can have several sets of credentials, of which only one has to be valid.
