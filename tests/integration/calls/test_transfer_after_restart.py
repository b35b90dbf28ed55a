"""An attended transfer of a call whose callee's agent has restarted."""

import pytest

from harness.kamailio_network import answer_call, start_call

UNKNOWN_PRIVACY = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the 180 may have requested privacy"
)


@pytest.mark.parametrize("is_ringing", [False, pytest.param(True, marks=UNKNOWN_PRIVACY)])
def test_transfer_to_the_callees_address_names_its_dialog(start_phone, is_ringing):
    caller, callee = start_phone(), start_phone()
    invite, received_invite = start_call(caller, callee)
    if is_ringing:
        callee.agent.restart()
        callee.close_connections()
    answer = answer_call(caller, callee, invite, received_invite)
    if not is_ringing:
        callee.agent.restart()
    to_tag, from_tag = (answer.get_value(name).partition("tag=")[2] for name in ("To", "From"))
    expected = f"{answer.get_value('Call-ID')};to-tag={to_tag};from-tag={from_tag}"
    transfer = caller.send_request("INVITE", callee.uri, [f"Replaces: {expected}"])
    if (actual := callee.receive_request(transfer).get_value("Replaces")) != expected:
        pytest.fail(f"Replaces is {actual!r}, expected {expected!r}")
