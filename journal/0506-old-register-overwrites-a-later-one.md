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

**Limits.** A node that is paused for over an hour can still execute a REGISTER whose successor's entry has been trimmed.

**Cost.** A header of about 60 bytes in each REGISTER, and a longer log entry. Nodes of 0.3.0 ignore the new fields of a change.

**Tests.** `test_kamailio_registrar.py`: `..._follows_a_later_one_is_refused`, `..._although_its_node_lacks_the_later_one`, `..._old_wildcard_...`,
`..._lower_cseq` and `..._evict_the_same_devices_...`. All fail with 0.3.0. The tester's script passes.

## A retransmitted refresh undid a logout

Each retransmission is submitted anew, so it has a later time than the logout. A node that had the logout compared their CSeq numbers, but replication compared only versions.
Reading that rule also showed that it cannot help if the logout has another Call-ID, even without a partition.

**Fix.** Clients no longer send a copy of a REGISTER once later ones have named all its Contacts. For released clients, replication now compares CSeq too. That order is
not transitive, so it never overrides a version: the node logs the higher CSeq again, with a version above both. The 60 s for which CSeq decides are now measured
between the submissions, on which all nodes agree, and not from a node's own log entry.

**Cost.** If the response to a superseded REGISTER is lost, its sender gets a timeout. The first version also took a Contact with another `reg-id` for the same binding; a tester (a model) found that.

**Limits.** A released client's repeated refresh still wins against a logout with another Call-ID
(expected failure: `test_repeated_refresh_is_refused_after_a_logout_with_another_call_id`).

**Tests.** `test_repeated_refresh_loses_although_its_node_lacks_the_logout` was an expected failure. `test_repeated_logout_loses_...` and
`test_unanswered_refresh_is_not_repeated_after_a_logout` are new.

**Why the core cannot close that limit.** If the refresh's first copy was lost, the cluster gets three requests: CSeq 1, a logout with another Call-ID, and CSeq 2, each submitted after the previous one. It gets the same
bytes when the user logs in again after the logout, which it must accept. Only the client knows that it had sent the third request before. `test_login_is_accepted_after_a_logout_with_another_call_id` sends
the expected failure's requests and requires the opposite, so at most one of the two can pass. Refusing that Call-ID for 32 s would delay such logins from every client without any fault, and still miss a refresh with a new Call-ID.

## 200, and then 500

A tester (a model) saw both responses to one REGISTER, and traced one case. The first copy had waited in a gateway's connection to a node that was cut off, and arrived after the phone's next REGISTER.
The 500 is that stale copy's refusal, and follows the end of the phone's transaction. No binding changed, so nothing was fixed.
