"""One table of SIP cases, for the agent and the C, Java and Python clients."""

import pytest

from harness.client_phones import CLIENT_KINDS, PhoneFactory
from harness.library_phone import open_tcp_core
from harness.sip_message import SipMessage

ALL_CLIENTS = pytest.mark.parametrize("kind", CLIENT_KINDS)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


@pytest.fixture
def core(cluster):
    with open_tcp_core(cluster) as core:
        yield core


@pytest.fixture
def open_phone(cluster, core, ports, tmp_path):
    with PhoneFactory(cluster, ports, tmp_path) as factory:
        yield lambda kind: factory.open_phone(kind, core)


def forward_message(sender, receiver, message):
    """Return `message` as `receiver` gets it."""
    sender.send_message(message)
    while True:
        received = receiver.receive_message(like=message)
        is_same_transaction = received.get_value("CSeq") == message.get_value("CSeq")
        if is_same_transaction and received.status_code == message.status_code:
            return received


def answer_call(core, phone, binding, private_status_code):
    """Return the callee's BYE for a call whose response `private_status_code` requests privacy."""
    invite = forward_message(core, phone, binding.make_request(core, "INVITE"))
    for status_code in (180, 200):
        privacy = ["Privacy: id"] * (status_code == private_status_code)
        response = invite.make_response(status_code, ["Contact: <sip:a@device.test>", *privacy])
        received_response = forward_message(phone, core, response)
    assert received_response.get_values("Privacy") == ["id"] * bool(private_status_code)
    if private_status_code:
        assert b"process" not in received_response.data
    return SipMessage.build("BYE sip:caller@sigedge.test SIP/2.0", [
        f"Via: {phone.make_request().get_value('Via')}",
        *(f"Route: {route}" for route in invite.get_elements("Record-Route")),
        f"From: {response.get_value('To')}",
        f"To: {invite.get_value('From')}",
        f"Call-ID: {invite.get_value('Call-ID')}",
        "CSeq: 1 BYE",
    ])


@ALL_CLIENTS
def test_privacy_of_a_response_holds_for_the_callees_requests(core, open_phone, kind):
    phone, binding = open_phone(kind)
    for status_code, expected_values in [(None, []), (180, ["id"]), (200, ["id"])]:
        bye = answer_call(core, phone, binding, status_code)
        assert forward_message(phone, core, bye).get_values("Privacy") == expected_values


def test_privacy_of_a_response_survives_an_agent_restart(cluster, core, open_phone):
    phone, binding = open_phone("agent")
    bye = answer_call(core, phone, binding, 200)
    phone.close_connections()
    cluster.get_nodes("agent")[-1].restart()
    received_bye = forward_message(phone, core, bye)
    assert received_bye.get_values("Privacy") == ["id"]
    forward_message(core, phone, received_bye.make_response())


def test_privacy_of_a_provisional_response_survives_an_agent_restart(cluster, core, open_phone):
    phone, binding = open_phone("agent")
    invite = forward_message(core, phone, binding.make_request(core, "INVITE"))
    forward_message(phone, core, invite.make_response(180, ["Privacy: id"]))
    phone.close_connections()
    cluster.get_nodes("agent")[-1].restart()
    assert forward_message(phone, core, invite.make_response(200)).get_values("Privacy") == ["id"]


@pytest.mark.parametrize("is_private", [False, True])
def test_answer_that_is_repeated_after_an_agent_restart_hides_only_a_private_call(
    cluster, core, open_phone, is_private
):
    phone, binding = open_phone("agent")
    invite = binding.make_request(core, "INVITE")
    answer = forward_message(core, phone, invite).make_response(200, ["Privacy: id"] * is_private)
    forward_message(phone, core, answer)
    phone.close_connections()
    cluster.get_nodes("agent")[-1].restart()
    assert forward_message(phone, core, answer).get_values("Privacy") == ["id"]
    bye = invite.replace_text("INVITE", "BYE").replace_text("z9hG4bK", "z9hG4bK2")
    core.send_message(
        bye.replace_text(f"To: {invite.get_value('To')}", f"To: {answer.get_value('To')}")
    )
    while not (received := phone.receive_message()).start_line.startswith("BYE "):
        pass
    assert (received.get_value("Call-ID") != invite.get_value("Call-ID")) == is_private


@ALL_CLIENTS
def test_privacy_holds_for_a_cancel_but_not_for_a_retry_after_433(core, open_phone, kind):
    phone, _ = open_phone(kind)
    for retry_values in ([], ["none"]):
        invite = phone.make_request("INVITE", headers=["Privacy: id"])
        cancel = invite.replace_text("INVITE", "CANCEL").replace_text("Privacy: id\r\n", "")
        for request, status_code in [(invite, 433), (cancel, 200)]:
            received_request = forward_message(phone, core, request)
            assert received_request.get_values("Privacy") == ["id"]
            forward_message(core, phone, received_request.make_response(status_code))
        retry_lines = "".join(f"Privacy: {value}\r\n" for value in retry_values)
        retry = invite.replace_text("Privacy: id\r\n", retry_lines)
        retry = retry.replace_text("CSeq: 1", "CSeq: 2").replace_text("z9hG4bK", "z9hG4bKretry")
        assert forward_message(phone, core, retry).get_values("Privacy") == retry_values


@ALL_CLIENTS
def test_late_copy_of_a_private_request_leaves_the_retry_public(core, open_phone, kind):
    phone, _ = open_phone(kind)
    invite = phone.make_request("INVITE", headers=["Privacy: id"])
    forward_message(core, phone, forward_message(phone, core, invite).make_response(433))
    retry = invite.replace_text("Privacy: id\r\n", "").replace_text("CSeq: 1", "CSeq: 2")
    forward_message(phone, core, retry.replace_text("z9hG4bK", "z9hG4bKretry"))
    for method in ("ACK", "CANCEL"):
        phone.send_message(invite.replace_text("INVITE", method))
    phone.send_message(retry.replace_text("INVITE", "INFO").replace_text("z9hG4bK", "z9hG4bKinfo"))
    while not (request := core.receive_message(like=invite)).data.startswith(b"INFO"):
        pass
    assert request.get_values("Privacy") == []


@ALL_CLIENTS
def test_callee_stops_ringing_when_its_core_node_has_lost_the_call(core, open_phone, kind):
    phone, binding = open_phone(kind)
    invite = forward_message(core, phone, binding.make_request(core, "INVITE"))
    forward_message(phone, core, invite.make_response(180))
    answered_queries = set()
    while len(answered_queries) < 2:
        query = core.receive_message()
        if query.start_line.startswith("OPTIONS sip:ringing.invalid"):
            answered_queries.add(query.get_value("CSeq"))
            response = query.make_response(481, ["Sigedge-Reason: call-lost"])
            core.send_message(response, core.last_source)
    while (cancel := phone.receive_message(like=invite)) == invite:
        pass
    assert cancel.start_line == invite.start_line.replace("INVITE", "CANCEL")
    assert cancel.get_values("Via") == invite.get_values("Via")


@pytest.mark.slow
@ALL_CLIENTS
def test_callee_stops_ringing_when_its_core_node_has_cancelled_the_branch(core, open_phone, kind):
    phone, binding = open_phone(kind)
    invite = forward_message(core, phone, sent_invite := binding.make_request(core, "INVITE"))
    forward_message(phone, core, invite.make_response(180))
    while not (query := core.receive_message()).start_line.startswith("OPTIONS sip:ringing"):
        pass
    assert ";branch=" + query.get_value("To").split(";tag=")[1] in sent_invite.get_value("Via")
    response = query.make_response(483, ["Sigedge-Reason: call-cancelled"])
    core.send_message(response, core.last_source)
    while (cancel := phone.receive_message(like=invite)) == invite:
        pass
    assert cancel.start_line == invite.start_line.replace("INVITE", "CANCEL")
