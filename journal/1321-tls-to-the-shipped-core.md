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

## Concurrent handshakes crashed Kamailio

Those runs, like all tests, started Kamailio with one process for each socket. Following the manual, which leaves the default of eight, a node
crashed at its start with a double free in `ser_free`. Kamailio gives OpenSSL its shared memory and initializes it before forking, so all children
have one thread-local state. Debian's 5.6.3 was started for 4 s beside three gateways of four workers:

| Setting | Starts that crashed or logged corruption |
|---|---|
| Default | 9 of 12 |
| `modparam("tls", "init_mode", 1)` | 5.6.3 lacks the parameter |
| A preloaded library that clears the thread-local keys after `fork()` | 0 of 10, which confirms the cause |
| `tcp_children=1` | 0 of 10 |

We chose the last, because core hosts get only scripts from the plan. Two such nodes then answered all 30,839 MESSAGEs and REGISTERs of 45 s, while a gateway
was drained and added twice. The price is that one process does most of a node's work. Other processes still write to TLS connections, so a rarer race is not excluded.
Later releases have `tls_threads_mode`, which Kamailio's maintainers recommend for this crash (kamailio/kamailio issue 4055). The script sets it from 6.0 on; we have not run that.
