# TLS between the gateways and the shipped core

**Problem.** The gateway had `core.transport = "tls"`, but the shipped Kamailio listened only in cleartext, and believed an identity by its source address.

| Decision | Alternative | Why not |
|---|---|---|
| TLS replaces TCP on the node's port | The next port, as 5061 follows 5060 | A gateway finds a dialog's node by the address in its Via and Record-Route, which is that of the node's UDP socket. The selector also has that port number |
| An authority of its own for the core | The node authority | A core host's key would then pass etcd's handshake, and a gateway would have to tell it from a node's |
| One DNS name in every core certificate | Each node's IP address | `--core` may have names, whose addresses change |
| The script checks the certificate's role | Only the authority | A proxy on a gateway's host has the same address and the same authority |

The price is that servers cannot use TCP with such a node. Requests between nodes stay on UDP, so that no part of one can become another message.

The first check read the common name, which is the same for all gateways and not `gateway:INDEX`; the role is in the URI name.

The 166 tests of the shipped core ran once with TLS. Five failed, each because it poses as a gateway on a cleartext TCP connection.
