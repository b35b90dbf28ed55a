# Callees of a failed core node

**Problem.** A ringing call is a transaction on one core node. When that node died or was cut off, the caller's CANCEL reached another node, which had nothing to
cancel. The callee rang until the agent's timer C, 190 s later, and a library phone for ever: about 390 callees when a node died at 2,000 calls/s (0345), and up
to 11 after a zone's cut at 40 calls/s.

| Option | Why not |
|---|---|
| The other node forwards an unmatched CANCEL to the callee's bindings | A carrier sends its CANCEL to the dead node. The branch would not match |
| The gateway remembers each INVITE, and cancels those of an unreachable node | A zone's loss takes that gateway too. An isolated gateway would cancel the healthy calls of the other side |
| The callee repeats its 180, and gives up when that is not acknowledged | A node that systemd has restarted acknowledges it. A core that restarts its no-answer timer at each response would never divert to voicemail |
| The callee sends OPTIONS in the early dialog | It would use up the application's CSeq numbers |
| **The callee asks the call's node, outside the dialog** | Chosen |

Only the last was built. `RingingMonitor` is in the session, so the agent and all libraries have it. Its query has the INVITE's route set and a To tag, so the gateway's
existing rules apply: the call's node, through a detour if a link is cut, and otherwise a substitute. The core needs no state. A node reports the call as lost if the
Route names one of its peers, or if the call is older than its own process. Only that explicit report counts, twice and 5 s apart, so neither another core, nor an
outage of the phone's link, nor a short pause of a node ends a call.

The first query is sent after 10 s, so a call that is answered sooner costs nothing.

**What remains.** A caller that does not cancel hears ringback until timer C. Phones of 0.2.0 ring as before. A node that restarts within a second of the INVITE can miss
the call, because its uptime has whole seconds.

**What went wrong.** In every run with a zone cut off for 60 s, callees got the CANCEL twice. The isolated node cancelled the call at its own no-answer timeout, and its last copies came
after the filter had forgotten ours. The filter now remembers a CANCEL for as long as a call can ring.
