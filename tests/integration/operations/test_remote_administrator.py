"""Commands on another machine, where a firewall's TCP reset equals that of a closed port."""

import contextlib
import shutil

import pytest

from harness.cluster import Cluster
from harness.etcd import run_etcdctl
from harness.network_namespace import NetworkNamespace
from harness.processes import SIGEDGE, run_command, run_sigedge
from harness.waiting import wait_until


@pytest.fixture
def run_remotely(tmp_path):
    """Runs `sigedge ARGUMENTS` on a machine from which this one has the address 10.9.0.1."""
    with contextlib.closing(NetworkNamespace()) as machine:
        run_command(*f"ip link add edge type veth peer name admin netns {machine.path}".split())
        run_command(*"ip address add 10.9.0.1/24 dev edge".split())
        run_command(*"ip link set edge up".split())
        machine.run_commands("ip address add 10.9.0.2/24 dev admin", "ip link set admin up")
        yield lambda *arguments, **options: run_command(
            *machine.command_prefix, SIGEDGE, *arguments, "--dir", tmp_path, **options
        )
        run_command(*"ip link delete edge".split())
        run_command("nft", "flush ruleset")  # In the module's own namespace.


@pytest.fixture
def cluster(run_remotely, tmp_path, ports):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--core", ports.allocate_address(),
        "--hosts", "a=10.9.0.1", "--etcd-members", 1, "--proxies", 3, "--gateways", 1,
        "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
    )
    with contextlib.closing(Cluster(tmp_path, ports, host="a")) as started_cluster:
        started_cluster.wait_until_started()
        yield started_cluster
    shutil.rmtree(tmp_path / "data")


def test_only_the_operator_can_declare_a_silent_node_stopped(cluster, run_remotely, ports):
    proxy, etcd = cluster.proxies[2], cluster.nodes["control:0"]
    config = proxy.config_path.read_text()
    proxy.config_path.write_text(config.replace(str(etcd.address), str(ports.allocate_address())))
    proxy.restart()
    result = run_remotely("flow", "revoke", "a", "--stopped", proxy)
    assert "Not running" not in result.stdout

    rule = f"tcp dport {proxy.admin_address.port} reject with tcp reset"
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    run_command("nft", f"table inet firewall {{ {chain}; }}")
    wait_until(
        lambda: not run_etcdctl(cluster, "get", "/sigedge/proxy/proxy:2").stdout,
        "the registration of proxy:2 has expired",
        interval_s=0.5,
    )
    result = run_remotely("flow", "revoke", "b", "--timeout-s", 3, expected_status=1)
    assert "proxy:2" in result.stderr.partition("not confirmed by")[2]
    result = run_remotely("drain", proxy, "--timeout-s", 1, expected_status=1)
    assert "proxy:2 may be running" in result.stderr

    proxy.kill()
    assert "Not running" in run_remotely("flow", "revoke", "b", "--stopped", proxy).stdout
    assert "is not running" in run_remotely("drain", proxy, "--stopped").stdout
    assert "has drained" in run_remotely("drain", "proxy:1").stdout
