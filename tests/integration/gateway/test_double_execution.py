"""An acknowledged request reaches only one core node, although its gateway fails."""

import time

import pytest

from harness.client_phones import PhoneFactory
from harness.core_node import CoreNode
from harness.sip_socket import Peer, SipSocket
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
