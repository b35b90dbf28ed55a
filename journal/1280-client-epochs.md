# Resuming a saved flow: client epochs, ordered by sequence numbers

## Problem

A mobile app is stopped, and is started again for each call. Each start cost a TLS handshake and a replicated write, and took 0.53 to 0.95 s until ringing at
100 ms RTT. The protocol forbade saving a flow, because a restored counter reuses nonces. Saved state must be safe however it is used: restored from a backup,
copied, loaded twice, or loaded by two processes at once.

## Design

**Keys.** A process that loads saved state draws a **client epoch**: 64 random bits, not 0. It follows the proxy's epoch in the context of both directions' keys.
The process that made the handshake has client epoch 0, and the keys and datagrams of 0.4.0. The state has no counter and no message ID.

**Datagrams.** A resumed process's uplink datagrams have the bit 0x80 in their first byte. The sequence number's upper half, which was always 0, is the first half of the
client epoch, and 4 more header bytes are the second. Flow ID, epoch and those 8 bytes thus still tell two datagrams apart, also those of clones. A full fragment leaves no
room, so these datagrams have up to 1,204 bytes. Downlink datagrams are unchanged: a process knows its own client epoch.

**Order.** Random epochs have none, but sequence numbers do. All client epochs of a flow share one space of 32-bit numbers, and a proxy accepts a client epoch that it
holds no window for **only above the highest number that it has accepted for the flow**. That is the number which I4 already keeps, in 8 bytes, after an eviction. So a proxy needs no
list of past client epochs, no time and no cap.

A resumed process starts at 2^24 plus the flow's age in units of 32 µs, which is under 2.8 * 10^9 after 24 hours. No process sends 31,250 datagrams a second for long, so a later process
starts above an earlier one, and its first datagram, with its first SIP message, is accepted. If it does not, because of its clock, the proxy answers with
SEQUENCE_FLOOR, and the process skips to 2^16 above that. **The clock decides only whether the first datagram is accepted; no argument below uses it.**

**Two slots.** A resident flow has a *current* client epoch, with its window, keys and validated address, and at most one *candidate*, with a window of its own. A table beside the flow table holds both
epochs and the second window. A flow that was never resumed has no entry, and one bit says so. For an authentic datagram under the proxy's epoch:

| Its client epoch | Accepted if | Effect |
|---|---|---|
| The current one | Its window accepts it | As before |
| The candidate | Its window accepts it | Fragments are relayed, and the reply is a challenge. Other frames, such as CLOSE, do nothing |
| Any other | The number is above both windows' highest | It becomes the candidate, with a window whose floor is that highest number |
| Any other | Otherwise not | SEQUENCE_FLOOR, under its own key; no state changes |

A flow that is loaded again has client epoch 0 as its current one, which also gets SEQUENCE_FLOOR if the floor is a resumed process's.

The candidate becomes current when it answers its challenge from the challenged address. The token is random, and ends after 3 s without a datagram, when the candidate or its address changes, and when the current epoch validates an address. Downlink frames go to the
current epoch meanwhile, and are also held for the candidate, so it rings after two round trips. If the flow has no validated address, there is nobody to protect, and the candidate becomes current at once. The replaced epoch
loses its window, and its highest number stays in the free slot. An eviction saves the higher of both slots' numbers.

**Prompts.** A restarted proxy has a hint but no client epoch, and seals its prompt under client epoch 0. A resumed process opens such a datagram only as a prompt, which is never trusted and only causes a keepalive.

**Two live processes** take the flow from each other, each time with a SEQUENCE_FLOOR and a challenge. That is safe, and is right for an app and its extension that take turns. One that is replaced twice
within two keepalive intervals renews, and so has a flow of its own.

## Invariants

| | Restated |
|---|---|
| I2 | No counter is ever saved or reset under one key. A worker has one for all flows, and a client process one for each flow. A process that loads a flow has keys of its own. |
| I4 | Within an epoch, a proxy never forgets an unexpired flow's highest accepted sequence number **of any client epoch**, and opens a window only above it. |
| I6 | A process delivers only under its own client epoch, and under a proxy's epoch whose window it holds. A datagram echoes only a number that **this client epoch** sent. |
| I14 | While a flow has a validated address, only a client epoch that has answered a challenge made after that validation replaces the current one. No other changes its window. |

## Argument

The attacker controls the network, and the order, number and clocks of the processes that load any state ever saved. It has no flow secret.

**P3.** An uplink key belongs to (flow, epoch, client epoch), and so to one process unless two draw the same 64 bits: under 3 * 10^-12 for a flow with 10,000 starts, and their numbers
must overlap too. That process's counter only rises. Client epoch 0 cannot be drawn, and its context is shorter. A downlink nonce comes from the worker's one counter, as before. Copying a
*running* process's memory stays unsafe.

**P4, uplink.** By I3 and I5, only one worker, in one epoch, can accept a given datagram. Let H be the flow's highest accepted number there. No step lowers it: replacing the candidate opens a window at H, a promotion
keeps the replaced slot's highest, and an eviction and reload pass H through the floor. Suppose that a datagram (c, n) was accepted. Then n <= H from then on. As long as c keeps its window, that rejects n. Any later window for c opens
with a floor of H >= n. The client epoch is in the key and in the associated data, so the datagram cannot be relabelled.

**P4, downlink.** A datagram sealed for another client epoch fails authentication. Within one, I6's argument needs that an echo of e proves that the datagram was sealed after this process
sent e. So a proxy echoes the highest number of the recipient's own window, after that has accepted a datagram, or the trigger's number. It never echoes H. SEQUENCE_FLOOR carries H in its body, and can only raise a counter.

**No disturbance.** A datagram that was accepted before changes nothing. One that was withheld can be accepted late, once, as P4 allows, and at most takes the candidate's slot (R1). A process that had ended when the
current one was validated has seen no later token (R2).

**Messages (P5).** Each process draws its own sender instance, as before, so gateways neither confuse its messages with its predecessor's nor take an old ACK for a new one. Their duplicate table is by endpoint, and
knows no flows. But **REFUSAL has only a message number**, and can leave after a promotion, or for the candidate's fragment: a process could be told "certainly not sent" about another's message 1. A resumed process therefore
numbers its messages from a random value below 2^30. A request that the previous process received without acknowledging it reaches the new one too; P5 is per process.

**Deadlines.** The first message needs the cluster time before any reply. The state has it together with the wall clock and the monotonic clock. If both have advanced equally, within 1 s, the process trusts the result. Otherwise,
as after a reboot, its messages wait one round trip for a keepalive's reply. A wrong clock thus cannot give a withheld message a distant deadline.

**Amplification.** SEQUENCE_FLOOR has 68 bytes, for a trigger of at least 53, and costs no state, like RESYNC.

**Unusable state.** The state has a checksum, and a digest of the service name, the instance, the authorities, and the certificate or the token's owner. Damaged, foreign or expired state is ignored. A proxy cannot answer for a flow that is revoked or unknown, and one of 0.4.0
drops the new type, so a resumed flow that has no reply for 5 to 7 s starts an ordinary handshake. A client offers no state until one of its routes' proxies has sent a plan.

## What remains

- Saved state is the flow's secret. Its thief acts as the identity, without the private key, until the flow expires or is revoked, and decrypts that flow's recorded traffic. It cannot renew.
- An attacker on the path who has withheld datagrams with higher numbers than a starting process's can replace it as the candidate, at the cost of one round trip each time. That needs a clone or a clock that went back. It can also drop them all.
- At a proxy without a validated address for the flow, such a datagram takes the flow until the live process next sends there.

## Options

| Option | Why not |
|---|---|
| Save the counter with a margin (RFC 8613, B.1.1) | A backup or a copy repeats it. That RFC forbids the method then. |
| Exchange nonces before the first request (RFC 8613, B.2), or an Echo (B.1.2) | Sound, but the first message needs 1.5 round trips. The candidate's challenge is that exchange, made beside the message. |
| An authenticated time in the first datagram, and a capped list of recent epochs | The list must outlive an eviction, or a reload must refuse early data. Every datagram before the challenge needs the time, and P4 would depend on the proxy's clock. |
| The client epoch in the nonce, under one key | Also safe, and saves two derivations. But all processes would share one key's usage limit. |
| The newest number takes the flow at once, with one window | No second slot. One withheld datagram of a clone then cuts the downlink for a keepalive interval; the model finds it. |
| The path validator's derived token for the candidate | It is valid for 10 minutes, so a withheld answer promotes a process that has ended; the model finds it. |
| TLS 1.3 tickets | Three round trips with TCP, and a store write for the new secret. |

## Model

`model/resume.pml` has the original and a resumed process, whose counters skip at will, and a proxy that evicts, changes its epoch and restarts. The network delivers any datagram to anyone at any time.
P3, P4, R1 and R2 hold in all 886,460 states with 3 uplink datagrams and a fault, in all 1,206,482 with 4 and none, and in all 1,215,815 with three processes and none. Each of eleven removed parts has a
counterexample, among them the echo of H. The first version also passed with a fault and 4 datagrams (22 million states) or three processes (34 million), and with 2 faults and 2 downlink datagrams (21 million).

## What the review changed

The text above includes the remedies for [the review](1340-review-of-client-epochs.md)'s seven findings. The first version numbered messages from 62 bits, which the registrar cannot compare; left the original process without
SEQUENCE_FLOOR after an eviction; gave the token no end; did not bind state to a token's owner; had no rule for accepting SEQUENCE_FLOOR or for a counter without room; and handshook after 3 s.
An attacker who has withheld many of a candidate's datagrams can still extend its token by 3 s with each.
