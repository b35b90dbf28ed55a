"""`tls.phone_crl`."""

import datetime
import ssl

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from harness.listener_client import ListenerClient, make_tls_context
from harness.node import reload_node
from harness.processes import run_command, run_sigedge
from harness.traffic import RegisteredPhone
from listener.test_listener import assert_refused
from revocation.test_revocation import assert_denied, assert_no_delivery

HOUR = datetime.timedelta(hours=1)
AUTHORITY_SCOPE = x509.IssuingDistributionPoint(None, None, False, True, None, False, False)


def load_certificate(path):
    return x509.load_pem_x509_certificate(path.read_bytes())


def make_crl(authority, serials, encoding=Encoding.PEM, age=HOUR * 0, extension=None):
    """`authority` is the prefix of the paths of its certificate and key."""
    issued_at = datetime.datetime.now(datetime.UTC) - age
    entry = x509.RevokedCertificateBuilder().revocation_date(issued_at)
    builder = x509.CertificateRevocationListBuilder(
        load_certificate(authority.with_suffix(".crt")).subject, issued_at, issued_at + 24 * HOUR,
        revoked_certificates=[entry.serial_number(serial).build() for serial in serials],
    )
    if extension:
        builder = builder.add_extension(extension, critical=True)
    key = load_pem_private_key(authority.with_suffix(".key").read_bytes(), None)
    return builder.sign(key, hashes.SHA256()).public_bytes(encoding)


def issue_certificate(authority, prefix, serial, extensions="basicConstraints=CA:FALSE"):
    """Return the paths of a certificate, followed by that of `authority`, and of its key."""
    certificate_path, key_path = prefix.with_suffix(".crt"), prefix.with_suffix(".key")
    run_command(
        "openssl", "req", "-x509", "-config", "/dev/null", "-newkey", "ec", "-pkeyopt",
        "ec_paramgen_curve:P-256", "-noenc", "-subj", f"/CN={prefix.name}", "-set_serial", serial,
        "-addext", extensions, "-CA", authority.with_suffix(".crt"),
        "-CAkey", authority.with_suffix(".key"), "-keyout", key_path, "-out", certificate_path,
    )
    with certificate_path.open("a") as file:
        file.write(authority.with_suffix(".crt").read_text())
    return certificate_path, key_path


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Its phones have the authorities phone-ca and other-ca."""
    cluster = start_module_cluster(proxies=1, listeners=1)
    cluster.authority = cluster.credential_directory / "phone-ca"
    cluster.other_authority = cluster.directory / "other-ca"
    run_sigedge("cert", "authority", "Other", "--out", cluster.other_authority)
    with cluster.authority.with_suffix(".crt").open("a") as file:
        file.write(cluster.other_authority.with_suffix(".crt").read_text())
    cluster.crl_path = cluster.directory / "phones.crl"
    cluster.crl_path.write_bytes(make_crl(cluster.authority, []))
    for node in cluster.proxies + cluster.get_nodes("listener"):
        setting = f'phone_crl = "{cluster.crl_path}"\nphone_authority ='
        text = node.config_path.read_text()
        node.config_path.write_text(text.replace("phone_authority =", setting))
        node.restart()
    return cluster


def load_crl(cluster, contents):
    cluster.crl_path.write_bytes(contents)
    assert all(map(reload_node, cluster.proxies + cluster.get_nodes("listener")))


def test_reload_cuts_off_only_the_listed_certificate(cluster, tmp_path):
    def issue_config(authority, name, serial):
        credential = issue_certificate(authority, tmp_path / name, serial)
        return cluster.write_agent_config(*credential)

    stolen_path = issue_config(cluster.authority, "stolen", 7)
    other_agent = cluster.start_agent(config_path=issue_config(cluster.other_authority, "other", 7))
    with RegisteredPhone(cluster, cluster.start_agent(config_path=stolen_path)) as phone:
        phone.exchange_messages()
        load_crl(cluster, make_crl(cluster.authority, range(5, 5000), Encoding.DER))
        assert_no_delivery(phone)
        cluster.proxies[0].restart()
        assert_no_delivery(phone)
    assert_denied(stolen_path)
    with RegisteredPhone(cluster, other_agent) as phone:
        phone.exchange_messages()
    assert other_agent.get_metric("sigedge_agent_handshakes_total", result="established") == 1

    load_crl(cluster, make_crl(cluster.authority, []))
    cluster.start_agent(config_path=stolen_path)


def test_listed_intermediate_gets_no_handshake(cluster, tmp_path):
    issue_certificate(cluster.authority, tmp_path / "branch", 9, "basicConstraints=CA:TRUE")
    config_path = cluster.write_agent_config(
        *issue_certificate(tmp_path / "branch", tmp_path / "desk", 1)
    )
    cluster.start_agent(config_path=config_path).kill()
    pem = make_crl(cluster.authority, [9]).replace(b"\n", b"\r\n")
    load_crl(cluster, b"\xef\xbb\xbfIssued today\r\n" + pem)
    assert_denied(config_path)


def test_listener_closes_the_connection_and_refuses_its_ticket(cluster):
    (listener,) = cluster.get_nodes("listener")
    credential = cluster.issue_phone_credential("sip:erin@sigedge.test")
    context = make_tls_context(cluster, credential, ssl.TLSVersion.TLSv1_3)
    with ListenerClient(context, "erin", "tls") as client:
        client.connect(listener)
        client.exchange_keepalive()
        serial = load_certificate(credential[0]).serial_number
        load_crl(cluster, make_crl(cluster.authority, [serial]))
        client.wait_for_close(timeout_s=5)
        assert_refused(client, listener)


@pytest.mark.parametrize(
    "defect, cause",
    [
        ("empty", "list 1 is malformed"),
        ("truncated_der", "list 1 is malformed"),
        ("truncated_pem", "list 2 is malformed"),
        ("expired", "list 1: it is outdated"),
        ("forged", "list 1: its signature"),
        ("delta", "list 1: it is a delta"),
        ("future", "list 1: it is dated"),
        ("older", "missing or older"),
        ("other_scope", "missing or older"),
        ("other_authority", "missing or older"),
    ],
)
def test_invalid_file_changes_nothing(cluster, tmp_path, defect, cause):
    (proxy,), authority = cluster.proxies, cluster.authority
    certificate_path, key_path = cluster.issue_phone_credential(defect)
    load_crl(cluster, make_crl(authority, [load_certificate(certificate_path).serial_number]))
    name = load_certificate(authority.with_suffix(".crt")).subject
    common_name = name.get_attributes_for_oid(x509.NameOID.COMMON_NAME)[0].value
    run_sigedge("cert", "authority", common_name, "--out", tmp_path / "forged")
    cluster.crl_path.write_bytes({
        "empty": b"",
        "truncated_der": make_crl(authority, [], Encoding.DER)[:-1],
        "truncated_pem": make_crl(authority, []) + make_crl(cluster.other_authority, [])[:-40],
        "expired": make_crl(authority, [], age=25 * HOUR),
        "forged": make_crl(tmp_path / "forged", []),
        "delta": make_crl(authority, [], extension=x509.DeltaCRLIndicator(1)),
        "future": make_crl(authority, [], age=-HOUR),
        "other_scope": make_crl(authority, [], extension=AUTHORITY_SCOPE),
        "older": make_crl(authority, [], age=HOUR),
        "other_authority": make_crl(cluster.other_authority, []),
    }[defect])
    assert not reload_node(proxy)
    assert_denied(cluster.write_agent_config(certificate_path, key_path))
    result = run_sigedge("proxy", "--config", proxy.config_path, "--check", expected_status=1)
    assert f"cannot load {cluster.crl_path}: " in result.stderr and cause in result.stderr
