"""The network audit's checks of P2 and P8, at their bounds."""

import pytest

from promise_audit.network_checks import check_control_rate
from promise_audit.network_mutations import generate_route_mutations
from promise_audit.network_record import AccessRecord, Connection, NetworkRecord, Packet


@pytest.mark.parametrize("attempt_count, is_violation", [(1, False), (2, True)])
def test_connection_attempts_count_towards_the_packet_bound(attempt_count, is_violation):
    keepalive = Packet(0, "proxy", False, False, 72, "", False)
    packets = [keepalive, *[keepalive._replace(time=300)] * 12]
    link = AccessRecord(0.1, 60, packets, [Connection(300, "proxy")] * attempt_count)
    assert any(check_control_rate(NetworkRecord(links={"sip:phone": link}))) == is_violation


@pytest.mark.parametrize("check, record", generate_route_mutations())
def test_route_check_fails_only_beyond_its_bound(check, record):
    assert any(check(record))
    record.end_time -= 2
    assert not any(check(record))
