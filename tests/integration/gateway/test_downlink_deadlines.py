"""A gateway's and a phone's timeouts cover what a core that fails over relies on."""

import time

import pytest

from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone

pytestmark = pytest.mark.slow


@pytest.fixture
def registration(cluster, ports):
    agent = cluster.start_agent()
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(ports.allocate_address(), Peer(agent.address, "tcp")) as phone,
    ):
        yield core, agent, phone, register_phone(phone, core)


def add_to_tag(request):
    to_line = f"To: {request.get_value('To')}"
    return request.replace_text(to_line, f"{to_line};tag=phone")


def test_another_response_follows_the_100_of_a_reinvite_within_7_s(registration):
    core, agent, _, binding = registration
    agent.kill()
    core.send_message(invite := add_to_tag(binding.make_request(core, "INVITE")))
    assert core.receive_message(like=invite).status_code == 100
    assert core.receive_message(like=invite, timeout_s=7).status_code == 480


def test_phone_gets_a_bye_once_if_a_core_node_repeats_it_after_a_long_pause(registration):
    core, _, phone, binding = registration
    complete_transaction(core, phone, bye := add_to_tag(binding.make_request(core, "BYE")))
    time.sleep(100)
    core.send_message(bye)
    with pytest.raises(TimeoutError):
        phone.receive_message(like=bye, timeout_s=5)
