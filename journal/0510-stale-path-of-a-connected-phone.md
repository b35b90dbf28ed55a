# A connected phone lost its registration

**Found by** two testers (models) on 0.3.0, with five scripts.

**How it showed.** Calls to a connected phone got 403, or 480 and then 404, until its next refresh:

| After | Because the stored Path had |
|---|---|
| `key remove`, if the phone had renewed its flow between `activate` and `deprecate` | A token under the removed key |
| The same, if its agent had restarted since the REGISTER | The same |
| `flow revoke --serial` of its replaced certificate | That certificate's tag |
| `flow revoke` and `flow restore` | The time of a flow from before the restoration |

**Cause.** A Path depends on three properties of the flow that carried the REGISTER, but clients registered again only if a proxy had sent
RENEW on the previous flow. That REGISTER was also sent once, so a lost request or a 5xx had the same result; the tester had listed this as a
lead, and a test confirmed it. A restarted agent had nothing to repeat.

**Fix.**

- Clients register their confirmed bindings (0509) again on every new flow, and repeat that until a final response that is no temporary failure.
- An agent that has seen no REGISTER asks the registrar for its identity's bindings, after RENEW or a change of its certificate. It recognizes
  its own by their host alias, and renews those.
- The documented wait before `key remove` now includes the registration expiry. The old one, for a count of *flows*, could never be enough:
  a phone may be asleep, be challenged, or register through a gateway that has yet to activate the new key.

**Considered and not built.**

| Option | Why not |
|---|---|
| A key ID in the grant, to register only when it changes | Released clients reject a longer grant, and it says nothing about a restoration. |
| The gateway delivers to a revoked Path if the endpoint has a valid flow | While a proxy is unreachable it cannot tell, the core times out, and the revoked device gets a push. |
| The agent queries at every start | Every core would get a REGISTER that no phone sent, also from agents whose phone never registers. |

**Cost.** One REGISTER per address of record and handshake, so one more every 3 to 4.5 hours, and one per phone after a loss of all flow
records. `test_registration_and_call_survive_flow_renewal` required that the core get none. It now requires that of the softphones, and
`test_binding_needs_no_renewal_to_outlive_its_flow` checks that an old Path works after its flow has expired, with every renewal refused.

**What remained.** A client that *restarts* into a new certificate, or between `revoke` and `restore`, and whose phone does not register
afterwards, still had the stale Path until the next refresh (see below). So does a restarted agent's binding whose Contact has a host name, and thus no alias.

This fix had four bugs of its own: 0645, 0646 and 0647.

**Tests.** `test_registration_renewal.py`.

## A client that restarts with a new certificate

**Fix.** The second option above was built after all, because it alone also covers apps, released clients and every Contact. The gateway forwards a request
for a revoked Path like any other: only a valid flow can receive it. A parameter in the gateway's Via makes each of its own responses say `revoked`, for which
no release of the core sends a push. That answers the earlier objection. The status is 430, which deletes the binding, only if no proxy has a valid flow.
An identity that is revoked as a whole still gets 430 at once.

**Cost.** While a proxy is unreachable, a revoked certificate's binding stays, and its calls reach voicemail as late as those of any unreachable phone.

**What remained.** Such a device gets no push, and loses its binding if a request arrives while it has no flow, until its phone registers. Without a flow, nothing
tells it from the revoked device. Only a REGISTER at every client's start could replace the Path earlier, and an app's library does not know its Contact.

**Tests.** `test_agent_that_restarts_with_a_new_certificate_keeps_its_binding` was an expected failure. `test_kamailio_revocation.py` uses the shipped core.
`RefusesOnlyTheBindingsOfRevokedDevices` had required 430 from the routing rules alone, and now checks the response to each outcome of the send.

A tester (a model) then found that the revoked binding got *refresh* pushes: the core's OPTIONS was now answered by the valid flow, without the reason. The gateway adds
it to that response too. `test_revoked_path_gets_no_refresh_push` covers it.

## The restarted device's push

**Fix.** At its first flow, and after a change of its certificate, every client sends a REGISTER without Contact that has `Proxy-Require: sigedge-owner`. The shipped registrar then replaces the
owner in the Path of that endpoint's binding. The client thus needs neither its Contact nor its identity. The change's version is 2 us above the binding's, so it loses against any REGISTER that the node lacks.

**Failed attempt.** The agent's existing query ran at every start. That covered no app, and 9 of 500 tests failed, since every core got a REGISTER that no phone had sent. It would also have let a
replacement for a stolen device adopt the revoked binding, with the thief's push token. So a gateway now forwards the request only to a core that announces the option in its responses
to probes, and adds the identity's revoked certificates, whose bindings stay as they are.

**Cost.** One request and one response for each start of a client.

**What remains.** If the old certificate is revoked *before* the restart, the device must register. By then the binding may be deleted, and the cluster sees the same as when a new device
takes a stolen one's name. Clients of 0.3.0 and older send no update, and a gateway that no core node has answered yet forwards none.

**Tests.** `test_device_that_restarted_with_a_new_certificate_gets_a_push` was an expected failure, and now runs for the agent, the C library and Python. The two tests that require no push
now revoke before the restart. `test_owner_update_...` in `test_kamailio_registrar.py` cover the registrar.

A tester (a model) found that the update revived a binding from before `flow restore`, which no serial number marks. The gateway now refuses it for a flow from the hour after a restoration.
`test_registration_and_call_survive_agent_and_gateway_restarts` allowed no REGISTER; it now requires one for each start of an agent, and that the registrar logs no change.
