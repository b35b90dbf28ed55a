"""`sigedge cert` and `sigedge key`, an operator's own authority, and rotation under traffic."""

import contextlib
import datetime
import functools
import shutil
import signal
import stat

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from harness.cluster import Cluster
from harness.node import reload_node
from harness.processes import REPOSITORY_ROOT, run_command, run_sigedge
from harness.sip_socket import complete_transaction
from harness.takeover import count_handshakes, find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

PEM = serialization.Encoding.PEM


@functools.cache
def get_private_key(key_type, key_name):
    if key_type == "rsa":
        return rsa.generate_private_key(65537, 2048)
    return ec.generate_private_key(ec.SECP384R1())


class ExternalCredential:
    """A key and certificate chain that sigedge did not issue. Without names, an authority."""

    def __init__(self, key_type, common_name, issuer=None, alternative_names=None):
        # Leaf certificates share a key, because RSA key generation is slow.
        self.key = get_private_key(key_type, "leaf" if alternative_names else common_name)
        self.subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
        now, day = datetime.datetime.utcnow(), datetime.timedelta(days=1)
        builder = x509.CertificateBuilder(
            (issuer or self).subject, self.subject, self.key.public_key(),
            x509.random_serial_number(), now - day, now + day,
        ).add_extension(alternative_names or x509.BasicConstraints(True, None), critical=False)
        self.pem = builder.sign((issuer or self).key, hashes.SHA256()).public_bytes(PEM)
        self.chain_pem = self.pem + issuer.chain_pem if issuer else b""

    def save_files(self, prefix):
        prefix.with_suffix(".crt").write_bytes(self.chain_pem.replace(b"\n", b"\r\n"))
        prefix.with_suffix(".key").write_bytes(
            self.key.private_bytes(
                PEM, serialization.PrivateFormat.TraditionalOpenSSL, serialization.NoEncryption()
            )
        )
        prefix.with_suffix(".key").chmod(0o600)


def read_alternative_names(path):
    certificate = x509.load_pem_x509_certificate(path.read_bytes())
    return certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value


def reload_nodes(nodes, expects_failure=False):
    for node in nodes:
        assert reload_node(node) != expects_failure


@pytest.fixture
def authority(tmp_path):
    run_sigedge("cert", "authority", "Test authority", "--out", tmp_path / "ca")
    return tmp_path / "ca"


def test_certificate_files_are_private_and_never_overwritten(tmp_path, authority):
    command = ("cert", "node", "proxy:4", "--host", "edge.test", "--host", "::1")
    command += ("--authority", authority, "--out", tmp_path / "node")
    run_sigedge(*command)
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()} == {0o600}
    names = [str(name.value) for name in read_alternative_names(tmp_path / "node.crt")]
    assert names == ["sigedge://proxy/proxy:4", "edge.test", "::1"]
    run_command(
        "openssl", "verify", "-x509_strict", "-purpose", "sslserver",
        "-CAfile", tmp_path / "ca.crt", tmp_path / "node.crt",
    )

    for _ in range(2):
        expected_files = {path: path.read_bytes() for path in tmp_path.iterdir()}
        assert "File exists" in run_sigedge(*command, expected_status=1).stderr
        assert {path: path.read_bytes() for path in tmp_path.iterdir()} == expected_files
        (tmp_path / "node.key").unlink(missing_ok=True)


def test_identity_is_one_name(tmp_path, authority):
    identity = "sip:alice@sigedge.test,URI:sigedge://admin/admin"
    run_sigedge("cert", "phone", identity, "--authority", authority, "--out", tmp_path / "phone")
    assert [name.value for name in read_alternative_names(tmp_path / "phone.crt")] == [identity]


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["phone", "sip:" + "a" * 200], "112"),
        (["phone", "sip:a b@sigedge.test"], "without spaces"),
        (["phone", "alice", "--request", __file__], "expected a PEM CERTIFICATE REQUEST"),
        (["node", "router:0"], 'node is "router:0"'),
        (["node", "proxy:0"], "--host is missing"),
    ],
)
def test_invalid_subject_is_refused(tmp_path, authority, arguments, expected_message):
    result = run_sigedge(
        "cert", *arguments, "--authority", authority, "--out", tmp_path / "new", expected_status=1
    )
    assert expected_message in result.stderr
    assert not list(tmp_path.glob("new*"))


def test_signed_request_has_only_the_identity_that_the_operator_gives(cluster, tmp_path):
    run_command(
        "openssl", "req", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=other",
        "-addext", "subjectAltName=URI:sip:other@sigedge.test",
        "-keyout", tmp_path / "phone.key", "-out", tmp_path / "phone.csr",
    )
    certificate_path, _ = cluster.issue_phone_credential(
        "sip:alice@sigedge.test", "--request", tmp_path / "phone.csr"
    )
    config_path = cluster.write_agent_config(certificate_path, tmp_path / "phone.key")
    with RegisteredPhone(cluster, cluster.start_agent(config_path=config_path)) as phone:
        request = complete_transaction(phone.socket, phone.core, phone.socket.make_request())
    assert request.get_value("P-Asserted-Identity") == "<sip:alice@sigedge.test>"


@pytest.mark.parametrize("key_type", ["rsa", "ecdsa"])
def test_operators_authority_with_intermediates(tmp_path, ports, key_type):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--hosts", "a=127.0.0.1", "--etcd-members", 1,
        "--base-port", ports.allocate_base_port(), "--core", ports.allocate_address(),
    )
    credentials = tmp_path / "credentials"
    issuers = {}
    for name in ("node-ca", "phone-ca"):
        root = ExternalCredential(key_type, f"{name} root")
        intermediate = ExternalCredential(key_type, f"{name} intermediate", root)
        issuers[name] = ExternalCredential(key_type, f"{name} issuer", intermediate)
        (credentials / f"{name}.crt").write_bytes(root.pem)
        (credentials / f"{name}.key").unlink()
    for path in list(credentials.glob("*.key")):
        issuer = issuers["phone-ca" if path.stem == "phone" else "node-ca"]
        names = read_alternative_names(path.with_suffix(".crt"))
        ExternalCredential(key_type, path.stem, issuer, names).save_files(path)
    issuers["phone-ca"].save_files(tmp_path / "issuer")
    run_sigedge(
        "cert", "phone", "bob", "--authority", tmp_path / "issuer", "--out", credentials / "bob"
    )

    with contextlib.closing(Cluster(tmp_path, ports, host="a")) as cluster:
        cluster.wait_until_started()
        bob_config = cluster.write_agent_config(credentials / "bob.crt", credentials / "bob.key")
        for config_path in (cluster.agent_config_path, bob_config):
            agent = cluster.start_agent(config_path=config_path)
            with RegisteredPhone(cluster, agent) as phone, phone.run_traffic():
                find_serving_proxy(cluster, agent).restart()
        assert count_handshakes(cluster) == 2
    shutil.rmtree(tmp_path / "data")


def test_phone_enrols_and_renews_with_openssl_as_the_manual_shows(start_cluster, tmp_path):
    manual = (REPOSITORY_ROOT / "docs/credentials.md").read_text()
    script = manual.partition("### Enrolling")[2].split("```")[1].removeprefix("sh")

    def run_script(text):
        run_command("sh", "-ec", f'cd "$0"\n{text}', tmp_path)

    run_script("openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=CA -keyout ca.key -out ca.crt")
    cluster = start_cluster(proxies=1, flow_lifetime_s=6)
    with (cluster.credential_directory / "phone-ca.crt").open("a") as bundle:
        bundle.write((tmp_path / "ca.crt").read_text())
    reload_nodes(cluster.proxies)

    def count_expiring_grants():
        return cluster.sum_metric("proxy", "sigedge_expiring_phone_certificates_total")

    def count_grants():
        return cluster.sum_metric("proxy", "sigedge_handshakes_total", result="established")

    run_script(script.replace("-days 90", "-days 7"))
    config_path = cluster.write_agent_config(tmp_path / "alice.crt", tmp_path / "alice.key")
    agent = cluster.start_agent(config_path=config_path)
    assert count_expiring_grants() >= 1
    with RegisteredPhone(cluster, agent) as phone, phone.run_traffic():
        run_script(script)
        agent.send_signal(signal.SIGHUP)
        wait_until(lambda: count_grants() > count_expiring_grants(), "the new certificate is used")


def test_cluster_key_rotates_under_traffic(cluster):
    def change_key_ring(*arguments):
        run_sigedge("key", *arguments, "--file", cluster.credential_directory / "cluster-keys.toml")
        reload_nodes(cluster.proxies + cluster.gateways)

    def check_record_is_readable():
        for proxy in cluster.proxies:
            proxy.restart()
        phone.exchange_messages()
        assert count_handshakes(cluster) == 1

    agent = cluster.start_agent()
    with RegisteredPhone(cluster, agent) as phone:
        with phone.run_traffic():
            change_key_ring("add")
            change_key_ring("activate", 2)
        check_record_is_readable()

        old_binding = phone.binding
        agent.restart()
        phone.renew_registration()
        with phone.run_traffic():
            change_key_ring("remove", 1)
        check_record_is_readable()
        request = old_binding.make_request(phone.core)
        phone.core.send_message(request)
        assert phone.core.receive_message(like=request).status_code == 403


def test_removing_a_key_ends_its_resident_flows(start_cluster):
    cluster = start_cluster(proxies=1)
    agent = cluster.start_agent()
    for arguments in (["add"], ["activate", 2], ["remove", 1]):
        run_sigedge("key", *arguments, "--file", cluster.credential_directory / "cluster-keys.toml")
    reload_nodes(cluster.gateways + cluster.proxies)
    wait_until(lambda: count_handshakes(cluster) >= 2, "the agent has handshaken again", 15)
    with RegisteredPhone(cluster, agent) as phone:
        phone.exchange_messages()


def test_key_commands_keep_the_ring_valid(tmp_path):
    path = tmp_path / "keys.toml"
    for command in ("create", "add", "add", "add"):
        run_sigedge("key", command, "--file", path)
    run_sigedge("key", "deprecate", 3, "--file", path)
    run_sigedge("key", "retire", 4, "--file", path)
    expected_contents = path.read_bytes()
    for arguments in (
        ["create"], ["add"], ["activate", 9], ["remove", 9], ["remove", 1],
        ["deprecate", 1], ["retire", 1], ["retire", 9], ["activate", 4], ["deprecate", 4],
    ):
        run_sigedge("key", *arguments, "--file", path, expected_status=1)
    assert path.read_bytes() == expected_contents
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert run_sigedge("key", "list", "--file", path).stdout.splitlines() == [
        "key 1: active", "key 2: accepted", "key 3: deprecated", "key 4: retired",
    ]


def test_node_authority_and_certificates_rotate_under_traffic(cluster, authority):
    nodes = cluster.proxies + cluster.stores + cluster.gateways
    bundle_path = cluster.credential_directory / "node-ca.crt"
    new_certificate = authority.with_suffix(".crt").read_text()

    def replace_bundle(pem):
        bundle_path.write_text(pem)
        reload_nodes(nodes)
        # etcd reads its trusted authorities only when it starts.
        cluster.nodes["control:0"].restart()

    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        shutil.copy(authority.with_suffix(".key"), bundle_path.with_suffix(".key"))
        replace_bundle(new_certificate + bundle_path.read_text())
        cluster.run_admin_command("cert", "renew")
        reload_nodes(nodes)
        replace_bundle(new_certificate)
        assert count_handshakes(cluster) == 1
        # These connect with only the new authority.
        cluster.proxies[0].restart()
        cluster.stores[0].restart()
        cluster.proxies[0].kill()
        cluster.start_agent()


def test_removing_an_authority_closes_the_connections_that_relied_on_it(start_cluster, authority):
    cluster = start_cluster(proxies=1)
    (proxy,), (gateway,) = cluster.proxies, cluster.gateways
    assert proxy.get_metric("sigedge_trunks") == 1
    shutil.copy(authority.with_suffix(".crt"), cluster.credential_directory / "node-ca.crt")
    reload_nodes([gateway])
    wait_until(lambda: proxy.get_metric("sigedge_trunks") == 0, "the trunk has closed", 20)


@pytest.mark.parametrize(
    "file_name",
    ["proxy-0.crt", "proxy-0.key", "node-ca.crt", "phone-ca.crt", "cluster-keys.proxy.toml"],
)
def test_bad_file_leaves_the_loaded_one_in_force(start_cluster, file_name):
    cluster = start_cluster(proxies=1)
    path = cluster.credential_directory / file_name
    contents = path.read_text()
    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        path.write_text(contents[:-40])
        reload_nodes(cluster.proxies, expects_failure=True)
        path.write_text(contents)
        cluster.start_agent()
    cluster.proxies[0].wait_for_log(file_name)
    assert contents[-60:-40] not in cluster.proxies[0].read_log()


def test_issued_certificate_has_only_its_own_intermediates(tmp_path):
    def create_intermediate(name, issuer):
        run_command(
            "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
            "-noenc", "-subj", f"/CN={name}",
            "-CA", tmp_path / f"{issuer}.crt", "-CAkey", tmp_path / f"{issuer}.key",
            "-keyout", tmp_path / f"{name}.key", "-out", tmp_path / f"{name}.crt",
        )
        return (tmp_path / f"{name}.crt").read_text()

    run_sigedge("cert", "authority", "root", "--out", tmp_path / "root")
    other, parent = (create_intermediate(name, "root") for name in ("other", "parent"))
    issuer = create_intermediate("issuer", "parent")
    root = (tmp_path / "root.crt").read_text()
    (tmp_path / "issuer.crt").write_text(issuer + other + root + parent)
    run_sigedge("cert", "phone", "a", "--authority", tmp_path / "issuer", "--out", tmp_path / "a")
    chain = (tmp_path / "a.crt").read_text().partition("-----END CERTIFICATE-----\n")[2]
    assert chain == issuer + parent


@pytest.mark.parametrize("defect", ["byte_order_mark", "missing_line_break"])
def test_etcd_gets_no_authority_that_it_would_skip(tmp_path, ports, defect):
    plan, host = tmp_path / "edge", tmp_path / "a"
    run_sigedge(
        "cluster", "plan", "--dir", plan, "--core", ports.allocate_address(),
        "--hosts", "a=127.0.0.1", "--base-port", ports.allocate_base_port(),
    )
    run_sigedge("cert", "authority", "new", "--out", tmp_path / "new")
    path = plan / "credentials/node-ca.crt"
    new_pem, old_pem = (tmp_path / "new.crt").read_bytes(), path.read_bytes()
    prefix = b"\xef\xbb\xbf" + new_pem if defect == "byte_order_mark" else new_pem.strip()
    path.write_bytes(prefix + old_pem)
    run_sigedge("cluster", "export", "--dir", plan, "--host", "a", "--out", host)
    assert (host / "credentials/node-ca.crt").read_bytes() == new_pem + old_pem
    result = run_sigedge(
        "cluster", "exec", "control:0", "--dir", plan, expected_status=1, timeout_s=30
    )
    assert "etcd would skip a certificate" in result.stderr
