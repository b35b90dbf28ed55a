"""Metrics, alert rules and the dashboard, checked with promtool and a real Prometheus."""

import json
import re
import shutil
import subprocess
import urllib.parse
import urllib.request

import pytest

from harness.processes import REPOSITORY_ROOT, ChildProcess, run_command
from harness.traffic import RegisteredPhone
from harness.waiting import wait_until

PROMETHEUS_DIRECTORY = REPOSITORY_ROOT / "deploy/prometheus"


def get_servers(cluster):
    return cluster.proxies + cluster.stores + cluster.gateways + cluster.listeners


@pytest.fixture(scope="module")
def busy_cluster(start_module_cluster):
    cluster = start_module_cluster(proxies=2, listeners=1, listener_workers=1)
    with RegisteredPhone(cluster, cluster.start_agent()) as phone, phone.run_traffic():
        yield cluster


@pytest.fixture(scope="module")
def call_prometheus(busy_cluster, module_ports):
    """Runs Prometheus with the shipped configuration, except for shorter intervals."""
    directory = shutil.copytree(PROMETHEUS_DIRECTORY, busy_cluster.directory / "prometheus")
    config_path = directory / "prometheus.yml"
    config_path.write_text(config_path.read_text().replace("15s", "1s"))
    targets = [str(node.admin_address) for node in get_servers(busy_cluster)]
    (directory / "targets.json").write_text(json.dumps([{"targets": targets}]))
    address = module_ports.allocate_address()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call_api(method, **parameters):
        url = f"http://{address}/api/v1/{method}?{urllib.parse.urlencode(parameters)}"
        with opener.open(url, timeout=30) as response:
            return json.load(response)["data"]

    command = [
        "prometheus", f"--config.file={config_path}", f"--web.listen-address={address}",
        f"--storage.tsdb.path={directory / 'data'}",
    ]
    with ChildProcess(command, directory / "prometheus.log") as prometheus:
        prometheus.wait_for_log("Server is ready")
        wait_until(
            lambda: len(call_api("query", query="sum_over_time(up[1m]) > 1")["result"])
            == len(targets),
            "Prometheus has scraped every node twice",
            interval_s=0.5,
        )
        yield call_api


def test_metrics_pass_promtool(busy_cluster):
    for node in get_servers(busy_cluster) + busy_cluster.get_nodes("agent"):
        metrics = node.fetch_page("/metrics")[1]
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)


def test_manual_lists_exactly_the_exported_metrics(busy_cluster):
    exported_names = {"sigedge_hep_packets_total"}  # It exists only with HEP export.
    for node in get_servers(busy_cluster) + busy_cluster.get_nodes("agent"):
        exported_names.update(re.findall(r"^# TYPE (\w+)", node.fetch_page("/metrics")[1], re.M))
    manual = (REPOSITORY_ROOT / "docs/monitoring.md").read_text()
    assert set(re.findall(r"`((?:sigedge|process)_\w+)", manual)) == exported_names


def test_alert_rules_pass_their_unit_tests():
    tests_path = PROMETHEUS_DIRECTORY / "alerts_test.yml"
    run_command("promtool", "test", "rules", tests_path)
    alert_names = re.findall(r"alert: (\w+)", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text())
    assert re.findall(r'alertname="(\w+)"', tests_path.read_text()) == alert_names


def test_alert_rules_select_existing_series_and_match_no_healthy_node(call_prometheus):
    (group,) = call_prometheus("rules")["groups"]
    for rule in group["rules"]:
        for selector in re.findall(r"\b(?:sigedge_\w+|up)(?:\{.*?\})?", rule["query"]):
            assert call_prometheus("query", query=f"{selector}[1m]")["result"], selector
        wait_until(
            lambda: not call_prometheus("query", query=rule["query"])["result"],
            f"the condition of {rule['name']} is false",
            timeout_s=10,
        )


def test_every_dashboard_query_returns_data(call_prometheus):
    dashboard = json.loads((REPOSITORY_ROOT / "deploy/grafana/sigedge.json").read_text())
    panels = [panel for panel in dashboard["panels"] if panel["type"] != "row"]
    assert panels
    for panel in panels:
        for target in panel["targets"]:
            query = target["expr"].replace("$__rate_interval", "1m").replace("$instance", ".*")
            wait_until(lambda: call_prometheus("query", query=query)["result"], query)
