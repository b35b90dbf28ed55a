"""Every client renews exactly its confirmed bindings, before their Path becomes invalid."""

import contextlib
import re
import time

import pytest

from harness.client_phones import CLIENT_KINDS, PhoneFactory
from harness.library_phone import LibraryPhone, open_tcp_core
from harness.node import reload_node
from harness.processes import run_command, run_sigedge
from harness.python_phone import PythonPhone
from harness.sip_socket import Binding, Peer, SipSocket
from harness.waiting import wait_until


class Registrar:
    """Keeps one binding, as the shipped core does for a device."""

    def __init__(self, core):
        self.core = core
        self.binding = None
        self.expiry_time = 0
        self.renewed_uris = []
        self.renewal_failures = []  # A status code for each of the next renewals; None drops one.

    def serve_register(self, timeout_s=60):
        """Execute and return the next REGISTER, or return None for another message or a failure."""
        request = self.core.receive_message(timeout_s=timeout_s)
        if not request.data.startswith(b"REGISTER"):
            return None
        is_renewal = request.get_value("Call-ID").startswith("sigedge-renewal-")
        if is_renewal and request.get_elements("Contact") and self.renewal_failures:
            if status_code := self.renewal_failures.pop(0):
                self.core.send_message(request.make_response(status_code), self.core.last_source)
            return None
        for contact in request.get_elements("Contact"):
            uri = re.split("[<>]", contact)[1]
            if not contact.endswith(";expires=0"):
                self.binding = Binding(uri, request.get_value("Path"))
                self.renewed_uris += [uri] * is_renewal
                if not is_renewal:
                    self.expiry_time = time.monotonic() + 600
            elif self.binding and self.binding.contact_uri == uri:
                self.binding = None
        expires = f"expires={self.expiry_time - time.monotonic():.0f}"
        headers = [f"Contact: <{self.binding.contact_uri}>;{expires}"] if self.binding else []
        self.core.send_message(request.make_response(200, headers), self.core.last_source)
        return request

    def register_contact(self, phone, contact, user="sip:phone@sigedge.test"):
        request = phone.make_request("REGISTER", headers=[f"Contact: {contact}"])
        request = request.replace_text(f"To: {request.get_value('To')}", f"To: <{user}>")
        phone.send_message(request)
        wait_until(
            lambda: (served := self.serve_register())
            and served.get_value("Call-ID") == request.get_value("Call-ID"),
            "the REGISTER has arrived",
        )
        assert phone.receive_message(like=request).status_code == 200

    def wait_for_new_path(self, select_part=str):
        old_part = select_part(self.binding.path)
        wait_until(
            lambda: self.serve_register() and select_part(self.binding.path) != old_part,
            "the binding has a new Path",
        )

    def assert_reachable(self, phone):
        request = self.binding.make_request(self.core)
        self.core.send_message(request)
        assert phone.receive_message(like=request).data.startswith(b"MESSAGE")


def get_path_token(path):
    return path.partition("@")[0]


def change_keys(cluster, *arguments):
    run_sigedge("key", *arguments, "--file", cluster.credential_directory / "cluster-keys.toml")
    for node in cluster.gateways + cluster.proxies:
        reload_node(node)


def activate_new_key(cluster):
    """Return the ID of the key that was active before."""
    change_keys(cluster, "add")
    path = cluster.credential_directory / "cluster-keys.toml"
    listing = run_sigedge("key", "list", "--file", path).stdout
    change_keys(cluster, "activate", max(map(int, re.findall(r"key (\d+)", listing))))
    return re.search(r"key (\d+): active", listing)[1]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp", keepalive_interval_s=1.5)


@pytest.fixture(scope="module")
def short_flow_cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp", keepalive_interval_s=1.5, flow_lifetime_s=10)


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_deprecation_renews_no_replaced_or_removed_contact(cluster, ports, tmp_path, kind):
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, registrar = factory.open_phone(kind, core)[0], Registrar(core)
        for contact in ("<sip:a@old.test>", "<sip:a@new.test>", "<sip:a@new.test>;expires=0"):
            registrar.register_contact(phone, contact, user="sip:a@sigedge.test")
        for contact in ("<sip:b@old.test>", "<sip:b@new.test>"):
            registrar.register_contact(phone, contact, user="sip:b@sigedge.test")
        old_key_id = activate_new_key(cluster)
        change_keys(cluster, "deprecate", old_key_id)
        try:
            registrar.wait_for_new_path(get_path_token)
        finally:
            change_keys(cluster, "remove", old_key_id)
        registrar.register_contact(phone, "<sip:b@new.test>", user="sip:b@sigedge.test")
        assert set(registrar.renewed_uris) == {"sip:b@new.test"}


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_binding_of_a_flow_that_predates_the_deprecation_survives_the_removal(
    short_flow_cluster, ports, tmp_path, kind
):
    cluster = short_flow_cluster
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, registrar = factory.open_phone(kind, core)[0], Registrar(core)
        registrar.register_contact(phone, "<sip:phone@device.test>")
        old_key_id = activate_new_key(cluster)
        try:
            registrar.wait_for_new_path(get_path_token)
        finally:
            change_keys(cluster, "remove", old_key_id)
        registrar.wait_for_new_path()  # The current flow is now under the new key too.
        registrar.assert_reachable(phone)


@pytest.mark.parametrize("kind", ["agent", "python"])
def test_renewal_is_repeated_after_a_loss_and_a_temporary_failure(cluster, ports, tmp_path, kind):
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, registrar = factory.open_phone(kind, core)[0], Registrar(core)
        registrar.register_contact(phone, "<sip:phone@device.test>")
        registrar.renewal_failures = [None, 500]
        old_key_id = activate_new_key(cluster)
        change_keys(cluster, "deprecate", old_key_id)
        try:
            registrar.wait_for_new_path(get_path_token)
        finally:
            change_keys(cluster, "remove", old_key_id)
        registrar.assert_reachable(phone)


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_flow_renewal_restores_no_binding_that_another_device_removed(
    short_flow_cluster, ports, tmp_path, kind
):
    cluster = short_flow_cluster
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, registrar = factory.open_phone(kind, core)[0], Registrar(core)
        registrar.register_contact(phone, "<sip:a@device.test>", user="sip:a@sigedge.test")
        registrar.wait_for_new_path()
        registrar.binding, registrar.renewed_uris = None, []
        # The renewals of a second address show that two more flows have started.
        registrar.register_contact(phone, "<sip:b@device.test>", user="sip:b@sigedge.test")
        for _ in range(2):
            registrar.wait_for_new_path()
        assert set(registrar.renewed_uris) == {"sip:b@device.test"}


def test_binding_needs_no_renewal_to_outlive_its_flow(short_flow_cluster, ports, tmp_path):
    cluster = short_flow_cluster
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, registrar = factory.open_phone("agent", core)[0], Registrar(core)
        registrar.renewal_failures = [401] * 3
        registrar.register_contact(phone, "<sip:phone@device.test>")
        flow_expiry_time = time.monotonic() + 10
        while registrar.renewal_failures:
            registrar.serve_register()
        time.sleep(max(0, flow_expiry_time - time.monotonic()))
        assert registrar.renewed_uris == []
        registrar.assert_reachable(phone)


def test_restarted_agent_renews_the_binding_of_its_previous_process(cluster, ports):
    user = "sip:restarted@sigedge.test"
    agent = cluster.start_agent(user)
    address = ports.allocate_address()
    with open_tcp_core(cluster) as core, SipSocket(address, Peer(agent.address)) as phone:
        registrar = Registrar(core)
        registrar.register_contact(phone, f"<sip:phone@{address}>", user)
        agent.restart()
        old_key_id = activate_new_key(cluster)
        change_keys(cluster, "deprecate", old_key_id)
        try:
            registrar.wait_for_new_path(get_path_token)
        finally:
            change_keys(cluster, "remove", old_key_id)
        registrar.assert_reachable(phone)
    agent.kill()


def test_binding_survives_the_revocation_of_the_replaced_certificate(cluster):
    user = "sip:replaced@sigedge.test"
    (certificate, key), new_paths = (cluster.issue_phone_credential(user) for _ in range(2))
    serial = run_command("openssl", "x509", "-in", certificate, "-noout", "-serial").stdout.strip()
    phone = LibraryPhone(cluster, certificate=certificate, key=key)
    with open_tcp_core(cluster) as core, phone:
        registrar = Registrar(core)
        registrar.register_contact(phone, "<sip:phone@device.test>", user)
        phone.set_credentials(certificate=new_paths[0], key=new_paths[1])
        registrar.wait_for_new_path()
        cluster.run_admin_command("flow", "revoke", user, "--serial", serial)
        registrar.assert_reachable(phone)


def test_restored_phone_registers_again(cluster):
    user = "sip:restored@sigedge.test"
    certificate, key = cluster.issue_phone_credential(user)
    phone = LibraryPhone(cluster, certificate=certificate, key=key)
    with open_tcp_core(cluster) as core, phone:
        registrar = Registrar(core)
        registrar.register_contact(phone, "<sip:phone@device.test>", user)
        for action in ("revoke", "restore"):
            cluster.run_admin_command("flow", action, user)
        # The same certificate: it only replaces the wait for the silence timeout.
        phone.set_credentials(certificate=certificate, key=key)
        registrar.wait_for_new_path()
        registrar.assert_reachable(phone)


@pytest.mark.slow  # It waits for the silence timeout of 60 s.
@pytest.mark.parametrize("kind", ["agent", "restarted agent", "python"])
def test_phone_has_a_binding_after_the_restoration_of_its_identity(cluster, ports, kind):
    user = f"sip:{kind.replace(' ', '-')}@sigedge.test"
    address = ports.allocate_address()
    with open_tcp_core(cluster) as core, contextlib.ExitStack() as cleanup:
        if kind == "python":
            certificate, key = cluster.issue_phone_credential(user)
            phone = PythonPhone(cluster, cleanup, core, certificate_path=certificate, key_path=key)
        else:
            agent = cluster.start_agent(user)
            cleanup.callback(agent.kill)
            phone = cleanup.enter_context(SipSocket(address, Peer(agent.address)))
        registrar = Registrar(core)
        registrar.register_contact(phone, f"<sip:phone@{address}>", user)
        if kind == "restarted agent":
            agent.restart()
        else:
            registrar.binding = None  # The core's reaction to 430 for a revoked device.
        for action in ("revoke", "restore"):
            cluster.run_admin_command("flow", action, user)
        while not registrar.renewed_uris:
            registrar.serve_register(timeout_s=150)
        registrar.assert_reachable(phone)


@pytest.mark.slow  # The handshake's backoff can take a minute.
def test_python_phone_whose_flow_expired_while_revoked_has_a_binding(short_flow_cluster, ports):
    cluster, user = short_flow_cluster, "sip:expired@sigedge.test"
    certificate, key = cluster.issue_phone_credential(user)
    with open_tcp_core(cluster) as core, contextlib.ExitStack() as cleanup:
        phone = PythonPhone(cluster, cleanup, core, certificate_path=certificate, key_path=key)
        registrar = Registrar(core)
        registrar.register_contact(phone, f"<sip:phone@{ports.allocate_address()}>", user)
        cluster.run_admin_command("flow", "revoke", user)
        registrar.binding = None  # The core's reaction to 430 for a revoked device.
        time.sleep(12)  # Exceeds the flow lifetime.
        cluster.run_admin_command("flow", "restore", user)
        wait_until(
            lambda: registrar.serve_register() and registrar.binding, "the binding is renewed", 90
        )
        registrar.assert_reachable(phone)


def test_agent_that_restarts_with_a_new_certificate_keeps_its_binding(cluster, ports):
    user = "sip:redeployed@sigedge.test"
    old_paths, new_paths = (cluster.issue_phone_credential(user) for _ in range(2))
    serial = run_command("openssl", "x509", "-in", old_paths[0], "-noout", "-serial").stdout.strip()
    agent = cluster.start_agent(config_path=cluster.write_agent_config(*old_paths))
    address = ports.allocate_address()
    with open_tcp_core(cluster) as core, SipSocket(address, Peer(agent.address)) as phone:
        registrar = Registrar(core)
        registrar.register_contact(phone, f"<sip:phone@{address}>", user)
        for old_path, new_path in zip(old_paths, new_paths):
            old_path.write_bytes(new_path.read_bytes())
        agent.restart()
        with contextlib.suppress(TimeoutError):
            while True:
                registrar.serve_register(timeout_s=3)
        cluster.run_admin_command("flow", "revoke", user, "--serial", serial)
        request = registrar.binding.make_request(core)
        core.send_message(request)
        phone.receive_message(like=request, timeout_s=3)


@pytest.mark.slow  # It waits for 15 s of retransmissions.
@pytest.mark.parametrize("kind", ["agent", "library", "python"])
def test_unanswered_refresh_is_not_repeated_after_a_logout(start_cluster, ports, tmp_path, kind):
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone = factory.open_phone(kind, core)[0]
        refresh, logout = (
            phone.make_request("REGISTER", headers=[f"Contact: <sip:a@host.test>;expires={value}"])
            for value in (600, 0)
        )
        for request in (refresh, logout):
            phone.send_message(request)
            core.receive_message(like=request)
        # The gateway forwards the copies of an unanswered REGISTER after 7 s.
        for _ in range(2):
            assert core.receive_message().get_value("Call-ID") == logout.get_value("Call-ID")


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the registrar has no SIP-ETag")
def test_renewal_at_a_standard_registrar_keeps_a_removal_that_follows_the_query(
    short_flow_cluster, ports, tmp_path
):
    cluster = short_flow_cluster
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, registrar = factory.open_phone("agent", core)[0], Registrar(core)
        registrar.register_contact(phone, "<sip:phone@device.test>")
        wait_until(
            lambda: (request := registrar.serve_register()) and not request.get_elements("Contact"),
            "the query has been answered",
        )
        registrar.binding = None
        with contextlib.suppress(TimeoutError):
            registrar.serve_register(timeout_s=10)
        assert registrar.binding is None
