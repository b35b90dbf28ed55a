"""The messages that the client makes for the application's requests."""

import asyncio
from unittest import mock

import pytest

from sigedge.frames import Priority
from sigedge.messages import MessageRefusedError
from sigedge.sip_message import parse_message
from sigedge.transactions import TransactionLayer


def make_request(method, branch, headers=""):
    return (
        f"{method} sip:example.net SIP/2.0\r\nVia: SIP/2.0/TCP a.invalid;branch=z9hG4bK{branch}\r\n"
        f"From: <sip:alice@example.net>;tag=1\r\nTo: <sip:alice@example.net>\r\nCall-ID: 1\r\n"
        f"CSeq: {branch} {method}\r\n{headers}Content-Length: 0\r\n\r\n"
    ).encode()


def test_refused_call_gets_a_local_503_and_is_never_sent_later():
    send_on_flow, responses = mock.AsyncMock(side_effect=MessageRefusedError), []
    layer = TransactionLayer(send_on_flow, responses.append)
    invite = make_request("INVITE", 1)
    with pytest.raises(MessageRefusedError):
        asyncio.run(layer.send_message(invite))
    for request in (invite, make_request("ACK", 1)):
        asyncio.run(layer.send_message(request))
    send_on_flow.assert_awaited_once_with(invite, Priority.NEW_CALL)
    assert [parse_message(response).status_code for response in responses] == [503]


def test_emergency_call_and_repeated_request_cannot_be_refused():
    send_on_flow = mock.AsyncMock()
    layer = TransactionLayer(send_on_flow, mock.Mock())
    emergency_call = make_request("INVITE", 1).replace(b"sip:example.net", b"sip:112@example.net")
    for request in (emergency_call, make_request("MESSAGE", 2), make_request("MESSAGE", 2)):
        asyncio.run(layer.send_message(request))
    priorities = [call.args[1] for call in send_on_flow.await_args_list]
    assert priorities == [Priority.NORMAL, Priority.NEW_REQUEST, Priority.NORMAL]


def test_only_registered_contacts_are_renewed_and_the_response_is_discarded():
    async def renew_registrations():
        contacts = 'm: "A, a" <sip:a@x>;q=1, <sip:b@x>\r\n'
        await layer.send_message(make_request("REGISTER", 1, contacts))
        await layer.send_message(make_request("REGISTER", 2, "Contact: sip:b@x;expires=0\r\n"))
        send_on_flow.reset_mock()
        layer.renew_registrations()
        await asyncio.sleep(0)

    send_on_flow = mock.AsyncMock()
    layer = TransactionLayer(send_on_flow, mock.Mock())
    asyncio.run(renew_registrations())
    (renewal,) = [parse_message(call.args[0]) for call in send_on_flow.await_args_list]
    assert renewal.get_value("contact") == '"A, a" <sip:a@x>;q=1'
    assert renewal.get_value("call-id") != "1" and renewal.branch != "z9hG4bK1"
    assert not layer.accept_message(renewal.make_response("200 OK", "registrar"))
