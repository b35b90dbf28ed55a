"""A CANCEL that deploy/kamailio answers with 200 stops the ringing."""

import time

from harness.kamailio import DOMAIN
from harness.kamailio_network import UserAgent
from harness.sip_socket import Peer


def make_invite(gateway):
    headers = [f"P-Asserted-Identity: <sip:caller@{DOMAIN}>"]
    return gateway.make_request("INVITE", f"sip:+15550100@{DOMAIN}", headers)


def test_cancel_that_crosses_the_first_provisional_response_is_forwarded(network, ports):
    """The two messages arrive on TCP and UDP, and so at different processes."""
    carrier = network.carrier
    with UserAgent(ports.allocate_address(), Peer(network.addresses[0], "tcp"), "") as gateway:
        for index in range(1000):
            invite = make_invite(gateway).replace_text("caller@", f"caller{index}@")
            gateway.send_message(invite)
            received_invite = carrier.receive_request(invite)
            cancel = invite.replace_text("INVITE", "CANCEL")
            ringing = received_invite.make_response(180, [carrier.contact])
            sends = [(gateway, cancel), (carrier, ringing)]
            for sender, message in sends[::1 if index % 2 else -1]:
                sender.send_message(message)
                deadline = time.perf_counter() + index * 0.2e-6
                while time.perf_counter() < deadline:
                    pass
            carrier.send_response(carrier.receive_request(cancel), 200)
            carrier.send_response(received_invite, 487)
            assert gateway.receive_response(invite).status_code == 487
            gateway.send_message(invite.replace_text("INVITE", "ACK"))


def test_cancel_at_another_node_is_repeated(network, ports):
    carrier = network.carrier
    with UserAgent(ports.allocate_address(), Peer(network.addresses[0], "tcp"), "") as gateway:
        invite = make_invite(gateway)
        cancel = invite.replace_text("INVITE", "CANCEL")
        # Like a lost copy, the first one has no effect.
        gateway.send_message(cancel, Peer(network.addresses[1], "tcp"))
        assert gateway.receive_response(cancel).status_code == 200
        time.sleep(0.2)
        gateway.send_message(invite)
        received_invite = carrier.receive_request(invite)
        carrier.send_response(received_invite, 180)
        carrier.send_response(carrier.receive_request(cancel), 200)
        carrier.send_response(received_invite, 487)
        assert gateway.receive_response(invite).status_code == 487
