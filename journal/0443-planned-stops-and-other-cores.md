# Planned stops of a core node, and other cores

## The upgrade from 0.2.0

It failed 4 to 10 of 3,250 calls (0390), for two reasons that the audit exempted.

**An old node refuses phones until the gateways' next probe.** Its script cannot change, and a gateway cannot know that a 503 means "not executed" (0344).
So the phones must leave first. SIGHUP now applies `core.address`, and a removed node already kept its dialogs.

**A re-INVITE in progress dies with the process.** That also affected every planned stop of a new node.

| Option | Verdict |
|---|---|
| Gateways move the dialogs of any node that answers 503 | Wrong for Asterisk, and for any core with dialog state. |
| They do so from the start of our own maintenance mode | The ACK of a call that still rings there would race the next request through another node. |
| **A second level of maintenance says `Sigedge-Reason: stopping`** | Built. An old node cannot say it. |
| **A restarted node relays a 2xx without a transaction** | Built. The callee repeats it until the ACK. It is limited to a node's first 185 s, and to a gateway or to Vias that one has verified, because 0340 removed this forwarding for a reason. |

With both, and without the two exemptions, 0 of 3,400 and 0 of 3,426 calls failed. In each run, a library of 0.2.0 got one request twice, as it may.

The restart test then failed in one of nine runs. Its call had reached the node before the callee's binding, and so had visited a second node, whose
2xx the first one dropped. A peer's 2xx now passes if its next Via is a listed host, and the test always has such a call.

## Real OpenSIPS, Asterisk and Kamailio 6

All were built from source: OpenSIPS 3.6.11, Kamailio 6.0.9, and Asterisk 22.11.0 with pjproject 2.17 and Asterisk's `config_site.h`.

| Case | Result | Control |
|---|---|---|
| OpenSIPS cancels a call | Passes | Fails with 701cdaf |
| OpenSIPS and Kamailio's dialog module end a dead phone's dialog | Pass | OpenSIPS fails with 701cdaf |
| 60 kB over a 20 Mbit/s link to OpenSIPS | Passes | Without `tcp_max_msg_chunks`, it closes the connection |
| Asterisk's calls after both gateways restart | Pass | Fail with `rewrite_contact=yes`, on TCP |
| The shipped configuration's tests on Kamailio 6 | Pass | |

They corrected the manual in three places:

- Asterisk ends a transaction when its TCP connection closes. After a gateway's restart the caller got 503, and the callee no CANCEL. On UDP the call survives.
- An endpoint named `sigedge-probe` removes the log line that fail2ban matches. fail2ban itself was not run.
- One line in a branch route makes OpenSIPS's CANCEL work through any gateway.
