"""The network audit, with nodes and phones of earlier releases. Run scripts/test-upgrade."""

import json
import signal
import time

import pytest

from harness.processes import SIGEDGE, run_sigedge
from harness.releases import PHONE_EXECUTABLES, RELEASED_SIGEDGE, UPGRADE_ORDERS, require_release
from promise_audit import network_faults as faults
from promise_audit.network_recorder import NetworkCase, audit_case
from promise_audit.record import Effect

# It stands for the documented minute, since no call of the audit rings that long.
MAINTENANCE_S = 15
MIXED_TRAFFIC_S = 5

pytestmark = [
    pytest.mark.slow,
    pytest.mark.usefixtures("disable_garbage_collection"),
    require_release(),
]


@pytest.mark.parametrize("run_fault", [faults.fail_proxies, faults.kill_gateway])
def test_new_phones_survive_takeover_among_released_nodes(run_path, run_fault):
    audit_case(NetworkCase(run_fault, node_executable=RELEASED_SIGEDGE), run_path)


@pytest.mark.parametrize(
    "run_fault",
    [faults.fail_proxies, faults.make_zone_cut(0, faults.Direction.BOTH)],
    ids=["takeover", "partition"],
)
def test_phones_of_all_releases_survive_fault_among_new_nodes(run_path, run_fault):
    audit_case(NetworkCase(run_fault, phone_executables=PHONE_EXECUTABLES), run_path)


def restart_node(deployment, injector, node):
    effects = [Effect.PROXY_FAILURE] if node.role == "proxy" else []
    with injector.record_fault("upgrade", [node.name], *effects):
        node.send_signal(signal.SIGTERM)
        node.wait_for_exit(timeout_s=90)
        node.restart()
        deployment.wait_until_healthy()


def upgrade_edge_nodes(deployment, injector, names):
    deployment.executable = SIGEDGE
    for name in names:
        node = deployment.nodes[name]
        node.command[node.command.index(str(RELEASED_SIGEDGE))] = str(SIGEDGE)
        restart_node(deployment, injector, node)
        time.sleep(MIXED_TRAFFIC_S)  # Each mix of versions carries traffic.


def upgrade_core_nodes(deployment, injector):
    """Follow "Upgrading" in docs/kamailio.md."""
    deployment.run_admin_command("cluster", "upgrade")
    for index, core in enumerate(deployment.cores):
        deployment.carrier_core = deployment.cores[index - 1]
        with injector.record_fault("maintain", [core.name]):
            core.node.run_rpc("cfg.set", "sigedge", "maintenance", 1)
            time.sleep(MAINTENANCE_S)
        with injector.record_fault("upgrade", [core.name]):
            core.node.stop()
            core.restart(wait=False)
            deployment.wait_until_healthy()
        time.sleep(MIXED_TRAFFIC_S)


def convert_to_cell(deployment, injector):
    """Follow "Changing cells" in docs/regions.md."""
    deployment.run_admin_command("cell", "init", "west-a", "--region", "west")
    for name in deployment.list_names("gateway", "store", "proxy", "control"):
        node = deployment.nodes[name]
        host_directory = deployment.update_host_files(name)
        node.command = [
            *deployment.hosts[name].command_prefix,
            str(SIGEDGE), "cluster", "exec", name, "--dir", str(host_directory),
        ]
        restart_node(deployment, injector, node)
    status = run_sigedge("status", "--json", "--dir", deployment.plan_directory)
    (cell,) = json.loads(status.stdout)["cells"]
    assert (cell["name"], cell["ready_nodes"]) == ("west-a", len(deployment.nodes))


@pytest.mark.parametrize("order", [*UPGRADE_ORDERS, "store-proxy-gateway"])
def test_calls_of_all_releases_survive_rolling_upgrade_to_a_cell(run_path, order):
    def upgrade_nodes(deployment, injector):
        upgrade_edge_nodes(deployment, injector, deployment.list_names(*order.split("-")))
        upgrade_core_nodes(deployment, injector)
        convert_to_cell(deployment, injector)

    case = NetworkCase(
        upgrade_nodes, node_executable=RELEASED_SIGEDGE, phone_executables=PHONE_EXECUTABLES,
    )
    audit_case(case, run_path)


def test_phones_of_all_releases_survive_takeover_during_upgrade(run_path):
    def upgrade_and_fail_nodes(deployment, injector):
        upgrade_edge_nodes(deployment, injector, ["store:0", "gateway:1", "proxy:1", "proxy:2"])
        faults.fail_proxies(deployment, injector)

    case = NetworkCase(
        upgrade_and_fail_nodes,
        node_executable=RELEASED_SIGEDGE, phone_executables=PHONE_EXECUTABLES,
    )
    audit_case(case, run_path)
