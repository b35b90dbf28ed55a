# Journal

One entry for each design decision or bug: the problem, the options with their numbers, and what failed. Entries are not
updated when the code changes; the [manual](../README.md#documentation) describes the present.
[alternatives/](alternatives/) has the code of designs that lost, and [baseline.md](baseline.md) the first baseline.

## Design

- [0001](0001-main-job-and-target.md) Main job and target
- [0002](0002-takeover-without-a-coordinator.md) Takeover without a coordinator
- [0003](0003-flow-record-store.md) Flow record store
- [0004](0004-handshake-and-transport.md) Handshake and transport
- [0005](0005-flow-id-layout.md) What a flow ID carries
- [0006](0006-placement-and-finding-a-phone.md) Placement, and how a gateway finds a phone
- [0007](0007-address-changes.md) Address changes and unvalidated paths
- [0008](0008-renewal-proof.md) Proving a renewal without a store read

## Takeover and data path cost in release 0.1.0

- [0010](0010-retransmission-timeout.md) The retransmission timeout, and sending on both routes
- [0011](0011-standby-or-cold-takeover.md) Standby keepalives or cold takeover
- [0012](0012-data-path-cost.md) The cost of a datagram
- [0013](0013-baseline-comparison.md) The tuned data path against the baseline
- [0014](0014-full-size-runs.md) Full-size runs on one machine
- [0015](0015-congestion.md) Recovering from congestion
- [0016](0016-memory-per-phone.md) Memory per phone
- [0017](0017-burst-at-a-crash.md) 500,000 messages at the instant of a crash
- [0018](0018-proxy-cpu-regression.md) The proxy's CPU time after the memory and congestion changes
- [0019](0019-twelve-million-flows.md) 12 million flows on one machine
- [0020](0020-segmentation-offload.md) UDP segmentation offload in the proxy

## Node runtime, etcd and sockets

- [0025](0025-proxy-readiness.md) Whether a proxy needs a write quorum to be ready
- [0026](0026-races-in-integration-tests.md) Races in the integration tests
- [0027](0027-descriptor-exhaustion.md) Running out of file descriptors
- [0028](0028-partial-trunk-loss.md) A proxy that reaches only some workers of a gateway
- [0029](0029-protocol-document-check.md) Checking the protocol document with a second implementation
- [0030](0030-event-loop-and-node-runtime.md) Event loop, HTTP and metrics
- [0031](0031-etcd-views.md) Membership views over etcd
- [0032](0032-udp-interfaces.md) recvmmsg, io_uring or AF_XDP
- [0033](0033-comparison-with-peers.md) Comparison with Kamailio, HAProxy and bare UDP

## Plans, packages and CI

- [0040](0040-free-ports.md) Free ports for local clusters
- [0041](0041-plan-directory.md) One plan directory for local and multi-host clusters
- [0042](0042-packages-and-units.md) Debian packages and systemd units
- [0043](0043-lint-time.md) clang-tidy within the CI budget

## Store

- [0050](0050-store-layout.md) Store layout: the flow ID is the key, the partition and the expiry unit
- [0051](0051-catch-up-and-partition-moves.md) Catch-up and partition moves
- [0052](0052-cluster-time-on-stores.md) Where cluster time comes from
- [0053](0053-store-speed.md) Store speed: hedged reads caused a congestion collapse
- [0054](0054-store-catch-up-time.md) Store catch-up time

## Gateway and SIP

- [0060](0060-sip-routing-state.md) Where the SIP routing state lives
- [0061](0061-confirming-delivery-on-tcp.md) Confirming delivery to a core on TCP
- [0062](0062-gateway-cpu.md) Gateway CPU per message
- [0063](0063-hep-export.md) HEP export
- [0064](0064-hash-library.md) The library behind SHA-256, HMAC and HKDF
- [0065](0065-gateway-rate.md) 100,000 SIP messages/s on one gateway worker
- [0066](0066-placement-lookup-time.md) Placement lookup time
- [0067](0067-gateway-overload.md) A gateway worker above its capacity

## Handshakes and the client library

- [0070](0070-handshake-admission.md) Handshake admission
- [0071](0071-handshake-cpu.md) Handshake CPU time
- [0072](0072-client-library-interface.md) The client library's interface
- [0073](0073-flow-establishment-cost.md) The cost of establishing a flow

## Load generator

- [0080](0080-judging-from-outside.md) Judging the promises from outside, in constant memory
- [0081](0081-isolating-processes.md) Telling the processes' packets apart
- [0082](0082-generator-cost.md) The load generator's CPU and memory
- [0083](0083-what-the-scenarios-found.md) What the first scenario runs found
- [0084](0084-generator-data-path.md) A cheaper data path for simulated phones
- [0085](0085-generator-memory.md) Allocators, huge pages and first accesses

## Verification and scale of release 0.1.0

- [0090](0090-deterministic-simulator.md) 0090 The deterministic simulator
- [0091](0091-model-fuzzers-and-sanitizers.md) 0091 The Spin model, fuzzers and sanitizers
- [0092](0092-failures-in-100000-seeds.md) Failures in 100,000 seeds
- [0100](0100-faults-on-separate-machines.md) Faults that need separate machines
- [0101](0101-scaling-with-machine-count.md) Scaling with the machine count
- [0110](0110-independent-promise-check.md) An independent check of the promises
- [0120](0120-design-review.md) Review of the code's design

## SIP parsing and privacy

- [0130](0130-agreeing-with-the-cores-parser.md) Agreeing with the core's parser
- [0131](0131-anonymous-calls.md) Anonymous calls without dialog state
- [0132](0132-rfc-3261-review.md) Agent and gateway against RFC 3261
- [0133](0133-phone-address.md) Telling the core the phone's address

## Transactions and the core pool

- [0140](0140-sip-transactions.md) Transactions across UDP, TCP and the flow
- [0141](0141-core-pool.md) The core pool

## Fairness and redundant delivery

- [0150](0150-share-per-identity.md) One rule for a share per identity
- [0151](0151-trunk-versions-and-outcomes.md) Changing the trunk format, and what a failed send means
- [0152](0152-redundant-delivery.md) Each message on two routes
- [0153](0153-one-cut-trunk.md) Two copies, and a proxy that lacks a trunk
- [0154](0154-correcting-cluster-time.md) When cluster time goes back

## Phones

- [0160](0160-fork-and-library-failures.md) A library that neither reuses a nonce nor ends its host
- [0161](0161-old-flow-before-handshake.md) Trying the old flow before a handshake
- [0162](0162-adaptive-keepalive.md) NATs that expire before the keepalive
- [0163](0163-ip-versions-and-local-changes.md) Changes of IP version and of the local address
- [0164](0164-small-path-mtu.md) Paths that drop large datagrams
- [0165](0165-fewer-keepalives.md) Fewer keepalive packets
- [0166](0166-portable-client.md) A portable client

## Repair, restart and overload at proxies

- [0170](0170-proxy-policies-and-shares.md) A proxy's policies in the simulator, and its shares per identity
- [0171](0171-prompt-repair.md) Telling idle phones that a route is gone
- [0172](0172-warm-restart.md) Reaching phones after a proxy's restart
- [0173](0173-worker-overload.md) What an overloaded worker gives up
- [0174](0174-cheaper-packets.md) Cheaper keepalives at the proxy

## Keys, revocation and diagnosis

- [0180](0180-signed-control-records.md) Signed control records
- [0181](0181-revocations-that-hold.md) Revocations that hold
- [0182](0182-node-keys-and-connections.md) Each role's keys, and connections that are verified again
- [0183](0183-diagnosing-one-phone.md) Diagnosing one phone

## The checker and takeover measurements

- [0190](0190-exemptions-per-phone.md) Exemptions from P2, phone by phone
- [0191](0191-acknowledgements-under-congestion.md) Acknowledged messages under congestion
- [0192](0192-takeover-measurements.md) Measuring hitless takeover

## Calls through Kamailio

- [0200](0200-gateway-failover.md) Gateway failover at the core
- [0201](0201-calls-in-the-generator.md) Calls in the load generator

## Disks, hostile environments and upgrades

- [0210](0210-foreign-and-rolled-back-disks.md) A store that starts on the wrong disk
- [0211](0211-hostile-environments.md) Full pipes, missing instructions and exhausted watches (A15)
- [0212](0212-final-verification.md) What the checks found once the parts were combined

## Independent checks

- [0220](0220-second-promise-check.md) The second independent promise check
- [0221](0221-review-of-changed-tests.md) Review of the tests that changed after release 0.1.0

## Phones per core

- [0230](0230-phones-per-core.md) Phones per core of the whole edge
- [0231](0231-figures-of-the-first-release.md) The figures of release 0.1.0

## Congestion

- [0240](0240-saturated-links.md) Links at 85% of their limit still collapse
- [0241](0241-gateway-admission.md) Refusing a gateway's excess load

## Path model and gateway names

- [0300](0300-naming-the-gateway.md) The phone names the gateway
- [0301](0301-one-path-model.md) One path model and one budget in the phone
- [0302](0302-saturated-links.md) Making a saturated link recover
- [0303](0303-final-checks-of-release-0.3.0.md) The final checks of release 0.3.0
- [0304](0304-review-of-changed-tests.md) Review of the tests that changed after 0.2.0

## Gateways in partitions and overload

- [0310](0310-gateway-worker-and-unsent-requests.md) One gateway worker, "not sent", and a cut link to the core
- [0311](0311-zone-partitions.md) A zone partition: one execution, on the right side
- [0312](0312-gateway-admission.md) Gateway admission

## Requests and their copies

- [0320](0320-one-request-per-application.md) One request per application
- [0321](0321-requests-that-the-core-never-read.md) Requests that the core never read
- [0322](0322-order-of-a-call.md) The order of a call's requests, and many busy identities
- [0323](0323-checking-the-path-extension.md) Checking the path extension twice more

## Overload and repair at proxies

- [0330](0330-one-overload-level.md) One overload level per worker
- [0331](0331-one-scan-for-notices.md) One scan for alerts, prompts and drain notices
- [0332](0332-workers-under-repair-load.md) Workers under the load of a repair

## The shipped core

- [0340](0340-trust-in-the-core.md) What the core copies, follows and passes on
- [0341](0341-replicating-bindings.md) Replicating bindings
- [0342](0342-core-memory.md) The core's memory
- [0343](0343-tokens-as-oracles.md) Tokens that identify a caller or outlive a revocation
- [0344](0344-workers-refusals-and-maintenance.md) Between the core and the gateways: workers, refusals and maintenance
- [0345](0345-call-figures-of-release-0.2.0.md) Calls at 2,000 a second with the core of release 0.2.0
- [0346](0346-retransmissions-and-new-offers.md) A SIP retransmission that followed a new offer
- [0347](0347-probing-for-a-dialog.md) Probing a suspect for an anonymous dialog
- [0348](0348-second-review-of-the-core.md) A second review of the Kamailio configuration

## Revocation and stolen nodes

- [0350](0350-bounded-partition-maps.md) Bounded partition maps
- [0351](0351-records-without-etcd.md) Revocations and exclusions without etcd
- [0352](0352-replacing-a-cluster-key.md) Replacing a cluster key

## Operations and CI

- [0360](0360-test-network-namespaces.md) One network namespace for each test module
- [0361](0361-testing-under-systemd.md) Testing the package under systemd
- [0362](0362-default-thread-counts.md) Default thread counts, and the capacity warning
- [0363](0363-status-addresses-and-etcd-members.md) What `status` missed, public addresses and etcd members
- [0364](0364-ci-time.md) Shortening CI without checking less

## The stricter checker

- [0370](0370-narrow-exemptions.md) A fault excuses only what it interrupts
- [0371](0371-cpu-limit.md) Overload on a small machine
- [0372](0372-mixed-fleet.md) A fleet that is half release 0.2.0

## Congestion and partitions in the simulator

- [0380](0380-congestion-in-the-simulator.md) Congestion in the simulator
- [0381](0381-partitions-in-the-simulator.md) Partitions and SIP in the simulator
- [0382](0382-faults-in-the-path-model.md) Rare faults in the path model

## The promise check behind a network

- [0390](0390-audit-behind-a-network.md) The promise audit behind delay, loss and cut links

## Recovery from overload, and the last faults of calls

- [0400](0400-recovery-of-a-saturated-link.md) The last ten seconds of a saturated link
- [0401](0401-long-outages.md) The end of an outage of over a minute
- [0402](0402-checks-after-the-overload-work.md) Checks after the overload work
- [0410](0410-one-admission-queue.md) One admission queue for a gateway's overload
- [0411](0411-gateway-capacity.md) A gateway worker's capacity, and its admission under load
- [0420](0420-pacing-repair.md) Pacing a repair by its target
- [0421](0421-takeover-runs.md) Takeover and worker runs with paced repair
- [0430](0430-end-of-a-partition.md) Old phones at both ends of a partition
- [0431](0431-callees-of-a-failed-core-node.md) Callees of a failed core node
- [0440](0440-call-aliases.md) Hiding an anonymous call at the gateway
- [0441](0441-missing-evidence.md) Checks that had never failed, or never run
- [0442](0442-cpu-time-of-the-core.md) Kamailio's CPU time per call
- [0443](0443-planned-stops-and-other-cores.md) Planned stops of a core node, and other cores
- [0450](0450-generator-descriptors-and-histories.md) The generator's file descriptors, and one phone's history
- [0451](0451-exemptions-as-wide-as-the-promises.md) Exemptions as wide as the promises
- [0452](0452-second-review-and-promise-check.md) Second review of changed tests, and the promise check
- [0432](0432-calls-at-full-size.md) Calls at 2,000 a second

## Known bugs of release 0.3.0

- [0501](0501-empty-header-values.md) An empty Call-ID let a phone send as another user
- [0502](0502-two-maps-with-one-version.md) Two partition maps with one version
- [0503](0503-second-cluster-time.md) A minority of the stores started a second cluster time
- [0504](0504-concurrent-revocations.md) Two revocations succeeded, and one was lost
- [0505](0505-identity-spellings.md) `flow revoke` revoked nothing for ordinary spellings
- [0506](0506-old-register-overwrites-a-later-one.md) An old REGISTER overwrote a later one
- [0507](0507-register-lost-with-its-node.md) A confirmed REGISTER was lost with its node
- [0508](0508-replaced-contact-leaves-no-binding.md) A REGISTER that replaced its Contact left no binding
- [0509](0509-renewal-of-replaced-contacts.md) Clients registered Contacts that were replaced or removed
- [0510](0510-long-path-of-a-revoked-device.md) A revoked device with a long Path kept getting pushes
- [0510](0510-stale-path-of-a-connected-phone.md) A connected phone lost its registration
- [0511](0511-not-sent-without-proof.md) A gateway said "not sent" for a delivered request
- [0512](0512-python-acknowledged-an-unsent-request.md) Python reported success for a request that it never sent
- [0513](0513-bye-refused-after-an-event.md) After an event in a call, the phone's BYE got 403
- [0514](0514-empty-arguments.md) `cluster export --host ""` copied every host's keys
- [0515](0515-requests-lost-after-a-heal.md) Requests were lost after a link to the core had healed
- [0516](0516-no-retry-without-a-trunk.md) Final responses and ACKs were dropped after 10 s without a trunk
- [0517](0517-old-requests-after-a-pause.md) A resumed gateway delivered old requests again
- [0518](0518-late-delivery-by-a-dead-gateways-kernel.md) A killed gateway's kernel delivered a request 26 s late
- [0519](0519-requests-on-two-core-nodes.md) Requests executed on two core nodes
- [0520](0520-answered-cancel-not-forwarded.md) A CANCEL got 200 and was never forwarded
- [0521](0521-cancel-at-another-node.md) A CANCEL went to another core node than its INVITE
- [0522](0522-provisional-responses-to-a-paused-gateway.md) A paused gateway swallowed provisional responses
- [0523](0523-failure-response-lost-on-udp.md) A library phone's 486 was lost with a core on UDP
- [0524](0524-bye-lost-between-two-flows.md) A BYE was lost between a phone's two flows
- [0525](0525-voicemail-through-a-stopped-node.md) Maintenance of one node failed voicemail calls on the other
- [0526](0526-voicemail-answer-dropped-after-a-restart.md) A restarted node dropped a voicemail server's 2xx
- [0527](0527-node-without-gateways-took-calls.md) A node without gateways kept taking carriers' calls
- [0528](0528-pushed-call-ended-early.md) A pushed call went to voicemail early, and a sleeping app's binding expired
- [0529](0529-routing-errors-without-a-fault.md) Routing errors without a fault
- [0530](0530-user-names-that-could-not-register.md) Identities that could not register
- [0531](0531-phone-unreachable-after-agent-restart.md) After an agent's restart, a UDP phone got no calls
- [0532](0532-java-listener-under-the-monitor.md) Java's listener ran under the client's monitor
- [0533](0533-process-did-not-return.md) `sigedge_process` did not return while a callback resent a refused request
- [0534](0534-python-callee-rang-for-ever.md) A Python callee rang for ever after its core node died
- [0535](0535-privacy-in-the-wrong-messages.md) Privacy was kept after 433, and lost after a callee's response
- [0536](0536-connection-from-a-listening-port.md) The agent reset a TCP phone that connects from its listening port
- [0537](0537-backoff-outlasted-the-outage.md) Clients ignored the network's return during their backoff
- [0538](0538-emergency-numbers-differed.md) Three lists of emergency numbers differed
- [0539](0539-agent-without-dns.md) An agent exited if its proxy's name did not resolve
- [0539](0539-unresolvable-etcd-name.md) A node exited because one etcd name did not resolve
- [0540](0540-restart-on-a-nearly-full-disk.md) A store that restarts on a nearly full disk
- [0541](0541-rejected-reload.md) A proxy served the certificate that its reload had rejected
- [0542](0542-healthy-status-with-refused-handshakes.md) `status` was healthy while handshakes were refused
- [0543](0543-drain-of-unregistered-node.md) `drain` took a missing registration for a stopped process
- [0544](0544-readded-nodes.md) `add` treated a drained or half-added node differently from a new one
- [0545](0545-host-start-without-etcd.md) `cluster up --host` started nothing while etcd was down
- [0546](0546-wall-clock-before-certificates.md) A wall clock before the peers' certificates
- [0547](0547-replay-moves-watchdog-and-foreign-disks.md) Four gaps that earlier entries left open
- [0548](0548-old-via-tokens-after-each-start.md) Via tokens of 0.1.0 were accepted after every gateway start
- [0548](0548-restarted-node-relayed-any-answer.md) A restarted node relayed any 2xx for 185 s
- [0548](0548-thief-unregisters-other-devices.md) A phone's thief could unregister the victim's other devices
- [0548](0548-unrecorded-certificates.md) Certificates that 0.2.0 replaced escape `exclude` at etcd (open)
- [0549](0549-live-flows-evict-each-other.md) A short idle timeout let live flows evict each other
- [0549](0549-lost-challenge.md) One lost challenge hid a NAT's rebinding
- [0550](0550-four-simulator-seeds.md) Four seeds that missed P2 or P8
- [0551](0551-gateway-overload.md) A gateway's overload loses messages
- [0553](0553-repair-interrupted-by-a-radio-gap.md) A radio gap stopped a repair until the next round
- [0555](0555-p8-in-zone-kill.md) P8's violations in `zone-kill` and `worker-outage`
- [0556](0556-all-listed-proxies-dead.md) Finding a proxy after all listed ones have died
- [0557](0557-no-alerts-after-an-isolation.md) A proxy sent no loss alerts for 8 s after its own isolation
- [0558](0558-loosened-tests.md) Tests that were loosened after they failed
- [0560](0560-inherited-arp-setting.md) The network audit failed in set-up on some hosts
- [0561](0561-false-replay-violation.md) The checker reported replays that had not happened
- [0562](0562-contradictions-in-the-manual.md) Pages of the manual contradicted each other

## Further bugs, and bugs in their fixes

- [0600](0600-quarantine-after-a-read-error.md) One read error quarantined a whole database
- [0601](0601-provisional-cluster-time.md) Three faults in the new rules for cluster time
- [0602](0602-swapped-store-disks.md) Stores accepted each other's disks
- [0603](0603-restored-plan-readdresses-a-store.md) A restored plan gave a running store's partitions to an empty one
- [0604](0604-first-map-from-a-stale-export.md) A stale export published version 1 again
- [0605](0605-running-store-followed-a-provisional-time.md) A running store followed two stores' provisional time
- [0610](0610-upgrade-lost-core-files.md) `cluster upgrade` lost Kamailio edits and replaced the dialog key
- [0611](0611-key-commands.md) The `key` commands reused IDs and lost concurrent changes
- [0612](0612-only-member-with-earlier-clock.md) A role's only node was ignored after a restart with an earlier clock
- [0613](0613-repeated-restore.md) An unconfirmed `flow restore` could not be checked again
- [0614](0614-rejecting-firewall.md) A firewall made `flow revoke` take running nodes for stopped ones
- [0615](0615-two-stale-stores.md) Two stores without a revocation declared each other up to date
- [0616](0616-plan-from-a-backup.md) A plan from a backup undid later changes
- [0617](0617-plan-file-checks.md) Three commands trusted a plan's files too much
- [0618](0618-replayed-registration.md) A drained node's registration could be replayed
- [0619](0619-records-in-the-plan.md) Three faults in how commands handle stored revocations
- [0620](0620-store-without-state-directory.md) A store without its state directory never learned of exclusions
- [0621](0621-two-unreadable-replicas.md) Two stores with bad sectors waited for each other
- [0622](0622-drain-of-a-container.md) A successful `drain` failed if the node's address ended with its process
- [0623](0623-restart-without-etcd-and-one-zone.md) No proxy starts from two restarted zones without etcd (open)
- [0624](0624-reload-rejected-valid-files.md) SIGHUP rejected valid files because of DNS or the wall clock
- [0630](0630-cancel-lost-in-a-zone-cut.md) A CANCEL was lost in a short zone cut
- [0631](0631-removals-missed-unseen-bindings.md) A REGISTER did not remove the bindings that its node lacked
- [0632](0632-eviction-in-the-middle-of-a-log.md) A node that caught up evicted a confirmed binding
- [0633](0633-repeated-refresh-after-a-logout.md) A repeated refresh undid a confirmed logout
- [0634](0634-revoked-binding-with-a-hashed-key.md) A revoked binding stayed if its user had a hashed key
- [0635](0635-bye-lost-after-a-zone-cut.md) A BYE was lost just after a zone cut healed
- [0640](0640-portable-library-did-not-link.md) The portable library of 0.3.0 did not link
- [0641](0641-leak-after-a-failed-allocation.md) A failed client leaked its pending messages
- [0642](0642-subscription-outlived-its-key.md) A subscription outlived the key of its route set
- [0643](0643-agent-gave-up-a-pushed-call.md) The agent gave up a pushed call before the app could wake
- [0645](0645-renewal-undid-another-devices-register.md) A flow renewal undid another device's REGISTER
- [0646](0646-wrongly-confirmed-bindings.md) Clients misread which binding a 200 confirmed
- [0647](0647-restarted-agent-after-a-restoration.md) A restarted agent stayed unreachable after `flow restore`
- [0648](0648-idle-connection-got-calls.md) An idle local connection got a listening phone's calls
- [0649](0649-late-ack-made-a-call-private.md) A late ACK made a public retry private again
- [0660](0660-cancel-with-privacy-none.md) A call with an anonymous From and `Privacy: none` could not be cancelled
- [0661](0661-contact-without-token.md) Only Contacts under `.invalid` were transfer targets
- [0662](0662-contact-in-a-failure-response.md) An anonymous caller's Contact reached the callee in a failure response
- [0663](0663-tcp-only-to-a-dead-primary.md) On a network without UDP, a phone tried TCP only to its dead primary
- [0664](0664-intermittent-connection-test.md) A test of a call's connection failed now and then
- [0665](0665-python-flow-expired-while-revoked.md) A Python phone stayed unregistered after `flow restore`
- [0666](0666-unprompted-datagrams-in-short-pauses.md) The network audit reports two unprompted datagrams
- [0667](0667-two-intermittent-tests.md) Three tests that failed now and then
- [0670](0670-nat64-without-a-flow.md) Behind NAT64, a client with IPv4 proxies could not handshake
- [0671](0671-late-nat64-prefix.md) A move to NAT64 after a short gap took 10.6 s
- [0672](0672-tcp-phones-after-a-restart.md) Idle phones on TCP were unreachable after their proxies had restarted
- [0673](0673-older-flow-after-a-close.md) After a newer client of its endpoint had closed, a phone got no requests
- [0674](0674-closes-outside-the-budget.md) A replaced flow's CLOSEs exceeded P8
- [0675](0675-eviction-in-hash-order.md) One simulator seed gave two traces
- [0676](0676-misses-that-stay-open.md) Misses of phones and proxies that stay open
- [0677](0677-nat64-only-to-a-dead-primary.md) On a network with NAT64, a phone tried IPv6 only to its dead primary
- [0680](0680-review-of-changed-tests.md) Review of the tests that changed after 0.3.0
- [0681](0681-two-mutations-did-not-apply.md) Two mutations did not apply
- [0700](0700-tests-on-busy-cpus.md) Tests that failed on busy CPUs
- [0701](0701-java-segment-size.md) Java lost large messages on a path that drops large packets
- [0702](0702-upgrade-reset-core-settings.md) `cluster upgrade` reset the emergency numbers
- [0703](0703-unit-withheld-sighup.md) `systemctl reload` loaded nothing while the core's name did not resolve
- [0704](0704-library-response-after-a-failed-send.md) A library's failure response is lost in a long cut
- [0709](0709-review-of-changed-tests.md) Review of the changed tests
- [0710](0710-carrier-rang-after-its-node-failed.md) A carrier kept ringing after the call's core node had failed
- [0711](0711-long-contact-stopped-replication.md) One long Contact stopped the replication of bindings
- [0712](0712-script-outgrew-private-memory.md) The Kamailio script outgrew its private memory
- [0713](0713-notify-gave-access-to-a-mailbox.md) A NOTIFY gave a caller access to another user's mailbox
- [0714](0714-pushed-call-to-a-closed-port.md) A pushed call missed a UDP app that woke on a new port
- [0715](0715-selector-reordered-requests.md) The core reorders a call's requests
- [0716](0716-resumed-peer-used-a-removed-binding.md) A resumed node relayed a request to a phone that had logged out
- [0717](0717-short-pause-cancelled-ringing-calls.md) A core node's short pause cancelled its ringing calls
- [0730](0730-host-restarted-drained-nodes.md) `cluster up --host` started drained nodes again
- [0731](0731-restart-with-an-old-key-ring.md) A node that restarted accepted a key ring from a backup
- [0732](0732-age-of-cluster-time.md) A pause, or a clock error under a minute, moved cluster time
- [0733](0733-revocation-without-an-up-to-date-store.md) `flow revoke` stored nothing while no store was up to date
- [0734](0734-restore-readmitted-future-flows.md) `flow restore` readmitted flows from a time that was ahead
- [0735](0735-stat-error-quarantined-a-database.md) One failed `stat()` quarantined an intact database
- [0736](0736-slow-disks-looked-healthy.md) Slow disks looked healthy
- [0737](0737-state-directory-of-another-cluster.md) A proxy used the saved map of an earlier cluster
- [0738](0738-three-faults-of-add.md) Three faults of `add`
- [0739](0739-correction-missed-the-stores.md) Without etcd, a concurrent `flow revoke` could stay unconfirmed
- [0740](0740-unreachable-node-undoes-a-correction.md) An unreachable node undoes a correction of cluster time
- [0741](0741-future-record-disables-overrides.md) After a correction, restarted stores move the running nodes' time
- [0742](0742-early-pause-during-an-upgrade.md) During an upgrade, one store's pause set cluster time back
- [0743](0743-drain-missed-a-restarted-proxy.md) `drain` missed a proxy that crashed and restarted
- [0744](0744-bad-sector-prevents-a-start.md) A store with a bad sector never starts
- [0745](0745-empty-stores-and-a-stale-etcd.md) Two empty stores and a stale etcd admit a revoked phone
- [0746](0746-backlog-reorders-a-call.md) A slow core's backlog reordered a call's requests
- [0750](0750-old-requests-after-a-core-pause.md) A core node relayed old requests after a pause
- [0751](0751-forked-message-missed-a-device.md) A MESSAGE got 200 and missed one of a user's devices
- [0752](0752-late-response-to-a-reinvite.md) A re-INVITE for a silent phone was answered after 10 s
- [0753](0753-large-response-was-dropped.md) A response that was too large was dropped
- [0754](0754-invite-after-its-cancel.md) A CANCEL got 200, and its INVITE executed afterwards
- [0755](0755-two-clients-of-one-endpoint.md) Two running clients of one endpoint both got requests
- [0756](0756-loss-reordered-a-calls-requests.md) A lost datagram reordered a call's requests
- [0757](0757-unconfirmed-sends-to-the-core.md) A send to the core that was never confirmed lost a call's message
- [0758](0758-delivered-request-got-513.md) A delivered request got 513
- [0759](0759-large-request-lost-with-its-connection.md) A large request for a UDP core was lost with its connection
- [0770](0770-delayed-reply-completed-a-validation.md) A delayed reply completed a later validation
- [0771](0771-misdated-flow.md) A misdated flow got no requests for two intervals
- [0772](0772-slow-or-translated-tcp.md) Two networks on which a connected phone did not reach TCP
- [0773](0773-challenges-with-an-empty-budget.md) An empty budget left challenges unanswered
- [0774](0774-retransmissions-missed-a-reconnection.md) A request timed out although its phone had reconnected
- [0790](0790-slow-core.md) Many phones at a slow core
- [0791](0791-shares-of-floors-and-reads.md) Two holes in a proxy's shares
- [0792](0792-retry-hints-after-a-pause.md) Retry hints of 12 to 15 s after a pause
- [0793](0793-cancels-lost-in-an-overload.md) CANCELs that an overload outlasts
- [0794](0794-repair-is-bound-by-cpu-time.md) Late repair on overloaded survivors
- [0800](0800-pushed-call-in-a-discarded-connection.md) A pushed call was lost with the app's old connection
- [0801](0801-agent-kept-its-old-certificate.md) An agent kept the flow of its replaced certificate
- [0802](0802-transfer-after-an-agent-restart.md) A transfer misses a call that rang while its agent restarted
- [0803](0803-tcp-phone-without-a-listening-port.md) linphonec on TCP is unreachable after an agent restart
- [0804](0804-other-sender-took-the-phones-calls.md) One request from another program took a phone's calls
- [0805](0805-gruu-after-an-agent-restart.md) A BYE for a GRUU gets 480 after an agent restart
- [0810](0810-hidden-482-to-an-emergency-call.md) A carrier's own 482 to an emergency call was hidden
- [0811](0811-ack-lost-with-its-core-node.md) An answered call's ACK was lost with its core node
- [0812](0812-emergency-call-waited-for-its-repetition.md) An emergency call waited for the phone's repetition
- [0813](0813-shrunken-window-blocked-a-connection.md) A shrunken TCP window blocked a connection to an idle core
- [0820](0820-six-simulator-seeds.md) Six seeds that missed a bound
- [0821](0821-no-handshake-on-a-slow-link.md) No handshake completed with a round trip of over 1.5 s
- [0822](0822-repeated-scans.md) A waiting request found neither TCP nor another proxy
- [0823](0823-intermittent-alert-rate-test.md) An intermittent test of the alert rate
- [0824](0824-search-on-a-new-network.md) The search on a new network was late
- [0825](0825-limits-of-an-idle-phone.md) Misses that conflict with the recovery of a saturated link
- [0826](0826-checks-in-every-round.md) Checks in every round prolonged a mass outage
- [0830](0830-two-foreign-disks.md) Two unlabelled disks of another cluster confirm each other (open)
- [0831](0831-late-requests-started-a-time.md) Requests that had waited in a socket started cluster time
- [0840](0840-message-waited-for-a-silent-peer.md) A MESSAGE for an unregistered user timed out while a peer was silent
- [0841](0841-lost-probe-refused-emergency-calls.md) One lost probe made a node refuse emergency calls
- [0842](0842-early-timeouts-after-a-pause.md) A resumed node sent calls for reachable phones to voicemail
- [0843](0843-starting-node-answered-404.md) A starting node answered calls to a mailbox with 404
- [0844](0844-kamailio-defaults.md) Kamailio's defaults changed or refused valid requests
- [0845](0845-push-without-a-caller.md) A push named no valid caller
- [0846](0846-minority-sent-calls-to-voicemail.md) A minority's node sent calls for reachable phones to voicemail
- [0847](0847-declined-call-waited-for-an-app.md) A declined call waited for the user's sleeping app
- [0848](0848-refused-push-was-lost.md) A push that one relay refused was lost
- [0850](0850-second-uri-of-a-certificate.md) Revoking a certificate's second URI does not affect it
- [0851](0851-exclude-during-an-etcd-outage.md) `exclude` advised rebuilding etcd during a mere outage
- [0852](0852-add-of-a-draining-store.md) `add store:N` failed for a draining store
- [0853](0853-one-node-stopped-its-host.md) `cluster up` stopped a whole host because of one node
- [0854](0854-refused-etcd-member.md) A refused `add control` left etcd without a quorum
- [0855](0855-proxy-without-the-service-name.md) A proxy started with a certificate that no phone accepts
- [0856](0856-unrelated-intermediates.md) Certificates contained another authority's intermediate
- [0857](0857-etcd-skipped-an-authority.md) etcd skipped an authority after a byte order mark
- [0858](0858-add-started-nothing.md) `add` on a host started nothing after an export
- [0859](0859-store-outside-the-map.md) `status` was healthy while a store had no partitions
- [0860](0860-emptied-state-directory.md) A replaced state directory stayed empty
- [0861](0861-revocation-waited-for-a-lost-node.md) `flow revoke` waited for a node that was declared lost
- [0806](0806-untraced-misses.md) Four rare misses, not traced at first
- [0809](0809-review-of-changed-tests.md) Review of the changed tests, from bf2df18 to a47ac63
- [0900](0900-java-kept-a-dead-connection.md) Java kept a dead TCP connection
- [0901](0901-java-looked-up-nat64-once.md) Java looked up the NAT64 prefix only once
- [0902](0902-java-interrupt-and-close.md) Java's loop spun after an interrupt, and close() leaked
- [0903](0903-wrong-key-blamed-the-authority.md) A wrong private key was reported as an untrusted authority
- [0904](0904-package-lacked-the-changelog.md) The package lacked the upgrade steps
- [0905](0905-two-gaps-on-tcp.md) An idle phone on TCP was unreachable after two radio gaps
- [0906](0906-expected-failure-that-passed.md) An expected failure had never shown its bug
- [0907](0907-abort-at-the-start-of-a-lookup.md) Exhausted memory at the start of a lookup aborted the host
- [0909](0909-review-of-changed-tests.md) Review of the changed tests, from 006aafc to 1bf984a
- [0910](0910-isolated-node-refused-emergency-calls.md) A node that was cut off from the carriers refused emergency calls
- [0911](0911-migration-omitted-three-rules.md) The migration guide omitted three rules for the core
- [0912](0912-late-180-prolonged-a-drain.md) A 180 after the final response prolonged a drain
- [0913](0913-half-open-connections-after-an-outage.md) Requests were lost on half-open connections after an outage
- [0914](0914-cancel-to-a-carrier-ended-after-4-s.md) A CANCEL to a carrier was given up after 4 s
- [0920](0920-removed-route-of-a-draining-proxy.md) A phone removed the wrong unlisted route
- [0921](0921-late-returns-after-a-surge.md) Control datagrams stayed 12% high after a long surge
- [0922](0922-failed-route-got-no-alert.md) A phone that noticed a failure first got no new list
- [0923](0923-checks-of-drained-proxies.md) Admission checks went to drained proxies first
- [0924](0924-p8-in-radio-gaps.md) P8 in the network audit and in radio gaps
- [0925](0925-repeated-alert-emptied-the-budget.md) A repeated alert helped to empty the budget
- [0930](0930-revocation-with-two-copies.md) A revocation was confirmed with too few copies
- [0931](0931-sighup-ended-cluster-up.md) SIGHUP ended `cluster up` and killed its nodes
- [0932](0932-restored-plan-reused-a-name.md) `add` from a restored plan reused a running node's name
- [0933](0933-restored-plan-ignored-an-exclusion.md) A restored plan ignored the exclusions that it had fetched
- [0934](0934-renewal-without-a-lock.md) A concurrent `cert renew` left a key with another certificate
- [0935](0935-address-change-after-an-interrupted-add.md) An interrupted `add` blocked a store's later change of address
- [0936](0936-certificate-issued-after-a-backup.md) `exclude` from a restored plan omits a later certificate (open)
- [0950](0950-owner-update-passed-an-old-gateway.md) A gateway of 0.1.0 passed the owner update to the core
- [0951](0951-unacknowledged-messages-blocked-a-python-client.md) Messages for a failed core node blocked a Python client
- [0908](0908-final-checks-of-release-0.4.0.md) Final checks of release 0.4.0

## Routes, control state, gateways and the listener

- [1000](1000-three-routes.md) Three routes, one plan a round, one token bucket
- [1001](1001-admission-and-shares.md) Admission and shares from a proxy's own measurements
- [1002](1002-routes-on-machines.md) The new routes on separate machines
- [1003](1003-cost-of-three-routes.md) What the third route costs
- [1004](1004-links-that-queue.md) Links that queue
- [1005](1005-full-size.md) Twelve million phones, twice
- [1006](1006-full-size-again.md) Twelve million phones after the work on speed
- [1020](1020-one-ranking-of-peers.md) One ranking of peers
- [1021](1021-leaving-a-slow-gateway.md) Leaving a slow gateway without duplicates
- [1022](1022-clearing-the-ground.md) What went with the releases before 0.4.0
- [1040](1040-one-admission-level.md) One admission level for a gateway's overload
- [1041](1041-slow-core-nodes.md) Ranking core nodes by delay
- [1042](1042-telling-the-core.md) Telling the core which gateway to prefer
- [1043](1043-congestion-window.md) A congestion window for each peer
- [1044](1044-pacing-registrations.md) Pacing a mass registration
- [1060](1060-python-client-as-a-binding.md) The Python client became a binding of libsigedge
- [1061](1061-asynchronous-signatures-and-mobile-targets.md) A signature that completes later, mobile targets, and the hybrid key exchange
- [1062](1062-auditing-three-routes.md) Auditing three routes on the real programs
- [1080](1080-machines-and-own-losses.md) Runs on several machines, and the generator's own losses
- [1081](1081-routes-from-the-wire.md) Checking the new P2 and P8 from the wire
- [1082](1082-retry-times-on-a-full-link.md) Retry times on a full link
- [1100](1100-one-rule-for-cluster-time.md) One rule for cluster time
- [1101](1101-two-partition-map-rows.md) A plan from before the first start, and two foreign disks
- [1120](1120-revocation-batches.md) Revocations in signed batches
- [1121](1121-when-revocations-are-current.md) When a node knows that its revocations are current
- [1122](1122-crls-and-files.md) Many revocations at once
- [1140](1140-etcd-that-cannot-serve.md) An etcd that answers but cannot serve
- [1141](1141-refreshed-registrations.md) A lease alone no longer keeps a node registered
- [1142](1142-addresses-that-change.md) Hosts that return on other addresses
- [1143](1143-limits-of-hosts-and-dependencies.md) Limits that a large cluster reaches first
- [1144](1144-what-backups-and-stopped-hosts-miss.md) Three things that a backup or a stopped host could not know
- [1145](1145-exclusion-while-a-store-was-stopped.md) A store that was stopped during an exclusion
- [1146](1146-four-registrar-limits.md) Four limits of registration that no rule removes
- [1147](1147-ci-time.md) Where CI's time goes
- [1160](1160-listener-design.md) Phones with no added software: the listener
- [1161](1161-idle-connection-memory.md) Under 10 kB for an idle TLS connection
- [1162](1162-listener-cost.md) Where a listener's time goes
- [1163](1163-listener-review.md) A review of the listener
- [1180](1180-review-of-changed-checks.md) Review of the checks that changed since 0.4.0
- [1200](1200-shared-trunks.md) One connection for all trunks of two processes
- [1201](1201-slow-trunks.md) A slow link is not a dead peer
- [1202](1202-sharing-threads.md) Threads follow the load
- [1220](1220-overload-of-a-proxy.md) The overload of a proxy's worker
- [1240](1240-fences.md) A zone's loss after a gateway's crash
- [1241](1241-allowance-and-link.md) A gateway's burst allowance, and its link
- [1242](1242-retransmissions-visit-the-gateways.md) A slow gateway must cause no duplicate
- [1243](1243-second-retransmission.md) A gateway's failure soon after a proxy's
- [1260](1260-repair-and-search.md) Repair within a round, and a search that keeps its tokens
- [1261](1261-checks-of-the-new-search.md) Checking the new repair and search
- [1280](1280-client-epochs.md) Resuming a saved flow: client epochs, ordered by sequence numbers
- [1281](1281-building-resumption.md) Building and measuring resumption
- [1300](1300-token-login.md) Logging in with a token
- [1301](1301-waking-an-app.md) Waking an app
- [1302](1302-tls-on-port-443.md) TLS on port 443
- [1320](1320-three-wrong-answers.md) Three wrong answers of the listener
- [1321](1321-tls-to-the-shipped-core.md) TLS between the gateways and the shipped core
- [1322](1322-listener-phones-under-load.md) Listeners' phones in sigedge-load
- [1323](1323-listener-cost-again.md) Where a listener's time goes, with shared trunks
- [1340](1340-review-of-client-epochs.md) Review of client epochs
- [1341](1341-attempts-to-break-time-and-revocations.md) Attempts to break cluster time and revocations
- [1342](1342-tests-of-resumption-and-tokens.md) Resumption and token login, tested as a user
- [1343](1343-cheaper-stores.md) What a new flow costs the stores
- [1360](1360-review-of-changed-checks.md) Review of the checks that changed since d29c8cd
- [1400](1400-cells.md) Cells, homes and partners
- [1401](1401-guests.md) How a phone continues in its partner cell
- [1402](1402-a-partner-without-headroom.md) A partner without headroom
- [1420](1420-packets-of-a-new-flow.md) The packets of a new flow
- [1421](1421-cpu-time-of-a-new-flow.md) The CPU time of a new flow
- [1423](1423-finding-a-home.md) Finding a home
- [1440](1440-charging-softirq-time.md) Comparing the whole job
- [1441](1441-polled-event-loops.md) One thread that polls
- [1442](1442-kernel-bypass.md) No AF_XDP back end
- [1443](1443-cpu-time-of-this-release.md) The CPU time of this release
- [1460](1460-cost-of-a-message.md) The cost of a message in a gateway
- [1461](1461-pacing-timers.md) Pacing timers saturated the trunk threads
- [1462](1462-batches-and-segments.md) Batches and segments at the deployment's load
- [1463](1463-pacing-calls.md) Pacing calls, and two limits of admission
- [1480](1480-copies-in-the-partner.md) Copies in the partner
- [1481](1481-one-store-client.md) One store client, and timed commits
- [1500](1500-calls-between-cells.md) Calls between cells
- [1520](1520-one-plan-for-all-cells.md) One plan for all cells
- [1521](1521-a-cell-in-a-certificate.md) A cell, or many nodes, in one certificate
- [1522](1522-revocations-across-cells.md) Revocations across cells
- [1540](1540-checking-regions.md) Checking regions from outside
- [1541](1541-headroom-of-a-partner.md) The headroom of a partner
- [1542](1542-120-million-phones.md) 120 million phones
- [1560](1560-a-refusal-is-true.md) A refused INVITE is never sent
- [1561](1561-an-idle-tcp-phone-takes-turns.md) An idle phone on TCP tries its routes in turn
- [1562](1562-five-interfaces.md) The same transactions through all five interfaces
- [1563](1563-containers.md) Containers and Kubernetes
- [1564](1564-resumption-measured-again.md) Resumption, measured again
- [1600](1600-load-until-something-gives.md) Raising a cell's load until something gives
- [1601](1601-three-full-regions.md) Three regions with 12 million phones
- [1602](1602-full-size-on-the-final-code.md) Twelve million phones on the final code
- [1603](1603-a-hundred-thousand-seeds.md) 100,000 new seeds
- [1620](1620-directories-by-job.md) Directories by job, tests by feature
- [1621](1621-shared-nat.md) One NAT, and two independent checks of P2
- [1640](1640-promise-check.md) The promise check for one cell
- [1641](1641-late-routes.md) Two routes that came a round late
- [1642](1642-presumed-privacy.md) Presumed privacy no longer hides a dialog
- [1643](1643-window-of-undeliverable-messages.md) Undeliverable messages filled the congestion window
- [1660](1660-auditing-regions.md) Auditing the regions' promises
- [1661](1661-a-partner-that-lacks-the-record.md) A partner that lacks the record
- [1662](1662-a-lag-that-covers-every-write.md) A lag that covers every write
- [1663](1663-leaving-a-cell.md) When a phone leaves a cell, and what it takes along
- [1680](1680-checks-of-the-release.md) What the checks outside CI found
- [1700](1700-the-node-of-an-unacknowledged-request.md) The node of an unacknowledged request
- [1701](1701-what-a-call-costs.md) Pacing calls by what a call costs
- [1702](1702-a-dead-third-route.md) A retransmission through a dead third route
- [1703](1703-slow-and-overloaded-gateways.md) Slow and overloaded gateways, beside their goals
- [1704](1704-the-cores-send-queue.md) The wait in the core's own sockets
- [1705](1705-quota-and-bursts.md) Pacing calls under a CPU quota, and the burst again
- [1706](1706-reno-behind-a-queue.md) Reno behind a gateway's own queue
- [1720](1720-a-proxys-own-link.md) A proxy's own link
- [1721](1721-late-refusals-and-outages.md) Late refusals, and the end of an outage
- [1722](1722-overload-scenarios.md) The proxy's overload scenarios on this release
- [1740](1740-profile-of-the-mix.md) The profile of the production mix
- [1741](1741-small-gains.md) What did not make the mix cheaper
- [1742](1742-against-0.4.0.md) Three alternating runs against 0.4.0
