"""Which gateway carries a provisional response of the shipped Kamailio configuration."""

from harness.kamailio import DOMAIN
from harness.waiting import wait_until


def wait_for_gateways(network, expected_count):
    for core in network.cores:
        wait_until(
            lambda: core.run_rpc("dispatcher.list").count("FLAGS: AP") == expected_count + 1,
            f"{expected_count} gateways and the other core node answer probes",
        )


def test_provisional_response_avoids_the_paused_gateway_of_its_invite(network, start_phone):
    def count_forwarded_messages(gateway):
        return gateway.get_metric("sigedge_sip_messages_total", direction="uplink")

    phone, carrier, gateways = start_phone(), network.carrier, network.cluster.gateways
    counts = {gateway: count_forwarded_messages(gateway) for gateway in gateways}
    invite = phone.send_request("INVITE", f"sip:+15550100@{DOMAIN}")
    received_invite = carrier.receive_request(invite)
    carrier.send_response(received_invite, 100)
    assert phone.receive_response(invite, 100).status_code == 100
    (used_gateway,) = wait_until(
        lambda: [node for node in gateways if count_forwarded_messages(node) > counts[node]],
        "a gateway has counted the INVITE",
    )
    used_gateway.pause()
    try:
        wait_for_gateways(network, 1)
        carrier.send_response(received_invite, 183)
        assert phone.receive_response(invite, 101).status_code == 183
    finally:
        used_gateway.resume()
