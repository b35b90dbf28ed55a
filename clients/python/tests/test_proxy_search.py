"""How a flow whose routes are all silent finds a running proxy, and what that costs the cluster."""

import asyncio
from unittest import mock

import pytest

from sigedge import frames, proxy_scan
from test_paths import INTERVAL_S, OFFER, REPLY, SimulatedFlow, make_route_list


@pytest.mark.parametrize("round_count", range(3, 13))
def test_end_of_a_long_outage_contacts_only_the_routes_in_use(round_count):
    flow = SimulatedFlow()
    replies, flow.replies = flow.replies, {}
    flow.advance_time(round_count * flow.schedule.period_s + 20)
    flow.replies = replies
    assert flow.advance_time(INTERVAL_S) == [1, 2]


def test_admission_after_a_long_silence_leads_to_attempts_at_once():
    flow = SimulatedFlow()
    flow.replies = {}
    flow.advance_time(3 * INTERVAL_S)
    flow.schedule.record_admission()
    assert len(flow.advance_time(4)) == 2


def test_admissions_add_nothing_to_the_budget():
    flow = SimulatedFlow()
    flow.replies = {}
    sent_count = len(flow.advance_time(3 * INTERVAL_S))
    for interval_count in range(4, 30):
        flow.schedule.record_admission()
        sent_count += len(flow.advance_time(INTERVAL_S))
        assert sent_count <= 2.5 * interval_count + 10


def test_only_the_second_scan_continues_after_a_timeout(monkeypatch):
    unlisted_address = ("192.0.2.9", 9)
    simulated = SimulatedFlow()
    simulated.table.configured_addresses = [unlisted_address]
    simulated.replies = {}
    simulated.advance_time(INTERVAL_S)
    flow = mock.Mock(schedule=simulated.schedule, table=simulated.table)

    async def check_admission(address):
        if address != unlisted_address:
            raise TimeoutError

    monkeypatch.setattr(proxy_scan, "check_admission", check_admission)
    monkeypatch.setattr(asyncio, "sleep", mock.AsyncMock())
    for expected_count in (0, 1, 1):
        asyncio.run(proxy_scan.scan_unlisted_addresses(flow))
        assert flow.handle_verdict.call_count == expected_count


def test_one_rebinding_per_round_is_answered_with_an_empty_budget():
    flow = SimulatedFlow()
    flow.replies = {}

    def count_answers(number):
        flow.schedule.budget.token_count = 0
        flow.table.find_route(1).highest_echo = number
        flow.receive_frames(1, frames.PathChallenge(bytes([number]) * 8, False))
        return len(flow.advance_time(0.1))

    assert [count_answers(number) for number in (1, 2, 3)] == [1, 1, 0]
    flow.advance_time(INTERVAL_S)
    assert [count_answers(number) for number in (4, 5)] == [1, 0]


@pytest.mark.parametrize("is_third_route_open", [False, True])
def test_new_network_gets_three_prompt_attempts_in_the_other_ip_version(is_third_route_open):
    flow = SimulatedFlow()
    for route in flow.table.routes:
        route.set_address(("2001:db8::1", route.proxy_id))
    if is_third_route_open:
        flow.receive_frames(3, REPLY, OFFER)
    flow.send_frames = mock.Mock()
    flow.recorder.record_network_change(flow.now)
    flow.advance_time(5)
    hosts = [call.args[1][0] for call in flow.send_frames.call_args_list]
    assert hosts.count("2001:db8::1") == 3


def test_repeated_challenge_of_one_address_change_is_one_expiry():
    flow = SimulatedFlow()
    flow.schedule.interval.handle_address_change = handle_change = mock.Mock()
    challenge = frames.PathChallenge(b"12345678", True)
    for frame in (challenge, challenge, REPLY, challenge):
        flow.receive_frames(1, frame)
    assert handle_change.call_count == 2


def test_repair_continues_after_a_radio_gap_at_a_round():
    flow = SimulatedFlow()
    flow.advance_time(1.5 * flow.schedule.period_s - 20.1)
    flow.receive_frames(1, make_route_list(1, 3, 4), frames.RouteAlert(2), OFFER)
    flow.replies = {}
    flow.advance_time(4)
    flow.replies = {proxy_id: [REPLY, OFFER] for proxy_id in (1, 3, 4)}
    flow.advance_time(8)
    assert all(flow.table.find_route(proxy_id).evidence.is_answering for proxy_id in (1, 3))
