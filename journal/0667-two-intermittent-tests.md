# Two tests that fail now and then

**Found by** the tests, in one of three full runs of the same product code. Both are open, and no fix was tried. Neither test is marked as an expected
failure, because that would also hide its checks of routing, framing and identity.

**`test_call_to_a_server_passes_the_expected_nodes_and_its_answer_is_repeated`.** The phone did not get the second 200. In a loop on busy CPUs, a copy sent as
soon as the first had arrived was lost in 5 of 1,355 calls, and in 2 of 1,407 with 0.3.0. With a gap of 0.1 s, none of 815 was. The likely cause is that the
gateway absorbs an equal message while the first is unacknowledged. A real server repeats after 500 ms.

**`test_request_of_a_phone_is_one_message_with_its_identity`.** Kamailio read fewer messages than the 376 that the gateway had counted. It did not recur in 36 runs,
nor in 36 with 0.3.0. The gateway logged no closed connection during the sends. It may be a loss, or a race in the test's set-up.
