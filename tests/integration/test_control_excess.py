"""Which excess over P8's bound the network audit reports as an expected failure."""

import pytest

from promise_audit.network_checks import CLOSE_SIZE, check_control_rate, has_only_unbudgeted_excess
from promise_audit.network_record import AccessRecord, NetworkRecord, Packet

KEEPALIVE_SIZE = 72
ANSWER_SIZE = 83


@pytest.mark.parametrize(
    "sizes, is_expected",
    [
        ([ANSWER_SIZE], True),
        ([CLOSE_SIZE], True),
        ([KEEPALIVE_SIZE], False),
        ([ANSWER_SIZE, ANSWER_SIZE], False),
        ([CLOSE_SIZE, ANSWER_SIZE], False),
        ([CLOSE_SIZE, CLOSE_SIZE], False),
    ],
)
def test_only_final_closes_and_first_answers_are_an_expected_excess(sizes, is_expected):
    first_packet = Packet(0, "proxy", False, False, KEEPALIVE_SIZE, "", False)
    packets = [first_packet._replace(time=300, size=size) for size in [KEEPALIVE_SIZE] * 12 + sizes]
    record = NetworkRecord(links={"sip:phone": AccessRecord(0.1, 60, [first_packet, *packets])})
    assert any(check_control_rate(record))
    assert has_only_unbudgeted_excess(record) == is_expected
