"""--help, --version, --check, `sigedge probe`, and the configuration reference."""

import json
import re
import shlex
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.ports import Address
from harness.processes import REPOSITORY_ROOT, SIGEDGE, run_sigedge
from harness.sip_socket import Peer, SipSocket

ROLES = ["proxy", "store", "gateway", "listener", "agent"]
HOSTS = "a=127.2.0.1,b=127.2.0.2,c=127.2.0.3"


@pytest.fixture
def config_paths(tmp_path, ports):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--hosts", "a=127.0.0.1",
        "--base-port", ports.allocate_base_port(), "--core", ports.allocate_address(),
        "--listeners", 1, "--set", f'agent.admin_address="{ports.allocate_address()}"',
    )
    paths = {role: tmp_path / f"config/{role}-0.toml" for role in ROLES}
    return paths | {"agent": tmp_path / "agent.toml"}


def read_settings(path):
    settings = {}
    for key, value in tomllib.loads(path.read_text()).items():
        is_table = isinstance(value, dict)
        settings |= {f"{key}.{name}": value[name] for name in value} if is_table else {key: value}
    return settings


def check_invalid_settings(role, config_path, changes):
    """Return the error of --check for a changed copy of the file. None removes a key."""
    settings = read_settings(config_path) | changes
    path = config_path.with_name("changed.toml")
    path.write_text(
        "".join(f"{key} = {json.dumps(settings[key])}\n" for key in settings if settings[key])
    )
    return run_sigedge(role, "--config", path, "--check", expected_status=1).stderr


def list_commands(*group):
    help_text = run_sigedge(*group, "--help").stdout
    section = help_text.partition("Subcommands:")[2].partition("\n\n")[0]
    names = re.findall(r"(?m)^  (\w+)", section)
    return [leaf for name in names for leaf in list_commands(*group, name)] or [group]


def test_version_is_in_the_changelog():
    name, version = run_sigedge("--version").stdout.split()
    assert name == "sigedge"
    assert f"\n## {version}\n" in (REPOSITORY_ROOT / "CHANGELOG.md").read_text()


def test_every_command_has_an_example_and_rejects_missing_arguments():
    commands = list_commands()
    assert {("proxy",), ("cluster", "up"), ("flow", "revoke")} < set(commands)
    for command in commands:
        assert f"Example:\n  sigedge {' '.join(command)} " in run_sigedge(*command, "-h").stdout
        assert "required" in run_sigedge(*command, expected_status=2).stderr
    assert "revoke" in run_sigedge("flow", expected_status=2).stderr
    assert "staus" in run_sigedge("staus", expected_status=2).stderr


@pytest.mark.parametrize("role", ROLES)
def test_check_accepts_windows_text_and_binds_no_port(config_paths, role):
    path = config_paths[role]
    address = Address.parse(read_settings(path)["admin_address"])
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    with SipSocket(address, Peer(address)):
        run_sigedge(role, "--config", path, "--check")


@pytest.mark.parametrize(
    "role, changes, expected_pattern",
    [
        ("proxy", {"wrokers": 2}, r"changed.toml: line \d+: unknown key wrokers"),
        ("proxy", {"workers": 65}, r"changed.toml: line \d+: workers is 65, expected .*64"),
        ("proxy", {"flow.idle_timeout_s": 5}, "is 5, expected more than keepalive_interval_s"),
        ("proxy", {"tls.key": "../credentials/proxy-1.key"}, "proxy-1.key"),
        ("proxy", {"key_ring": "absent.toml"}, "absent.toml: No such file"),
        ("store", {"data_directory": None}, "data_directory is missing"),
        (
            "store",
            {"tls.key": "../credentials/admin.key", "tls.certificate": "../credentials/admin.crt"},
            "admin.crt.*expected.*store",
        ),
        ("gateway", {"core.transport": "sctp"}, "core.transport is .sctp., expected .*tcp"),
        ("agent", {"proxies": ["127.0.0.1"]}, "127.0.0.1., expected HOST:PORT"),
    ],
)
def test_check_error_names_the_cause(config_paths, role, changes, expected_pattern):
    assert re.search(expected_pattern, check_invalid_settings(role, config_paths[role], changes))


@pytest.mark.parametrize("role", ROLES)
def test_reference_lists_exactly_the_accepted_keys(config_paths, role):
    documented_keys = set()
    for section in (REPOSITORY_ROOT / "docs/configuration.md").read_text().split("\n## ")[1:]:
        if role in section.partition("\n")[0].lower():
            first_cells = " ".join(re.findall(r"(?m)^\| (`.*?) \|", section))
            documented_keys.update(re.findall(r"`(\S+)`", first_cells))

    # The error for an unknown key lists the keys of its table.
    tables = {key.rpartition(".")[0] for key in documented_keys}
    accepted_keys = set()
    for table in tables:
        prefix = f"{table}." if table else ""
        error = check_invalid_settings(role, config_paths[role], {f"{prefix}unknown": 1})
        names = error.rpartition("expected one of: ")[2].strip().split(", ")
        accepted_keys.update(prefix + name for name in names)
    assert accepted_keys - tables == documented_keys


def test_probe_reports_the_response_or_the_failed_stage(cluster):
    command = ("probe", "--config", cluster.agent_config_path)
    gateway = Peer(cluster.gateways[0].address)
    with SipSocket(cluster.core_address, gateway) as core, ThreadPoolExecutor(1) as executor:
        probe = executor.submit(run_sigedge, *command)
        request = core.receive_message()
        assert request.start_line.startswith("OPTIONS ")
        core.send_message(request.make_response(), core.last_source)
        assert "SIP/2.0 200 Test" in probe.result().stdout

    for proxy in cluster.proxies:
        proxy.kill()
    assert "handshake" in run_sigedge(*command, "--timeout-s", 1, expected_status=1).stderr


@pytest.mark.parametrize("arguments", [
    "cluster plan --dir new --core 127.0.0.1:5060 --hosts =TEXT",
    "cluster plan --dir new --core 127.0.0.1:5060 --hosts a=127.0.0.1/TEXT",
    "cluster plan --dir new --core 127.0.0.1:5060 --hosts a=127.0.0.1 --set TEXT",
    "cluster plan --dir new --core 127.0.0.1:5060 --hosts a=127.0.0.1 --set TEXT.key=1",
    "cluster plan --dir new --core 127.0.0.1:5060 --hosts a=127.0.0.1 --service-name TEXT",
    "cert node TEXT --authority credentials/node-ca --out new",
    "flow revoke alice --serial TEXT --dir .",
    "add TEXT --dir .",
    "add proxy --host =TEXT --dir .",
    "cluster exec TEXT --dir .",
    "cluster export --dir . --out new --host TEXT",
])
def test_error_quotes_an_argument_that_is_invalid_utf8(config_paths, tmp_path, arguments):
    text = b"a\n\xf0"
    command = [SIGEDGE, *(word.replace(b"TEXT", text) for word in arguments.encode().split())]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, timeout=10)
    assert result.returncode == 1 and b'a\\n\xf0"' in result.stderr, result


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    "command",
    [
        "cluster export --dir edge --out copy --host ''",
        "cluster export --dir edge --host a --out ''",
        "cluster up --dir edge --host ''",
        f"cluster plan --core 127.0.0.1:5060 --hosts {HOSTS} --dir ''",
        "cluster plan --dir other --core 127.0.0.1:5060 --hosts-file ''",
        f"cluster plan --dir other --core 127.0.0.1:5060 --hosts {HOSTS} --base-port ''",
        "add proxy --dir edge --no-wait --host ''",
        "add proxy --dir edge --no-wait --host d=127.2.0.4 --zone ''",
        "cert phone alice --authority edge/credentials/phone-ca --out alice --request ''",
        "cert node store:9 --authority edge/credentials/node-ca --out store --host ''",
        "flow restore alice --dir edge --serial ''",
    ],
)
def test_empty_value_is_rejected(tmp_path, monkeypatch, command):
    """An empty argument, as from an unset shell variable, is an error and not an absent option."""
    monkeypatch.chdir(tmp_path)
    run_sigedge("cluster", "plan", "--dir", "edge", "--core", "127.0.0.1:5060", "--hosts", HOSTS)
    expected_files = read_files(tmp_path)
    arguments = shlex.split(command)
    result = run_sigedge(*arguments, expected_status=2)
    assert f"{arguments[-2]}: value is empty" in result.stderr
    assert read_files(tmp_path) == expected_files
