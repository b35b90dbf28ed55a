# An old REGISTER overwrote a later one

**Found by** a tester (a model). A core node was paused for 3.5 s. Its phones' REGISTERs were repeated through the other node, and the phones
sent their next one. The resumed node then executed the first copies: 8 of 8 delayed phones ended with the wrong binding, on both nodes.

**Cause.** A change's version was the time of its execution, raised above any logged version. The last node to execute therefore always won.

**Fix.** The gateway adds `Sigedge-Submission` to a REGISTER: the cluster time at which the phone passed it to its flow, which the message's
deadline already carried, and the message's ID. Clients of every release thus supply it. The time is the version. A node that already has a later
request of the device answers 500.

| Idea | Verdict |
|---|---|
| Keep Call-ID and CSeq in removals | A restarted phone has a new Call-ID. |
| The gateway's own time | A paused gateway would date an old copy anew. |
| The submission time alone | A client's estimate of cluster time may step back by 2 s, so its next REGISTER could lose. Within one process, the message number decides. |
| Trim the log by version, as before | Cluster time need not be near a core host's clock. An entry now has its own local time. |

Equal versions are ordered by `server_id`. A change is now read under the lock; a reader could pair an old version with new content.

## Three leads, all real

| Lead | Cause | Fix |
|---|---|---|
| A peer logged a change with a lower CSeq, but kept the old binding | usrloc compared CSeq numbers after the version had decided | It removes the old binding first, and logs only what it stored. |
| An old `Contact: *` removed devices that registered later | It removed whatever was there | Each device's entry is compared with the request. |
| After a partition, nodes evicted different devices, and so too many | By order of arrival, with a new version | By version. An eviction's version is the binding's plus 1 us, so an unseen refresh wins. |

**Limits.** A node that is paused for over an hour can still execute a REGISTER whose successor's entry has been trimmed. A REGISTER that the agent
still repeats after the application has abandoned it counts as later, unless its node has already executed it.

**Cost.** A header of about 60 bytes in each REGISTER, and a longer log entry. Nodes of 0.3.0 ignore the new fields of a change.

**Tests.** `test_kamailio_registrar.py`: `..._follows_a_later_one_is_refused`, `..._although_its_node_lacks_the_later_one`, `..._old_wildcard_...`,
`..._lower_cseq` and `..._evict_the_same_devices_...`. All fail with 0.3.0. The tester's script passes.
