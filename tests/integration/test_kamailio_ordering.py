"""A core node with several processes for each socket keeps the order of a call's requests."""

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
