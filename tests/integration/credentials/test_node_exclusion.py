"""What the key of one node cannot do, `sigedge exclude`, and `sigedge cluster upgrade`."""

import base64
import json
import re
import resource
import shutil
import ssl
import time
import tomllib
from http.client import HTTPException, HTTPSConnection

import pytest
from cryptography import x509

from harness.cluster import back_up_plan
from harness.etcd import read_etcd_entry, run_etcdctl
from harness.processes import SIGEDGE, ChildProcess, run_command, run_sigedge
from harness.takeover import count_handshakes, find_serving_proxy
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

DERIVED_SERIAL_COUNT = 128  # The serial numbers that `sigedge` can give one node.
REVOCATION_PREFIX = "/sigedge/shared/revocation/"
MAP_KEY = "/sigedge/shared/partition-map"
REVOKED_FOR_EVER = json.dumps({"version": 2**61, "revoked_until_us": 2**63 - 1})


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(proxies=2)


def assert_revoked(config_path):
    assert "revoked" in run_sigedge("probe", "--config", config_path, expected_status=1).stderr


def wait_for_log(node, text):
    wait_until(lambda: text in node.read_log(), f"{node} has logged {text!r}")


def wait_for_repair(cluster, key, expected_value):
    wait_until(lambda: read_etcd_entry(cluster, key).value == expected_value, f"{key} is repaired")


@pytest.mark.parametrize("credential_name", ["store-0", "gateway-0"])
def test_node_key_neither_adds_nor_removes_a_revocation(shared_cluster, credential_name):
    cluster = shared_cluster
    valid_identity, revoked_identity = f"valid-{credential_name}", f"revoked-{credential_name}"
    config_path = cluster.write_agent_config(*cluster.issue_phone_credential(revoked_identity))
    cluster.run_admin_command("flow", "revoke", revoked_identity)
    key = "/sigedge/shared/revocation-version"
    signed_value = read_etcd_entry(cluster, key).value
    restoration = json.dumps({"version": 2**61, "revoked_until_us": 0})
    for arguments in (
        ("put", REVOCATION_PREFIX + valid_identity, signed_value.decode()),
        ("put", REVOCATION_PREFIX + valid_identity, REVOKED_FOR_EVER),
        ("put", REVOCATION_PREFIX + revoked_identity, restoration),
        ("del", key),
        ("put", key, restoration),
    ):
        run_etcdctl(cluster, *arguments, credential_name=credential_name)
        assert_revoked(config_path)
    wait_for_repair(cluster, key, signed_value)
    cluster.start_agent(valid_identity)


def test_node_key_drains_no_node(shared_cluster):
    proxy = shared_cluster.proxies[0]
    lease = read_etcd_entry(shared_cluster, f"/sigedge/proxy/{proxy}").lease
    run_etcdctl(
        shared_cluster, "put", f"/sigedge/shared/drain/proxy/{proxy}", f'{{"lease":{lease}}}',
        f"--lease={lease:x}", credential_name="store-0",
    )
    wait_for_log(proxy, "drain request ignored")
    assert proxy.is_ready()


def test_node_key_redirects_no_phone(shared_cluster, module_ports):
    cluster = shared_cluster
    key = "/sigedge/proxy/proxy:1"
    value = read_etcd_entry(cluster, key).value
    other_address = str(module_ports.allocate_address())
    altered_value = value.decode().replace(str(cluster.proxies[1].address), other_address)
    run_etcdctl(cluster, "put", key, altered_value, credential_name="gateway-0")
    run_etcdctl(
        cluster, "put", "/sigedge/proxy/proxy:9", altered_value.replace("proxy:1", "proxy:9"),
        credential_name="gateway-0",
    )
    wait_for_log(cluster.proxies[0], "signature does not match the certificate of proxy:1")

    def is_repaired():
        # Each write of a registration has its own signature.
        omitted = dict.fromkeys(("sequence", "key_version", "signature"))
        record = json.loads(read_etcd_entry(cluster, key).value)
        return record | omitted == json.loads(value) | omitted

    wait_until(is_repaired, f"{key} is repaired")
    cluster.wait_until_healthy()
    assert cluster.proxies[0].get_metric("sigedge_known_proxies") == 2
    run_etcdctl(cluster, "del", "/sigedge/proxy/proxy:9")


def test_gateway_key_writes_no_partition_map(shared_cluster):
    value = read_etcd_entry(shared_cluster, MAP_KEY).value
    encoded_map = json.loads(value)["map"].encode()
    altered_map = base64.b64encode(base64.b64decode(encoded_map).replace(b"store:2", b"store:7"))
    altered_value = value.replace(encoded_map, altered_map).decode()
    run_etcdctl(shared_cluster, "put", MAP_KEY, altered_value, credential_name="gateway-0")
    wait_for_log(shared_cluster.stores[0], "partition map ignored")
    wait_for_repair(shared_cluster, MAP_KEY, value)


def test_each_role_has_only_its_own_keys_and_dumps_no_core(shared_cluster):
    def read_secrets(path):
        with open(path) as key_file:
            return set(re.findall("[0-9a-f]{64}", key_file.read()))

    nodes = shared_cluster.proxies[0], shared_cluster.gateways[0]
    paths = [tomllib.loads(node.config_path.read_text())["key_ring"] for node in nodes]
    paths.append(shared_cluster.credential_directory / "cluster-keys.toml")
    secrets = [read_secrets(path) for path in paths]
    assert [len(keys) for keys in secrets] == [3, 1, 1] and len(set.union(*secrets)) == 5
    for node in (*nodes, shared_cluster.stores[0]):
        assert resource.prlimit(node.pid, resource.RLIMIT_CORE) == (0, 0)


@pytest.mark.parametrize(
    "node_name, old_text, new_text, expected_message",
    [
        ("store:1", "credentials/store-1", "credentials/store-0", "for store:0, expected store:1"),
        ("proxy:0", "credentials/cluster-keys", "public/cluster-keys", "mode is 0666"),
        ("store:0", "credentials/store-0.key", "public/store-0.key", "mode is 0666"),
        ("proxy:0", "keys.proxy", "keys.gateway", "sip_token"),
    ],
)
def test_check_refuses_wrong_credentials(
    shared_cluster, tmp_path, node_name, old_text, new_text, expected_message
):
    public_directory = shared_cluster.directory / "public"
    shutil.copytree(shared_cluster.credential_directory, public_directory, dirs_exist_ok=True)
    for path in public_directory.iterdir():
        path.chmod(0o666)
    node = shared_cluster.nodes[node_name]
    config_path = tmp_path / "node.toml"
    config_path.write_text(node.config_path.read_text().replace(old_text, new_text))
    result = run_sigedge(node.role, "--config", config_path, "--check", expected_status=1)
    assert expected_message in result.stderr


def test_second_proxy_with_the_same_name_is_reported(shared_cluster, module_ports, tmp_path):
    proxy = shared_cluster.proxies[0]
    text = re.sub(r"(?m)^state_directory.*", "", proxy.config_path.read_text())
    for address in (proxy.address, proxy.admin_address):
        text = text.replace(f'"{address}"', f'"{module_ports.allocate_address()}"')
    (tmp_path / "copy.toml").write_text(text)
    proxy.restart()
    assert proxy.get_metric("sigedge_name_conflicts_total") == 0
    with ChildProcess([*proxy.command[:-1], tmp_path / "copy.toml"], tmp_path / "copy.log") as copy:
        wait_until(lambda: proxy.get_metric("sigedge_name_conflicts_total"), "a conflict counts")
        copy.wait_for_log("another process has registered with the same name")
        copy.kill()


def test_exclusion_closes_connections_and_outlasts_restarts(start_cluster):
    cluster = start_cluster(proxies=2)
    (gateway,), etcd = cluster.gateways, cluster.nodes["control:0"]
    result = cluster.run_admin_command("exclude", gateway, expected_status=1)
    assert "it is the only gateway" in result.stderr

    agent = cluster.start_agent()
    stolen_proxy = find_serving_proxy(cluster, agent)
    with RegisteredPhone(cluster, agent) as phone, phone.run_traffic():
        cluster.run_admin_command("exclude", stolen_proxy)
        wait_until(lambda: not stolen_proxy.get_metric("sigedge_trunks"), "its trunk has closed")
    assert count_handshakes(cluster) == 1
    (other_proxy,) = set(cluster.proxies) - {stolen_proxy}
    assert other_proxy.get_metric("sigedge_known_proxies") == 1
    assert "excluded" in cluster.run_admin_command("add", stolen_proxy, expected_status=1).stderr

    etcd.kill()
    gateway.restart()
    time.sleep(1)  # A trunk reconnects within 0.5 s.
    assert stolen_proxy.get_metric("sigedge_trunks") == 0
    etcd.command = [SIGEDGE, "cluster", "exec", etcd, "--dir", cluster.directory]
    etcd.restart()
    result = run_etcdctl(
        cluster, "get", "health", "--dial-timeout=1s", "--command-timeout=1s",
        credential_name=stolen_proxy.name.replace(":", "-"), expected_status=None,
    )
    assert result.returncode != 0
    wait_for_log(etcd, "revoked")
    run_etcdctl(cluster, "get", "health", credential_name="gateway-0")


def remove_upgrade(cluster):
    """Leave the plan and etcd of the stopped `cluster` as release 0.1.0 has them."""
    plan_path = cluster.directory / "plan.json"
    plan = json.loads(plan_path.read_text())
    del plan["admin_public_key"], plan["cluster_id"], plan["options"]["gateway_name"]
    plan_path.write_text(json.dumps(plan))
    for path in cluster.directory.glob("config/*.toml"):
        text = path.read_text()
        text = re.sub(r"(?m)^(admin_public_key|state_directory|cluster_id) .*\n", "", text)
        path.write_text("# A comment\n" + re.sub(r"cluster-keys\.\w+\.", "cluster-keys.", text))
    for pattern in ("admin-*", "cluster-keys.*.toml"):
        for path in cluster.credential_directory.glob(pattern):
            path.unlink()
    shutil.rmtree(cluster.directory / "data")


def test_upgrade_signs_existing_revocations_under_traffic(start_cluster):
    cluster = start_cluster(proxies=2)
    nodes = cluster.proxies + cluster.stores
    for node in cluster.nodes.values():
        node.kill()
    remove_upgrade(cluster)
    for node in cluster.nodes.values():
        node.restart(wait=node.role == "control")
    cluster.run_admin_command("cluster", "init")
    run_etcdctl(cluster, "put", REVOCATION_PREFIX + "alice", REVOKED_FOR_EVER)
    result = cluster.run_admin_command("exclude", "proxy:0", expected_status=1)
    assert "cluster upgrade" in result.stderr
    cluster.wait_until_healthy()

    agent = cluster.start_agent()
    with RegisteredPhone(cluster, agent) as phone, phone.run_traffic():
        assert "is upgraded" in cluster.run_admin_command("cluster", "upgrade").stdout
        assert "up to date" in cluster.run_admin_command("cluster", "upgrade").stdout
        for node in nodes[1:]:
            node.restart()
    assert count_handshakes(cluster) == 1
    nodes[0].restart()
    cluster.gateways[0].restart()
    assert all("# A comment" in node.config_path.read_text() for node in nodes)
    run_etcdctl(cluster, "put", REVOCATION_PREFIX + "bob", REVOKED_FOR_EVER)
    cluster.run_admin_command("flow", "revoke", "carol")
    assert_revoked(cluster.write_agent_config(*cluster.issue_phone_credential("alice")))
    cluster.start_agent("bob")


def test_revocation_list_has_the_certificates_that_were_replaced(start_cluster, tmp_path):
    cluster = start_cluster(proxies=2)
    credentials = cluster.credential_directory

    def read_serial(path):
        return x509.load_pem_x509_certificate(path.read_bytes()).serial_number

    # This one has a random serial number, as those of release 0.4.0 have.
    path = credentials / "proxy-1.crt"
    run_command(
        "openssl", "req", "-x509", "-key", path.with_suffix(".key"), "-out", path,
        "-subj", "/CN=sigedge-proxy", "-addext", "subjectAltName=URI:sigedge://proxy/proxy:1",
        "-CA", credentials / "node-ca.crt", "-CAkey", credentials / "node-ca.key",
    )
    serials = set()
    for _ in range(2):
        serials.add(read_serial(path))
        cluster.run_admin_command("cert", "renew")
    run_sigedge(
        "cert", "node", "proxy:1", "--host", cluster.service_name,
        "--authority", credentials / "node-ca", "--out", tmp_path / "node",
    )
    serials |= {read_serial(credentials / "proxy-1.crt"), read_serial(tmp_path / "node.crt")}
    cluster.run_admin_command("exclude", "proxy:1")
    revocation_list = x509.load_der_x509_crl((credentials / "node-ca.crl").read_bytes())
    listed_serials = {entry.serial_number for entry in revocation_list}
    assert len(serials) >= 3 and serials <= listed_serials
    assert len(listed_serials) == DERIVED_SERIAL_COUNT + 1  # And the random one.
    for other_path in credentials.glob("*.crt"):
        assert (read_serial(other_path) in listed_serials) == (other_path == path)


@pytest.mark.slow
def test_stores_can_change_after_the_loss_of_every_disk_but_the_plan(start_cluster):
    cluster = start_cluster(proxies=1, stores=4)
    cluster.run_admin_command("exclude", "store:3")
    for node in cluster.nodes.values():
        node.kill()
    cluster.nodes.pop("store:3").close()
    shutil.rmtree(cluster.directory / "data")
    for node in cluster.nodes.values():
        node.restart(wait=node.role == "control")
    cluster.run_admin_command("cluster", "init")
    cluster.start_agent()
    cluster.run_admin_command("add", "store")
    cluster.wait_until_healthy()
    assert cluster.stores[0].get_metric("sigedge_store_map_version") > 10_000


def fetch_version_status(address, cluster, credential_prefix):
    context = ssl.create_default_context(cafile=cluster.credential_directory / "node-ca.crt")
    context.load_cert_chain(f"{credential_prefix}.crt", f"{credential_prefix}.key")
    connection = HTTPSConnection(address, context=context, timeout=30)
    try:
        connection.request("GET", "/version")
        return connection.getresponse().status
    finally:
        connection.close()


@pytest.mark.parametrize("is_plan_restored", [False, True])
def test_exclusion_rejects_an_unrecorded_certificate(start_cluster, tmp_path, is_plan_restored):
    """etcd should reject an excluded node's certificate of which the plan has no record."""
    cluster = start_cluster(proxies=1, etcd_members=3)
    credentials, plan_path = cluster.credential_directory, cluster.directory / "plan.json"
    plan, source_directory = json.loads(plan_path.read_text()), cluster.directory
    if is_plan_restored:
        # The cluster's directory stands for a backup from before this renewal.
        source_directory = back_up_plan(cluster, tmp_path / "later")
        run_sigedge("cert", "renew", "--dir", source_directory)
    for suffix in (".crt", ".key"):
        shutil.copy(source_directory / f"credentials/control-2{suffix}", tmp_path)
    if not is_plan_restored:
        # Leave the plan without any record of the replaced certificate.
        cluster.run_admin_command("cert", "renew")
        (credentials / "node-ca.issued").unlink()
        released_keys = ("options", "nodes", "cluster_id", "admin_public_key")
        plan_path.write_text(json.dumps({key: plan[key] for key in released_keys}))

    cluster.run_admin_command("exclude", "control:2")
    cluster.nodes.pop("control:2").close()
    members = cluster.get_nodes("control")
    for member in members:
        member.command = [SIGEDGE, "cluster", "exec", member.name, "--dir", cluster.directory]
        member.restart(wait=False)
    for member in members:
        member.wait_until_ready()
    for address in (plan["nodes"][0]["address"], plan["nodes"][0]["peer_address"]):
        assert fetch_version_status(address, cluster, credentials / "control-1") == 200
        with pytest.raises((OSError, HTTPException)):
            fetch_version_status(address, cluster, tmp_path / "control-2")
