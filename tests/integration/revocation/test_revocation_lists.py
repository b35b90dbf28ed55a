"""Many revocations at once: `flow revoke --file`."""

import datetime

import pytest
from cryptography import x509

from harness.processes import run_sigedge
from revocation.test_revocation import DIGEST_METRIC, assert_denied


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(proxies=1)


def issue_phone(cluster, identity, *flags):
    """Return the path of an agent's configuration, and its certificate."""
    certificate_path, key_path = cluster.issue_phone_credential(identity, *flags)
    certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
    return cluster.write_agent_config(certificate_path, key_path), certificate


def test_file_revokes_identities_and_certificates(shared_cluster, tmp_path):
    cluster = shared_cluster
    identities = ["sip:alice@example.test", "Desk 7", "0015651A2B3C", "tel:+15550100", "jörg"]
    config_paths = [issue_phone(cluster, identity)[0] for identity in identities]
    config_path, certificate = issue_phone(cluster, "Desk 8")
    lines = [
        "\ufeff# Stolen on Monday", "  <sip:alice@Example.test> ", "", "\ufeff<Desk 7>",
        "<0015651A2B3C>", "15550100", "+1 555 0100", "jörg",
        f"<Desk 8>\tSerial={certificate.serial_number:x} expires={certificate.not_valid_after:%F}",
        *(f"sip:user{index}@example.test" for index in range(40_000)),
        *(f"<Desk 8> serial={index:x}" for index in range(1, 20_001)),
    ]
    path = tmp_path / "phones.txt"
    path.write_bytes("\r\n".join(lines).encode())
    assert "60007 entries" in cluster.run_admin_command("flow", "revoke", "--file", path).stdout
    config_paths += [config_path, issue_phone(cluster, "sip:user39999@example.test")[0]]
    for config_path in config_paths:
        assert_denied(config_path)
    cluster.start_agent("Desk 8").kill()
    cluster.run_admin_command("flow", "restore", "Desk 7")
    cluster.start_agent("Desk 7").kill()


@pytest.mark.parametrize(
    "line, cause",
    [
        ("sip:a@example.test sip:b@example.test", "expected one URI"),
        ('"sip:a@example.test"', "expected one URI"),
        *((line, "<NAME>") for line in ("bob # stolen", "bob;dave", "- bob", "bob dave")),
        ("bob serial=5G", "hexadecimal digits"),
        ("bob serial=5E expires=31/03/2027", "expected a date"),
        ("bob expires=2027-03-31", "needs a serial number"),
        ("bob expires=2027-03-31 serial=5E", "expected IDENTITY"),
        ("bob 5E1A07C3", "expected IDENTITY"),
        ("bob,5E1A", "expected IDENTITY"),
        ("5E1A07C3", "tls.phone_crl"),
        ("serial=5E1A07C3", "tls.phone_crl"),
        ("sip:bob@example.test;serial=5E", "expected IDENTITY"),
        ("Bob <bob@example.test>, Dave <dave@example.test>", "expected IDENTITY"),
        *((line, "expected one URI") for line in ("sip:*@example.test", "@example.test")),
        *((line, "invisible") for line in ("bob\u200b", "sip:bob\u202c@example.test", "j\udcf6rg")),
    ],
)
def test_malformed_line_changes_nothing(shared_cluster, tmp_path, line, cause):
    path = tmp_path / "phones.txt"
    path.write_text(f"carol\n\n{line}\n", errors="surrogateescape")
    digest = shared_cluster.proxies[0].get_metric(DIGEST_METRIC)
    result = shared_cluster.run_admin_command("flow", "revoke", "--file", path, expected_status=1)
    assert f"{path}: line 3: " in result.stderr and cause in result.stderr
    assert "is not revoked" in shared_cluster.run_admin_command("flow", "show", "carol").stdout
    assert shared_cluster.proxies[0].get_metric(DIGEST_METRIC) == digest


def test_revoke_needs_either_an_identity_or_a_file(tmp_path):
    for arguments in ([], ["alice", "--file", "phones.txt"]):
        result = run_sigedge("flow", "revoke", *arguments, "--dir", tmp_path, expected_status=2)
        assert "--file" in result.stderr


def test_serial_ends_a_day_after_its_certificate(shared_cluster):
    def is_stored(serial):
        directory = shared_cluster.directory / "data/state/proxy-0/revocations"
        return any(serial.encode() in path.read_bytes() for path in directory.iterdir())

    now = datetime.datetime.now(datetime.UTC)
    for serial, hours in (("AAAA0001", -25), ("AAAA0002", -23), ("AAAA0003", 1)):
        expiry = (now + datetime.timedelta(hours=hours)).isoformat()
        shared_cluster.run_admin_command(
            "flow", "revoke", f"dave{hours}", "--serial", serial, "--expires", expiry
        )
        assert is_stored(serial)
    assert not is_stored("AAAA0001") and is_stored("AAAA0002")
    assert "is not revoked" in shared_cluster.run_admin_command("flow", "show", "dave-23").stdout
    assert "AAAA0003" in shared_cluster.run_admin_command("flow", "show", "dave1").stdout
