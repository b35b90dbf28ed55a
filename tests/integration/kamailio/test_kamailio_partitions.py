"""A core node on the smaller side of a partition, which the phones' responses do not reach."""

import pytest

from harness.kamailio import DOMAIN, wait_for_live_destinations
from harness.kamailio_network import get_status_code
from harness.processes import pause_processes


@pytest.fixture
def phone(network, start_phone, ports):
    """A phone that has registered before core:0 lost its peer and most gateways."""
    phone, core = start_phone(), network.cores[0]
    with (core.directory / "dispatcher.list").open("a") as list_file:
        for _ in range(3):  # The gateways of the larger side.
            uri = f"sip:{ports.allocate_address()};transport=tcp"
            list_file.write(f"1 {uri} 9\n2 {uri}\n")
    core.run_rpc("dispatcher.reload")
    with pause_processes(network.cores[1]):
        wait_for_live_destinations(core, 2)
        yield phone
    network.wait_for_probes()


def test_node_with_a_minority_of_the_gateways_refuses_an_unknown_callee(network, phone):
    for method in ("INVITE", "MESSAGE"):
        request = network.carrier.send_request(method, f"sip:nobody@{DOMAIN}")
        assert get_status_code(network.carrier, request) == 503


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="It may be the last node that runs.")
def test_node_with_a_minority_of_the_gateways_rings_no_phone(network, phone):
    invite = network.carrier.send_request("INVITE", phone.uri)
    with pytest.raises(TimeoutError):
        phone.receive_message(invite, timeout_s=1)
    assert get_status_code(network.carrier, invite) == 503
