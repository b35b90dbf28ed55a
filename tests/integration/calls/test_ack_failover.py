"""The ACK of an answered call reaches the callee although the call's core node has failed."""

from harness.processes import pause_processes


def test_ack_reaches_the_carrier_if_the_dialogs_node_is_paused(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    invite = phone.send_request("INVITE", "tel:+15550100")
    carrier.send_response(carrier.receive_request(invite), 200)
    answer = phone.receive_response(invite)
    record_route = "".join(answer.get_values("Record-Route"))
    (core,) = (core for core in network.cores if str(core.address) in record_route)
    with pause_processes(core):
        phone.send_in_dialog("ACK", answer)
        while carrier.receive_message(invite, timeout_s=15).get_value("CSeq") != "1 ACK":
            pass
