"""Logging in with a JWT in place of a certificate."""

import asyncio
import dataclasses
import json
import random
import signal
import socket
import ssl
import time

import pytest
import sigedge
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from jwt.utils import base64url_encode

from harness.client_phones import CLIENT_KINDS, PhoneFactory
from harness.handshake import NEW_FLOW_PREAMBLE
from harness.library_phone import EventType, LibraryPhone, open_tcp_core
from harness.processes import SIGEDGE, run_command
from harness.python_phone import make_config
from harness.sip_socket import complete_transaction, register_phone
from harness.token_issuer import AUDIENCE, TokenIssuer, make_jwk
from harness.waiting import wait_until

ALICE = "sip:alice@sigedge.test"
GRANT = b"\0"
INVALID_IDENTITY, REVOKED, INVALID_REQUEST, INVALID_TOKEN, EXPIRED_TOKEN = (
    bytes([2, code]) for code in range(1, 6)
)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, issuer):
    overrides = issuer.make_overrides(domains=["sigedge.test"])
    return start_module_cluster(core_transport="tcp", overrides=overrides)


@pytest.fixture(scope="module")
def core(cluster):
    with open_tcp_core(cluster) as core:
        yield core


def exchange_request(cluster, request, alpn="sigedge-token/1"):
    """Return the first proxy's response, as a client that is written from protocol.md."""
    context = ssl.create_default_context(cafile=cluster.credential_directory / "node-ca.crt")
    context.set_alpn_protocols([alpn])

    def try_exchange():
        with socket.create_connection(cluster.proxies[0].address, 30) as connection:
            connection.sendall(NEW_FLOW_PREAMBLE)
            if connection.recv(10, socket.MSG_WAITALL)[5] == 0:
                return None
            with context.wrap_socket(connection, server_hostname=cluster.service_name) as stream:
                stream.sendall(b"\x01" + bytes(16) + request)
                response = stream.makefile("rb").read()
                return None if response[0] == 1 else response

    return wait_until(try_exchange, "the proxy sends no retry hint")


def log_in(cluster, token):
    """Return GRANT or the denial."""
    response = exchange_request(cluster, len(token).to_bytes(2, "big") + token.encode("latin-1"))
    return GRANT if response.startswith(GRANT) else response


def reload_proxy(proxy):
    reload_count = proxy.read_log().count("reload")
    proxy.send_signal(signal.SIGHUP)
    wait_until(lambda: proxy.read_log().count("reload") > reload_count, "it has tried to reload")


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_client_has_the_identity_of_its_token(cluster, core, issuer, ports, tmp_path, kind):
    token_path = tmp_path / "alice.jwt"
    token_path.write_text(issuer.make_token(ALICE, "RS256", padding="x" * 5000) + "\r\n")
    with PhoneFactory(cluster, ports, tmp_path, token_path) as factory:
        phone, binding = factory.open_phone(kind, core)
        request = complete_transaction(phone, core, phone.make_request())
        assert request.get_value("P-Asserted-Identity") == f"<{ALICE}>"
        complete_transaction(core, phone, binding.make_request(core))


def test_valid_tokens_are_accepted(cluster, issuer):
    for algorithm in issuer.keys:
        assert log_in(cluster, issuer.make_token(ALICE, algorithm)) == GRANT, algorithm
    for subject, options in [
        (ALICE, {"aud": ["other", AUDIENCE]}),
        (ALICE, {"headers": {"typ": "at+jwt"}}),
        (ALICE, {"iat": None, "nbf": int(time.time()) + 30, "exp": time.time() + 60.5}),
        ("SIPS:alice@Sigedge.TEST", {}),
    ]:
        assert log_in(cluster, issuer.make_token(subject, **options)) == GRANT, options


def test_invalid_tokens_are_denied_and_not_logged(cluster, issuer):
    def encode_json(value):
        return base64url_encode(json.dumps(value).encode()).decode()

    now, other_key = int(time.time()), ec.generate_private_key(ec.SECP256R1())
    header, payload, signature = issuer.make_token(ALICE).split(".")
    other_payload = issuer.make_token("sip:bob@sigedge.test").split(".")[1]
    cases = [
        (INVALID_TOKEN, f"{header}.{other_payload}.{signature}"),
        (INVALID_TOKEN, f"{header}.{payload}."),
        (INVALID_TOKEN, f"{header}.{payload}.{'A' * len(signature)}"),
        (INVALID_TOKEN, f"{encode_json({'alg': 'none'})}.{payload}."),
        (INVALID_TOKEN, f"{encode_json({'alg': 7})}.{payload}.{signature}"),
        (INVALID_TOKEN, f"{encode_json([])}.{payload}.{signature}"),
        (INVALID_TOKEN, f"{base64url_encode(b'[' * 5000).decode()}.{payload}.{signature}"),
        *((INVALID_TOKEN, text) for text in ("..", "opaque", "A=.A.A", "\0\xff.\n.", "." * 8192)),
        *((INVALID_TOKEN, issuer.make_token(ALICE, **options)) for options in [
            {"key": other_key},
            {"key": other_key, "headers": {"jwk": make_jwk(other_key)}},
            {"algorithm": "HS256", "key": "AQAB" * 8, "headers": {"kid": "RS256"}},
            {"algorithm": "RS256", "headers": {"kid": "PS256"}},
            {"headers": {"kid": "unknown"}},
            {"headers": {"crit": ["exp"], "exp": 1}},
            {"iss": "https://other.test"}, {"iss": None},
            {"aud": "other"}, {"aud": ["other"]}, {"aud": {"x": AUDIENCE}}, {"aud": None},
            {"exp": None}, {"exp": str(now + 600)},
            {"nbf": now + 120}, {"nbf": "0"}, {"cnf": {"jkt": "AAAA"}},
        ]),
        *((EXPIRED_TOKEN, issuer.make_token(ALICE, exp=exp)) for exp in (now - 2, -1e300)),
        *((INVALID_IDENTITY, issuer.make_token(subject)) for subject in [
            None, 7, "", "alice", "alice@sigedge.test", "sip:alice@other.test", "tel:+15550100",
            "sip:alice@x.sigedge.test", "sip:alice@other.test;x=@sigedge.test", "sip:@sigedge.test",
            "sip:%61lice@sigedge.test", "sip:alice:x@sigedge.test", "sip:a>\r\nX: y@sigedge.test",
            f"sip:{'a' * 100}@sigedge.test",
        ]),
    ]
    proxy = cluster.proxies[0]
    expected_count = proxy.get_metric("sigedge_handshakes_total", result="failed") + len(cases)
    for expected_denial, token in cases:
        assert log_in(cluster, token) == expected_denial, token
    assert proxy.get_metric("sigedge_handshakes_total", result="failed") == expected_count
    proxy.wait_for_log("reason=token")
    log = proxy.read_log()
    assert not any(token[-40:] in log for _, token in cases if len(token) > 40)


@pytest.mark.parametrize("algorithm", ["ES256", "RS256", "PS256"])
def test_altered_tokens_are_denied(cluster, issuer, algorithm):
    token, generator = issuer.make_token(ALICE, algorithm), random.Random(1)
    for _ in range(25):
        index = generator.randrange(1, len(token) - 10)
        altered = token[:index] + generator.choice(["", "AAAA", ".", "="]) + token[index + 1:]
        assert log_in(cluster, generator.choice([altered, token[:index]])) == INVALID_TOKEN


def test_client_without_a_credential_is_refused(cluster):
    assert exchange_request(cluster, b"\0\0") == INVALID_REQUEST
    assert exchange_request(cluster, (8193).to_bytes(2, "big")) == INVALID_REQUEST
    with pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"):
        exchange_request(cluster, b"", alpn="sigedge/1")


def test_token_is_sent_only_to_a_verified_proxy(cluster, issuer):
    def count_logins():
        return cluster.sum_metric("proxy", "sigedge_handshakes_total", result="established")

    login_count = count_logins()
    token = issuer.make_token(ALICE)
    with LibraryPhone(cluster, lambda _: token, service_name="other.test") as phone:
        assert "hostname mismatch" in phone.receive_error()[1]
    assert count_logins() == login_count


def test_library_asks_again_until_it_has_a_valid_token(cluster, issuer):
    valid_token = issuer.make_token(ALICE)
    expired_token = issuer.make_token(ALICE, exp=1)
    first_answers, refusals = [None, f"Bearer {valid_token}", "a.b." + "c" * 9000], []

    def get_token(was_refused):
        refusals.append(was_refused)
        if first_answers:
            return first_answers.pop(0)
        return valid_token if any(refusals) else expired_token

    with LibraryPhone(cluster, get_token) as phone:
        for expected_type, expected_text in [
            (EventType.HANDSHAKE_FAILED, "the application has no token"),
            (EventType.HANDSHAKE_FAILED, "without a prefix"),
            (EventType.HANDSHAKE_FAILED, "9004 bytes, expected 1 to 8192"),
            (EventType.CREDENTIAL_ERROR, "it has expired"),
        ]:
            event_type, text = phone.receive_error()
            assert event_type == expected_type and expected_text in text and valid_token not in text
        phone.find_serving_proxy()
    with pytest.raises(ValueError, match="expected only one"):
        LibraryPhone(cluster, uses_token=True)


def test_python_client_reports_a_denied_token(cluster, issuer):
    async def get_token(_was_refused):
        await asyncio.sleep(0.01)
        return issuer.make_token(ALICE, aud="other")

    config = dataclasses.replace(
        make_config(cluster), certificate_path=None, key_path=None, token_provider=get_token
    )
    with pytest.raises(sigedge.HandshakeDeniedError, match="rejected our token"):
        asyncio.run(sigedge.Client(config).__aenter__())


def test_revocation_ends_the_flow_and_outlasts_the_tokens_before_it(cluster, core, issuer):
    identity = "sip:stolen@sigedge.test"
    stolen_token = issuer.make_token(identity, iat=int(time.time()) - 1)
    cluster.run_admin_command("flow", "revoke", identity, "--serial", "1F")
    with LibraryPhone(cluster, lambda _: stolen_token) as phone:
        request = register_phone(phone, core).make_request(core)
        cluster.run_admin_command("flow", "revoke", identity)
        core.send_message(request)
        assert core.receive_message(like=request).get_value("Sigedge-Reason") == "revoked"
    assert log_in(cluster, issuer.make_token(identity)) == REVOKED
    cluster.run_admin_command("flow", "restore", identity)
    wait_until(lambda: log_in(cluster, issuer.make_token(identity)) == GRANT, "a new token works")
    assert log_in(cluster, stolen_token) == REVOKED
    for issue_time in (None, int(time.time()) + 40):
        assert log_in(cluster, issuer.make_token(identity, iat=issue_time)) == REVOKED


def test_flow_outlives_its_token_and_is_renewed_only_for_its_identity(start_cluster, tmp_path):
    def count_flows():
        return agent.get_metric("sigedge_agent_handshakes_total", result="established")

    issuer = TokenIssuer(tmp_path)
    overrides = issuer.make_overrides(identity_claim="email")
    cluster = start_cluster(proxies=1, core_transport="tcp", flow_lifetime_s=4, overrides=overrides)
    assert log_in(cluster, issuer.make_token(ALICE)) == INVALID_IDENTITY
    token = issuer.make_token("1", email="bob@sigedge.test", email_verified=False)
    assert log_in(cluster, token) == INVALID_IDENTITY
    token = issuer.make_token("1", email="bob@sigedge.test", exp=time.time() + 3)
    grant = exchange_request(cluster, len(token).to_bytes(2, "big") + token.encode())
    issue_time, expiry_time = (int.from_bytes(grant[index:index + 8], "big") for index in (17, 25))
    assert expiry_time - issue_time > 3.2e6 and grant.endswith(b"\0\x10bob@sigedge.test")

    token_path = tmp_path / "agent.jwt"
    token_path.write_text("\ufeff" + issuer.make_token("1", email="alice@sigedge.test"))
    agent = cluster.start_agent(config_path=cluster.write_token_agent_config(token_path))
    token_path.write_text(issuer.make_token("2", email="bob@sigedge.test"))
    agent.wait_for_log("identity is")
    flow_count = count_flows()
    token_path.write_text(issuer.make_token("1", email="alice@sigedge.test"))
    wait_until(lambda: count_flows() > flow_count, "the agent has read the new token")


def test_sighup_reloads_only_a_valid_jwks(start_cluster, tmp_path):
    issuer = TokenIssuer(tmp_path)
    cluster = start_cluster(proxies=1, overrides=issuer.make_overrides())
    proxy, old_token = cluster.proxies[0], issuer.make_token(ALICE)
    issuer.jwks_path.write_text("<html>")
    reload_proxy(proxy)
    assert proxy.get_metric("sigedge_last_reload_successful") == 0
    assert log_in(cluster, old_token) == GRANT

    key = ec.generate_private_key(ec.SECP256R1())
    other_keys = [{"kty": "OKP", "crv": "Ed25519"}, make_jwk(issuer.keys["ES256"], use="enc")]
    other_keys.append(make_jwk(ec.generate_private_key(ec.SECP256R1())))
    jwks = json.dumps({"keys": [*other_keys, *[make_jwk(key, kid="ES256")] * 2]}, indent=2)
    issuer.jwks_path.write_text("\ufeff" + jwks, newline="\r\n")
    reload_proxy(proxy)
    wait_until(lambda: log_in(cluster, issuer.make_token(ALICE, key=key)) == GRANT, "the key works")
    assert log_in(cluster, old_token) == INVALID_TOKEN


def test_tokens_are_refused_until_they_are_configured(start_cluster, issuer):
    with LibraryPhone(start_cluster(proxies=1), lambda _: issuer.make_token(ALICE)) as phone:
        assert 'not configured for protocol "sigedge-token/1"' in phone.receive_error()[1]


def test_check_names_the_fault_of_a_configuration(cluster, issuer, tmp_path):
    def check_config(role, text):
        path = source_path.with_name("checked.toml")
        path.write_text(text)
        return run_command(SIGEDGE, role, "--config", path, "--check", expected_status=1).stderr

    source_path, jwks_path = cluster.proxies[0].config_path, tmp_path / "jwks.json"
    text = source_path.read_text().replace(str(issuer.jwks_path), str(jwks_path))
    key = issuer.keys["ES256"]
    for expected_error, jwks in [
        ("no JWKS", make_jwk(key)),
        ("no JWKS", []),
        ("no usable key", {"keys": [{"kty": "oct", "k": "AAAA"}, 7, None, {"kty": []}]}),
        ("keys[0] is private", {"keys": [make_jwk(key, d="AAAA")]}),
        ("keys[0] is malformed", {"keys": [make_jwk(key, x="AAAA")]}),
        ("keys[0] is malformed", {"keys": [{"kty": "RSA", "n": "AAAAA=", "e": "A=AB"}]}),
        ("keys[0] is malformed", {"keys": [{"kty": "EC", "crv": "P-256"}]}),
        ("has 1024 bits", {"keys": [make_jwk(rsa.generate_private_key(65537, 1024))]}),
    ]:
        jwks_path.write_text(json.dumps(jwks))
        assert expected_error in check_config("proxy", text)
    jwks_path.write_text('{"keys": [{"kty": "RSA", "key_ops": %s}]}' % ("[" * 10**6 + "]" * 10**6))
    assert "no usable key" in check_config("proxy", text)
    assert "token.audience" in check_config("proxy", text.replace(f'audience = "{AUDIENCE}"', ""))

    token_path = tmp_path / "checked.jwt"
    source_path = cluster.write_token_agent_config(token_path)
    assert str(token_path) in check_config("agent", source_path.read_text())
    for content in (b'{"access_token": "a.b.c"}', "a.b.c".encode("utf-16-le")):
        token_path.write_bytes(content)
        assert "no signed JWT" in check_config("agent", source_path.read_text())
    text = f'token_file = "{token_path}"\n{cluster.agent_config_path.read_text()}'
    assert "beside token_file" in check_config("agent", text)
