"""The network audit, with nodes and phones of an earlier release. Run scripts/test-upgrade."""

import signal
import time

import pytest

from harness.processes import SIGEDGE
from harness.releases import RELEASED_SIGEDGE, require_release
from promise_audit import network_faults as faults
from promise_audit.network_recorder import NetworkCase, audit_case
from promise_audit.record import CRASH_REPAIR_S, Effect

pytestmark = [
    pytest.mark.slow,
    pytest.mark.usefixtures("disable_garbage_collection"),
    require_release(min_version=(0, 2)),
]


@pytest.mark.parametrize("run_fault", [faults.fail_proxies, faults.kill_gateway])
def test_new_phones_survive_takeover_among_released_nodes(tmp_path, run_fault):
    audit_case(NetworkCase(run_fault, node_executable=RELEASED_SIGEDGE), tmp_path)


def test_phones_of_both_releases_survive_takeover_among_new_nodes(tmp_path):
    case = NetworkCase(faults.fail_proxies, phone_executables=[RELEASED_SIGEDGE, SIGEDGE])
    audit_case(case, tmp_path)


@pytest.mark.parametrize("order", ["store-proxy-gateway", "gateway-proxy-store"])
def test_calls_of_both_releases_survive_rolling_upgrade(tmp_path, order):
    def upgrade_nodes(deployment, injector):
        deployment.executable = SIGEDGE
        for name in deployment.list_names(*order.split("-")):
            node = deployment.nodes[name]
            effects = [Effect.PROXY_FAILURE] if node.role == "proxy" else []
            with injector.record_fault("upgrade", [name], *effects):
                node.send_signal(signal.SIGTERM)
                node.wait_for_exit(timeout_s=90)
                node.command[node.command.index(str(RELEASED_SIGEDGE))] = str(SIGEDGE)
                node.restart()
                deployment.wait_until_healthy()
            time.sleep(CRASH_REPAIR_S)  # Each mix of versions carries traffic.
        deployment.run_admin_command("cluster", "upgrade")
        deployment.wait_until_healthy()

    case = NetworkCase(
        upgrade_nodes, node_executable=RELEASED_SIGEDGE,
        phone_executables=[RELEASED_SIGEDGE, SIGEDGE],
    )
    audit_case(case, tmp_path)
