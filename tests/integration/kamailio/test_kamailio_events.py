"""SUBSCRIBE and NOTIFY in the dialog of a call with a server, through deploy/kamailio."""

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import answer_call, end_call, get_status_code


def call_server(phone, server, user):
    """Return the INVITE as the server got it, and its 200 as the phone did."""
    invite = phone.send_request("INVITE", f"sip:{user}@{DOMAIN}")
    received_invite = server.receive_request(invite)
    return received_invite, answer_call(phone, server, invite, received_invite)


@pytest.mark.parametrize(
    "method, event", [("SUBSCRIBE", "kpml"), ("NOTIFY", "talk"), ("NOTIFY", "message-summary")]
)
def test_phone_ends_a_call_at_the_contact_of_an_event(network, start_phone, method, event):
    phone, carrier = start_phone(), network.carrier
    invite, answer = call_server(phone, carrier, "+15550100")
    target = invite.get_value("Contact").strip("<>")
    routes = [f"Route: {route}" for route in invite.get_elements("Record-Route")]
    request = carrier.make_request(method, target, [*routes, carrier.contact, f"Event: {event}"])
    for name, answer_name in [("Call-ID", "Call-ID"), ("From", "To"), ("To", "From")]:
        request = request.replace_text(
            f"{name}: {request.get_value(name)}", f"{name}: {answer.get_value(answer_name)}"
        )
    carrier.send_message(request)
    received_request = phone.receive_request(request)
    phone.send_response(received_request, 200)
    contacts = (message.get_value("Contact") for message in (answer, received_request))
    end_call(phone, carrier, answer.replace_text(*contacts))


@pytest.mark.parametrize(
    "server_name, method, event, expected_status",
    [
        ("carrier", "NOTIFY", "telephone-event", 200),
        ("carrier", "SUBSCRIBE", "dialog", 200),
        ("carrier", "SUBSCRIBE", "Message-Summary", 403),
        ("voicemail", "NOTIFY", "kpml", 200),
        ("voicemail", "SUBSCRIBE", "conference", 200),
        ("voicemail", "SUBSCRIBE", "dialog", 403),
    ],
)
def test_event_of_a_phone_in_a_call(
    network, start_phone, server_name, method, event, expected_status
):
    phone, server = start_phone(), getattr(network, server_name)
    _, answer = call_server(phone, server, "+15550100" if server_name == "carrier" else "other")
    request = phone.send_in_dialog(method, answer, f"o: {event}")
    if expected_status == 200:
        server.send_response(server.receive_request(request), 200)
    assert get_status_code(phone, request) == expected_status


def test_notify_in_a_call_gives_no_access_to_the_mailbox(network, start_phone):
    phone, voicemail = start_phone(), network.voicemail
    _, answer = call_server(phone, voicemail, "other")
    notify = phone.send_in_dialog("NOTIFY", answer, "Event: refer;id=message-summary")
    voicemail.send_response(voicemail.receive_request(notify), 200)
    contacts = (item.get_value("Contact") for item in (answer, phone.receive_response(notify)))
    answer = answer.replace_text(*contacts)
    request = phone.send_in_dialog("SUBSCRIBE", answer, "Event: message-summary")
    assert phone.receive_response(request).status_code == 403
