"""A request executes once and gets a response in time, although its gateway fails."""

import time

import pytest

from harness.client_phones import PhoneFactory
from harness.core_node import CoreNode
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until

# Includes two of the agent's repetitions.
REPETITION_WAIT_S = 10


class ProcessingNode(CoreNode):
    def select_status_code(self, request):
        return 100 if request.data.startswith(b"INFO ") else 200


@pytest.fixture
def deployment(start_cluster, ports, tmp_path, kind):
    addresses = [ports.allocate_address() for _ in range(2)]
    cluster = start_cluster(
        proxies=2, core_transport="tcp",
        overrides={"gateway.core.address": list(map(str, addresses))},
    )
    (gateway,) = cluster.gateways
    with PhoneFactory(cluster, ports, tmp_path) as factory:
        with SipSocket(addresses[0], Peer(gateway.address, "tcp")) as registrar:
            phone, _ = factory.open_phone(kind, registrar)
        nodes = [factory.enter_context(ProcessingNode(address)) for address in addresses]
        wait_until(
            lambda: gateway.get_metric("sigedge_gateway_core_nodes", state="available") == 2,
            "both core nodes answer probes",
        )
        yield gateway, phone, nodes


def send_acknowledged_request(deployment, request):
    """Return the node that has `request`."""
    gateway, phone, nodes = deployment

    def count_deliveries():
        return gateway.get_metric("sigedge_sip_deliveries_total", result="delivered")

    initial_count = count_deliveries()
    phone.send_message(request)
    assert phone.receive_message(like=request).status_code == 100
    wait_until(lambda: count_deliveries() > initial_count, "the node's TCP has acknowledged")
    # The flow's acknowledgement precedes this response.
    phone.send_message(marker := phone.make_request())
    phone.receive_message(like=marker)
    (node,) = (node for node in nodes if node.count_copies(request))
    return node


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["agent"])
@pytest.mark.parametrize("is_in_dialog", [False, True])
def test_request_executes_once_if_its_gateway_and_node_die(deployment, is_in_dialog):
    gateway, phone, nodes = deployment
    request = phone.make_request("INFO")
    if is_in_dialog:
        request = phone.make_request("INFO", headers=[f"Route: <sip:{nodes[0].address};lr>"])
        request = request.replace_text("@sigedge.test>\r\n", "@sigedge.test>;tag=callee\r\n")
    first_node = send_acknowledged_request(deployment, request)
    gateway.kill()
    first_node.close()
    gateway.restart()
    time.sleep(REPETITION_WAIT_S)
    assert [node for node in nodes if node.count_copies(request)] == [first_node]


@pytest.mark.parametrize("kind", ["agent", "library", "python"])
def test_repetition_through_a_new_gateway_goes_to_the_first_node(deployment):
    gateway, phone, nodes = deployment
    request = phone.make_request("INFO")
    first_node = send_acknowledged_request(deployment, request)
    gateway.kill()
    copy_count = first_node.count_copies(request)
    first_node.status_code = 503
    gateway.restart()
    wait_until(
        lambda: sum(node.count_copies(request) for node in nodes) > copy_count,
        "a node has the repeated request",
    )
    assert [node for node in nodes if node.count_copies(request)] == [first_node]
    assert not any(b"Sigedge-Node" in arrival.request.data for arrival in first_node.arrivals)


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


@pytest.mark.slow
def test_another_response_follows_the_100_of_a_reinvite_within_7_s(registration):
    core, agent, _, binding = registration
    agent.kill()
    core.send_message(invite := add_to_tag(binding.make_request(core, "INVITE")))
    assert core.receive_message(like=invite).status_code == 100
    assert core.receive_message(like=invite, timeout_s=7).status_code == 480


@pytest.mark.slow
def test_phone_gets_a_bye_once_if_a_core_node_repeats_it_after_a_long_pause(registration):
    core, _, phone, binding = registration
    complete_transaction(core, phone, bye := add_to_tag(binding.make_request(core, "BYE")))
    time.sleep(100)
    core.send_message(bye)
    with pytest.raises(TimeoutError):
        phone.receive_message(like=bye, timeout_s=5)
