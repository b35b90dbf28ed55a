# Tests that failed on busy CPUs

**Found by** the tests. After [three intermittent failures](0667-two-intermittent-tests.md), the integration suite ran in a loop on pairs of CPUs with 6 or 8 workers, where CI has 4.

**A probe's late timeout.** `test_restarted_node_relays_only_answers_to_its_own_invites` followed a test that pauses the gateways, and waited until Kamailio listed them as active.
A probe's timeout closes the connection on which the next probe is waiting. If the gateway then resumes, a third probe succeeds before the second times out, and the
gateway is inactive for another 1.3 s. A carrier gets 503 meanwhile, which is a correct refusal. The pair of tests failed in 4 of 5 loops of 8.
`KamailioNetwork.wait_for_probes` now waits until all destinations have been active for longer than a probe's timeout, and 6 of 6 loops passed.
`test_cancel_that_crosses_the_first_provisional_response_is_forwarded` once missed a 487. By reading, the first probe of the peer, which had not started yet, failed and removed
the return paths of all senders on its IP address. The network's start now waits for the probes too, and the test passed 28 of 28 runs.

**The wrong counter.** `test_provisional_response_avoids_the_paused_gateway_of_its_invite` found its INVITE's gateway by `sigedge_sip_deliveries_total`, which grew on both gateways in 2 of 4 runs.
It now uses the count of uplink messages, which grows before the message leaves, and passed 28 of 28.

**A compiler beside a deadline.** `test_cpu_limit_holds_and_time_series_has_node_counters` was invalid once, because its generator lagged by 3 s while `test_portable_client.py` compiled on the same
CPUs. That build now runs two jobs at the lowest priority. The test was invalid once more, beside another build. Its flood of 40,000 datagrams/s needs an idle core, so it is now marked `slow`, with unchanged limits.

**A worker's thread.** The child of `test_child_process_reuses_no_sequence_number` failed without any output, and 3,000 further children passed. Later, all five tests that fork failed in one worker.
That pointed at the worker: execnet 1.9 can run it outside the main thread. With a plugin that forces such a thread, the test failed at once, and by reading, in the exit hooks of `threading` that multiprocessing
runs in the child. The harness now uses `os.fork` and `os._exit`. `test_access_network.py` had the same assumption: `/proc/net` shows the main thread's network namespace.

**An ambiguous prefix.** `test_register_with_a_long_value_does_not_block_replication` lengthened every `sip:a`. For one user name in 16, the Path token also starts with `a`, and the request had 128 kB, which no gateway sends.
The name depends on how many tests the worker has run. The prefix now names the Contact.

**Not changed.** With 8 workers, `calls/small/unreachable-phones` once needed 543 ms to reach voicemail, against its limit of 500. With 6 workers, it once missed that limit and the one for ringing.

**Not traced.** In `test_pushed_call_waits_for_an_app_that_has_closed_its_sockets[127.0.0.1]`, the app once got no INVITE. The agent counted its retransmission, but logged only the first of the usual three
refused connections, and nothing afterwards. The kernel logged no crash. Another 2,520 runs on busy CPUs passed.

**The slow tests** ran once with 10 workers on 8 CPUs, which was too many: five audits reported an invalid run. In another, a phone in radio gaps exceeded P8 by three datagrams. That is not traced, and
did not recur on less loaded CPUs. `test_call_of_a_peer_that_has_just_resumed_is_not_reported_as_lost` failed in its precondition, by reading because the peer had started less than 4 s before. It now waits that long.
