import contextlib
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest

from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, SIGEDGE, ChildProcess, run_command
from harness.waiting import wait_until

SIGEDGE_LOAD = BINARY_DIRECTORY / "sigedge-load"

# Other tests share the machine, so the generator may lag. That only adds to the measured delays.
SMALL_SCENARIO = """
run = {duration_s = %s, max_generator_lag_ms = %s}
cluster = {proxies = 3, zones = %s}
phones = {count = 90, churn_per_s = 3, keepalive_interval_s = 2}
traffic = {uplink_per_s = 60, downlink_per_s = 60}
"""


def write_scenario(directory, suffix, duration_s=4, max_lag_ms=1000, zone_count=1):
    path = directory / "scenario.toml"
    path.write_text(SMALL_SCENARIO % (duration_s, max_lag_ms, zone_count) + suffix)
    return path


def run_scenario(scenario, expected_status=0, command=(SIGEDGE_LOAD,)):
    report_path = scenario.with_suffix(".json")
    run_command(
        "env", f"TMPDIR={scenario.parent}", *command, "run", scenario, "--report", report_path,
        "--html", scenario.with_suffix(".html"), "--histories", scenario.with_suffix(".txt"),
        expected_status=expected_status,
    )
    return json.loads(report_path.read_text())


def pause_process(process, duration_s):
    process.send_signal(signal.SIGSTOP)
    # Returns once every thread has stopped, which can take a while on a busy machine.
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    time.sleep(duration_s)
    process.send_signal(signal.SIGCONT)


def stop_undeclared_nodes(generator, role):
    """Stops every node of `role`, although the scenario has no event for that."""
    for pid in Path(f"/proc/{generator.pid}/task/{generator.pid}/children").read_text().split():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if role in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                os.kill(int(pid), signal.SIGSTOP)


def test_resumptions_need_no_handshake_and_lose_nothing_among_replays(tmp_path):
    events = """event = [
        {at_s = 0, action = "replay_flood", rate_per_s = 500, duration_s = 4},
        {at_s = 0.5, action = "resume", count = 60, duration_s = 1},
        {at_s = 2, action = "resume", count = 30, stopped_s = 0.5},
    ]"""
    report = run_scenario(write_scenario(tmp_path, events))
    assert report["passed"] and report["rehandshakes"] == 0
    assert report["messages"]["undelivered"] == 0
    # A phone that always has a message in flight, or that churn replaces, does not restart.
    assert 45 <= report["resumption_delay_ms"]["count"] <= report["resumptions"] <= 90


def assert_lossless_takeover(report):
    assert report["passed"] and report["violations"] == []
    assert (report["flows"], report["rehandshakes"]) == (90, 0)
    assert report["messages"]["delivered"] == report["messages"]["sent"] > 300
    assert report["store_writes_per_flow"] == pytest.approx(1, abs=0.05)
    assert 0 < report["record_bytes_max"] < 256
    assert all(value > 0 for value in report["proxy"].values())
    for takeover in report["takeover_ms"].values():
        assert takeover["count"] > 0 and takeover["max"] < 5000


def test_every_committed_scenario_is_valid():
    scenarios = list(REPOSITORY_ROOT.glob("scenarios/**/*.toml"))
    assert scenarios
    for scenario in scenarios:
        run_command(SIGEDGE_LOAD, "validate", scenario)


def test_unknown_key_is_named_and_exits_with_2(tmp_path):
    scenario = write_scenario(tmp_path, "expect.max_takeover = 1")
    result = run_command(SIGEDGE_LOAD, "run", scenario, expected_status=2)
    assert "expect.max_takeover" in result.stderr


def test_promises_hold_through_zone_loss_disk_loss_and_floods(tmp_path):
    events = """event = [
      {at_s = 0, action = "replay_flood", rate_per_s = 500, duration_s = 10},
      {at_s = 0, action = "forgery_flood", rate_per_s = 500, duration_s = 10},
      {at_s = 1, action = "kill", target = "zone:1"},
      {at_s = 1, action = "burst", count = 90, direction = "downlink"},
      {at_s = 3, action = "rollback_restart", target = "store:1"},
      {at_s = 3, action = "add", target = "proxy:3"},
      {at_s = 8, action = "pause", target = "proxy:2", duration_s = 3},
    ]"""
    scenario = write_scenario(tmp_path, events, duration_s=12, zone_count=3)
    report = run_scenario(scenario)
    assert_lossless_takeover(report)
    assert min(report["floods"]["replays"], report["floods"]["forgeries"]) > 4000
    assert "kill zone:1" in scenario.with_suffix(".html").read_text()


def test_phones_of_paused_region_become_guests_without_a_handshake(tmp_path):
    scenario = write_scenario(tmp_path, """
    event = [{at_s = 3, action = "pause", target = "region:0", duration_s = 60}]
    expect.window = {from_s = 10, max_undelivered = 0}
    [expect.cells]
    max_unaffected_undelivered = 0
    min_guests = 45
    """, duration_s=12)
    text = scenario.read_text().replace("churn_per_s = 3, ", "")
    scenario.write_text(text.replace("zones =", "regions = 2, zones ="))
    report = run_scenario(scenario)
    assert report["passed"] and report["handshakes_established"] == 90
    assert report["time_series"][0]["routes"]["residents_by_cell"] == [45, 45]
    assert report["final_routes"]["guests_by_cell"] == [0, 45]
    # A guest's messages cross to the other region, which takes 40 ms.
    assert report["cells"]["guest_added_delay_ms"]["p50"] > 40


def test_listener_phones_are_served_through_crashes_and_floods(tmp_path):
    scenario = write_scenario(tmp_path, """
    listener_phones = {count = 60, uplink_per_s = 50, downlink_per_s = 50, keepalive_interval_s = 1}
    event = [
      {at_s = 0, action = "handshake_flood", target = "listener:1", rate_per_s = 9, duration_s = 2},
      {at_s = 0, action = "stall_connections", target = "listener:1", count = 50, duration_s = 2},
      {at_s = 1, action = "kill", target = "listener:0"},
      {at_s = 2, action = "kill", target = "gateway:0"},
    ]""", duration_s=6)
    text = scenario.read_text().replace("proxies = 3", "proxies = 3, gateways = 2, listeners = 2")
    scenario.write_text(text)
    report = run_scenario(scenario)
    phones = report["listener_phones"]
    assert report["passed"] and report["disconnected_phones"] <= 3  # Those of the flows' churn.
    assert phones["reconnect_ms"]["count"] >= 30 and phones["response_ms"]["count"] > 200
    assert report["floods"]["stalled_connections"] >= 50


def test_isolation_needs_no_privileges():
    event = """[[event]]
    at_s = 1
    action = "isolate"
    target = "proxy:all"
    duration_s = 2
    from = ["phones"]"""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o777)
        shutil.copy(SIGEDGE, directory)
        command = [shutil.copy(SIGEDGE_LOAD, directory)]
        if os.geteuid() == 0:
            command = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", *command]
        report = run_scenario(write_scenario(directory, event), command=command)
    assert_lossless_takeover(report)
    # The delay shows that packets were dropped. A second copy would hide one proxy's isolation.
    assert min(takeover["max"] for takeover in report["takeover_ms"].values()) > 1000


def test_exceeded_expectation_exits_with_1(tmp_path):
    suffix = """expect.max_takeover_ms = 0.001
    event = [{at_s = 0.5, action = "kill", target = "proxy:0"}]"""
    report = run_scenario(write_scenario(tmp_path, suffix, duration_s=2), expected_status=1)
    assert not report["passed"]
    assert [text.split(":")[0] for text in report["violations"]] == ["expect.max_takeover_ms"]


def test_outage_that_never_ends_is_violation(tmp_path):
    event = 'event = [{at_s = 0.5, action = "kill", target = "proxy:all"}]'
    report = run_scenario(write_scenario(tmp_path, event, duration_s=1), expected_status=1)
    assert report["messages"]["undelivered"] > 0
    assert report["violations"][0].startswith("P2")
    assert any("every proxy had failed" in text for text in report["exemptions"])
    sections = (tmp_path / "scenario.txt").read_text().split("== ")
    history = next(text for text in sections if text.startswith("every proxy had failed"))
    assert "-> proxy:0 Keepalive PhoneStatus" in history or "-> proxy:1 Keepalive" in history
    assert "timeouts=1" in history


def test_failure_in_every_zone_does_not_excuse_total_outage(tmp_path):
    events = ", ".join(f'{{at_s = 0, action = "kill", target = "proxy:{n}"}}' for n in range(3))
    scenario = write_scenario(tmp_path, f"event = [{events}]", duration_s=3, zone_count=3)
    scenario.write_text(scenario.read_text().replace("proxies = 3", "proxies = 9"))
    command = ["env", f"TMPDIR={tmp_path}", SIGEDGE_LOAD, "run", scenario]
    with ChildProcess(command, tmp_path / "load.log") as generator:
        generator.wait_for_log("kill proxy:2")
        stop_undeclared_nodes(generator, "proxy")
        assert generator.wait(timeout=60) == 1
        assert "P2: a message was not delivered" in generator.read_log()


@pytest.mark.slow
@pytest.mark.parametrize("role", ["proxy", "store"])
def test_phones_that_cannot_reconnect_are_violation(tmp_path, role):
    event = 'event = [{at_s = 2, action = "reconnect", count = 90}]'
    scenario = write_scenario(tmp_path, event, duration_s=20)
    text = scenario.read_text().replace("_per_s = 60", "_per_s = 0")
    scenario.write_text(text.replace("churn_per_s = 3", "churn_per_s = 0"))
    command = ["env", f"TMPDIR={tmp_path}", SIGEDGE_LOAD, "run", scenario]
    with ChildProcess(command, tmp_path / "load.log") as generator:
        generator.wait_for_log("in flight")
        stop_undeclared_nodes(generator, role)
        assert generator.wait(timeout=60) == 1
        assert "P6: a phone got no working flow in time" in generator.read_log()


@pytest.mark.slow  # The flood needs an idle core.
def test_cpu_limit_holds_and_time_series_has_node_counters(tmp_path):
    events = """event = [
      {at_s = 0, action = "limit_cpu", target = "proxy:all", cpu_percent = 2, duration_s = 3},
      {at_s = 0, action = "forgery_flood", rate_per_s = 40_000, duration_s = 3},
    ]"""
    series = run_scenario(write_scenario(tmp_path, events))["time_series"]
    # Each of the three processes reports its user and system time in steps of 10 ms.
    assert sum(point["proxy"]["cpu_s"] for point in series[:2]) < 3 * (2 * 0.02 + 0.025)
    names = {name for point in series for name in point["proxy"]["counters"]}
    assert {"datagrams_received", "datagrams_dropped.malformed"} <= names


def test_run_with_stalled_generator_is_invalid(tmp_path):
    scenario = write_scenario(tmp_path, "", max_lag_ms=100)
    command = ["env", f"TMPDIR={tmp_path}", SIGEDGE_LOAD, "run", scenario]
    with ChildProcess(command, tmp_path / "load.log") as generator:
        generator.wait_for_log("in flight")
        pause_process(generator, duration_s=1)
        assert generator.wait(timeout=60) == 2
        assert "the generator fell behind" in generator.read_log()


def test_batching_generator_reaches_every_proxy_worker(tmp_path):
    suffix = """generator = {batch_interval_ms = 10, phone_sockets = 1, prefault_mb = 10}
    event = [
      {at_s = 1, action = "kill", target = "proxy:0"},
      {at_s = 1, action = "burst", count = 90},
    ]"""
    scenario = write_scenario(tmp_path, suffix)
    scenario.write_text(scenario.read_text().replace("zones =", "proxy_workers = 3, zones ="))
    assert_lossless_takeover(run_scenario(scenario))


@pytest.mark.parametrize("reason", ["interrupted", "the generator fell behind"])
def test_run_that_ends_early_reports_earlier_fault(tmp_path, reason):
    events = """event = [
      {at_s = 0.5, action = "kill", target = "proxy:0"},
      {at_s = 4, action = "rebind", count = 1},
    ]"""
    scenario = write_scenario(tmp_path, events, duration_s=200, max_lag_ms=200)
    report_path = tmp_path / "report.json"
    command = ["env", f"TMPDIR={tmp_path}", SIGEDGE_LOAD, "run", scenario, "--report", report_path]
    with ChildProcess(command, tmp_path / "load.log") as generator:
        generator.wait_for_log("in flight")
        generator.wait_for_log("rebind")
        if reason == "interrupted":
            generator.send_signal(signal.SIGINT)
        else:
            pause_process(generator, duration_s=4.2)
        assert generator.wait(timeout=60) == 2

    report = json.loads(report_path.read_text())
    assert any(reason in text for text in report["invalid_reasons"])
    assert not any("not delivered" in text for text in report["violations"])
    assert all(takeover["count"] > 0 for takeover in report["events"][0]["takeover_ms"].values())
    assert report["events"][0]["generator_lag_ms"]["count"] >= 600
    lag_sample_counts = [point["generator_lag_ms"]["count"] for point in report["time_series"]]
    assert (lag_sample_counts[:3], lag_sample_counts[-1]) == ([200] * 3, 0)
    assert report["proxy"]["rss_bytes"] > 0


def test_shards_and_observer_merge_into_one_report(tmp_path, ports):
    event = 'event = [{at_s = 1, action = "kill", target = "proxy:1"}]'
    scenario = write_scenario(tmp_path, event)
    plan = tmp_path / "plan"
    cores = f"{ports.allocate_address()},{ports.allocate_address('127.0.0.2')}"
    run_command(SIGEDGE_LOAD, "plan", scenario, "--dir", plan, "--cores", cores,
                "--hosts", "edge=127.0.0.1", "--base-port", ports.allocate_base_port())
    records = [tmp_path / f"{name}.record" for name in ("observer", "shard-0", "shard-1")]
    subcommands = [["observe"]]
    subcommands += [["shard", "--index", index, f"--cores={cores}"] for index in "01"]

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, plan / "data", ignore_errors=True)
        cluster = cleanup.enter_context(ChildProcess(
            [SIGEDGE, "cluster", "up", "--dir", plan, "--host", "edge"], tmp_path / "cluster.log"
        ))
        wait_until(lambda: cluster.check_running() and (plan / "cluster.json").exists(),
                   "the cluster is ready", 120)
        start_time = time.time() + 15
        participants = [
            cleanup.enter_context(ChildProcess(
                [SIGEDGE_LOAD, name, scenario, *flags, "--dir", plan, "--start-time", start_time,
                 "--output", record],
                record.with_suffix(".log"),
            ))
            for (name, *flags), record in zip(subcommands, records)
        ]
        processes = json.loads((plan / "cluster.json").read_text())["processes"]
        time.sleep(start_time + 1 - time.time())
        os.kill({entry["name"]: entry["pid"] for entry in processes}["proxy:1"], signal.SIGKILL)
        for participant in participants:
            assert participant.wait(timeout=60) == 0, participant.read_log()

    report_path = tmp_path / "report.json"
    run_command(SIGEDGE_LOAD, "check", scenario, *records, "--report", report_path)
    assert_lossless_takeover(json.loads(report_path.read_text()))
    for incomplete_records in (records[1:], records[:2]):
        run_command(SIGEDGE_LOAD, "check", scenario, *incomplete_records, expected_status=2)


def test_hosts_inject_their_own_faults_and_report_their_usage(tmp_path, ports):
    events = """event = [
      {at_s = 1, action = "kill", target = "zone:1"},
      {at_s = 3, action = "restart", target = "zone:1"},
    ]"""
    scenario = write_scenario(tmp_path, events, duration_s=6, zone_count=3)
    plan = tmp_path / "plan"
    cores = f"{ports.allocate_address()},{ports.allocate_address('127.0.0.2')}"
    hosts = {f"edge{index}": f"127.0.0.{index + 1}" for index in range(3)}
    run_command(SIGEDGE_LOAD, "plan", scenario, "--dir", plan, "--cores", cores,
                "--hosts", ",".join(map("=".join, hosts.items())),
                "--base-port", ports.allocate_base_port())
    start_time = time.time() + 25
    subcommands = {name: ["host", "--host", name] for name in hosts}
    for index in "01":
        subcommands[f"shard-{index}"] = ["shard", "--index", index, "--cores", cores,
                                         "--connect-time", start_time - 15]

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, plan / "data", ignore_errors=True)
        participants = [
            cleanup.enter_context(ChildProcess(
                [SIGEDGE_LOAD, subcommand, scenario, *flags, "--dir", plan,
                 "--start-time", start_time, "--output", tmp_path / f"{name}.record"],
                tmp_path / f"{name}.log",
            ))
            for name, (subcommand, *flags) in subcommands.items()
        ]
        for participant in participants:
            assert participant.wait(timeout=90) == 0, participant.read_log()
        assert ["kill zone:1" in host.read_log() for host in participants[:3]] == [0, 1, 0]

    report_path = tmp_path / "report.json"
    records = [tmp_path / f"{name}.record" for name in subcommands]
    run_command(SIGEDGE_LOAD, "check", scenario, *records, "--report", report_path)
    report = json.loads(report_path.read_text())
    assert_lossless_takeover(report)
    memory_sizes = [point["proxy"]["rss_bytes"] for point in report["time_series"]]
    assert memory_sizes[1] < 0.8 * memory_sizes[5]
    assert [phase["name"] for phase in report["phases"][1:]] == [
        "steady state", "kill zone:1", "restart zone:1"
    ]
    usage = report["phases"][-1]["roles"]["generator"]
    assert min(usage["cpus"]["user"], usage["sent_packets_per_s"]) > 0
    assert usage["thread_cpus"]["generator/load-phones"] > 0
    assert 0 < report["connect_times_s"]["phones"]["p50"] <= report["connect_s"]


def test_host_refuses_a_network_without_the_delay_between_regions(tmp_path, ports):
    scenario = write_scenario(tmp_path, "")
    scenario.write_text(scenario.read_text().replace("zones =", "regions = 2, zones ="))
    plan = tmp_path / "plan"
    run_command(SIGEDGE_LOAD, "plan", scenario, "--dir", plan, "--cores", ports.allocate_address(),
                "--hosts", "west=127.0.0.1/cell:0,east=127.0.0.2/cell:1",
                "--base-port", ports.allocate_base_port())
    result = run_command(SIGEDGE_LOAD, "host", scenario, "--dir", plan, "--host", "west",
                         "--start-time", time.time() + 120, "--output", tmp_path / "west.record",
                         expected_status=2)
    shutil.rmtree(plan / "data")
    assert "expected 80 ms (cluster.region_rtt_ms)" in result.stderr
