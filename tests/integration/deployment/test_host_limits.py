"""The limits of a host and of Kamailio that a large cluster reaches first."""

import contextlib
import re
import resource
import socket
from pathlib import Path

from harness.cluster import Cluster
from harness.kamailio import DOMAIN, CoreNode
from harness.network_namespace import NetworkNamespace, enter_network_namespace
from harness.processes import REPOSITORY_ROOT, SIGEDGE, run_command, run_sigedge
from harness.sip_socket import Peer, SipSocket

STATEFUL_FIREWALL = """
table inet host {{
  chain input {{
    type filter hook input priority 0; policy drop;
    ct state invalid drop
    ct state established,related accept
    iif lo accept
    meta l4proto {{ tcp, udp }} th dport {port} accept
  }}
}}
"""
# Parsing and relaying a message of 65 kB takes several copies of it.
MIN_FREE_BYTES = 600_000


def test_packaged_sysctl_file_allows_the_backlog_of_a_proxy(start_cluster):
    enter_network_namespace()
    text = (REPOSITORY_ROOT / "deploy/systemd/sysctl.conf").read_text()
    settings = dict(re.findall(r"(?m)^(\S+) = (\d+)", text))
    # Of these settings, only this one belongs to the test's namespace.
    Path("/proc/sys/net/core/somaxconn").write_text(settings["net.core.somaxconn"])
    port = start_cluster(proxies=1).proxies[0].address.port
    assert run_command("ss", "-Hltn", f"sport = {port}").stdout.split()[2] == "65535"

    postinst = (REPOSITORY_ROOT / "deploy/debian/postinst").read_text()
    prefixes = tuple(re.findall(r"--prefix (\S+)", postinst))
    assert all(name.startswith(prefixes) for name in settings)


def test_exported_rules_keep_phones_out_of_connection_tracking(tmp_path, ports):
    enter_network_namespace()
    plan, export = tmp_path / "plan", tmp_path / "export"
    run_sigedge(
        "cluster", "plan", "--dir", plan, "--core", "10.9.0.1:5060", "--hosts", "a=10.9.0.1",
        "--etcd-members", 1, "--proxies", 1, "--gateways", 1,
        "--proxy-workers", 1, "--store-workers", 1, "--gateway-workers", 1,
    )
    for name, key in (("config/proxy-0.toml", "listen_address"), ("agent.toml", "proxies")):
        text = (plan / name).read_text()
        (plan / name).write_text(re.sub(rf"(?m)^({key} = .*:)\d+", r"\g<1>443", text))
    run_sigedge("cluster", "export", "--dir", plan, "--host", "a", "--out", export)

    def count_tracked_connections():
        return Path("/proc/thread-self/net/nf_conntrack").read_text().count("=10.9.0.2 ")

    with contextlib.ExitStack() as resources:
        phones = resources.enter_context(contextlib.closing(NetworkNamespace()))
        run_command(*f"ip link add edge up type veth peer name phone netns {phones.path}".split())
        run_command(*"ip address add 10.9.0.1/24 dev edge".split())
        phones.run_commands("ip address add 10.9.0.2/24 dev phone", "ip link set phone up")
        run_command("nft", STATEFUL_FIREWALL.format(port=443))
        for _ in range(2):
            run_command("nft", "-f", export / "notrack.nft")
        host = resources.enter_context(contextlib.closing(Cluster(export, ports, host="a")))
        host.wait_until_started()

        def start_phone():
            """Return once it has made a handshake over TCP, and has a route over UDP."""
            with phones.enter_thread():
                host.start_agent(config_path=plan / "agent.toml")

        start_phone()
        host.start_agent(config_path=plan / "agent.toml")
        assert count_tracked_connections() == 0
        run_command("nft", "delete table inet sigedge")
        start_phone()
        assert count_tracked_connections() >= 2


def test_core_accepts_the_connections_of_250_gateway_workers(start_cluster, ports):
    enter_network_namespace()
    address = ports.allocate_address()
    directory = start_cluster(proxies=1, core=str(address)).directory
    drop_in_text = (directory / "kamailio/core-0/systemd.conf").read_text()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    limit = min(int(re.search(r"LimitNOFILE=(\d+)", drop_in_text)[1]), hard_limit)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as resources:
        core = CoreNode(directory, 0, address, ["prlimit", f"--nofile={limit}"], memory_mb=512)
        resources.enter_context(core).wait_until_ready()
        gateway = SipSocket(ports.allocate_address(), Peer(address, "tcp"))
        request = resources.enter_context(gateway).make_request("OPTIONS", f"sip:{DOMAIN}")
        for _ in range(250 * 12):
            connection = resources.enter_context(socket.create_connection(address, timeout=30))
        connection.sendall(request.data)
        assert connection.recv(12) == b"SIP/2.0 200 "
        opened_count = re.search(r"opened_connections: (\d+)", core.run_rpc("core.tcp_info"))[1]
        assert int(opened_count) >= 250 * 12
        # Each TCP process has a table of tcp_max_connections entries in its private memory.
        free_sizes = re.findall(r"free: (\d+)", core.run_rpc("pkg.stats"))
        assert min(map(int, free_sizes)) >= MIN_FREE_BYTES


def test_status_of_many_silent_nodes_needs_no_raised_descriptor_limit(tmp_path):
    enter_network_namespace()
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--core", "127.0.0.1:5060", "--proxies", 250,
        "--hosts", "a=127.0.0.1", "--etcd-members", 1,
    )
    chain = "chain input { type filter hook input priority 0; tcp dport 7401-9000 drop; }"
    run_command("nft", f"table inet silence {{ {chain}; }}")
    command = ("prlimit", "--nofile=512:", SIGEDGE, "status", "--dir", tmp_path)
    output = run_command(*command, expected_status=1).stdout
    assert "Too many open files" not in output and output.count("proxy:") == 250


def test_script_fits_with_the_default_allocator_and_size(start_cluster, ports):
    """The script of deploy/kamailio fits into the private memory that a process has by default."""
    address = ports.allocate_address()
    directory = start_cluster(core=str(address)).directory
    (directory / "kamailio/core-0/systemd.conf").unlink()
    with CoreNode(directory, 0, address) as core:
        core.wait_until_ready()
        sizes = re.findall(r"free: (\d+)", core.run_rpc("pkg.stats", "index", 1))
        assert int(sizes[0]) >= MIN_FREE_BYTES
