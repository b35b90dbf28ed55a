"""Calls through deploy/kamailio while a core node or a gateway is stopped as planned."""

import signal
import time

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import KamailioNetwork, answer_call, end_call, start_call
from harness.waiting import wait_until

CALL_COUNT = 1000


def test_dialogs_leave_a_node_that_is_about_to_stop(network, start_phone):
    caller, callee = start_phone(), start_phone()
    answer = answer_call(caller, callee, *start_call(caller, callee))
    (core,) = (core for core in network.cores if str(core.address).encode() in answer.data)

    def passes_node():
        request = caller.make_dialog_request("INFO", answer)
        request = request.replace_text("CSeq: 2", f"CSeq: {time.monotonic_ns() // 10**6 % 2**31}")
        caller.send_message(request)
        received_request = callee.receive_request(request)
        callee.send_response(received_request, 200)
        assert caller.receive_response(request).status_code == 200
        return str(core.address) in "".join(received_request.get_values("Via"))

    core.run_rpc("cfg.set", "sigedge", "maintenance", 2)
    try:
        wait_until(lambda: not passes_node(), "the dialog uses the other node", timeout_s=5)
    finally:
        core.run_rpc("cfg.set", "sigedge", "maintenance", 0)
    wait_until(passes_node, "the dialog has returned", timeout_s=5)


def test_invites_in_progress_are_answered_after_a_restart(network, start_phone):
    phones, carrier = [start_phone() for _ in range(5)], network.carrier
    # The carrier's node lacks this binding, so the call also visits the other.
    aor = phones[4].uri.removeprefix("sip:")
    for core in network.cores:
        wait_until(lambda: "Path:" in core.run_rpc("ul.lookup", "location", aor), "replication")
    network.cores[0].run_rpc("ul.rm", "location", aor)
    party_pairs = [phones[:2], (carrier, phones[2]), (carrier, phones[4])]
    calls = [(*parties, *start_call(*parties)) for parties in party_pairs]
    invite = phones[3].send_request("INVITE", f"sip:+15550100@{DOMAIN}")
    calls.append((phones[3], carrier, invite, carrier.receive_request(invite)))
    for index, core in enumerate(network.cores):
        core.stop()
        network.cores[index] = network.start_core(index)
    for caller, callee, invite, received_invite in reversed(calls):
        headers = [callee.contact, "Privacy: id"]
        callee.send_message(received_invite.make_response(200, headers), callee.last_source)
        answer = caller.receive_response(invite)
        assert (answer.status_code, answer.get_values("P-Asserted-Identity")) == (200, [])
        caller.send_in_dialog("ACK", answer)
        end_call(caller, callee, answer)


@pytest.mark.slow
def test_refused_calls_do_not_prolong_a_drain(start_cluster, ports):
    """A gateway's drain behind a core node whose processes reorder a call's responses."""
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
