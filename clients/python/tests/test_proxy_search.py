"""How a flow whose routes are all silent finds a running proxy, and what that costs the cluster."""

import pytest

from sigedge import frames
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


def test_repair_continues_after_a_radio_gap_at_a_round():
    flow = SimulatedFlow()
    flow.advance_time(1.5 * flow.schedule.period_s - 20.1)
    flow.receive_frames(1, make_route_list(1, 3, 4), frames.RouteAlert(2), OFFER)
    flow.replies = {}
    flow.advance_time(4)
    flow.replies = {proxy_id: [REPLY, OFFER] for proxy_id in (1, 3, 4)}
    flow.advance_time(8)
    assert all(flow.table.find_route(proxy_id).evidence.is_answering for proxy_id in (1, 3))
