"""What the manual of release 0.4.0 told users still works. Run scripts/test-upgrade."""

import json
import re
import sys
import tomllib

import pytest

from client.test_portable_client import open_bridge
from harness.library_phone import LIBRARY_PATH, make_phone_config, open_tcp_core
from harness.platforms import get_bridge_command
from harness.processes import REPOSITORY_ROOT, SIGEDGE, ChildProcess, run_command
from harness.releases import RELEASED_SIGEDGE, RELEASED_TREE, require_release
from harness.sip_socket import complete_transaction, register_phone
from harness.traffic import RegisteredPhone

ROLES = ("proxy", "store", "gateway", "agent")
SAMPLE_VALUES = [
    0, 0.5, 1, 8, 64, 1000, 65507, 86400, 10**8, True, False, "x", "/x/", "udp", "debug",
    "127.0.0.1:9", ["x"], ["127.0.0.1"], ["127.0.0.1:9"], ["Diversion"],
]
# The changelog names them.
REMOVED_METRICS = {"sigedge_gateway_redirected_fragments_total"}
CURRENT_LIBRARY_PREFIX = ["env", f"LD_LIBRARY_PATH={LIBRARY_PATH.parent}"]

pytestmark = [pytest.mark.slow, require_release()]


def read_released_file(name):
    return (RELEASED_TREE / name).read_text()


def list_documented_keys(role):
    return [
        key
        for section in read_released_file("docs/configuration.md").split("\n## ")
        if role in section.partition("\n")[0].lower()
        for column in re.findall(r"(?m)^\| (`.*?`) \|", section)
        for key in re.findall("`(.*?)`", column)
    ]


def flatten_table(table, prefix=""):
    settings = {}
    for key, value in table.items():
        is_table = isinstance(value, dict)
        settings |= flatten_table(value, f"{prefix}{key}.") if is_table else {prefix + key: value}
    return settings


@pytest.mark.parametrize("role", ROLES)
def test_every_setting_that_the_release_accepts_is_accepted(tmp_path, role):
    run_command(
        RELEASED_SIGEDGE, "cluster", "plan", "--dir", tmp_path, "--core", "127.0.0.1:5060",
        "--hosts", "a=127.0.0.1,b=127.0.0.2,c=127.0.0.3",
    )
    path = tmp_path / ("agent.toml" if role == "agent" else f"config/{role}-0.toml")
    settings = flatten_table(tomllib.loads(path.read_text()))
    if role != "agent":
        settings["state_directory"] = str(tmp_path / "state")
    if role == "gateway":
        settings["hep.collector"] = "127.0.0.1:9"  # The table's other keys need it.
    arguments = [role, "--config", path, "--check"]
    errors = []
    for key in list_documented_keys(role):
        accepted_count = 0
        for value in [*([settings[key]] if key in settings else []), *SAMPLE_VALUES]:
            entries = (settings | {key: value}).items()
            path.write_text("".join(f"{name} = {json.dumps(entry)}\n" for name, entry in entries))
            if run_command(RELEASED_SIGEDGE, *arguments, expected_status=None).returncode == 0:
                accepted_count += 1
                result = run_command(SIGEDGE, *arguments, expected_status=None)
                errors += [f"{key}={value}: {result.stderr}"] if result.returncode else []
        errors += [] if accepted_count else [f"the release accepts no sample for {key}"]
    assert not errors, "\n".join(errors)


def list_options(*command):
    """Return the options of `command` and of its subcommands, each after its subcommands' names."""
    options, _, subcommands = run_command(*command, "--help").stdout.partition("Subcommands:")
    names = {(*command[1:], name) for name in re.findall(r"(?m)^ +(?:-\w,)?(--[\w-]+)", options)}
    for name in re.findall(r"(?m)^  (\w+)  ", subcommands.partition("\nExample")[0]):
        names |= list_options(*command, name)
    return names


@pytest.mark.parametrize("program", ["sigedge", "sigedge-load"])
def test_every_command_and_option_remains(program):
    released_options = list_options(RELEASED_SIGEDGE.with_name(program))
    assert len(released_options) > 20
    assert released_options - list_options(SIGEDGE.with_name(program)) == set()


def test_every_scenario_is_valid():
    paths = list(RELEASED_TREE.glob("scenarios/**/*.toml"))
    assert paths
    for path in paths:
        run_command(SIGEDGE.with_name("sigedge-load"), "validate", path)


def list_series(cluster):
    """Return each series without the labels whose values are addresses, names or bucket bounds."""
    with RegisteredPhone(cluster, cluster.start_agent()) as phone:
        phone.exchange_messages()
        return {
            (node.role, name, label, "" if re.search(r"\d|Inf", value) else value)
            for node in cluster.nodes.values() if node.role in ROLES
            for name, labels in re.findall(r"(?m)^(\w+)(\{.*\})? ", node.fetch_page("/metrics")[1])
            for label, value in [("", ""), *re.findall(r'(\w+)="([^"]*)"', labels)]
        }


def test_every_metric_keeps_its_labels(start_cluster):
    missing = list_series(start_cluster(executable=RELEASED_SIGEDGE)) - list_series(start_cluster())
    assert {series[1] for series in missing} == REMOVED_METRICS, sorted(missing)


@pytest.fixture(scope="module")
def tcp_cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


def answer_request(cluster, command):
    """Run a program that sends one request and prints the response."""
    with (
        open_tcp_core(cluster) as core,
        ChildProcess(command, cluster.directory / "example.log") as example,
    ):
        core.send_message(core.receive_message().make_response(), core.last_source)
        assert example.wait(timeout=30) == 0, example.read_log()
        assert "SIP/2.0 200" in example.read_log()


def test_compiled_c_example_runs_on_the_current_library(tcp_cluster):
    executable = RELEASED_SIGEDGE.with_name("sip_ping")
    libraries = run_command(*CURRENT_LIBRARY_PREFIX, "ldd", executable).stdout
    assert str(LIBRARY_PATH) in libraries
    arguments = make_phone_config(tcp_cluster).values()
    answer_request(tcp_cluster, [*CURRENT_LIBRARY_PREFIX, executable, *arguments, 1])


def test_python_example_runs_on_the_current_package(tcp_cluster):
    readme = read_released_file("clients/python/README.md")
    source = re.search(r"(?s)```python\n(.*?)```", readme)[1]
    source = source.replace("7400", str(tcp_cluster.proxies[0].address.port))
    python_path = f"PYTHONPATH={REPOSITORY_ROOT / 'clients/python'}"
    answer_request(tcp_cluster, ["env", python_path, sys.executable, "-c", source])


def build_java_bridge(directory):
    *command, class_path, class_name = get_bridge_command("java")
    jar_path = class_path.replace("*", "sigedge.jar")
    source_path = RELEASED_TREE / "clients/java/examples/Bridge.java"
    run_command("javac", "-cp", jar_path, "-d", directory, source_path)
    return [*command, f"{jar_path}:{directory}", class_name]


@pytest.mark.parametrize("language", ["c", "java"])
def test_bridge_example_survives_a_takeover(start_cluster, ports, tmp_path, language):
    cluster = start_cluster(core_transport="tcp")
    command = [*CURRENT_LIBRARY_PREFIX, RELEASED_SIGEDGE.with_name("session_bridge")]
    if language == "java":
        command = build_java_bridge(tmp_path)
    with open_bridge(cluster, ports, command) as (core, phone, bridge):
        bridge.wait_for_log("routes=3")
        binding = register_phone(phone, core)
        for proxy in cluster.proxies[:2]:
            proxy.kill()
            complete_transaction(core, phone, binding.make_request(core))
            complete_transaction(phone, core, phone.make_request())
        assert re.findall(r"handshakes=(\d+)", bridge.read_log())[-1] == "1"
