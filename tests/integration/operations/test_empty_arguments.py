"""An empty argument, as from an unset shell variable, is an error and not an absent option."""

import shlex

import pytest

from harness.processes import run_sigedge

HOSTS = "a=127.2.0.1,b=127.2.0.2,c=127.2.0.3"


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
    monkeypatch.chdir(tmp_path)
    run_sigedge("cluster", "plan", "--dir", "edge", "--core", "127.0.0.1:5060", "--hosts", HOSTS)
    expected_files = read_files(tmp_path)
    arguments = shlex.split(command)
    result = run_sigedge(*arguments, expected_status=2)
    assert f"{arguments[-2]}: value is empty" in result.stderr
    assert read_files(tmp_path) == expected_files
