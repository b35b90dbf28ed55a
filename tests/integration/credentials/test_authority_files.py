"""Authority files that the operator has assembled from several certificates."""

import pytest

from harness.processes import run_command, run_sigedge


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
