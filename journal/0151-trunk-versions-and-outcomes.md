# Changing the trunk format, and what a failed send means

## Format

Version 1 closes a trunk on any unknown byte, and two of its bodies end in a field of variable size, so nothing can be appended.

| Option | Verdict |
|---|---|
| A serialization library | A second codec beside the one that version 1 still needs, on the gateway's hottest path |
| A new envelope for version 2 | The decoder would need each trunk's version, which the prefetching callbacks do not have |
| **A bit in the type byte announces extensions before an unchanged body** | One decoder for both versions. Only the writer knows the version, and drops what the peer lacks |

## Outcomes

The relay declared a phone unreachable only if no trunk at all had changed for 60 s, which a large cluster never achieves. Until then a
call to a closed flow was resent for 10 s. And it could not tell a closed flow from its own partition (B2).

Tombstones for closed flows were the first idea. They would have to last as long as a registration, and phones also close routes that
they merely no longer need. Instead the relay remembers lost proxies, and asks which of them placement gives to this endpoint. A trunk
that opens is no reason to wait, because phones keep old routes until new ones answer. docs/trunk.md has the table.

**Wrong first version.** "Not sent" must be certain, since the core then sends the request through another gateway. We counted a copy as
discarded whenever its proxy reported the endpoint absent. That report names no message: it may answer an earlier frame, after which
the flow was loaded. The report now names the message whose last fragment was discarded, and the simulator checks that a message with
this outcome is never delivered. With released proxies, the outcome is therefore "timed out".

Cancelling a send was built and removed unused: the deadline in each fragment already ends an INVITE at the phone when the gateway does.
