"""What a flow sends while it replaces one of its routes."""

from sigedge import frames
from test_paths import INTERVAL_S, SimulatedFlow, make_route_list


def test_failed_route_is_reported_until_a_list_replaces_it():
    flow = SimulatedFlow()
    del flow.replies[2], flow.replies[3]
    flow.advance_time(6 * INTERVAL_S)
    assert flow.table.find_route(1).evidence.reported_proxy_id in (2, 3)
    flow.receive_frames(1, make_route_list(1))
    flow.advance_time(INTERVAL_S)
    assert flow.table.find_route(1).evidence.reported_proxy_id == 0


def test_expired_mapping_of_an_unused_route_causes_no_validation_of_the_others():
    flow = SimulatedFlow()
    flow.receive_frames(3, frames.PathChallenge(b"\1" * 8, address_changed=True))
    assert flow.advance_time(1) == [3]


def test_unchanged_list_of_a_proxy_that_was_removed_and_listed_again_adds_no_budget():
    flow = SimulatedFlow()
    flow.receive_frames(1, make_route_list(1, 2, 3))
    flow.receive_frames(2, make_route_list(2, 3))
    flow.advance_time(2 * INTERVAL_S)
    assert flow.table.find_route(1) is None
    flow.receive_frames(3, make_route_list(1, 3))
    flow.advance_time(1)
    token_count = flow.schedule.budget.token_count
    flow.receive_frames(1, make_route_list(1, 2, 3))
    assert flow.schedule.budget.token_count == token_count


def test_list_that_changes_only_the_unused_route_adds_no_budget():
    flow = SimulatedFlow()
    token_count = flow.schedule.budget.token_count
    flow.receive_frames(1, make_route_list(1, 2, 4))
    assert flow.schedule.budget.token_count == token_count
