"""A gateway's drain behind a core node whose processes reorder a call's responses."""

import signal

import pytest

from harness.kamailio_network import KamailioNetwork

CALL_COUNT = 1000


@pytest.mark.slow
def test_refused_calls_do_not_prolong_a_drain(start_cluster, ports):
    with (
        KamailioNetwork(start_cluster, ports, core_count=1) as network,
        network.open_phone_factory(ports) as start_phone,
    ):
        network.cores[0].stop()
        with (network.cores[0].directory / "systemd.conf").open("a") as drop_in_file:
            drop_in_file.write("-n 8")
        network.cores[0] = network.start_core(0)
        network.wait_for_probes()
        phone, carrier = start_phone(), network.carrier
        for _ in range(CALL_COUNT):
            invite = phone.send_request("INVITE", "tel:+15550100")
            received_invite = carrier.receive_request(invite)
            responses = [received_invite.make_response(status_code) for status_code in (180, 486)]
            for response in responses:
                carrier.send_message(response, carrier.last_source)
            response = phone.receive_response(invite)
            assert response.status_code == 486
            ack = invite.replace_text("INVITE", "ACK")
            phone.send_message(ack.replace_text(invite.get_value("To"), response.get_value("To")))
        for gateway in network.cluster.gateways:
            gateway.send_signal(signal.SIGTERM)
        for gateway in network.cluster.gateways:
            gateway.wait_for_exit(timeout_s=45)
