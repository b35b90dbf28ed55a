# Review of client epochs

A model that had not designed [1280](1280-client-epochs.md) reviewed it before it was built. It read the design beside the proxy's code and the shipped registrar, and ran changed copies of
`model/resume.pml`.

**The core is sound.** It found no reuse of a key and nonce, and no datagram that is accepted twice, across client epochs, proxies, restarts, evictions, clocks or clones. Memory is two slots for each resident flow.
SEQUENCE_FLOOR is 1.2 times its trigger. The findings are around that core.

## Defects of the design

| | Finding | Evidence | Remedy |
|---|---|---|---|
| 1 | **Message numbers of 62 bits break the registrar's ordering.** `PRECEDES_LOG_ENTRY` subtracts the numbers in `Sigedge-Submission` with `{s.int}`. A delayed REGISTER with another Call-ID would undo a later logout. | Kamailio 5.6 gives 0 for the difference of two successive 62-bit numbers, and -1 for 31-bit ones. | Start at a random number under 2^30. |
| 2 | **After an eviction, the original process is locked out in silence.** A reloaded flow has client epoch 0 as current, with the floor of a resumed process, so the first row of the table drops its datagrams as replays. An extension that resumes and sends CLOSE causes that on all routes; the app waits 60 s for a handshake. | An assertion that a process's newest datagram is not dropped as a replay fails in the model. R1 misses it, because it requires `has_path`. | Answer client epoch 0 with SEQUENCE_FLOOR too, if the floor is at least 2^24. |
| 3 | **The candidate and its token never expire,** so I14 does not hold. A withheld answer of a process that has ended replaces a live one hours later, and also after that has validated a new address. | R2 fails once the model lets the current epoch validate again. | End the token and the held frames after 3 s, and at each validation of the current epoch. Keep the slot's highest number. |
| 4 | **Saved state is not bound to a token's subject.** Its checksum covers the certificate, which such a client lacks. After a change of user, the app resumes the previous user's identity. | By reading | Cover the token's issuer and subject. Say that a logout must delete the state. |
| 5 | **SEQUENCE_FLOOR has no rule of acceptance.** Anyone can mint fresh ones by replaying a datagram at a proxy that has evicted the flow. One replacement also yields one for each route. Either would count as "replaced twice", and cause a handshake. | By reading | Require the echo check and the window, and act only if H is at least the next number. Count one replacement for each skip. |
| 6 | **H + 2^16 can pass 2^32.** A thief of the state can set H to 2^32 - 2. A counter that wraps reuses nonces, and one that carries changes the client epoch in the header. | By reading | A process without room ends the flow, and handshakes. |
| 7 | **A handshake after 3 s of silence turns overload into more load.** A million restarts queue record reads, and each late one adds a connection and a write. It is also under P2's 5 s. | By reading | Wait at least 5 s, with jitter, and keep the resumed flow until the grant. |

## What the code must do that the model assumes

- **An eviction saves the floor only if `Flow::epoch_number` is current.** A candidate's datagram must set it too. With that condition in the model, and without the assignment, P4 fails.
- A promotion must discard the cached `TrafficKeys`, and no unauthenticated datagram may fill that cache. Otherwise the old process gets the new one's echo.
- Every `flow.window.get_highest()` that is used as an echo is a floor, and so possibly H, until that window has accepted a datagram.
- A restarted process often has its predecessor's address and port, so `is_validated_path` and `is_checked_path` are true for a candidate.
- Only a candidate's newest datagram may change its address (I7). The model has no addresses.
- The client epoch is drawn at each load, not once for each process, and from the system's generator. A header with the new bit and client epoch 0 is malformed.
- The renewal after 2^23 datagrams compares the sequence number, which now starts above that.
- A process that distrusts its saved time must take its first sample without the confirmation of a step back. Its MTU probe must have 1,204 bytes.
- SEQUENCE_FLOOR answers replays without limit, so it must be shed like RESYNC.

## Whether the model can fail

It can: the changes for findings 2 and 3 and for the first item above each gave a counterexample. **With two processes, it never replaces one candidate by another.** A proxy that forgets the replaced candidate's highest number
passes both of its configurations. With `-DPROCESS_COUNT=3 -DMAX_FAULT_COUNT=0` that fails P4, and the design passes in all 1,151,633 states. `model/verify` should run both.
