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
        with pytest.raises(MessageRefusedError, match="was not sent"):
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


@pytest.mark.parametrize(
    "uri",
    [
        "sip:112@example.net", "tel:911", "urn:service:sos.fire", "sip:999@example.net", "tel:000",
        "tel:9-1-1", "sips:%3911@example.net", "sip:112;phone-context=+44@example.net;user=phone",
    ],
)
def test_every_notation_of_an_emergency_number_has_priority(uri):
    send_on_flow = mock.AsyncMock()
    layer = TransactionLayer(send_on_flow, mock.Mock())
    for branch, target in enumerate((uri, "tel:9110")):
        invite = make_request("INVITE", branch).replace(b"sip:example.net", target.encode())
        asyncio.run(layer.send_message(invite))
    priorities = [call.args[1] for call in send_on_flow.await_args_list]
    assert priorities == [Priority.NORMAL, Priority.NEW_CALL]
