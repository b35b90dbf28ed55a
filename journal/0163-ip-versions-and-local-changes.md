# Changes of IP version and of the local address

**Problem.** A phone that lost IPv6, or was behind NAT64, reached only a configured address and had no standby. The agent did
not notice a new local address.

| Option for the IP version | Verdict |
|---|---|
| Only a digest that depends on the version | Also helps released phones, so proxies do it. Alone it waits for discovery, and needs a configured address in each version. |
| Each proxy twice in ROUTES | The released Python client would treat them as two routes, and have no real standby. |
| **A second list, tried while no route answers** | Chosen: 18 bytes per route. On loopback, both routes had moved 1.5 s after the notification. |

A first design took the version of the first reply and ignored the other challenge. That can never finish: a proxy keeps only the
later of two candidate paths, so the first challenge is the stale one. Until a route answers, the phone answers both.

The NAT64 prefix comes from `ipv4only.arpa`, which is looked up only after an IPv4 datagram had no route, or from a configured
address that embeds a listed one. Taking the first 96 bits of any working IPv6 address was rejected: for a native address,
that sends datagrams to strangers.

**Local changes.** Reacting to every netlink notification would replace the sockets whenever a container starts. The client
compares the source address that the kernel selects for its proxy. A resume cancels a `TFD_TIMER_CANCEL_ON_SET` timer, and
a timer that is 5 s late counts as a resume on every platform. No real suspend was tested.
