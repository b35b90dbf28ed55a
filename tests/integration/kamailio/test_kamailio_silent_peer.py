"""A request for a user without a binding, while the other core node has just fallen silent."""

from harness.kamailio import DOMAIN
from harness.kamailio_network import get_status_code
from harness.processes import pause_processes


def test_message_for_an_unregistered_user_gets_404(network):
    with pause_processes(network.cores[1]):
        message = network.carrier.send_request("MESSAGE", f"sip:nobody@{DOMAIN}")
        assert get_status_code(network.carrier, message) == 404
    network.wait_for_probes()  # Kamailio can miss a SIGTERM that directly follows SIGCONT.
