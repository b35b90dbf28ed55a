"""Messages that end a call reach their receiver, although its node or flow is not the first one."""

import contextlib
import signal

import pytest

from harness.core_node import CoreNode
from harness.library_phone import LibraryPhone, open_tcp_core
from harness.sip_socket import Peer, SipSocket, register_phone
from harness.waiting import wait_until


class CancellingNode(CoreNode):
    cancel_status_code = 481

    def select_status_code(self, request):
        return self.cancel_status_code


def test_cancel_of_an_unknown_invite_reaches_the_node_that_has_the_call(start_cluster, ports):
    with contextlib.ExitStack() as cleanup:
        nodes = [cleanup.enter_context(CancellingNode(ports.allocate_address())) for _ in range(3)]
        cluster = start_cluster(
            proxies=1, core_transport="tcp",
            overrides={"gateway.core.address": [str(node.address) for node in nodes]},
        )
        (gateway,) = cluster.gateways
        agent = Peer(cluster.start_agent().address, "tcp")
        phone = cleanup.enter_context(SipSocket(ports.allocate_address(), agent))
        wait_until(
            lambda: gateway.get_metric("sigedge_gateway_core_nodes", state="available") == 3,
            "all core nodes answer probes",
        )
        for call_node in (*nodes, None):
            for node in nodes:
                node.cancel_status_code = 200 if node is call_node else 481
            phone.send_message(cancel := phone.make_request("CANCEL"))
            assert phone.receive_message(like=cancel).status_code == (200 if call_node else 481)
            with pytest.raises(TimeoutError):
                phone.receive_message(like=cancel, timeout_s=0.5)


def test_bye_waits_for_the_phones_next_flow(start_cluster, ports):
    cluster = start_cluster(proxies=1)
    agent = cluster.start_agent()
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(ports.allocate_address(), Peer(agent.address)) as phone,
    ):
        binding = register_phone(phone, core)

        def has_no_flow():
            core.send_message(request := binding.make_request(core))
            return core.receive_message(like=request).get_value("Sigedge-Reason") == "no-flow"

        agent.send_signal(signal.SIGTERM)
        agent.wait_for_exit()
        wait_until(has_no_flow, "the phone has no flow")
        bye = binding.make_request(core, "BYE")
        to_line = f"To: {bye.get_value('To')}"
        core.send_message(bye.replace_text(to_line, f"{to_line};tag=phone"))
        assert has_no_flow()
        agent.restart()
        phone.send_message(phone.receive_message(like=bye).make_response())
        assert core.receive_message(like=bye).status_code == 200


@pytest.mark.slow
def test_failure_response_of_a_library_outlasts_a_failed_send(start_cluster):
    cluster = start_cluster(proxies=1, core_transport="tcp")
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        invite = register_phone(phone, core).make_request(core, "INVITE")
        core.send_message(invite)
        received_invite = phone.receive_message(like=invite)
        phone.send_message(received_invite.make_response(180))
        wait_until(lambda: core.receive_message(like=invite).status_code == 180, "the phone rings")
        cluster.proxies[0].pause()
        message_id = phone.send_message(received_invite.make_response(603))
        wait_until(lambda: message_id in phone.send_results, "the send has failed")
        cluster.proxies[0].resume()
        assert core.receive_final_message(invite).status_code == 603
