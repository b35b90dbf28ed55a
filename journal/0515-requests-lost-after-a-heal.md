# Requests were lost after a link to the core had healed

**Found by** a tester (a model). After a cut of 7 or 8.5 s between one gateway and one node, 3 to 23 of about 500 requests that were sent
after the heal never reached the core.

**Cause.** The pool judges a node, but TCP backs off for each connection. One connection's acknowledgement made the node available while others
waited for their retransmission at 12.6 s. New requests were written behind the stalled bytes. The reset at 10 s left them "unconfirmed", and
a gateway never sends such a message again (I8).

**Fix.** A connection that has been stalled for 1.5 s, and that the kernel is retransmitting on, takes no message. Requests use the node's next
connection, and responses leave the core's own. If all are stalled, messages wait in the gateway, where a reset does not lose them.

| Rejected, from reading | Why |
|---|---|
| Reset stalled connections when the node changes its state | Their messages become unconfirmed, and lose their detour |
| Avoid every stalled connection | A slow core stalls the overflow connections, whose backlog would then move to the common ones. `TCP_INFO` tells a closed window from loss |

**Cost.** A call's later request can overtake a stalled one after 1.5 s.

**Tests.** `test_request_avoids_a_connection_in_retransmission_backoff`, and the same for a response.
