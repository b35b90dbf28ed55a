"""A phone's request reaches only one core node, although that node fails before its response."""

import contextlib
import time

import pytest

from harness.core_node import CoreNode
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the repeated request goes to another node"
    ),
]

# Includes two of the agent's repetitions.
REPETITION_WAIT_S = 10


class ProcessingNode(CoreNode):
    def select_status_code(self, request):
        return 100


@pytest.fixture
def deployment(start_cluster, ports):
    with contextlib.ExitStack() as cleanup:
        nodes = [cleanup.enter_context(ProcessingNode(ports.allocate_address())) for _ in range(2)]
        cluster = start_cluster(
            proxies=1, core_transport="tcp",
            overrides={"gateway.core.address": [str(node.address) for node in nodes]},
        )
        (gateway,) = cluster.gateways
        agent = Peer(cluster.start_agent().address, "tcp")
        wait_until(
            lambda: gateway.get_metric("sigedge_gateway_core_nodes", state="available") == 2,
            "both core nodes answer probes",
        )
        yield gateway, cleanup.enter_context(SipSocket(ports.allocate_address(), agent)), nodes


def make_dialog_request(phone, method, node):
    request = phone.make_request(method, headers=[f"Route: <sip:{node.address};transport=tcp;lr>"])
    return request.replace_text("@sigedge.test>\r\n", "@sigedge.test>;tag=callee\r\n")


@pytest.mark.parametrize("is_in_dialog", [False, True])
def test_request_executes_once_if_its_gateway_and_node_die(deployment, is_in_dialog):
    gateway, phone, nodes = deployment
    request = make_dialog_request(phone, "INFO", nodes[0]) if is_in_dialog else phone.make_request()
    phone.send_message(request)
    (first_node,) = wait_until(
        lambda: [node for node in nodes if node.count_copies(request)], "a node has the request"
    )
    gateway.kill()
    first_node.close()
    gateway.restart()
    time.sleep(REPETITION_WAIT_S)
    assert [node for node in nodes if node.count_copies(request)] == [first_node]


def test_bye_executes_once_if_its_node_is_paused(deployment):
    _, phone, nodes = deployment
    nodes[0].is_hung = True
    time.sleep(0.2)  # The node finishes its current read.
    phone.send_message(bye := make_dialog_request(phone, "BYE", nodes[0]))
    time.sleep(REPETITION_WAIT_S)
    nodes[0].is_hung = False
    time.sleep(2)
    assert sum(node.count_copies(bye) > 0 for node in nodes) == 1
