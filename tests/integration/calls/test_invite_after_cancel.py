"""An INVITE that reaches a hop only after its CANCEL starts no call."""

from harness.kamailio import DOMAIN
from harness.kamailio_pool import CorePool
from harness.sip_socket import Peer, SipSocket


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
