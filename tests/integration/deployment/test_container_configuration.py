"""The files of deploy/kubernetes, which take their values from the environment.

scripts/test-kubernetes runs them in a cell.
"""

import json
import shutil

import pytest

from harness.processes import REPOSITORY_ROOT, SIGEDGE, run_command

SCRIPT_PATH = REPOSITORY_ROOT / "deploy/container/bin/create-kubernetes-plan"


@pytest.mark.parametrize("role, name", [("proxy", "proxy"), ("listener", "listeners/listener")])
def test_shared_file_needs_each_of_its_variables(tmp_path, role, name):
    plan = tmp_path / "plan"
    run_command(
        "env", f"PATH={SIGEDGE.parent}:/usr/bin:/bin", "NODE_DOMAIN=nodes.invalid", SCRIPT_PATH,
        plan, "--core", "127.0.0.1:5060", "--service-name", "edge.example.com",
    )
    config_path = shutil.copy(REPOSITORY_ROOT / f"deploy/kubernetes/{name}.toml", plan / "config")
    variables = {
        "ADMIN_PUBLIC_KEY": json.loads((plan / "plan.json").read_text())["admin_public_key"],
        "CONTROL_ENDPOINTS": '["127.0.0.1:7400"]',
        "SERVICE_NAME": "edge.example.com",
        **({"HOST_IP": "127.0.0.1", "ZONE_INDEX": "0", "ADVERTISED_ADDRESSES": '["127.0.0.1:7400"]'}
           if role == "proxy" else {"POD_IP": "127.0.0.1", "POD_NAME": "listener-d99b7747c-7j2xn"}),
    }
    for missing_name in None, *variables:
        settings = [f"{key}={value}" for key, value in variables.items() if key != missing_name]
        result = run_command(
            "env", "-i", *settings, SIGEDGE, role, "--config", config_path, "--check",
            expected_status=0 if missing_name is None else 1,
        )
        assert missing_name is None or f"{missing_name}, which is not set" in result.stderr
