"""No phone or server can act as another through the configuration in deploy/kamailio."""

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import KamailioNetwork, UserAgent
from harness.sip_message import SipMessage
from harness.sip_socket import Peer


@pytest.fixture(scope="module")
def network(start_module_cluster, module_ports):
    with KamailioNetwork(start_module_cluster, module_ports) as started_network:
        yield started_network


@pytest.fixture
def start_phone(network, ports):
    with network.open_phone_factory(ports) as factory:
        yield factory


def assert_only_next_messages_arrive(sender, receiver):
    """Several Call-IDs cover both gateways."""
    for _ in range(8):
        message = sender.send_request("MESSAGE", receiver.uri)
        received_message = receiver.receive_message(timeout_s=5)
        assert received_message.get_value("Call-ID") == message.get_value("Call-ID")
        receiver.send_response(received_message, 200)
        assert sender.receive_response(message).status_code == 200


def test_body_of_an_unmatched_cancel_is_not_executed(start_phone):
    phone, victim = start_phone(), start_phone()
    forged_message = phone.make_request("MESSAGE", victim.uri).replace_text("caller@", "bank@")
    phone.receive_response(phone.send_request("CANCEL", victim.uri, body=b"x" * 1000))
    # This request also goes to the other node. A stream without the CANCEL's body would resume in
    # its empty lines.
    body = b"\r\n" * 500 + forged_message.data
    phone.send_request("MESSAGE", f"sip:unknown@{DOMAIN}", body=body)
    assert_only_next_messages_arrive(phone, victim)


@pytest.mark.parametrize("host", ["127.0.0.2", "127.0.0.1"], ids=["unlisted", "listed"])
@pytest.mark.parametrize("body_size", [0, 60_000, 2_000_000_000])
def test_response_with_a_false_length_affects_no_other_message(
    network, start_phone, ports, host, body_size
):
    phone, core_address = start_phone(), network.cores[0].address
    options = network.carrier.send_request("OPTIONS", phone.uri)
    phone.send_response(phone.receive_request(options), 200)
    target = network.carrier.receive_response(options).get_value("Contact").strip("<>")
    with UserAgent(ports.allocate_address(host), Peer(core_address), "sender") as sender:
        forged_message = sender.make_request(
            "MESSAGE", target, [f"P-Asserted-Identity: <sip:bank@{DOMAIN}>"]
        )
        for index in range(6):
            response = sender.make_request().make_response().replace_text(
                "Via: ",
                f"Via: SIP/2.0/UDP {core_address};branch=z9hG4bK{index}\r\n"
                f"Via: SIP/2.0/UDP {core_address.host}:{core_address.port + 1}"
                f";branch=z9hG4bK{index}\r\nVia: ",
            ).replace_text("Length: 0", f"Length: {body_size}")
            sender.send_message(SipMessage(response.data + forged_message.data))
    assert_only_next_messages_arrive(network.carrier, phone)


def test_datagrams_without_content_length_reach_the_phone(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    message = carrier.make_request("MESSAGE", phone.uri, body=b"text")
    carrier.send_message(message.replace_text("Content-Length: 4\r\n", ""))
    assert phone.receive_message(message, timeout_s=5).body == b"text"
    message = phone.send_request("MESSAGE", f"sip:+15550100@{DOMAIN}")
    response = carrier.receive_request(message).make_response(202)
    carrier.send_message(response.replace_text("Content-Length: 0\r\n", ""), carrier.last_source)
    assert phone.receive_response(message).status_code == 202
