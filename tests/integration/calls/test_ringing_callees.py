"""A callee stops ringing after a key's removal, and after a prompt restart of its core node."""

import signal
import time

import pytest

from harness.kamailio_network import start_call
from harness.processes import run_sigedge
from harness.sip_socket import Peer, SipSocket, complete_transaction

pytestmark = pytest.mark.slow
LOST_SECRET = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the INVITE's gateway process has its secret"
)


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
