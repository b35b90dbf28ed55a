# Failures in 100,000 seeds

Seven of 100,000 simulator seeds failed at 5efbf93. None violated a safety property. They had five causes, all in the product.
The simulator is unchanged.

| Seeds | Cause | Fix |
|---|---|---|
| 54304, 54418, 79570 | The previous flows of restarted phones filled a worker's table, so it dropped the new flows for the 100 s idle timeout. | A full table evicts a flow that is not its endpoint's downlink flow after 5 s of silence. |
| 33871 | A proxy whose clock had frozen for 16 s dated a restarted phone's flow before its previous flow. The dead flow counted as the newest, and received the downlink until its idle timeout. | A keepalive on a validated path evicts the endpoint's newer flow if that has been silent for a third of the idle timeout. |
| 88607 | UDP was blocked, and every reply on TCP had UNAVAILABLE, which did not select TCP. The phone sent its acknowledgements on UDP. Each fragment that arrived on TCP reset the silence timer, so keepalives did not fall back to TCP either. | While no route is answering, any accepted datagram except a challenge selects the transport. |
| 19446 | A phone without a standby took the time of a proxy that was 11 s behind, and the gateway rejected its messages as expired. The delay before a step back was two keepalive intervals, here 4 s, but a proxy samples the stores' clocks every 10 s. | The delay is at least 20 s. |
| 33591 | A datagram copied to another of the phone's proxies triggered a RESYNC for that route's current epoch. Reopening it raised `min_echo` and discarded the downlink in flight: twice for one message, at a 700 ms round-trip time. | The client drops a RESYNC for the current epoch, except in route discovery. |

## Options not taken

- Reading a record while the table is full, to find the flow that it replaces, would add store reads during overload.
- Giving the downlink to the most recently validated flow would let an address change during a renewal select the flow that is
  about to close.

## Evidence

The seven seeds and seeds 1 to 11,500 pass. A change in behaviour alters the rest of a seed's run, so a pass can be accidental. The
traces of 54304, 54418, 19446 and 33591 first differ at the defect. Those of 79570, 33871 and 88607 differ earlier. Both worker
fixes have unit tests; the transport fix for 88607 has no test of its own.

## Remaining limits

- A misdated flow still gets no downlink for up to two keepalive intervals.
- If `flow.idle_timeout_s` is below three keepalive intervals, two live flows of one endpoint can evict each other.
- The Python client still reopens the current epoch on a RESYNC, which is safe but can delay a message.
