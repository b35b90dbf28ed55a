# Reaching phones after a proxy's restart

## Problem

A restarted proxy has its old address, so NATs still admit it, but it no longer knew where its phones were. Restarting all proxies lost
2,203 of 22,118 messages. A proxy also did not start without etcd.

## Where hints live

A hint is a flow ID, an endpoint ID and two addresses. We did not measure the rejected options.

| Option | Verdict |
|---|---|
| POSIX shared memory | `RemoveIPC=` deletes it, containers give it 64 MB, and every killed test cluster would leak it |
| A mapped file | The first write to a clean page can wait for the file system's journal, in the worker; a full disk raises SIGBUS |
| The store | A write per address change breaks P7 |
| A periodic snapshot | 72 MB per proxy each time, and it misses the newest flows |
| **A file of fixed slots, written by another thread** | Chosen: one `pwrite` per validation or eviction, never synced; a crash loses the last 50 ms |

Each slot has a checksum. A restored hint keeps its slot until the phone returns or one idle timeout has passed, so a crash loop loses
nothing.

## What a hint may do

Treating it as a validated path would deliver in half a round trip, but to an address that may now be someone else's (I7), and the phone
has no replay window for the new epoch (I6). Letting the prompt open that epoch saves one round trip; the model shows that a replayed
prompt is then accepted twice (`WITHOUT_I6_RESYNC_AFTER_PROMPT`).

So the prompt is an empty datagram of 61 bytes, to which released phones already answer with keepalives. Prompt, keepalive, resync,
keepalive, challenge, response and message take 3.5 round trips. The worker holds the message meanwhile, because waiting for the gateway's
next retransmission would add up to 1 s.

Every hint gets one prompt, at 5,000/s per worker. A message for the phone repeats it, at most every 500 ms: with a single prompt, one lost
datagram would lose the call. A hint's endpoint is compared with the record's before any frame is held for that flow; the simulator swaps
endpoints between hints to check that.

## Without etcd

Once the saved views are loaded and etcd does not answer, the proxy starts with generation 0, which I1 allows. While etcd does answer, it
waits up to 2 s for a generation and 10 s for its registration. An unconditional timeout would have made a slow etcd look like a dead one
at every cold start.
