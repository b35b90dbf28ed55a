"""A carrier's own 482 reaches the caller of an emergency call that has not changed its node."""

import pytest

from harness.kamailio_network import get_status_code

# A gateway that gets no CPU time for 1.5 s hides the response.
pytestmark = pytest.mark.slow


@pytest.mark.parametrize("uri", ["urn:service:sos", "tel:911"])
def test_carriers_482_reaches_the_emergency_caller(network, start_phone, uri):
    phone, carrier = start_phone(), network.carrier
    invite = phone.send_request("INVITE", uri)
    carrier.send_response(carrier.receive_request(invite), 482)
    assert get_status_code(phone, invite) == 482
