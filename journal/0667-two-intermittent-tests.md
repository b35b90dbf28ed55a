# Three tests that failed now and then

**Found by** the tests, in two of four full runs of the same product code. The third failure refused a whole submission. All three were races in the tests.

**`test_proxy_presents_its_previous_certificate`** read the log once, as soon as the reload counter had grown. A node logs on a thread of its own, so the line
can come later. It now waits for the line with `Node.wait_for_log`. Two other tests had the same race.

**`test_request_of_a_phone_is_one_message_with_its_identity`.** Kamailio read fewer messages than the 376 that the gateway had counted, and 36 reruns passed.
The wrong guesses were a lost message, a stale connection gauge in the set-up, and a late count of the REGISTER. The cause is the library, which repeats an
unanswered request after 5 s. The gateway counts that copy as `forwarded` and then absorbs it, so the test failed whenever its sends took over 5 s. With a sleep of 6 s
it failed at once: 640 forwarded, 317 absorbed, 323 read. It now closes the phone and subtracts the absorbed copies. It still requires equality, and passes with that sleep.

**`test_call_to_a_server_passes_the_expected_nodes_and_its_answer_is_repeated`** sent its second 200 as soon as the first had arrived. The gateway keeps one copy
of a message on a flow, so it absorbs an equal one until the agent's acknowledgement arrives. A real server repeats after 500 ms. On busy CPUs that took 5 of 1,355
copies, and 2 of 1,407 with 0.3.0. The phone now completes a REGISTER in between, which follows the acknowledgement on the flow. Of 2,400 calls each, none then lost its copy,
against 4 without. The server still sends exactly two.
