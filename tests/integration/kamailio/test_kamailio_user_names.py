"""Every identity that a certificate can have registers and gets calls through deploy/kamailio."""

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import get_status_code
from harness.waiting import wait_until


@pytest.mark.parametrize(
    "user, other_spelling",
    [
        ("r&d$,/x", "r%26d$,/x"),
        ("a%5Eb~", "a%5eb%7E"),
        ("zo%C3%AB+1", "zo%c3%ab+1"),
        ("u" * 90, "%75" + "u" * 89),
    ],
    ids=["unreserved", "escaped", "UTF-8", "long"],
)
def test_each_spelling_of_a_user_has_the_same_binding(start_phone, user, other_spelling):
    phone, caller = start_phone(user=user), start_phone()
    uris = [phone.uri, f"sip:{other_spelling}@{DOMAIN}"]
    phone.uri = uris[1]
    assert len(phone.register_contact().get_value("Contact").split(";expires=")) == 2
    for sender, receiver, uri in [*((caller, phone, uri) for uri in uris), (phone, caller, "")]:
        message = sender.send_request("MESSAGE", uri or receiver.uri)
        receiver.send_response(receiver.receive_request(message), 200)
        assert get_status_code(sender, message) == 200

    similar_uri = phone.uri.replace("@", "2@")
    assert get_status_code(phone, phone.send_request("REGISTER", similar_uri)) == 403
    assert get_status_code(caller, caller.send_request("MESSAGE", similar_uri)) == 404


def test_revoked_device_with_a_long_path_gets_no_push(network, start_phone):
    phone = start_phone(";pn-provider=fcm;pn-prid=stolen", user="u" + "!" * 60)
    network.cluster.run_admin_command("flow", "revoke", phone.uri)
    invite = network.carrier.send_request("INVITE", phone.uri)
    network.voicemail.send_response(network.voicemail.receive_message(invite), 486)
    with pytest.raises(TimeoutError):
        network.push_relay.receive_message(timeout_s=0.1)


def test_revoked_device_with_a_hashed_user_loses_its_binding(network, start_phone):
    phone, core = start_phone(user="ren%C3%A9"), network.cores[0]
    wait_until(lambda: "sip:ren%" in core.run_rpc("ul.dump"), "core:0 has the binding")
    network.cluster.run_admin_command("flow", "revoke", phone.uri)
    message = network.carrier.send_request("MESSAGE", phone.uri)
    assert get_status_code(network.carrier, message) == 480
    assert "sip:ren%" not in core.run_rpc("ul.dump")
