"""The spellings of an identity that the `flow` commands accept."""

import pytest

from harness.processes import run_command, run_sigedge
from harness.sip_socket import complete_transaction
from harness.traffic import RegisteredPhone


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(proxies=1, overrides={"gateway.sip.identity_domain": "pbx.test"})


@pytest.mark.parametrize(
    "certificate_identity, spelling",
    [
        ("sip:a@example.test;transport=tcp", "a@example.test;transport=tcp"),
        ("sip:%2B15550100@example.test", "%2B15550100@example.test"),
        ("tel:+15550101", "+1-555-0101"),
        ("tel:+15550102;cpc=ordinary", "tel:+15550102"),
        ("tel:+15550103;ext=4", "+15550103;npdi;EXT=4"),
        ("sip:b@example.test", "<sip:b@example.test>"),
        ("sip:c@example.test", 'P-Asserted-Identity: "C" <sip:c@example.test;user=ip>'),
        ("sip:d@pbx.test", "sip:d@pbx.test;x=" + "y" * 112),
        ("Desk 8", "Desk%208@PBX.test;transport=tcp"),
        ("erin", "sip:erin"),
        ("tel:+15550104", "+1 (555) 010-4"),
        ("tel:+15550105", "sip:+15550105"),
        ("sip:o'hara@[::1]:5070", "o'hara@[::1]:5070"),
        ("sip:i@malformed,host", "<sip:i@malformed,host>"),
        ("Fay <fay@example.test>", "Fay <fay@example.test>"),
    ],
)
def test_spelling_selects_the_certificate(cluster, certificate_identity, spelling):
    agent = cluster.start_agent(certificate_identity)
    agent.kill()
    cluster.run_admin_command("flow", "revoke", spelling)
    result = run_sigedge("probe", "--config", agent.config_path, expected_status=1)
    assert "revoked" in result.stderr
    output = cluster.run_admin_command("flow", "records", spelling).stdout
    assert f"{spelling} is revoked." in output
    assert output.split()[-1] == "revoked"
    cluster.run_admin_command("flow", "restore", spelling)
    agent.restart()
    agent.kill()


@pytest.mark.parametrize(
    "certificate_identity, other_identity",
    [
        ("tel:+15550110;ext=1", "+15550110;ext=2"),
        ("sip:+15550111@pbx.test", "tel:+15550111"),
        ("sip:Gus@example.test", "<sip:gus@example.test>"),
    ],
)
def test_other_identity_stays_valid(cluster, certificate_identity, other_identity):
    cluster.run_admin_command("flow", "revoke", other_identity)
    agent = cluster.start_agent(certificate_identity)
    assert agent.is_ready()
    agent.kill()


@pytest.mark.parametrize(
    "text",
    [
        " sip:h@example.test",
        "sip:h@example.test ",
        '"sip:h@example.test"',
        "<sip:h@example.test",
        "sip:h@example.test>",
        "From: sip:h@example.test",
        "<sip:h@example.test>, <tel:+15550120>",
        "sip:",
        "tel:+1 555 0120",
        "<>",
        "'h@example.test'",
        "\u201cDesk 9\u201d",
        "sip:h@example.test\u00a0",
        "identity=sip:h@example.test",
        "h@example.test,j@example.test",
        "sip: h@example.test",
        "sip:h@example.test;gr=a@b",
        "+15550120,+15550121",
    ],
)
def test_text_that_is_not_one_identity_is_rejected(cluster, text):
    result = cluster.run_admin_command("flow", "revoke", text, expected_status=1)
    assert "expected one URI" in result.stderr


def test_only_the_first_uri_of_a_certificate_is_its_identity(cluster, tmp_path):
    first_uri, second_uri = "sip:k@example.test", "tel:+15550130"
    certificate_path, key_path = tmp_path / "two-uris.crt", tmp_path / "two-uris.key"
    authority = cluster.credential_directory / "phone-ca"
    run_command(
        "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
        "-noenc", "-subj", "/CN=phone", "-CA", f"{authority}.crt", "-CAkey", f"{authority}.key",
        "-addext", f"subjectAltName=URI:{first_uri},URI:{second_uri}",
        "-keyout", key_path, "-out", certificate_path,
    )
    config_path = cluster.write_agent_config(certificate_path, key_path)
    cluster.run_admin_command("flow", "revoke", second_uri)
    agent = cluster.start_agent(config_path=config_path)
    with RegisteredPhone(cluster, agent) as phone:
        request = phone.socket.make_request(
            headers=[f"P-{kind}-Identity: <{second_uri}>" for kind in ("Asserted", "Preferred")]
        )
        request = complete_transaction(phone.socket, phone.core, request)
    assert request.get_values("P-Asserted-Identity") == [f"<{first_uri}>"]
    agent.kill()
    cluster.run_admin_command("flow", "revoke", first_uri)
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr
