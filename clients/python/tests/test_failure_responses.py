"""The client repeats a failure response to an INVITE until its ACK."""

import asyncio
from unittest import mock

import pytest

from sigedge import transactions
from sigedge.sip_message import parse_message


def make_request(method):
    return (
        f"{method} sip:alice@a.invalid SIP/2.0\r\nVia: SIP/2.0/UDP b.invalid;branch=z9hG4bK1\r\n"
        "From: <sip:bob@example.net>;tag=1\r\nTo: <sip:alice@example.net>\r\nCall-ID: 1\r\n"
        f"CSeq: 1 {method}\r\nContent-Length: 0\r\n\r\n"
    ).encode()


async def run_pending_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


@pytest.mark.parametrize(
    "method, status, is_repeated",
    [("INVITE", "486 Busy", True), ("INVITE", "200 OK", False), ("MESSAGE", "486 Busy", False)],
)
def test_only_a_rejected_invite_is_repeated_until_its_ack(monkeypatch, method, status, is_repeated):
    monkeypatch.setattr(transactions, "REPEAT_INTERVAL_S", 0)
    send_on_flow = mock.AsyncMock()
    layer = transactions.TransactionLayer(send_on_flow, mock.Mock())

    async def answer_request():
        request = parse_message(layer.accept_message(make_request(method)))
        await layer.send_message(request.make_response(status, "2"))
        await run_pending_tasks()
        assert (send_on_flow.await_count > 1) == is_repeated
        layer.accept_message(make_request("ACK"))
        await run_pending_tasks()
        send_count = send_on_flow.await_count
        await run_pending_tasks()
        assert send_on_flow.await_count == send_count

    asyncio.run(answer_request())
    assert len({call.args for call in send_on_flow.await_args_list}) == 1


def test_rejection_is_repeated_after_a_failed_send(monkeypatch):
    monkeypatch.setattr(transactions, "REPEAT_INTERVAL_S", 0)
    send_on_flow = mock.AsyncMock(side_effect=TimeoutError)
    layer = transactions.TransactionLayer(send_on_flow, mock.Mock())

    async def reject_invite():
        invite = parse_message(layer.accept_message(make_request("INVITE")))
        with pytest.raises(TimeoutError):
            await layer.send_message(invite.make_response("603 Decline", "2"))
        await run_pending_tasks()

    asyncio.run(reject_invite())
    assert send_on_flow.await_count > 1
