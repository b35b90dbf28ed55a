"""Plans for several hosts. Loopback addresses and separate directories represent the hosts."""

import collections
import contextlib
import json
import shutil
import tomllib

import pytest

from harness.cluster import Cluster
from harness.ports import Address
from harness.processes import run_sigedge
from harness.takeover import count_handshakes, find_serving_proxy
from harness.traffic import RegisteredPhone


def test_exported_hosts_form_a_cluster_that_survives_the_loss_of_one(tmp_path, ports):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path / "original",
        "--hosts", "a=127.0.0.2/control+store+proxy,b=127.0.0.3/control+store+proxy",
        "--hosts", "c=127.0.0.4/control+store+proxy,d=127.0.0.1/gateway",
        "--base-port", ports.allocate_base_port(), "--core", ports.allocate_address(),
    )
    plan_directory = (tmp_path / "original").rename(tmp_path / "moved plan")
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path / "data")
        hosts = []
        for name in "abcd":
            directory = plan_directory if name == "d" else tmp_path / name
            if name != "d":
                run_sigedge(
                    "cluster", "export", "--dir", plan_directory, "--host", name, "--out", directory
                )
            hosts.append(Cluster(directory, ports, host=name, data_dir=tmp_path / "data" / name))
            cleanup.callback(hosts[-1].close)
        cluster = hosts[-1]
        for host in hosts:
            host.wait_until_started()
            cluster.nodes.update(host.nodes)

        assert list(hosts[1].nodes) == ["control:1", "store:1", "proxy:1"]
        key_names = sorted(path.stem for path in hosts[1].credential_directory.glob("*.key"))
        assert key_names == ["control-1", "proxy-1", "store-1"]
        assert (tmp_path / "data/b/store-1").is_dir()
        cluster.wait_until_healthy()

        cluster.run_admin_command("add", "proxy", "--host", "a", "--no-wait")
        cluster.run_admin_command("cluster", "export", "--host", "a", "--out", hosts[0].directory)
        hosts[0].run_admin_command("add", "proxy:3", "--no-wait")
        cluster.run_admin_command("add", "proxy:3")
        hosts[0].load_nodes()
        cluster.nodes.update(hosts[0].nodes)

        agent = cluster.start_agent()
        with RegisteredPhone(cluster, agent) as phone, phone.run_traffic():
            proxy = find_serving_proxy(cluster, agent)
            next(host for host in hosts if proxy.name in host.nodes).supervisor.kill()
            proxy.wait_for_exit()
        assert count_handshakes(cluster) == 1
        cluster.start_agent()
        assert proxy.name in cluster.run_admin_command("status", expected_status=1).stderr


def test_large_plan_is_even_and_keeps_each_host_in_one_zone(tmp_path):
    # This plan is never started. The file has a byte order mark, CRLF line ends and comments.
    lines = ["\ufeff# Hosts", *(f"edge{i}=127.2.0.{i + 1}  # rack {i}" for i in range(100)), ""]
    (tmp_path / "hosts").write_bytes("\r\n".join(lines).encode())
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--hosts-file", tmp_path / "hosts",
        "--proxies", 1000, "--stores", 9, "--gateways", 4, "--gateway-workers", 8,
        "--core", "127.2.1.1:5060", timeout_s=300,
    )
    nodes = json.loads((tmp_path / "plan.json").read_text())["nodes"]
    proxy_counts = collections.Counter(n["host_name"] for n in nodes if n["role"] == "proxy")
    assert len(proxy_counts) == 100 and set(proxy_counts.values()) <= {9, 10, 11}
    used_addresses = []
    for node in nodes:
        assert node["zone_index"] == int(node["host_name"].removeprefix("edge")) % 3
        host, first_port = Address.parse(node["address"])
        port_count = {"gateway": 10, "control": 3}.get(node["role"], 2)
        used_addresses += [(host, first_port + offset) for offset in range(port_count)]
    assert len(set(used_addresses)) == len(used_addresses)
    assert all(7400 <= port < 7500 for _, port in used_addresses)


def test_base_port_zero_selects_distinct_ports_for_hosts_with_one_address(tmp_path):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--hosts", "a=127.0.0.1,b=127.0.0.1,c=127.0.0.1",
        "--base-port", 0, "--core", "127.0.0.2:5060",
    )
    nodes = json.loads((tmp_path / "plan.json").read_text())["nodes"]
    addresses = [Address.parse(node[key]) for node in nodes for key in ("address", "admin_address")]
    assert len(set(addresses)) == len(addresses)
    assert min(address.port for address in addresses) > 1023


def test_plan_derives_public_addresses_cpu_shares_and_zones(tmp_path):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--core", "127.0.0.9:5060", "--proxies", 2,
        "--hosts", "a=127.0.0.2@127.0.1.2@::1,b=127.0.0.3/proxy",
    )
    command = ["add", "store", "--no-wait", "--dir", tmp_path, "--host"]
    run_sigedge(*command, "c=127.0.0.4", "--zone", 2)
    for flags in (["c=127.0.0.5"], ["c", "--zone", 1], ["d=127.0.0.5", "--zone", 3]):
        run_sigedge(*command, *flags, expected_status=1)

    configs = {path.stem: tomllib.loads(path.read_text()) for path in tmp_path.glob("config/*")}
    port = Address.parse(configs["proxy-0"]["listen_address"]).port
    assert configs["proxy-0"]["advertised_addresses"] == [f"127.0.1.2:{port}", f"[::1]:{port}"]
    assert configs["proxy-0"]["cpu_share"] == pytest.approx(1 / 7, abs=0.001)
    assert not {"advertised_addresses", "cpu_share", "workers"} & configs["proxy-1"].keys()
    assert (configs["gateway-1"]["zone"], configs["store-3"]["zone"]) == ("zone-1", "zone-2")


@pytest.mark.parametrize("spare_count", [0, 1])
def test_added_node_inherits_the_edits_that_its_role_shares(tmp_path, spare_count):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--hosts", "a=127.0.0.1", "--proxies", 2,
        "--spare-proxies", spare_count, "--proxy-workers", 1, "--core", "127.0.0.2:5060",
    )
    for index in range(2):
        path = tmp_path / f"config/proxy-{index}.toml"
        text = path.read_text().replace("workers = 1", f"workers = {index + 2}")
        path.write_text(
            f"advertised_addresses = ['127.0.0.3:{7400 + index}']\nlog_level = 'debug'\n"
            f"{text}\n[handshake]\nthreads = 3  # A comment\n"
        )
    command = ["add", "proxy", "--no-wait", "--dir", tmp_path]
    assert "--host a=127.0.0.1@PUBLIC_IP" in run_sigedge(*command, expected_status=1).stderr
    result = run_sigedge(*command, "--host", "a@127.0.0.3")
    assert "workers differs" in result.stderr and "advertised" not in result.stderr

    path = tmp_path / "config/proxy-2.toml"
    settings = tomllib.loads(path.read_text())
    assert (settings["log_level"], settings["handshake"]) == ("debug", {"threads": 3})
    assert settings["workers"] == 1
    port = Address.parse(settings["listen_address"]).port
    assert settings["advertised_addresses"] == [f"127.0.0.3:{port}"]
    run_sigedge("proxy", "--config", path, "--check")


@pytest.mark.parametrize(
    "flags, expected_message",
    [
        (["--hosts", "a=127.0.0.2,b=127.0.0.2"], "repeats a name or address"),
        (["--hosts", "a=127.0.0.2/proxy+store+control"], "no host accepts role gateway"),
        (["--hosts", "a=127.0.0.2/proxies"], 'role is "proxies"'),
        (["--hosts", "a=127.0.0.2@127.0.0.3:7400"], "without ports"),
        (["--hosts", "a=0.0.0.0"], "expected one that other hosts can reach"),
        (["--hosts", "a=127.0.0.2", "--base-port", 65530], "expected a base port lower"),
    ],
)
def test_invalid_plan_writes_nothing(tmp_path, flags, expected_message):
    result = run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--core", "127.0.0.2:5060", *flags, expected_status=1
    )
    assert expected_message in result.stderr
    assert not list(tmp_path.iterdir())
