"""What `add`, `drain` and `cluster upgrade` do to a plan that has a history."""

import json
import tomllib

import pytest

from harness.processes import SIGEDGE, ChildProcess, run_sigedge


@pytest.fixture
def plan_path(tmp_path):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path / "edge", "--core", "127.0.0.8:5060,127.0.0.9:5060",
        "--hosts", "a=127.0.0.2@127.0.1.2", "--spare-gateways", 1, "--spare-proxies", 2,
    )
    return tmp_path / "edge"


def list_active_names(directory, role):
    nodes = json.loads((directory / "plan.json").read_text())["nodes"]
    return [node["name"] for node in nodes if node["role"] == role and not node["is_spare"]]


def test_add_that_was_interrupted_before_it_saved_the_plan_can_be_repeated(plan_path):
    original_plan = (plan_path / "plan.json").read_text()
    for _ in range(2):
        (plan_path / "plan.json").write_text(original_plan)
        run_sigedge("add", "store", "--no-wait", "--dir", plan_path)
    assert list_active_names(plan_path, "store")[3:] == ["store:3"]


def test_add_uses_a_supplied_certificate_if_the_plan_has_no_authority_key(plan_path, tmp_path):
    credentials = plan_path / "credentials"
    (credentials / "node-ca.key").rename(tmp_path / "ca.key")
    (tmp_path / "ca.crt").write_text((credentials / "node-ca.crt").read_text())
    command = ("add", "store", "--no-wait", "--dir", plan_path)
    assert "store-3." in run_sigedge(*command, expected_status=1).stderr
    flags = ("--authority", tmp_path / "ca", "--out", credentials / "store-3")
    run_sigedge("cert", "node", "store:3", *flags)
    run_sigedge(*command)
    run_sigedge("store", "--config", plan_path / "config/store-3.toml", "--check")


def test_node_that_is_added_to_a_planned_host_is_in_its_zone(tmp_path):
    hosts = "a=127.0.0.2,b=127.0.0.3,c=127.0.0.4"
    run_sigedge("cluster", "plan", "--dir", tmp_path, "--core", "127.0.0.8:5060", "--hosts", hosts)
    run_sigedge("add", "store", "--host", "b", "--no-wait", "--dir", tmp_path)
    assert json.loads((tmp_path / "plan.json").read_text())["nodes"][-1]["zone_index"] == 1


def test_added_spare_gateway_is_in_each_dispatcher_list_once(plan_path):
    paths = sorted(plan_path.glob("kamailio/*/dispatcher.list"))
    expected_texts = [path.read_text() for path in paths]
    # The last two lines are the spare's, which the runbook says to delete after a drain.
    paths[0].write_text("".join(expected_texts[0].splitlines(keepends=True)[:-2]))
    run_sigedge("add", "gateway", "--no-wait", "--dir", plan_path)
    assert [path.read_text() for path in paths] == expected_texts


def test_spare_proxies_get_the_new_public_address_of_their_host(plan_path):
    run_sigedge("add", "proxy:3", "--host", "a@127.0.1.3", "--no-wait", "--dir", plan_path)
    run_sigedge("add", "proxy:4", "--no-wait", "--dir", plan_path)
    for index in (3, 4):
        config = tomllib.loads((plan_path / f"config/proxy-{index}.toml").read_text())
        port = config["listen_address"].partition(":")[2]
        assert config["advertised_addresses"] == [f"127.0.1.3:{port}"]


def test_add_reports_a_setting_that_the_role_has_changed_since_the_drain(plan_path):
    for path in plan_path.glob("config/gateway-*.toml"):
        level = "debug" if path.stem == "gateway-3" else "error"
        path.write_text(f'log_level = "{level}"\n{path.read_text()}')
    result = run_sigedge("add", "gateway", "--no-wait", "--dir", plan_path)
    assert "log_level differs" in result.stderr


@pytest.mark.parametrize("role", ["store", "proxy", "gateway"])
def test_add_follows_an_interrupted_command_but_not_a_running_one(plan_path, tmp_path, role):
    command = [SIGEDGE, "add", role, "--dir", plan_path]
    for _ in range(2):
        with ChildProcess(command, tmp_path / "add.log") as process:
            process.wait_for_log("Waiting for")
    assert len(list_active_names(plan_path, role)) == 4
    with ChildProcess(command, tmp_path / "add.log") as process:
        process.wait_for_log(f"Waiting for {role}:3")
        run_sigedge(*command[1:], "--no-wait")
    assert len(list_active_names(plan_path, role)) == 5


def test_agent_configuration_follows_the_proxies(start_cluster):
    cluster = start_cluster(proxies=1)
    cluster.run_admin_command("add", "proxy")
    cluster.load_nodes()
    cluster.run_admin_command("drain", "proxy:0")
    config = tomllib.loads(cluster.agent_config_path.read_text())
    assert config["proxies"] == [str(cluster.nodes["proxy:1"].address)]
    assert cluster.start_agent().is_ready()


def test_agent_configuration_keeps_the_operators_proxies(plan_path):
    path = plan_path / "agent.toml"
    expected_text = path.read_text().replace("127.0.1.2:", "edge.example.test:")
    path.write_text(expected_text)
    run_sigedge("add", "proxy", "--no-wait", "--dir", plan_path)
    assert path.read_text() == expected_text


def test_export_refuses_the_directory_of_another_host(plan_path, tmp_path):
    run_sigedge("add", "store", "--host", "b=127.0.0.3", "--no-wait", "--dir", plan_path)
    command = ("cluster", "export", "--dir", plan_path, "--out", tmp_path / "export", "--host")
    for _ in range(2):
        run_sigedge(*command, "a")
    assert "is a key of host a" in run_sigedge(*command, "b", expected_status=1).stderr


def test_export_has_the_public_files_that_a_node_names_in_the_plan(plan_path, tmp_path):
    for index, path in enumerate(("../credentials/phones.crl", "../../outside.crl", "absent.crl")):
        config_path = plan_path / f"config/proxy-{index}.toml"
        text = config_path.read_text().replace("[tls]", f'[tls]\nphone_crl = "{path}"')
        config_path.write_text(text + '[token]\njwks_file = "jwks.json"\n')
    export_path = tmp_path / "exports/a"
    (tmp_path / "outside.crl").touch()
    names = ("config/jwks.json", "credentials/phones.crl")
    for content in ("first", "updated"):
        for name in names:
            (plan_path / name).write_text(content)
        run_sigedge("cluster", "export", "--dir", plan_path, "--host", "a", "--out", export_path)
        assert [(export_path / name).read_text() for name in names] == [content, content]
    assert list(export_path.parent.iterdir()) == [export_path]


@pytest.mark.parametrize("arguments", [("exec", "control:0"), ("up", "--timeout-s", 1)])
def test_etcd_member_does_not_start_with_a_readable_key(plan_path, arguments):
    (plan_path / "credentials/control-0.key").chmod(0o644)
    result = run_sigedge("cluster", *arguments, "--dir", plan_path, expected_status=1, timeout_s=30)
    assert "control-0.key" in result.stderr.splitlines()[0]
    assert not (plan_path / "data/control-0").exists()


@pytest.mark.parametrize("digest", [None, "0" * 64])
def test_upgrade_replaces_the_scripts_of_another_release_once(plan_path, digest):
    path = plan_path / "kamailio/core-0/kamailio.cfg"
    shipped_text = path.read_text()
    path.with_name("script-digest").unlink(missing_ok=True)
    if digest:
        path.with_name("script-digest").write_text(digest)
    for text, expected_text in (("earlier release", shipped_text), ("edit", "edit")):
        path.write_text(text)
        run_sigedge("cluster", "upgrade", "--dir", plan_path)
        assert path.read_text() == expected_text


@pytest.mark.parametrize("line_ending", ["\n", "\r\n"])
def test_upgrade_keeps_the_emergency_numbers(plan_path, line_ending):
    path = plan_path / "kamailio/core-1/kamailio.cfg"
    expected_text = path.read_text().replace('numbers="112,911,999,000"', 'numbers = "110,112"')
    assert "110,112" in expected_text
    comment = '/*\nsigedge.emergency_numbers="1"\n*/\n'
    edited_text = expected_text.replace("\nloadmodule", f"\n{comment}loadmodule", 1)
    path.write_text(f"# Includes /etc/*.cfg.\n{edited_text}", newline=line_ending)
    path.with_name("script-digest").unlink()
    run_sigedge("cluster", "upgrade", "--dir", plan_path)
    assert path.read_bytes().decode() == expected_text


@pytest.mark.parametrize("missing_name", ["key.cfg", "servers.cfg"])
def test_upgrade_keeps_the_core_key_and_every_edited_version(plan_path, missing_name):
    directory = plan_path / "kamailio/core-1"
    expected_texts = {path: path.read_text() for path in plan_path.glob("kamailio/*/*")}
    (directory / missing_name).unlink()
    (directory / "kamailio.cfg.old").write_text("first edit")
    (directory / "kamailio.cfg").write_text("second edit")
    expected_texts[directory / "kamailio.cfg.old"] = "first edit"
    expected_texts[directory / "kamailio.cfg.old.2"] = "second edit"
    run_sigedge("cluster", "upgrade", "--dir", plan_path)
    assert {path: path.read_text() for path in plan_path.glob("kamailio/*/*")} == expected_texts
