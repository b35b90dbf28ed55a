"""CANCEL and BYE end a call, although a node, a flow or a message is lost."""

import contextlib
import signal
import time

import pytest

from harness.core_node import CoreNode
from harness.kamailio import DOMAIN
from harness.kamailio_network import answer_call, start_call
from harness.kamailio_pool import CorePool
from harness.library_phone import LibraryPhone, open_tcp_core
from harness.processes import run_sigedge
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until

# The core repeats a CANCEL for 32 s, a gateway resubmits it for 30 s, and a flow carries it for 10.
OUTAGE_S = 75
LOST_SECRET = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the INVITE's gateway process has its secret"
)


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


def test_gateway_rejects_the_repetition_of_a_lost_invite(cluster, ports):
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address, "tcp")) as phone,
    ):
        phone.send_message(invite := phone.make_request("INVITE"))
        core.receive_message(like=invite)
        phone.send_message(invite.replace_text("INVITE", "CANCEL"))
        while not (cancel := core.receive_message(like=invite)).data.startswith(b"CANCEL "):
            pass
        core.send_message(cancel.make_response(200), core.last_source)
        assert {phone.receive_message(like=invite).status_code for _ in range(2)} == {200, 487}


def test_core_node_rejects_an_invite_after_its_cancel(tmp_path, ports):
    uri = f"sip:caller@{DOMAIN}"
    with CorePool(tmp_path, ports) as pool:
        pool.register_contact(0, "caller", "host")
        invite = pool.gateway.make_request("INVITE", uri, [f"P-Asserted-Identity: <{uri}>"])
        assert pool.run_transaction(0, invite.replace_text("INVITE", "CANCEL")).status_code == 200
        assert pool.run_transaction(0, invite).status_code == 487


@pytest.mark.slow
def test_callee_learns_of_a_cancel_that_was_lost(network, start_phone):
    """A callee stops ringing although an outage or an overload outlasts every copy of its
    CANCEL.
    """
    caller, callee = start_phone(), start_phone()
    invite, received_invite = start_call(caller, callee)
    callee.agent.pause()
    caller.send_message(cancel := invite.replace_text("INVITE", "CANCEL"))
    time.sleep(OUTAGE_S)
    callee.agent.resume()
    assert callee.receive_request(cancel).get_values("Via")[0] == (
        received_invite.get_values("Via")[0]
    )

    later_call = start_call(caller, callee)
    with pytest.raises(TimeoutError):
        callee.receive_message(later_call[0], timeout_s=12)
    answer_call(caller, callee, *later_call)


@pytest.mark.slow
@pytest.mark.parametrize("restarts_gateway", [False, pytest.param(True, marks=LOST_SECRET)])
def test_anonymous_cancel_has_its_invites_branch_after_a_keys_removal(
    cluster, ports, restarts_gateway
):
    def change_key_ring(*arguments):
        run_sigedge("key", *arguments, "--file", cluster.credential_directory / "cluster-keys.toml")
        for node in cluster.gateways + cluster.proxies:
            node.send_signal(signal.SIGHUP)
        time.sleep(2)

    change_key_ring("add")
    change_key_ring("activate", 2)
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address)) as core,
        SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address)) as phone,
    ):
        invite = phone.make_request("INVITE", headers=["Privacy: id"]).replace_text(
            "caller@sigedge.test", "anonymous@anonymous.invalid"
        )
        phone.send_message(invite)
        received_invite = core.receive_message()
        change_key_ring("remove", 1)
        for gateway in cluster.gateways * restarts_gateway:
            gateway.restart()
        complete_transaction(phone, core, phone.make_request())
        phone.send_message(invite.replace_text("INVITE", "CANCEL"))
        branch = received_invite.get_values("Via")[0].split(";")[1]
        assert branch in core.receive_message().get_values("Via")[0]


@pytest.mark.slow
def test_call_is_cancelled_if_its_node_restarts_at_once(network, start_phone):
    for _ in range(3):
        caller, callee = start_phone(), start_phone()
        time.sleep(1 - time.time() % 1)
        invite, received_invite = start_call(caller, callee)
        (core_index,) = (
            index
            for index, core in enumerate(network.cores)
            if f"<sip:{core.address};" in "".join(received_invite.get_values("Record-Route"))
        )
        network.cores[core_index].stop()
        network.cores[core_index] = network.start_core(core_index)
        cancel = callee.receive_request(invite.replace_text("INVITE", "CANCEL"))
        assert cancel.get_values("Via")[0] == received_invite.get_values("Via")[0]
