"""The application gets each request at most once, and each copy gets a response."""

import pytest

from sigedge.clock import SECOND
from sigedge.request_filter import RequestFilter, Verdict
from sigedge.sip_message import parse_message

DELIVERED = Verdict(is_delivered=True)


def make_request(method="MESSAGE", branch=1, call_id=1, to_tag=""):
    return parse_message(
        f"{method} sip:bob@example.net SIP/2.0\r\nv: SIP/2.0/TCP gateway;branch=z9hG4bK{branch}\r\n"
        f'f: <sip:alice@example.net>;tag=1\r\nTo: "B;tag=x" <sip:bob@example.net;tag=y>'
        f"{to_tag and ';tag=' + to_tag}\r\ni: {call_id}\r\nCSeq: 7\r\n {method}\r\n\r\n".encode()
    )


def make_response(request, status_code):
    return parse_message(request.make_response(f"{status_code} Test", "callee"))


def get_status_code(verdict):
    assert not verdict.is_delivered
    return parse_message(verdict.response).status_code


@pytest.mark.parametrize("content", [b"hello", b"SIP/2.0 200 OK\r\nCSeq: 1 BYE\r\n\r\n"])
def test_incomplete_message_is_not_parsed(content):
    with pytest.raises(ValueError):
        parse_message(content)


@pytest.mark.parametrize("status_code", [200, 415])
def test_each_branch_of_a_request_gets_its_response(status_code):
    request_filter = RequestFilter()
    requests = [make_request(branch=branch) for branch in range(3)]
    responses = [make_response(request, status_code) for request in requests]
    assert request_filter.receive_request(0, requests[0]) == DELIVERED
    for request in requests[:2]:
        assert request_filter.receive_request(0, request) == Verdict()
    assert request_filter.record_response(0, responses[0]) == [responses[1].content]
    for request, response in zip(requests, responses):
        assert request_filter.receive_request(40 * SECOND, request) == (False, response.content)
    assert request_filter.receive_request(64 * SECOND, requests[0]) == Verdict()


def test_invite_that_its_cancel_overtook_is_rejected():
    request_filter = RequestFilter()
    assert request_filter.receive_request(0, make_request("CANCEL")) == DELIVERED
    assert get_status_code(request_filter.receive_request(0, make_request("INVITE"))) == 487
    assert request_filter.receive_request(0, make_request("ACK")) == Verdict()


def test_new_branch_rings_only_after_the_first_has_failed():
    request_filter = RequestFilter()
    invites = [make_request("INVITE", branch) for branch in range(3)]
    assert request_filter.receive_request(0, invites[0]) == DELIVERED
    assert get_status_code(request_filter.receive_request(0, invites[1])) == 482
    request_filter.record_response(180 * SECOND, make_response(invites[0], 487))
    assert get_status_code(request_filter.receive_request(210 * SECOND, invites[0])) == 487
    assert request_filter.receive_request(210 * SECOND, invites[2]) == DELIVERED


def test_ack_is_delivered_again_only_after_the_application_repeats_its_response():
    request_filter = RequestFilter()
    ack = make_request("ACK", branch=2, to_tag="callee")
    assert request_filter.receive_request(0, ack) == DELIVERED
    assert request_filter.receive_request(0, ack) == Verdict()
    request_filter.record_response(0, make_response(make_request("INVITE"), 200))
    assert request_filter.receive_request(0, ack) == DELIVERED


def test_full_table_refuses_new_requests_and_never_delivers_them_later():
    request_filter = RequestFilter(capacity=12_000)
    for call_id in range(20):
        assert request_filter.receive_request(0, make_request(call_id=call_id)) == DELIVERED
    refused_request = make_request(call_id=20)
    assert get_status_code(request_filter.receive_request(60 * SECOND, refused_request)) == 480
    assert request_filter.receive_request(60 * SECOND, make_request("BYE")) == DELIVERED
    assert get_status_code(request_filter.receive_request(80 * SECOND, refused_request)) == 480
    assert request_filter.receive_request(80 * SECOND, make_request(call_id=21)) == DELIVERED


def test_copy_of_any_age_is_absorbed_until_1024_later_requests_have_expired():
    request_filter, bye, hour = RequestFilter(), make_request("BYE"), 3600 * SECOND
    assert request_filter.receive_request(0, bye) == DELIVERED
    for count in range(1, 1025):
        assert request_filter.receive_request(count * hour, bye) == Verdict()
        request = make_request(call_id=count)
        assert request_filter.receive_request(count * hour, request) == DELIVERED
    assert request_filter.receive_request(1025 * hour, bye) == DELIVERED
