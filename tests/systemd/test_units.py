"""docs/deployment.md and docs/kamailio.md under systemd.

It alters the machine: run it with scripts/test-systemd.
"""

import json
import os
import re
import socket
import subprocess
import time
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(
    "run-tests.service" not in Path("/proc/cmdline").read_text(), reason="not in the test's guest"
)

CONTROL_UNITS = "sigedge-control@{0,1,2}"
NODE_UNITS = "sigedge-store@{0,1,2} sigedge-gateway@0 sigedge-proxy@{0,1}"
PROBE_COMMAND = "sigedge probe --config edge/agent.toml"
IDENTITY = "sip:phone@edge.sigedge.test"


def run_shell(script, check=True):
    result = subprocess.run(["bash", "-ec", script], capture_output=True, text=True, timeout=180)
    assert not check or result.returncode == 0, f"{script}\n{result.stdout}{result.stderr}"
    return result


def wait_for_success(script, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while run_shell(script, check=time.monotonic() > deadline).returncode != 0:
        time.sleep(1)


def read_healthy_status():
    wait_for_success("sigedge status --dir edge --json >status.json")
    return json.loads(Path("status.json").read_text())


def copy_plan(host="edge0"):
    run_shell(f"""
        sigedge cluster export --dir edge --host {host} --out {host}
        rsync -a --chown root: {host}/ /etc/sigedge/
    """)


def install_core():
    run_shell("""
        cd edge/kamailio
        install -g kamailio -m 640 core-0/* /etc/kamailio/
        echo SHM_MEMORY=256 >>/etc/default/kamailio
        install -D -m 644 core-0/systemd.conf /etc/systemd/system/kamailio.service.d/sigedge.conf
        systemctl daemon-reload && systemctl restart kamailio
    """)


@pytest.fixture(scope="module", autouse=True)
def deploy_cluster():
    os.umask(0o077)
    run_shell("""
        dpkg --install sigedge_*.deb
        systemctl disable --now etcd
        sigedge cluster plan --dir edge --hosts edge0=127.0.0.1 --proxies 2 --gateways 1 \\
            --core 127.0.0.1:5060
    """)
    install_core()
    copy_plan()
    run_shell("chmod -R go= /etc/sigedge")  # As after scp with this umask.
    run_shell(f"systemctl enable --now --no-block {CONTROL_UNITS} {NODE_UNITS}")
    try:
        wait_for_success("sigedge cluster init --dir edge")
        yield
    finally:
        print(run_shell("journalctl --unit 'sigedge-[gps]*' --lines 60 --output cat").stdout)


def test_cluster_serves_with_full_socket_buffers():
    assert "socket buffers" not in str(read_healthy_status())
    assert run_shell("sysctl -n net.core.rmem_max").stdout == "67108864\n"
    run_shell(PROBE_COMMAND)


def test_kamailio_escapes_a_malformed_message_in_the_journal():
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(
            b"OPTIONS sip:core SIP/2.0\r\nVia: \x1b[2J\r\nforged line\r\n\r\n", ("127.0.0.1", 5060)
        )
    command = "journalctl --all --unit kamailio --output cat | grep --text 'forged line'"
    wait_for_success(command)
    for line in run_shell(command).stdout.splitlines():
        assert "\x1b" not in line and not line.startswith("forged")
    assert "FLAGS: AP" in run_shell("kamcmd dispatcher.reload; kamcmd dispatcher.list").stdout


def test_revocation_survives_a_restart_without_etcd():
    run_shell(f"sigedge flow revoke {IDENTITY} --dir edge")
    run_shell(f"systemctl stop {CONTROL_UNITS}; systemctl kill --signal KILL {NODE_UNITS}")
    wait_for_success(f"{PROBE_COMMAND} 2>&1 | grep revoked")
    run_shell(f"systemctl start {CONTROL_UNITS}")
    read_healthy_status()
    run_shell(f"sigedge flow restore {IDENTITY} --dir edge")
    wait_for_success(PROBE_COMMAND)


def test_units_reload_renewed_credentials():
    run_shell("sigedge cert renew --dir edge")
    copy_plan()
    read_healthy_status()
    run_shell(f"systemctl reload {CONTROL_UNITS} {NODE_UNITS}")
    run_shell("cat edge/credentials/control-0.{crt,key} | cmp /run/sigedge-control-0/etcd.pem")
    wait_for_success("test $(journalctl | grep -c 'credentials reloaded') = 6")
    read_healthy_status()
    run_shell(PROBE_COMMAND)


@pytest.mark.parametrize(
    "setting, expected_count", [("", 4), ("CPUQuota=250%", 2), ("CPUAffinity=0-2", 3)]
)
def test_worker_count_follows_the_cpu_limits_of_the_unit(setting, expected_count):
    run_shell(f"""
        sed -i /^cpu_share/d /etc/sigedge/config/proxy-1.toml
        printf '[Service]\\n%s\\n' '{setting}' |
            install -D -m 0644 /dev/stdin /run/systemd/system/sigedge-proxy@1.service.d/cpu.conf
        systemctl daemon-reload
        systemctl restart sigedge-proxy@1
    """)
    read_healthy_status()
    pid = run_shell("systemctl show --property MainPID --value sigedge-proxy@1").stdout.strip()
    assert run_shell(f"cat /proc/{pid}/task/*/comm").stdout.count("worker-") == expected_count


def test_store_and_etcd_member_move_to_a_new_host():
    run_shell("""
        sigedge drain control:1 --dir edge
        sigedge add control --dir edge --host edge1=127.0.0.2 --zone 1 --no-wait
        sigedge add store --dir edge --host edge1 --no-wait
    """)
    copy_plan("edge1")
    run_shell("""
        systemctl enable --now sigedge-control@3 sigedge-store@3
        sigedge add control:3 --dir edge
        sigedge add store:3 --dir edge
        sigedge drain store:1 --dir edge
    """)
    read_healthy_status()
    for unit in ("sigedge-control@1", "sigedge-store@1"):
        wait_for_success(f"systemctl is-active {unit} | grep -x inactive")
    run_shell(PROBE_COMMAND)


def test_no_node_was_denied_an_operation():
    log = run_shell("journalctl --unit 'sigedge-*' --output cat").stdout
    assert "proxy started" in log
    assert not re.findall(r"(?im)^.*(?:not permitted|permission denied|read-only file).*$", log)
