"""A request names only the Call-IDs of its own scope."""

import pytest

from sigedge.call_isolator import CallIsolator
from sigedge.sip_message import parse_message


def make_request(method="INVITE", scope="", call_id="call-1", to_tag="", header="Subject: x"):
    return parse_message(
        f"{method} sip:bob@example.net SIP/2.0\r\nVia: SIP/2.0/UDP edge;branch=z9hG4bK1{scope}\r\n"
        f"From: <sip:alice@example.net>;tag=1\r\nTo: <sip:bob@example.net>{to_tag}\r\n"
        f"Call-ID: {call_id}\r\nCSeq: 1 {method}\r\n{header}\r\n\r\nbody".encode()
    )


def is_isolated(isolator, request):
    content = isolator.isolate_request(request)
    assert isolator.restore_message(content) == request.content
    return content != request.content


@pytest.mark.parametrize("parts", [
    {"method": "BYE", "to_tag": ";tag=1"},
    {"call_id": "CALL-1"},
    {"call_id": "2", "header": "Replaces: call-1;to-tag=1;from-tag=2"},
    {"call_id": "2", "method": "SUBSCRIBE", "header": 'o: dialog; Call-ID = "call\\-1"'},
])
def test_public_request_cannot_name_an_anonymous_call(parts):
    isolator = CallIsolator()
    isolator.record_sent_message(make_request(header="Privacy: id"))
    assert is_isolated(isolator, make_request(scope=";public", **parts))
    for scope in ("", ";private"):
        assert not is_isolated(isolator, make_request(scope=scope, **parts))
    isolator.record_sent_message(make_request())
    assert not is_isolated(isolator, make_request(scope=";public", **parts))


def test_call_id_keeps_the_scope_of_its_first_request():
    isolator = CallIsolator()
    scopes = [";private=a", ";private=b", ";public", ";private=a"]
    results = [is_isolated(isolator, make_request(scope=scope)) for scope in scopes]
    assert results == [False, True, True, False]


def test_private_answer_isolates_its_dialog_but_not_its_transaction():
    isolator, invite = CallIsolator(), make_request(scope=";public")
    assert not is_isolated(isolator, invite)
    isolator.record_sent_message(parse_message(invite.make_response("200 OK", "2", "Privacy: id")))
    assert not is_isolated(isolator, invite)
    assert is_isolated(isolator, make_request("BYE", ";public=dialog", to_tag=";tag=2"))
