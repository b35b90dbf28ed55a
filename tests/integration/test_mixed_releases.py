"""The network audit, with nodes and phones of an earlier release. Run scripts/test-upgrade."""

import json
import re
import signal
import time

import pytest

from harness.processes import SIGEDGE
from harness.releases import RELEASED_SIGEDGE, require_release
from promise_audit import network_faults as faults
from promise_audit.network_recorder import NetworkCase, audit_case
from promise_audit.record import CRASH_REPAIR_S, Effect

BOTH_RELEASES = [RELEASED_SIGEDGE, SIGEDGE]
# These stand for the documented minute and hour, since no call of the audit rings that long.
MAINTENANCE_S = 15
REGISTRATION_INTERVAL_S = 45
PROPAGATION_S = 2

pytestmark = [
    pytest.mark.slow,
    pytest.mark.usefixtures("disable_garbage_collection"),
    require_release(min_version=(0, 2)),
]


@pytest.mark.parametrize("run_fault", [faults.fail_proxies, faults.kill_gateway])
def test_new_phones_survive_takeover_among_released_nodes(run_path, run_fault):
    audit_case(NetworkCase(run_fault, node_executable=RELEASED_SIGEDGE), run_path)


@pytest.mark.parametrize(
    "run_fault",
    [faults.fail_proxies, faults.make_zone_cut(0, faults.Direction.BOTH)],
    ids=["takeover", "partition"],
)
def test_phones_of_both_releases_survive_fault_among_new_nodes(run_path, run_fault):
    audit_case(NetworkCase(run_fault, phone_executables=BOTH_RELEASES), run_path)


def upgrade_edge_nodes(deployment, injector, names):
    deployment.executable = SIGEDGE
    for name in names:
        node = deployment.nodes[name]
        effects = [Effect.PROXY_FAILURE] if node.role == "proxy" else []
        with injector.record_fault("upgrade", [name], *effects):
            node.send_signal(signal.SIGTERM)
            node.wait_for_exit(timeout_s=90)
            node.command[node.command.index(str(RELEASED_SIGEDGE))] = str(SIGEDGE)
            node.restart()
            deployment.wait_until_healthy()
        time.sleep(CRASH_REPAIR_S)  # Each mix of versions carries traffic.


def set_peer_state(cores, peer, state):
    for core in cores:
        core.node.run_rpc("dispatcher.set_state", state, 3, f"sip:{peer.address};transport=tcp")


def set_core_pool(deployment, cores):
    line = f"address = {json.dumps([str(core.address) for core in cores])}"
    for name in deployment.list_names("gateway"):
        gateway = deployment.nodes[name]
        text = gateway.config_path.read_text()
        gateway.config_path.write_text(re.sub(r"(?<=\[core\]\n)address = .*", line, text))
        gateway.send_signal(signal.SIGHUP)


def upgrade_core_nodes(deployment, injector):
    """Follow "Upgrading" in docs/kamailio.md."""
    deployment.run_admin_command("cluster", "upgrade")
    for index, core in enumerate(deployment.cores):
        path = core.node.directory / "kamailio.cfg"
        path.write_text(path.read_text().replace("unsigned_dialogs=0", "unsigned_dialogs=1"))
        is_last = core is deployment.cores[-1]
        avoiding_cores = [] if is_last else deployment.cores[:index]
        deployment.carrier_core = deployment.cores[index - 1]
        set_peer_state(avoiding_cores, core, "d")
        with injector.record_fault("maintain", [core.name]):
            set_core_pool(deployment, [other for other in deployment.cores if other is not core])
            time.sleep(PROPAGATION_S)
            core.node.run_rpc("cfg.set", "sigedge", "maintenance", 1)
            time.sleep(PROPAGATION_S)
            set_core_pool(deployment, deployment.cores)
            time.sleep(MAINTENANCE_S + is_last * REGISTRATION_INTERVAL_S)
        with injector.record_fault("upgrade", [core.name]):
            core.node.stop()
            core.restart(wait=False)
            deployment.wait_until_healthy()
        set_peer_state(avoiding_cores, core, "ap")
        time.sleep(CRASH_REPAIR_S)


@pytest.mark.parametrize("order", ["store-proxy-gateway", "gateway-proxy-store"])
def test_calls_of_both_releases_survive_rolling_upgrade(run_path, order):
    def upgrade_nodes(deployment, injector):
        upgrade_edge_nodes(deployment, injector, deployment.list_names(*order.split("-")))
        upgrade_core_nodes(deployment, injector)

    case = NetworkCase(
        upgrade_nodes, registration_interval_s=REGISTRATION_INTERVAL_S,
        node_executable=RELEASED_SIGEDGE, phone_executables=BOTH_RELEASES,
    )
    audit_case(case, run_path)


def test_phones_of_both_releases_survive_takeover_during_upgrade(run_path):
    def upgrade_and_fail_nodes(deployment, injector):
        upgrade_edge_nodes(deployment, injector, ["store:0", "gateway:1", "proxy:1", "proxy:2"])
        faults.fail_proxies(deployment, injector)

    case = NetworkCase(
        upgrade_and_fail_nodes, node_executable=RELEASED_SIGEDGE, phone_executables=BOTH_RELEASES
    )
    audit_case(case, run_path)
