"""Clients without a certificate, and the digest authentication of the shipped Kamailio."""

from urllib.parse import quote

import pytest

from harness.call_setup import run_core
from harness.kamailio import DOMAIN
from harness.listener_client import ListenerClient, make_tls_context, write_subscriber_table
from harness.sip_dialog import ANONYMOUS_ADDRESS, run_scripted_phone

OVERRIDES = {"listener.client_authentication": "core"}
USERS = ["alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi", "ivan", "jürgen"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(proxies=1, listeners=2, listener_workers=1, overrides=OVERRIDES)
    write_subscriber_table(cluster, {user: f"{user}-password" for user in USERS})
    with run_core(cluster):
        yield cluster


def connect_client(cluster, user, password=None, listener_index=0):
    password = password or f"{user}-password"
    client = ListenerClient(make_tls_context(cluster), user, password=password)
    return client.connect(cluster.listeners[listener_index])


def send_with_credentials(client, request):
    """Return `request` as it was sent after the core's challenge."""
    client.send_message(request)
    request = client.add_credentials(request, client.receive_final_message(request))
    client.send_message(request)
    return request


def request_status(client, method):
    return client.request_response(client.make_request(method, client.uri)).status_code


def test_core_without_a_subscriber_table_refuses(start_cluster):
    cluster = start_cluster(proxies=1, listeners=1, listener_workers=1, overrides=OVERRIDES)
    with run_core(cluster), connect_client(cluster, "alice") as client:
        assert request_status(client, "REGISTER") == 403


@pytest.mark.parametrize(("user", "password"), [("alice", "wrong"), ("nobody", "alice-password")])
def test_invalid_credentials_are_challenged_again(cluster, user, password):
    with connect_client(cluster, user, password) as client:
        assert request_status(client, "REGISTER") == 401
        assert request_status(client, "MESSAGE") == 403


def test_password_registers_only_its_own_user(cluster):
    with connect_client(cluster, "alice") as client:
        victim_uri = f"sip:bob@{DOMAIN}"
        request = client.make_request("REGISTER", victim_uri).replace_text(client.uri, victim_uri)
        assert client.request_response(request).status_code == 403
        # Credentials that fail must not name the sender either.
        decoy = (f'Authorization: Digest username="bob", realm="other.test", nonce="1", '
                 f'uri="{victim_uri}", response="{"0" * 32}"\r\nMax-Forwards')
        request = client.make_request("REGISTER", victim_uri).replace_text("Max-Forwards", decoy)
        assert client.request_response(request).status_code == 403


def test_requests_are_challenged_and_get_the_authenticated_identity(cluster, ports):
    with connect_client(cluster, "carol") as client, run_scripted_phone(cluster, ports) as peer:
        client.register_contact()
        request = client.make_request("MESSAGE", peer.uri)
        forged_request = client.make_request("MESSAGE", peer.uri)
        forged_request = forged_request.replace_text("<sip:carol", "<sip:bob")
        assert client.request_response(forged_request).status_code == 403

        client.send_message(request)
        challenge = client.receive_final_message(request)
        assert challenge.status_code == 407
        client.send_message(client.add_credentials(request, challenge))
        received = peer.receive_message()
        assert received.get_value("Call-ID") == request.get_value("Call-ID")
        assert received.get_values("P-Asserted-Identity") == [f"<{client.uri}>"]
        assert b"Digest" not in received.data and b"Sigedge-" not in received.data


def test_anonymous_call_hides_the_user(cluster, ports):
    with connect_client(cluster, "dave") as client, run_scripted_phone(cluster, ports) as peer:
        client.register_contact()
        invite = client.make_request("INVITE", peer.uri)
        invite = invite.replace_text(f"From: <{client.uri}>", f"From: {ANONYMOUS_ADDRESS}")
        credentials = send_with_credentials(client, invite).get_value("Proxy-Authorization")
        received = peer.receive_message()
        peer.send_message(received.make_response(200, [peer.contact]))
        answer = client.receive_final_message(invite)
        # An ACK repeats the INVITE's credentials (RFC 3261 section 13.2.2.4).
        for method, name in (("ACK", "Proxy-Authorization"), ("BYE", "Authorization")):
            request = client.make_dialog_request(method, answer)
            client.send_message(request.replace_text("CSeq:", f"{name}: {credentials}\r\nCSeq:"))
            while not peer.receive_message().start_line.startswith(method):
                pass
        assert not any(b"dave" in message.data for message in peer.received_messages)


def test_initial_request_passes_no_other_credentials(cluster, ports):
    with connect_client(cluster, "ivan") as client, run_scripted_phone(cluster, ports) as peer:
        client.register_contact()
        cached = ('Authorization: Digest username="ivan", realm="other.test", nonce="1", '
                  f'uri="sip:other.test", response="{"0" * 32}"')
        send_with_credentials(client, client.make_request("MESSAGE", peer.uri, [cached]))
        assert b"Digest" not in peer.receive_message().data


@pytest.fixture(scope="module")
def revoked_user(cluster):
    cluster.run_admin_command("flow", "revoke", f"sip:grace@{DOMAIN}")
    return "grace"


@pytest.mark.parametrize("template", ["{}:x@{}", "{}:@{}", "{};x@{};user=phone"])
def test_revoked_user_cannot_register_with_another_spelling(cluster, revoked_user, template):
    with connect_client(cluster, revoked_user) as client:
        request = client.make_request("REGISTER", client.uri).replace_text(
            f"To: <{client.uri}>", f"To: <sip:{template.format(revoked_user, DOMAIN)}>"
        )
        assert client.request_response(request).status_code == 400


@pytest.mark.parametrize("sender", [
    f"<sip:grace@{DOMAIN}>", ANONYMOUS_ADDRESS, f"<sip:grace;x@{DOMAIN};user=phone>",
    f"<sip:grace:x@{DOMAIN}>", f"<sip:heidi@{DOMAIN}>",
])
def test_revoked_user_cannot_send_on_the_connection_of_another(cluster, revoked_user, sender):
    with connect_client(cluster, "heidi") as client:
        client.register_contact()
        client.user, client.password = revoked_user, f"{revoked_user}-password"
        request = client.make_request("MESSAGE", f"sip:nobody@{DOMAIN}")
        request = request.replace_text(f"From: <{client.uri}>", f"From: {sender}")
        assert client.request_response(request).status_code == 403


@pytest.mark.parametrize("separator", [", ", ",\r\n\t "], ids=["plain", "folded"])
def test_each_account_of_a_connection_sends_anonymous_requests(cluster, ports, separator):
    def select_account(user):
        client.user, client.password = user, f"{user}-password"
        client.uri = f"sip:{quote(user)}@{DOMAIN}"

    users = ["alice", "jürgen"]
    with connect_client(cluster, users[0]) as client, run_scripted_phone(cluster, ports) as peer:
        for user in users:
            select_account(user)
            client.register_contact()
        for user in users:
            select_account(user)
            request = client.make_request("MESSAGE", peer.uri)
            request = request.replace_text(f"From: <{client.uri}>", f"From: {ANONYMOUS_ADDRESS}")
            client.send_message(request)
            request = client.add_credentials(request, client.receive_final_message(request))
            client.send_message(request.replace_text(", qop=", f"{separator}qop="))
            peer.send_message(peer.receive_message().make_response())
            assert client.receive_final_message(request).status_code == 200


@pytest.mark.parametrize("has_certificate", [False, True])
def test_client_with_two_reg_ids_misses_no_call(cluster, ports, has_certificate):
    user = USERS[4 + has_certificate]
    credential = cluster.issue_phone_credential(f"sip:{user}@{DOMAIN}") if has_certificate else None
    context = make_tls_context(cluster, credential)
    with (
        ListenerClient(context, user, password=f"{user}-password") as first,
        ListenerClient(context, user, password=f"{user}-password") as second,
        run_scripted_phone(cluster, ports) as caller,
    ):
        for index, client in enumerate((first, second)):
            client.contact_parameters = f';+sip.instance="<urn:uuid:{user}>";reg-id={index + 1}'
            request = client.make_request("REGISTER", client.uri, ["Supported: outbound, path"])
            response = client.connect(cluster.listeners[index]).request_response(request)
            assert response.get_value("Require") == "outbound"
        assert len(response.get_elements("Contact")) == 2

        cluster.listeners[1].kill()
        try:
            for _ in range(3):
                invite = caller.make_own_request("INVITE", first.uri)
                caller.send_message(invite)
                received = first.receive_final_message(invite)
                first.send_message(received.make_response(200, [first.contact]))
                assert caller.receive_final_message(invite).status_code == 200
        finally:
            cluster.listeners[1].restart()


def test_certificate_client_ends_its_call_through_another_listener(cluster, ports):
    context = make_tls_context(cluster, cluster.issue_phone_credential(f"sip:desk@{DOMAIN}"))
    with ListenerClient(context, "desk") as client, run_scripted_phone(cluster, ports) as peer:
        client.contact_parameters = ';+sip.instance="<urn:uuid:desk>";reg-id=1'
        client.connect(cluster.listeners[0]).register_contact()
        invite = client.make_request("INVITE", peer.uri)
        client.send_message(invite)
        peer.send_message(peer.receive_final_message(invite).make_response(200, [peer.contact]))
        answer = client.receive_final_message(invite)
        client.send_message(client.make_dialog_request("ACK", answer))

        cluster.listeners[0].restart()
        client.close()
        bye = client.make_dialog_request("BYE", answer)
        client.connect(cluster.listeners[1]).send_message(bye)
        received = peer.receive_final_message(bye)
        assert received.get_values("P-Asserted-Identity") == [f"<{client.uri}>"]
        peer.send_message(received.make_response())
        assert client.receive_final_message(bye).status_code == 200
