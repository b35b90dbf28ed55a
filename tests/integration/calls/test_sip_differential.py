"""Differential fuzzing of the gateway against Kamailio, on connections that phones share.

For a longer run, set SIGEDGE_FUZZ_MESSAGES (per test) and SIGEDGE_FUZZ_SEED.
"""

import contextlib
import os
import random
import time
from types import SimpleNamespace

import pytest

from harness.library_phone import EventType, LibraryPhone, open_tcp_core
from harness.sip_message import make_request
from harness.sip_mutator import mutate_message
from harness.sip_parser_oracle import ParserOracle
from harness.sip_socket import Peer, SipSocket, register_phone
from harness.waiting import wait_until

MESSAGE_COUNT = int(os.environ.get("SIGEDGE_FUZZ_MESSAGES", 1000))
SEED = int(os.environ.get("SIGEDGE_FUZZ_SEED", 1))
IDENTITY = "sip:alice@sigedge.test"

# The body of every message. It becomes a message of its own if two framers disagree.
EMBEDDED_REQUEST = make_request(
    "MESSAGE", "sip:embedded@sigedge.test", "TCP embedded.invalid",
    ["P-Asserted-Identity: <sip:forged@sigedge.test>"],
).data


class UnfilteredPhone(LibraryPhone):
    def receive_call_id(self):
        """Return the Call-ID of the next message."""
        return self._messages.get(timeout=30).get_value("Call-ID")


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


@pytest.fixture
def peers(shared_cluster, ports):
    certificate, key = shared_cluster.issue_phone_credential(IDENTITY)
    gateway = shared_cluster.gateways[0]
    with contextlib.ExitStack() as stack:
        phone = stack.enter_context(
            UnfilteredPhone(shared_cluster, certificate=certificate, key=key)
        )
        with open_tcp_core(shared_cluster) as registrar:
            wait_for_core_connection(gateway, True)
            binding = register_phone(phone, registrar)
        wait_for_core_connection(gateway, False)
        oracle = stack.enter_context(ParserOracle(shared_cluster))
        oracle.wait_for_log("Listening on")
        wait_for_core_connection(gateway, True)
        outside_party = stack.enter_context(
            SipSocket(ports.allocate_address(), Peer(shared_cluster.core_address))
        )
        yield SimpleNamespace(
            phone=phone, binding=binding, gateway=gateway, oracle=oracle,
            outside_party=outside_party,
        )


def wait_for_core_connection(gateway, is_open):
    wait_until(
        lambda: (gateway.get_metric("sigedge_gateway_core_connections") > 0) == is_open,
        f"the core connection has is_open={is_open}",
    )


def generate_mutants(make_message):
    generator = random.Random(SEED)
    return (mutate_message(generator, make_message()) for _ in range(MESSAGE_COUNT))


def send_uplink_mutants(peers, make_message):
    """Return Kamailio's reading of one original, and of each mutant that the gateway forwards."""

    def count_forwarded():
        # The library repeats an unanswered request after 5 s, and the gateway absorbs that copy.
        return peers.gateway.get_metric(
            "sigedge_sip_messages_total", direction="uplink", outcome="forwarded"
        ) - peers.gateway.get_metric("sigedge_gateway_absorbed_requests_total")

    initial_count = count_forwarded()
    for message in (make_message(), *generate_mutants(make_message)):
        message_id = peers.phone.send_message(message)
        result = wait_until(
            lambda: peers.phone.send_results.get(message_id), "the send ends", interval_s=0.002
        )
        assert result == EventType.SEND_ACKNOWLEDGED, message

    def has_read_all():
        peers.oracle.check_connections()
        return len(peers.oracle.get_messages()) >= count_forwarded() - initial_count

    peers.phone.close()
    time.sleep(1)  # The gateway publishes its count of absorbed requests every 50 ms.
    wait_until(has_read_all, "Kamailio has read each forwarded message", timeout_s=20)
    messages, forwarded_count = peers.oracle.get_messages(), count_forwarded() - initial_count
    assert len(messages) == forwarded_count > MESSAGE_COUNT / 10
    for message in messages:
        assert message.identity == IDENTITY or (message.identity, message.is_parsed) == (
            "<null>", False
        )
    parsed_messages = [message for message in messages if message.is_parsed]
    assert len(parsed_messages) > forwarded_count / 2
    return parsed_messages


def test_request_of_a_phone_is_one_message_with_its_identity(peers):
    def make_message():
        return make_request(
            "MESSAGE", "sip:callee@sigedge.test", "TCP phone.invalid:5070", body=EMBEDDED_REQUEST
        ).replace_text("To: <sip:callee", 'To: "A \\"B" <sip:callee')

    messages = send_uplink_mutants(peers, make_message)
    assert {message.path for message in messages if message.is_register} == {peers.binding.path}


def test_response_of_a_phone_keeps_the_vias_of_its_request(peers):
    request = peers.binding.make_request(peers.outside_party, "INVITE")
    peers.outside_party.send_message(request.replace_text(";branch", ";rport;branch"))
    response = peers.phone.receive_message(like=request).make_response(body=EMBEDDED_REQUEST)
    messages = send_uplink_mutants(peers, lambda: response)
    (via_fields,) = {message.via_fields for message in messages}
    assert str(peers.outside_party.address.port) in via_fields


def test_request_of_an_outside_party_does_not_affect_the_next_one(peers):
    embedded_request = peers.binding.make_request(peers.outside_party)
    for mutant in generate_mutants(
        lambda: peers.binding.make_request(peers.outside_party, body=embedded_request.data)
    ):
        next_request = peers.binding.make_request(peers.outside_party)
        peers.outside_party.send_message(mutant)
        peers.outside_party.send_message(next_request)
        while (call_id := peers.phone.receive_call_id()) != next_request.get_value("Call-ID"):
            assert call_id != embedded_request.get_value("Call-ID"), mutant
    peers.oracle.check_connections()
