"""A callee stops ringing although an outage or an overload outlasts every copy of its CANCEL."""

import time

import pytest

from harness.kamailio_network import answer_call, start_call

# The core repeats a CANCEL for 32 s, a gateway resubmits it for 30 s, and a flow carries it for 10.
OUTAGE_S = 75


@pytest.mark.slow
def test_callee_learns_of_a_cancel_that_was_lost(network, start_phone):
    caller, callee = start_phone(), start_phone()
    invite, received_invite = start_call(caller, callee)
    callee.agent.pause()
    caller.send_message(cancel := invite.replace_text("INVITE", "CANCEL"))
    time.sleep(OUTAGE_S)
    callee.agent.resume()
    assert callee.receive_request(cancel).get_values("Via")[0] == (
        received_invite.get_values("Via")[0]
    )

    later_call = start_call(caller, callee)
    with pytest.raises(TimeoutError):
        callee.receive_message(later_call[0], timeout_s=12)
    answer_call(caller, callee, *later_call)
