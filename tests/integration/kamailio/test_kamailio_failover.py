"""Calls that ring while a node of the configuration in deploy/kamailio fails."""

import time

import pytest

from harness.kamailio import wait_for_live_destinations
from harness.kamailio_network import answer_call, start_call
from harness.processes import pause_processes

pytestmark = pytest.mark.slow

# Two queries, 10 and 15 s after the INVITE.
MAX_RINGING_S = 17


@pytest.mark.parametrize("is_restarted", [False, True], ids=["dead", "restarted"])
def test_only_calls_of_the_failed_node_are_cancelled(network, start_phone, is_restarted):
    caller, callee = start_phone(), start_phone()
    invite, received_invite = start_call(caller, callee)
    deadline = time.monotonic() + MAX_RINGING_S
    (core_index,) = (
        index
        for index, core in enumerate(network.cores)
        if f"<sip:{core.address};" in "".join(received_invite.get_values("Record-Route"))
    )
    network.cores[core_index].stop()
    if is_restarted:
        network.cores[core_index] = network.start_core(core_index)
    try:
        later_call = start_call(callee, caller)
        later_deadline = time.monotonic() + MAX_RINGING_S
        cancel = callee.receive_request(invite.replace_text("INVITE", "CANCEL"))
        assert time.monotonic() < deadline
        assert cancel.get_values("Via")[0] == received_invite.get_values("Via")[0]

        with pytest.raises(TimeoutError):
            caller.receive_message(later_call[0], timeout_s=later_deadline - time.monotonic())
        answer_call(callee, caller, *later_call)
    finally:
        if not is_restarted:
            network.cores[core_index] = network.start_core(core_index)


@pytest.mark.parametrize("is_restarted", [False, True], ids=["dead", "restarted"])
@pytest.mark.parametrize("uri", ["urn:service:sos", "tel:+1-555-0123"])
def test_carrier_gets_the_cancel_of_a_failed_nodes_call(network, start_phone, uri, is_restarted):
    phone, carrier = start_phone(), network.carrier
    invite = phone.send_request("INVITE", uri)
    received_invite = carrier.receive_request(invite)
    carrier.send_response(received_invite, 180)
    phone.receive_response(invite, 180)
    sent_by = received_invite.get_values("Via")[0].split(";")[0]
    core_index = [str(core.address) for core in network.cores].index(sent_by.split()[1])
    network.cores[core_index].stop()
    if is_restarted:
        network.cores[core_index] = network.start_core(core_index)
    try:
        cancel = invite.replace_text("INVITE", "CANCEL")
        phone.send_message(cancel)
        received_cancel = carrier.receive_request(cancel)
        assert received_cancel.get_values("Via") == received_invite.get_values("Via")[:1]
        assert b"Sigedge-" not in received_cancel.data
        assert received_cancel.start_line.split()[1] == received_invite.start_line.split()[1]
        for name in ("From", "To"):
            assert received_cancel.get_value(name) == received_invite.get_value(name)
    finally:
        if not is_restarted:
            network.cores[core_index] = network.start_core(core_index)


@pytest.mark.xfail(raises=TimeoutError, strict=True, reason="Only the caller's CANCEL is relayed.")
def test_carrier_stops_ringing_for_a_dead_nodes_call_that_is_not_cancelled(network, start_phone):
    network.wait_for_probes()
    invite = start_phone().send_request("INVITE", "urn:service:sos")
    received_invite = network.carrier.receive_request(invite)
    network.carrier.send_response(received_invite, 180)
    core_index = network.addresses.index(network.carrier.last_source.address)
    network.cores[core_index].stop()
    try:
        network.carrier.receive_request(invite.replace_text("INVITE", "CANCEL"))
    finally:
        network.cores[core_index] = network.start_core(core_index)


def test_call_of_a_peer_that_has_just_resumed_is_not_reported_as_lost(network):
    def query_reasons():
        route = f"Route: <sip:{network.addresses[1]};lr>"
        query = network.carrier.make_request("OPTIONS", "sip:ringing.invalid", [route])
        query = query.replace_text("Call-ID: ", "Call-ID: sigedge-ringing-")
        query = query.replace_text("Max-Forwards: 70", "Max-Forwards: 0")
        network.carrier.send_message(query)
        return network.carrier.receive_response(query).get_values("Sigedge-Reason")

    network.wait_for_probes()
    time.sleep(4)  # Until then, the node's start counts as a recovery too.
    with pause_processes(network.cores[1]):
        wait_for_live_destinations(network.cores[0], 2)
        assert query_reasons() == ["call-lost"]
    wait_for_live_destinations(network.cores[0], 3)
    assert query_reasons() == []
