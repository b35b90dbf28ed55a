"""Isolation, privacy, routing and transfer of the dialogs between scripted phones."""

import contextlib
import dataclasses
import re

import pytest

from calls.test_registration_renewal import activate_new_key, change_keys
from harness.call_setup import run_core
from harness.kamailio_network import answer_call, start_call
from harness.library_phone import LibraryPhone, open_tcp_core
from harness.processes import SIGEDGE
from harness.releases import RELEASED_SIGEDGE, require_release
from harness.sip_dialog import (
    ANONYMOUS_ADDRESS, establish_call, get_contact_uri, run_scripted_phone,
)
from harness.sip_message import SipMessage
from harness.sip_socket import SipSocket, complete_transaction


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    cluster = start_module_cluster(core_transport="tcp")
    with run_core(cluster):
        yield cluster


@pytest.fixture
def start_phones(shared_cluster, ports):
    with contextlib.ExitStack() as stack:
        yield lambda phone_count: [
            stack.enter_context(run_scripted_phone(shared_cluster, ports))
            for _ in range(phone_count)
        ]


def assert_no_pending_message(receiver, sender):
    """Assert that a new request from `sender` is the next message of `receiver`."""
    request = sender.make_own_request("MESSAGE", receiver.uri)
    sender.send_message(request)
    assert receiver.receive_message().get_value("Call-ID") == request.get_value("Call-ID")


@pytest.mark.parametrize("header", ["Content_Length: 0", "Subject: a\r\n l: 0"])
def test_body_does_not_become_a_request(start_phones, header):
    sender, receiver = start_phones(2)
    body = sender.make_own_request("MESSAGE", receiver.uri, ["P-Asserted-Identity: <sip:a@b>"]).data
    request = sender.make_own_request("MESSAGE", receiver.uri, [header])
    request = SipMessage(
        request.replace_text("Content-Length: 0", f"Content-Length: {len(body)}").data + body
    )
    sender.send_message(request)
    received = receiver.receive_message()
    assert received.get_values("P-Asserted-Identity") == [f"<{sender.uri}>"]
    assert received.body == body


def test_phone_cannot_answer_the_request_of_another(start_phones):
    caller, other_caller, phone, other_phone = start_phones(4)
    responses = []
    for client, server in ((caller, phone), (other_caller, other_phone)):
        client.send_message(client.make_own_request("MESSAGE", server.uri))
        responses.append(server.receive_message().make_response(486))
    # The Vias are the agent's, the gateway's, the core's, and then those of earlier hops.
    vias, other_vias = (response.get_elements("Via") for response in responses)
    other_branch = re.search(";branch=[^;]+", other_vias[2])[0]
    other_lines = [line for name, line in responses[1].get_header_lines() if name != "via"][:-1]

    phone.send_message(responses[0])
    assert caller.receive_message().status_code == 486
    for core_via in (vias[2], vias[2] + other_branch):
        forged_vias = [f"Via: {via}" for via in (*vias[:2], core_via, *other_vias[3:])]
        phone.send_message(SipMessage.build("SIP/2.0 603 Forged", forged_vias + other_lines))
    assert_no_pending_message(other_caller, phone)
    other_phone.send_message(responses[1])
    assert other_caller.receive_final_message(responses[1]).status_code == 486


def take_received_text(phone):
    text = b"".join(message.data for message in phone.received_messages).decode()
    phone.received_messages.clear()
    return text


def find_long_words(text):
    """Return what could be a token or a device label."""
    return set(re.findall(r"(?<=[:=.@])[\w-]{16,}", text))


@pytest.mark.parametrize("headers", [
    ["Privacy: id"], ["Privacy: none", "Remote-Party-ID: <sip:a@b>;privacy=full"], [],
], ids=["privacy", "remote_party_id", "from_only"])
def test_callee_cannot_identify_or_link_anonymous_calls(start_phones, headers):
    caller, other_caller, callee = start_phones(3)
    establish_call(other_caller, callee)
    callee_words = find_long_words(take_received_text(callee))
    establish_call(caller, callee)
    caller_words = find_long_words(take_received_text(callee)) - callee_words
    assert caller.user in caller_words

    for _ in range(2):
        invite = caller.make_own_request("INVITE", callee.uri, headers, ANONYMOUS_ADDRESS)
        caller_dialog, callee_dialog = establish_call(caller, callee, invite)
        callee.exchange_request(caller, callee_dialog.make_request("UPDATE"))
        caller.exchange_request(callee, caller_dialog.make_request("BYE"))
        text = take_received_text(callee)
        assert "P-Asserted-Identity" not in text
        assert not find_long_words(text) & caller_words
        caller_words |= find_long_words(text) - callee_words


@pytest.mark.parametrize("executable, is_restarted", [
    (SIGEDGE, False),
    (SIGEDGE, True),
    pytest.param(RELEASED_SIGEDGE, False, marks=[pytest.mark.slow, require_release()]),
], ids=["current", "restarted", "released"])
def test_callee_cannot_probe_a_suspect_with_the_identifiers_of_a_dialog(
    start_phones, executable, is_restarted
):
    caller, callee = start_phones(2)
    if executable != SIGEDGE:
        caller.agent.command[0] = str(executable)
        caller.agent.restart()
    _, public_dialog = establish_call(caller, callee)
    take_received_text(callee)
    invite = caller.make_own_request("INVITE", callee.uri, sender=ANONYMOUS_ADDRESS)
    _, private_dialog = establish_call(caller, callee, invite)
    received_text = take_received_text(callee)
    if is_restarted:
        caller.agent.restart()

    probe = dataclasses.replace(public_dialog, call_id=private_dialog.call_id).make_request("INFO")
    callee.send_message(probe)
    while not (received := caller.receive_message()).start_line.startswith("INFO "):
        pass
    assert received.get_value("Call-ID") != invite.get_value("Call-ID")
    caller.send_message(received.make_response(481))
    assert callee.receive_final_message(probe).status_code == 481

    probe = dataclasses.replace(private_dialog, call_id=public_dialog.call_id).make_request("INFO")
    assert callee.request_response(probe).status_code == 481
    callee.exchange_request(caller, private_dialog.make_request("BYE"))
    assert not re.search(rf"({caller.address}|{caller.agent.address})\b", received_text)


def test_privacy_of_a_dialog_survives_an_agent_restart(start_phones):
    caller, callee = start_phones(2)
    invite = caller.make_own_request("INVITE", callee.uri, ["Privacy: id"])
    caller_dialog, callee_dialog = establish_call(caller, callee, invite)
    caller.agent.restart()
    callee.exchange_request(caller, callee_dialog.make_request("UPDATE"))
    caller.exchange_request(callee, caller_dialog.make_request("BYE"))
    assert "P-Asserted-Identity" not in take_received_text(callee)
    assert f"P-Asserted-Identity: <{callee.uri}>" in take_received_text(caller)


def test_callee_can_withhold_its_identity(start_phones):
    caller, callee = start_phones(2)
    caller_dialog, callee_dialog = establish_call(caller, callee, response_headers=["Privacy: id"])
    caller.exchange_request(callee, caller_dialog.make_request("UPDATE"))
    callee.exchange_request(caller, callee_dialog.make_request("BYE"))
    text = take_received_text(caller)
    assert "P-Asserted-Identity" not in text
    (registration_token,) = find_long_words(callee_dialog.routes[1].partition("@")[0])
    assert registration_token not in text


def escape_users(dialog):
    dialog.routes = [
        re.sub("(?<=sip:).*(?=@)", lambda user: "%" + user[0].encode().hex("%"), route)
        for route in dialog.routes
    ]


def use_strict_routing(dialog):
    first_route, *dialog.routes = *dialog.routes, f"<{dialog.remote_target}>"
    dialog.remote_target = first_route.strip("<>")


def repeat_outbound_proxy(dialog):
    dialog.routes.insert(0, f"<sip:{dialog.phone.agent.address}>")


def name_outbound_proxy(dialog):
    dialog.routes.insert(0, "<sip:agent.invalid;lr>")


def capitalize_target_host(dialog):
    dialog.remote_target = re.sub("@[^;]*", lambda host: host[0].upper(), dialog.remote_target)


@pytest.mark.parametrize("change_dialog", [
    escape_users, use_strict_routing, repeat_outbound_proxy, name_outbound_proxy,
    capitalize_target_host,
])
def test_bye_arrives_with_an_equivalent_route_set(start_phones, change_dialog):
    caller, callee = start_phones(2)
    dialog, _ = establish_call(caller, callee)
    change_dialog(dialog)
    caller.exchange_request(callee, dialog.make_request("BYE"))


@pytest.mark.parametrize("headers", [[], ["Privacy: id"]], ids=["public", "private"])
def test_contact_of_a_dialog_can_be_the_target_of_a_transfer(start_phones, headers):
    transferor, transferee, target = start_phones(3)
    _, response = transferor.exchange_request(
        target, transferor.make_own_request("INVITE", target.uri), headers
    )
    invite = transferee.make_own_request("INVITE", get_contact_uri(response))
    _, target_dialog = establish_call(transferee, target, invite)
    target.exchange_request(transferee, target_dialog.make_request("BYE"))


def test_phone_can_send_from_another_port_than_it_listens_on(start_phones, ports):
    phone, peer = start_phones(2)
    with SipSocket(ports.allocate_address(), phone.default_peer) as sending_socket:
        phone.send_message = sending_socket.send_message
        response = phone.request_response(phone.make_own_request("REGISTER", phone.uri))
        assert response.status_code == 200
        dialog, _ = establish_call(peer, phone)
        peer.exchange_request(phone, dialog.make_request("BYE"))


def test_unknown_proxy_require_option_gets_420(start_phones):
    phone, peer = start_phones(2)
    request = phone.make_own_request("MESSAGE", peer.uri, ["Proxy-Require: privacy, a, b"])
    response = phone.request_response(request)
    assert (response.status_code, response.get_elements("Unsupported")) == (420, ["a", "b"])


def test_agent_answers_options_for_its_own_address(start_phones):
    (phone,) = start_phones(1)
    request = phone.make_own_request("OPTIONS", f"sip:{phone.agent.address}")
    assert phone.request_response(request).status_code == 200


def test_subscription_gets_notifications_until_a_refresh_tells_it_to_restart(start_cluster):
    """A subscription can outlast the cluster key of its route set."""
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        request = phone.make_request("SUBSCRIBE", headers=["Contact: <sip:phone@device.invalid>"])
        subscribe = complete_transaction(phone, core, request)
        route = f"Route: {subscribe.get_value('Record-Route')}"

        def make_refresh(cseq_number):
            refresh = request.replace_text(">\r\nCall-ID", f">;tag=callee\r\n{route}\r\nCall-ID")
            return refresh.replace_text("CSeq: 1", f"CSeq: {cseq_number}")

        def send_notify(target):
            notify = core.make_request("NOTIFY", target, [route])
            core.send_message(notify.replace_text(">\r\nCall-ID", ">;tag=caller\r\nCall-ID"))
            return notify

        old_key_id = activate_new_key(cluster)
        phone.set_credentials()  # Renews the flow.
        new_target = get_contact_uri(complete_transaction(phone, core, make_refresh(2)))
        change_keys(cluster, "remove", old_key_id)
        complete_transaction(phone, core, phone.make_request())

        assert core.receive_message(like=send_notify(get_contact_uri(subscribe))).status_code == 403
        assert phone.receive_message(like=send_notify(new_target)).get_values("Route") == []
        phone.send_message(make_refresh(3))
        assert phone.receive_message(like=request).status_code == 481


@pytest.mark.parametrize("is_ringing", [False, True])
def test_transfer_to_the_callees_address_names_its_dialog(start_phone, is_ringing):
    """An attended transfer of a call whose callee's agent has restarted."""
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
    assert callee.receive_request(transfer).get_value("Replaces") == expected
