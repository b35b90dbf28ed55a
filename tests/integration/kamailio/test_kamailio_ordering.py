"""A core node with several processes for each socket keeps the order of a call's requests."""

import time

import pytest

from harness.kamailio_network import answer_call, start_call


@pytest.mark.slow  # On busy cores, a retransmission can overtake.
def test_consecutive_requests_of_a_dialog_reach_the_phone_in_order(network, start_phone):
    for index, core in enumerate(network.cores):
        core.stop()
        with (core.directory / "systemd.conf").open("a") as drop_in_file:
            drop_in_file.write(" -n 8\n")
        network.cores[index] = network.start_core(index)
    network.wait_for_probes()
    caller, callee = start_phone(), start_phone()
    answer = answer_call(caller, callee, *start_call(caller, callee))
    assert callee.receive_message(answer).start_line.startswith("ACK ")
    for first_number in range(2, 200, 2):
        cseqs = [f"{number} INFO" for number in (first_number, first_number + 1)]
        requests = [
            caller.make_dialog_request("INFO", answer).replace_text("CSeq: 2 INFO", f"CSeq: {cseq}")
            for cseq in cseqs
        ]
        caller.get_connection(caller.agent.address).sendall(requests[0].data + requests[1].data)
        for cseq in cseqs:
            request = callee.receive_message(answer)
            assert request.get_value("CSeq") == cseq
            callee.send_response(request, 200)
        for _ in cseqs:
            assert caller.receive_message(answer).status_code == 200


@pytest.mark.slow  # It measures a delay.
def test_dialogs_of_a_forked_call_do_not_wait_for_each_other(start_phone):
    caller, callee = start_phone(), start_phone()
    answer = answer_call(caller, callee, *start_call(caller, callee))
    for index in range(3):
        to_value = answer.get_value("To")
        request = caller.make_dialog_request("INFO", answer)
        start_time = time.monotonic()
        caller.send_message(request.replace_text(to_value, f"{to_value}{index}"))
        callee.send_response(callee.receive_request(request), 200)
        assert time.monotonic() - start_time < 0.3
