"""A Via token of release 0.1.0, which does not authenticate the other Vias."""

import base64
import hmac
import ipaddress
import struct
import tomllib

from harness.library_phone import LibraryPhone
from harness.sip_socket import Peer, SipSocket, complete_transaction
from harness.waiting import wait_until


def make_legacy_response(gateway, core, path):
    """Return a response with the token that release 0.1.0 issues to the phone with `path`."""
    config = tomllib.loads(gateway.config_path.read_text())
    (key,) = tomllib.loads((gateway.config_path.parent / config["key_ring"]).read_text())["key"]
    endpoint = base64.urlsafe_b64decode(path.removeprefix("<sip:").partition("@")[0])[:16]
    request = core.make_request()
    branch = request.get_value("Via").partition("branch=")[2].encode()
    ip = ipaddress.ip_address(f"::ffff:{core.address.host}").packed
    payload = ip + struct.pack("!HBHB", core.address.port, 0, core.address.port, 0)
    secret = bytes.fromhex(key["sip_token"]["secret"])
    tag = hmac.digest(secret, b"\x02" + endpoint + payload + branch, "sha256")[:11]
    token = base64.urlsafe_b64encode(payload + tag).decode()
    return request.make_response().replace_text(
        "Via:", f"Via: SIP/2.0/UDP {gateway.address};branch=b;token={token}\r\nVia:"
    )


def test_only_the_first_start_of_a_gateway_accepts_it(start_cluster):
    cluster = start_cluster(core_transport="udp")
    (gateway,) = cluster.gateways
    with (
        SipSocket(cluster.core_address, Peer(gateway.address)) as core,
        LibraryPhone(cluster) as phone,
    ):
        path = complete_transaction(phone, core, phone.make_request("REGISTER")).get_value("Path")
        response = make_legacy_response(gateway, core, path)
        phone.send_message(response)
        assert core.receive_message(like=response).status_code == 200

        wait_until(
            lambda: list(cluster.directory.glob("**/gateway-0/gateway-members")),
            "the gateway has saved its view",
        )
        gateway.restart()
        phone.send_message(make_legacy_response(gateway, core, path))
        wait_until(
            lambda: gateway.get_metric("sigedge_sip_messages_total", outcome="invalid_route"),
            "the gateway has refused the response",
        )
