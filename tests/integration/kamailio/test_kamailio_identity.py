"""No phone or server can act as another through the configuration in deploy/kamailio."""

import contextlib
import os
import random
import re

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import UserAgent, answer_call, get_status_code, start_call
from harness.sip_message import SipMessage
from harness.sip_mutator import mutate_message
from harness.sip_socket import Peer
from harness.waiting import wait_until


def assert_only_next_messages_arrive(sender, receiver):
    """Several Call-IDs cover both gateways."""
    for _ in range(8):
        message = sender.send_request("MESSAGE", receiver.uri)
        received_message = receiver.receive_message(timeout_s=5)
        assert received_message.get_value("Call-ID") == message.get_value("Call-ID")
        receiver.send_response(received_message, 200)
        assert sender.receive_response(message).status_code == 200


def test_body_of_an_unmatched_cancel_is_not_executed(start_phone):
    phone, victim = start_phone(), start_phone()
    forged_message = phone.make_request("MESSAGE", victim.uri).replace_text("caller@", "bank@")
    phone.receive_response(phone.send_request("CANCEL", victim.uri, body=b"x" * 1000))
    # This request also goes to the other node. A stream without the CANCEL's body would resume in
    # its empty lines.
    body = b"\r\n" * 500 + forged_message.data
    phone.send_request("MESSAGE", f"sip:unknown@{DOMAIN}", body=body)
    assert_only_next_messages_arrive(phone, victim)


@pytest.mark.parametrize("host", ["127.0.0.2", "127.0.0.1"], ids=["unlisted", "listed"])
@pytest.mark.parametrize("body_size", [0, 60_000, 2_000_000_000])
def test_response_with_a_false_length_affects_no_other_message(
    network, start_phone, ports, host, body_size
):
    phone, core_address = start_phone(), network.cores[0].address
    options = network.carrier.send_request("OPTIONS", phone.uri)
    phone.send_response(phone.receive_request(options), 200)
    target = network.carrier.receive_response(options).get_value("Contact").strip("<>")
    with UserAgent(ports.allocate_address(host), Peer(core_address), "sender") as sender:
        forged_message = sender.make_request(
            "MESSAGE", target, [f"P-Asserted-Identity: <sip:bank@{DOMAIN}>"]
        )
        for index in range(6):
            response = sender.make_request().make_response().replace_text(
                "Via: ",
                f"Via: SIP/2.0/UDP {core_address};branch=z9hG4bK{index}\r\n"
                f"Via: SIP/2.0/UDP {core_address.host}:{core_address.port + 1}"
                f";branch=z9hG4bK{index}\r\nVia: ",
            ).replace_text("Length: 0", f"Length: {body_size}")
            sender.send_message(SipMessage(response.data + forged_message.data))
    assert_only_next_messages_arrive(network.carrier, phone)


def test_datagrams_without_content_length_reach_the_phone(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    message = carrier.make_request("MESSAGE", phone.uri, body=b"text")
    carrier.send_message(message.replace_text("Content-Length: 4\r\n", ""))
    assert phone.receive_message(message, timeout_s=5).body == b"text"
    message = phone.send_request("MESSAGE", f"sip:+15550100@{DOMAIN}")
    response = carrier.receive_request(message).make_response(202)
    carrier.send_message(response.replace_text("Content-Length: 0\r\n", ""), carrier.last_source)
    assert phone.receive_response(message).status_code == 202


def call_server(phone, server, user):
    """Return the server's 200."""
    invite = phone.send_request("INVITE", f"sip:{user}@{DOMAIN}")
    answer = answer_call(phone, server, invite, server.receive_request(invite))
    assert server.receive_message(like=invite).start_line.startswith("ACK ")
    return answer


def test_request_reaches_a_server_only_in_its_own_dialog(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    answer = call_server(phone, carrier, "+15550100")
    for method, forged_answer in [
        ("INVITE", answer.replace_text("<sip:carrier@", "<sip:*7215550199@")),
        ("INVITE", answer.replace_text("tag=callee", "tag=invented")),
        ("INVITE", answer.make_call_id_unique()),
        ("REGISTER", answer),
        ("PUBLISH", answer),
        ("INVITE", answer.replace_text(
            "Test\r\n", f"Test\r\nRecord-Route: <sip:*7215550199@{carrier.address}>\r\n"
        )),
    ]:
        assert get_status_code(phone, phone.send_in_dialog(method, forged_answer)) == 403
    bye = carrier.receive_request(phone.send_in_dialog("BYE", answer))
    assert f"Contact: <{bye.start_line.split()[1]}>" == carrier.contact
    carrier.send_response(bye, 200)


def test_phone_subscribes_only_to_its_own_mailbox(network, start_phone):
    phone, voicemail, event = start_phone(), network.voicemail, "Event: message-summary"
    answer = call_server(phone, voicemail, "other")
    assert get_status_code(phone, phone.send_in_dialog("SUBSCRIBE", answer, event)) == 403
    subscription = phone.send_request("SUBSCRIBE", f"sip:other@{DOMAIN}", [event])
    assert get_status_code(phone, subscription) == 403

    subscription = phone.send_request("SUBSCRIBE", phone.uri, [event])
    voicemail.send_response(voicemail.receive_request(subscription), 200)
    refresh = phone.send_in_dialog("SUBSCRIBE", phone.receive_response(subscription), event)
    voicemail.send_response(voicemail.receive_request(refresh), 200)
    assert get_status_code(phone, refresh) == 200


@pytest.mark.parametrize("server_name, user", [("carrier", "+15550100"), ("voicemail", "unknown")])
def test_server_gets_no_header_that_names_another_user(network, start_phone, server_name, user):
    phone, server = start_phone(), getattr(network, server_name)
    names = ["Diversion", "History-Info", "P-Charge-Info", "Referred-By", "X-Account", "Identity"]
    headers = ["Supported: timer", *(f"{name}: <sip:bank@{DOMAIN}>" for name in names)]
    invite = phone.make_request("INVITE", f"sip:{user}@{DOMAIN}", headers)
    invite = invite.replace_text(f"sip:caller@{DOMAIN}", f"{phone.uri};verstat=bank")
    phone.send_message(invite.replace_text(" SIP/2.0\r", ";target=bank SIP/2.0\r"))
    received_invite = server.receive_request(invite)
    server.send_response(received_invite, 486)
    assert b"bank" not in received_invite.data
    assert received_invite.get_value("Supported") == "timer"
    assert received_invite.get_value("P-Asserted-Identity") == f"<{phone.uri}>"


def test_quoted_tag_cannot_add_an_address_to_from(start_phone):
    phone, callee = start_phone(), start_phone()
    answer = answer_call(phone, callee, *start_call(phone, callee))
    answer = answer.replace_text(f"{phone.uri}>;tag=caller", 'sip:x@y>;tag="1, <sip:bank@y>"')
    assert get_status_code(phone, phone.send_in_dialog("MESSAGE", answer)) == 400


def test_users_that_differ_in_letter_case_have_separate_bindings(network, start_phone):
    phone, other_phone = start_phone(user="alice"), start_phone(user="Alice")
    assert "alice" not in other_phone.register_contact().get_value("Contact")
    assert_only_next_messages_arrive(network.carrier, phone)
    assert_only_next_messages_arrive(network.carrier, other_phone)


def test_caller_does_not_choose_the_text_of_a_push(network, start_phone):
    caller, callee = start_phone(), start_phone(";pn-provider=fcm;pn-prid=token")
    invite = caller.make_request("INVITE", callee.uri)
    invite = invite.replace_text(f"sip:caller@{DOMAIN}", f"{caller.uri};text=bank")
    invite = invite.replace_text(f"To: <{callee.uri}", f"To: <sip:bank@{DOMAIN}")
    invite = invite.replace_text("Call-ID: ", 'Call-ID: "}bank')
    caller.send_message(invite)
    push = network.push_relay.receive_message()
    network.push_relay.send_response(push, 200)
    callee.send_response(callee.receive_request(invite), 603)
    assert push.get_value("To") == f"<{callee.uri}>"
    assert b"bank" not in push.data


def test_revoked_device_loses_its_binding_and_gets_no_push(network, start_phone):
    phone = start_phone(";pn-provider=fcm;pn-prid=stolen")
    core = network.cores[0]

    def has_binding():
        return "Path:" in core.run_rpc("ul.lookup", "location", phone.uri[4:])

    wait_until(has_binding, "core:0 has the binding")
    network.cluster.run_admin_command("flow", "revoke", phone.uri)
    invite = network.carrier.send_request("INVITE", phone.uri)
    network.voicemail.send_response(network.voicemail.receive_message(invite, timeout_s=5), 486)
    with pytest.raises(TimeoutError):
        network.push_relay.receive_message(timeout_s=0.1)
    assert not has_binding()


def test_callee_cannot_identify_an_anonymous_caller_by_a_token(network, start_phone):
    caller, callee, bystander = start_phone(), start_phone(), start_phone()
    for suspect in (caller, bystander):
        options = callee.send_request("OPTIONS", suspect.uri)
        suspect.send_response(suspect.receive_request(options), 200)
        contact = callee.receive_response(options).get_value("Contact")
        token = re.search(r"edge=([\w-]+)", contact)[1]
        invite = caller.send_request("INVITE", callee.uri, [], "sip:anonymous@anonymous.invalid")
        received_invite = callee.receive_request(invite)
        gateway_route = received_invite.get_elements("Record-Route")[-1]
        callee.send_response(
            received_invite.replace_text(gateway_route.partition("@")[0], f"<sip:{token}"), 200
        )
        ack = caller.send_in_dialog("ACK", caller.receive_response(invite))
        assert callee.receive_message(ack, timeout_s=5).start_line.startswith("ACK ")
    assert str(caller.agent.address).encode() not in received_invite.data


@pytest.mark.parametrize("host", ["127.0.0.2", "127.0.0.1"], ids=["unlisted", "listed"])
@pytest.mark.parametrize(
    "transport, old_text",
    [("udp", " SIP/2.0\r"), ("udp", "Via: "), ("udp", "To: "), ("tcp", "Content-Length: ")],
)
def test_malformed_message_is_escaped_in_the_log(network, ports, host, transport, old_text):
    core = network.cores[0]
    log_size = len(core.read_log())
    with UserAgent(ports.allocate_address(host), Peer(core.address, transport), "") as sender:
        new_text = f'{old_text.lstrip()}"<\x1b[2J\nforged log line\n'
        sender.send_message(sender.make_request().replace_text(old_text, new_text))
        wait_until(lambda: "[2J" in core.read_log()[log_size:], "the error is logged", timeout_s=5)
    assert not re.search("\x1b|\nforged", core.read_log()[log_size:])


def receive_pending_messages(receiver):
    with contextlib.suppress(TimeoutError):
        while True:
            yield receiver.receive_message(timeout_s=0.0005)


@pytest.mark.parametrize("kind", ["MESSAGE", "INVITE", "CANCEL", "REGISTER", "BYE", "response"])
@pytest.mark.parametrize("is_from_phone", [True, False], ids=["phone", "server"])
def test_mutated_message_affects_no_other(network, start_phone, is_from_phone, kind):
    """For a longer run, set SIGEDGE_FUZZ_MESSAGES (per test) and SIGEDGE_FUZZ_SEED."""
    generator = random.Random(f"{os.environ.get('SIGEDGE_FUZZ_SEED', 1)} {is_from_phone} {kind}")
    phone, victim, carrier = start_phone(), start_phone(), network.carrier
    log_sizes = [len(core.read_log()) for core in network.cores]
    sender = phone if is_from_phone else carrier
    answer = answer_call(sender, victim, *start_call(sender, victim))
    # Both a core node and a gateway would deliver this body, if they took it for a message.
    body = b"\r\n" * 4 + carrier.make_request(
        "EMBEDDED", answer.get_value("Contact").strip("<>"), body=b"\n\x1b[forged log line\n"
    ).data

    def make_original():
        if kind == "response":
            uri = phone.uri if is_from_phone else f"sip:+15550100@{DOMAIN}"
            request = sender.receive_request(victim.send_request("MESSAGE", uri))
            return request.make_response(body=body)
        if kind == "BYE":
            request = sender.make_dialog_request(kind, answer, sender.contact, body=body)
        else:
            uris = [victim.uri, f"sip:unknown@{DOMAIN}", f"sip:+15550100@{DOMAIN}"]
            uri = sender.uri if kind == "REGISTER" else generator.choice(uris)
            request = sender.make_request(kind, uri, [sender.contact, "Expires: 600"], body)
            request = request.replace_text(f"sip:caller@{DOMAIN}", sender.uri)
        return request

    def check_message(receiver, message):
        assert not message.start_line.startswith("EMBEDDED"), mutant
        if is_from_phone and not message.status_code and message.body:
            assert "forged@" not in str(message.get_values("P-Asserted-Identity")), mutant
            assert re.search(f"{phone.uri}|sip:anonymous@", message.get_value("From")), mutant
        if not message.status_code and not message.start_line.startswith("ACK"):
            receiver.send_response(message, 603)

    for _ in range(int(os.environ.get("SIGEDGE_FUZZ_MESSAGES", 25))):
        original = make_original()
        mutant = mutate_message(generator, original)
        # On UDP, a false length does not desynchronize the sender's own connection.
        peer = Peer((sender.last_source if kind == "response" else sender.default_peer).address)
        sender.send_message(mutant, peer)
        if kind == "response":
            sender.send_message(original, peer)
        next_request = carrier.send_request("MESSAGE", victim.uri)
        while (message := victim.receive_message(timeout_s=5)).get_values("Call-ID") != [
            next_request.get_value("Call-ID")
        ]:
            check_message(victim, message)
        victim.send_response(message, 200)
        for server in (carrier, network.voicemail):
            for message in receive_pending_messages(server):
                check_message(server, message)
    phone.contact = "Contact: <sip:last@host>"
    phone.register_contact()
    for core, log_size in zip(network.cores, log_sizes):
        wait_until(
            lambda: "sip:last@" in core.run_rpc("ul.lookup", "location", phone.uri[4:]),
            "the nodes still replicate",
        )
        assert "\x1b" not in core.read_log()
        # Kamailio logs a server's malformed first headers, escaped, before the script runs.
        assert not is_from_phone or "forged log line" not in core.read_log()[log_size:]
