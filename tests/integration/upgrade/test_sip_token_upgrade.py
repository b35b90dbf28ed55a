"""SIP tokens while gateways of an earlier release are replaced. Run scripts/test-upgrade."""

import contextlib
import signal

import pytest

from harness.processes import SIGEDGE
from harness.releases import RELEASED_SIGEDGE, require_release
from harness.sip_socket import Peer, SipSocket, complete_transaction, register_phone
from harness.waiting import wait_until

pytestmark = [pytest.mark.slow, require_release()]


def get_anonymous_route(phone, core):
    invite = phone.make_request("INVITE", headers=["Privacy: id"])
    return complete_transaction(phone, core, invite).get_elements("Record-Route")[0]


def test_transactions_and_dialogs_cross_gateways_of_both_versions(start_cluster, ports):
    cluster = start_cluster(
        executable=RELEASED_SIGEDGE,
        gateways=2, gateway_workers=3, core_transport="udp",
    )
    with contextlib.ExitStack() as stack:
        core = stack.enter_context(SipSocket(cluster.core_address, Peer(cluster.core_address)))
        # Each phone's uplink selects either gateway with equal probability.
        phones = [
            stack.enter_context(
                SipSocket(ports.allocate_address(), Peer(cluster.start_agent().address))
            )
            for _ in range(10)
        ]
        bindings = {phone: register_phone(phone, core) for phone in phones}

        for gateway in cluster.gateways:
            pending_invites = {}
            for phone, binding in bindings.items():
                invite = binding.make_request(core, "INVITE")
                core.send_message(invite, Peer(gateway.address))
                pending_invites[phone] = phone.receive_message(like=invite)
            gateway.send_signal(signal.SIGTERM)
            gateway.wait_for_exit()
            gateway.command[0] = str(SIGEDGE)
            gateway.restart()

            for phone, invite in pending_invites.items():
                phone.send_message(invite.make_response())
                assert core.receive_final_message(like=invite).status_code == 200
                dialog = bindings[phone]._replace(path=get_anonymous_route(phone, core))
                for next_hop in cluster.gateways:
                    core.default_peer = Peer(next_hop.address)
                    complete_transaction(core, phone, dialog.make_request(core, "BYE"))

        permanent_token = bindings[phones[0]].path.partition("@")[0]
        wait_until(
            lambda: permanent_token not in get_anonymous_route(phones[0], core),
            "anonymous calls get private tokens",
        )
