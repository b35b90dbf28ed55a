"""Each row of the theft table in docs/security.md.

A test copies a credential, uses it, and follows the documented response. The credential must then
be useless, and every other phone must still get calls.
"""

import base64
import json
import shutil
import struct

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from harness.etcd import read_etcd_entry, run_etcdctl
from harness.processes import run_command, run_sigedge
from harness.theft_site import ALICE, MAP_KEY, KamailioSite, Site, assert_not_delivered
from harness.waiting import wait_until


@pytest.fixture(params=[Site, KamailioSite])
def open_site(request, ports):
    return lambda cluster: request.param(cluster, ports)


def read_probe_error(config_path):
    return run_sigedge("probe", "--config", config_path, expected_status=1).stderr


def count_flows(agent):
    return agent.get_metric("sigedge_agent_handshakes_total", result="established")


def read_map(cluster):
    return base64.b64decode(json.loads(read_etcd_entry(cluster, MAP_KEY).value)["map"])


def write_map(cluster, credential_name, encoded_map, version):
    """Write `encoded_map` with `version` to etcd, signed as a store signs it."""
    encoded_map = encoded_map[:1] + struct.pack("!Q", version) + encoded_map[9:]
    text = f'{{"map":"{base64.b64encode(encoded_map).decode()}"}}'
    prefix = cluster.credential_directory / credential_name
    key = serialization.load_pem_private_key(prefix.with_suffix(".key").read_bytes(), None)
    certificate = x509.load_pem_x509_certificate(prefix.with_suffix(".crt").read_bytes())
    signature = key.sign(
        f"sigedge control value 13:partition-map{text}".encode(), ec.ECDSA(hashes.SHA256())
    )
    proof = struct.pack("!H", len(signature)) + signature
    proof += certificate.public_bytes(serialization.Encoding.DER)
    value = f'{text[:-1]},"signature":"{base64.b64encode(proof).decode()}"}}'
    run_etcdctl(cluster, "put", MAP_KEY, value, credential_name=credential_name)


@pytest.mark.slow
def test_stolen_phone(open_site, cluster):
    certificate_path, key_path = cluster.issue_phone_credential(ALICE)
    config_path = cluster.write_agent_config(certificate_path, key_path)
    serial = run_command("openssl", "x509", "-noout", "-serial", "-in", certificate_path).stdout
    with open_site(cluster) as site:
        stolen_phone = site.use_alices_identity(config_path)
        cluster.run_admin_command("flow", "revoke", ALICE, "--serial", serial.strip())
        site.assert_phone_is_out(stolen_phone)
        assert "revoked" in read_probe_error(config_path)
        site.assert_cluster_serves()


@pytest.mark.slow
def test_stolen_disks(open_site, cluster):
    def read_files(*directories):
        paths = [path for directory in directories for path in directory.rglob("*")]
        return b"".join(path.read_bytes() for path in paths if path.is_file())

    with open_site(cluster) as site:
        cluster.run_admin_command("flow", "revoke", "sip:revoked-user@sigedge.test")
        records = cluster.run_admin_command("flow", "records", ALICE).stdout
        flow_id = bytes.fromhex(records.splitlines()[2].split()[0])
        store, member = cluster.stores[0], cluster.nodes["control:0"]
        for node in (store, member):
            node.kill()
        store_disk = read_files(store.data_directory, cluster.directory / "data/state/store-0")
        etcd_disk = read_files(member.data_directory)
        assert flow_id[3:] in store_disk and flow_id[3:] not in etcd_disk
        assert b"sigedge revocations 1" in store_disk and b"revocation-version" in etcd_disk
        key_text = "".join(path.read_text() for path in cluster.credential_directory.glob("*.toml"))
        secrets = key_text.split('"')[1::2]
        assert len(secrets) == 7
        for disk in (store_disk, etcd_disk):
            assert not any(text in disk for text in (b"revoked-user", b"alice@", b"PRIVATE KEY"))
            assert not any(text.encode() in disk or bytes.fromhex(text) in disk for text in secrets)
        for node in (member, store):
            node.restart()
        site.assert_cluster_serves()


@pytest.mark.parametrize(
    "has_store_list, version", [(True, 2**64 - 1), pytest.param(False, 2, marks=pytest.mark.slow)]
)
def test_restarted_nodes_reject_a_readdressed_map(start_cluster, ports, has_store_list, version):
    cluster = start_cluster(proxies=1)
    nodes = cluster.stores + cluster.gateways + cluster.proxies
    readdressed_map = expected_map = read_map(cluster)
    for store in cluster.stores:
        old_address, new_address = (
            bytes([127, 0, 0, 1]) + struct.pack("!H", address.port)
            for address in (store.address, ports.allocate_address())
        )
        assert old_address in readdressed_map
        readdressed_map = readdressed_map.replace(old_address, new_address)
    for node in nodes:
        node.kill()
    if not has_store_list:
        run_etcdctl(cluster, "del", "/sigedge/shared/stores")
        for path in cluster.directory.rglob("admin-records"):
            path.unlink()
    write_map(cluster, "store-0", readdressed_map, version)
    for node in nodes:
        node.restart(wait=False)
    wait_until(lambda: read_map(cluster) == expected_map, "the stores have restored the map", 20)
    cluster.start_agent()


@pytest.mark.slow
@pytest.mark.parametrize("locks_etcd", [False, True])
def test_stolen_store(open_site, cluster, locks_etcd):
    with open_site(cluster) as site:
        store = cluster.stores[2]
        for suffix in (".crt", ".key"):
            prefix = cluster.credential_directory / "store-2"
            shutil.copy(prefix.with_suffix(suffix), prefix.with_name("stolen" + suffix))
        site.stolen_nodes.append(store)
        cluster.run_admin_command("cert", "renew")
        site.distribute_files()
        write_map(cluster, "stolen", read_map(cluster), 10_001)  # The highest that nodes accept.
        wait_until(
            lambda: cluster.stores[0].get_metric("sigedge_store_map_version") == 10_001,
            "a store has adopted the map",
        )
        if locks_etcd:
            for command in ("user add root:password", "user grant-role root root", "auth enable"):
                run_etcdctl(cluster, *command.split(), credential_name="stolen")

        output = cluster.run_admin_command("exclude", store).stdout
        assert ("rebuild etcd" in output) == locks_etcd
        wait_until(lambda: not store.get_metric("sigedge_store_connections"), "it has no client")
        config_path = cluster.write_agent_config(*cluster.issue_phone_credential("carol"))
        cluster.run_admin_command("flow", "revoke", "carol")
        assert "revoked" in read_probe_error(config_path)
        site.assert_phones_get_calls()

        site.restart_etcd(is_rebuilt=locks_etcd)
        if locks_etcd:
            cluster.run_admin_command("exclude", store)
        cluster.run_admin_command("add", "store")
        cluster.load_nodes()
        assert b"store:2" not in read_map(cluster)
        for credential_name in ("stolen", "store-2"):
            site.assert_etcd_rejects(credential_name)
        assert "revoked" in read_probe_error(config_path)
        site.assert_cluster_serves()
        assert [count_flows(agent) for agent in site.agents] == [1, 1]


@pytest.mark.slow
def test_stolen_etcd_member(open_site, start_cluster):
    cluster = start_cluster(etcd_members=3)
    with open_site(cluster) as site:
        member = cluster.nodes["control:2"]
        site.stolen_nodes.append(member)
        for command in ("user add root:password", "user grant-role root root", "auth enable"):
            run_etcdctl(cluster, *command.split(), credential_name="control-2")

        assert "rebuild etcd" in cluster.run_admin_command("exclude", member).stdout
        site.restart_etcd(is_rebuilt=True)
        assert "rebuild etcd" not in cluster.run_admin_command("exclude", member).stdout
        cluster.run_admin_command("add", "control")
        cluster.load_nodes()
        site.assert_etcd_rejects("control-2")
        assert "control-2" not in run_etcdctl(cluster, "member", "list").stdout
        site.assert_cluster_serves()


@pytest.mark.slow
def test_stolen_gateway(open_site, start_cluster, tmp_path):
    cluster = start_cluster(gateways=2, distinct_ips=True, keepalive_interval_s=3)
    with open_site(cluster) as site:
        gateway, phone = cluster.gateways[1], site.phones[0]
        site.copy_credentials(gateway, tmp_path)
        cluster.wait_until_healthy()
        stolen_peer = site.core.default_peer._replace(address=gateway.address)
        stolen_binding = site.bindings[phone]
        request = stolen_binding.make_request(site.core)
        site.core.send_message(request, stolen_peer)
        phone.send_message(phone.receive_message(like=request).make_response())

        cluster.run_admin_command("exclude", gateway)
        wait_until(lambda: cluster.sum_metric("proxy", "sigedge_trunks") == 3, "its trunks close")
        request = stolen_binding.make_request(site.core)
        assert_not_delivered(request, site.core, phone, stolen_peer)
        site.remove_gateway_from_core(gateway)
        site.assert_phones_get_calls()
        site.restart_etcd()
        site.change_keys("add")
        site.change_keys("activate", 2)
        site.change_keys("deprecate", 1)
        # The scripted phones send nothing: their agents renew the registrations.
        site.wait_for_new_registrations()
        site.change_keys("remove", 1)

        request = stolen_binding.make_request(site.core)
        site.core.send_message(request)
        assert site.core.receive_message(like=request).status_code == 403
        site.assert_etcd_rejects("gateway-1")
        site.assert_cluster_serves()


@pytest.mark.slow
def test_stolen_proxy(open_site, cluster, tmp_path):
    with open_site(cluster) as site:
        proxy = cluster.proxies[2]
        site.copy_credentials(proxy, tmp_path)
        # The proxy trusts another authority, and so grants a flow for any identity.
        run_sigedge("cert", "authority", "Other phones", "--out", tmp_path / "other-ca")
        shutil.copy(tmp_path / "other-ca.crt", tmp_path / "phone-ca.crt")
        proxy.restart()
        run_sigedge(
            "cert", "phone", ALICE,
            "--authority", tmp_path / "other-ca", "--out", tmp_path / "other"
        )
        path = cluster.write_agent_config(tmp_path / "other.crt", tmp_path / "other.key")
        for own_proxy in site.list_own_nodes("proxy"):
            path.write_text(path.read_text().replace(str(own_proxy.address), str(proxy.address)))
        false_phone = site.use_alices_identity(path)

        cluster.run_admin_command("exclude", proxy)
        wait_until(lambda: not proxy.get_metric("sigedge_trunks"), "its trunk has closed")
        site.restart_etcd()
        site.call_from_phone(false_phone)

        for arguments in (["add"], ["activate", 2], ["retire", 1]):
            site.change_keys(*arguments)
        site.assert_phone_is_out(false_phone)
        for agent in site.agents:
            wait_until(lambda: count_flows(agent) >= 2, f"{agent} has a new flow", 20)
        site.assert_phones_get_calls()

        site.rotate_node_authority(tmp_path)
        bundle_path = cluster.credential_directory / "node-ca.crt"
        command = ("openssl", "verify", "-CAfile", bundle_path, tmp_path / "proxy-2.crt")
        run_command(*command, expected_status=2)
        site.assert_etcd_rejects("proxy-2")
        site.assert_phone_is_out(false_phone)
        site.assert_cluster_serves()


@pytest.mark.slow
def test_stolen_plan_directory(open_site, start_cluster):
    old_cluster, new_cluster = start_cluster(proxies=1), start_cluster()
    credential_paths = old_cluster.issue_phone_credential(ALICE)
    with open_site(old_cluster) as site:
        site.use_alices_identity(old_cluster.write_agent_config(*credential_paths))

    with open_site(new_cluster) as site:
        assert "certificate" in read_probe_error(new_cluster.write_agent_config(*credential_paths))
        for suffix in (".crt", ".key"):
            source_path = old_cluster.credential_directory / f"admin{suffix}"
            shutil.copy(source_path, new_cluster.credential_directory / f"stolen{suffix}")
        site.assert_etcd_rejects("stolen")
        site.assert_cluster_serves()
