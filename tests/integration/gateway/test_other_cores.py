"""Cores without the shipped configuration. One that is not on the PATH is skipped."""

import contextlib
import shutil
import signal
from pathlib import Path

import pytest

from harness.call_setup import run_subscriber
from harness.kamailio_network import UserAgent, answer_call, start_call
from harness.processes import ChildProcess, run_command
from harness.sip_socket import Peer
from harness.waiting import wait_until

pytestmark = pytest.mark.slow

ARGUMENTS = {
    "asterisk": ["-fn", "-C", "asterisk.conf"],
    "kamailio": ["-DD", "-E", "-n1", "-Y.", "-f", "kamailio.cfg"],
    "opensips": ["-F", "-f", "opensips.cfg"],
}


def wait_for_core(cluster):
    for gateway in cluster.gateways:
        wait_until(
            lambda: gateway.get_metric("sigedge_gateway_core_nodes", state="available"),
            f"the core answers the probes of {gateway}",
        )


def restart_gateways(cluster):
    for gateway in cluster.gateways:
        gateway.restart()
    wait_for_core(cluster)


@pytest.fixture
def core(request, start_cluster, run_path):
    executable = shutil.which(request.param) or pytest.skip(f"{request.param} is not on the PATH")
    transport = "udp" if request.param == "asterisk" else "tcp"
    cluster = start_cluster(gateways=2, gateway_workers=2, core_transport=transport)
    values = {
        "ADDRESS": cluster.core_address,
        "DIRECTORY": run_path,
        "PREFIX": Path(executable).parents[1],
    }
    for path in (Path(__file__).parents[1] / "harness/other_cores").iterdir():
        text = path.read_text()
        for name, value in values.items():
            text = text.replace(name, str(value))
        (run_path / path.name).write_text(text)
    *flags, config_name = ARGUMENTS[request.param]
    with ChildProcess([executable, *flags, run_path / config_name], run_path / "core.log") as core:
        core.cluster = cluster
        wait_for_core(cluster)
        yield core


@pytest.fixture
def scripted_phones(core, ports):
    with contextlib.ExitStack() as stack:
        phones = []
        for user in ("alice", "bob"):
            agent = core.cluster.start_agent(user)
            phone = UserAgent(ports.allocate_address(), Peer(agent.address, "tcp"), user)
            phone.agent = agent
            stack.enter_context(phone).register_contact()
            phones.append(phone)
        yield phones


@pytest.fixture
def subscribers(core, ports):
    with (
        run_subscriber(core.cluster, ports, "alice") as alice,
        run_subscriber(core.cluster, ports, "bob", "tcp") as bob,
    ):
        yield alice, bob


@pytest.mark.parametrize("core", ["asterisk", "opensips"], indirect=True)
def test_calls_are_answered_and_cancelled_before_and_after_the_gateways_restart(core, subscribers):
    caller, callee = subscribers
    caller.start_call(callee)
    caller.end_call(callee)
    caller.start_call(callee)
    callee.answer_call(caller)
    restart_gateways(core.cluster)
    callee.end_call(caller)
    callee.start_call(caller)
    caller.answer_call(callee)
    callee.end_call(caller)
    # Debian's fail2ban filter bans the source of such a line.
    assert "No matching endpoint found" not in core.read_log()


@pytest.mark.parametrize("core", ["asterisk", "opensips"], indirect=True)
def test_call_is_cancelled_through_a_gateway_that_did_not_carry_it(core, subscribers):
    caller, callee = subscribers
    caller.start_call(callee)
    restart_gateways(core.cluster)
    caller.end_call(callee)


@pytest.mark.parametrize("core, timeout_s", [("kamailio", 60), ("opensips", 20)], indirect=["core"])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_core_ends_the_dialog_of_a_dead_phone(scripted_phones, signal_number, timeout_s):
    caller, callee = scripted_phones
    answer = answer_call(caller, callee, *start_call(caller, callee))
    callee.agent.send_signal(signal_number)

    def answer_request():
        request = caller.receive_message(answer, timeout_s)
        caller.send_response(request, 200)
        return request.start_line.startswith("BYE ")

    wait_until(answer_request, "the caller gets a BYE", timeout_s)


@pytest.mark.parametrize("core", ["opensips"], indirect=True)
def test_large_message_on_a_slow_link_closes_no_connection(core, scripted_phones):
    sender, receiver = scripted_phones
    run_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_size", 1500)
    run_command(*"tc qdisc add dev lo root tbf rate 20mbit burst 2kb limit 4mb".split())
    try:
        message = sender.send_request("MESSAGE", receiver.uri, body=b"x" * 60_000)
        assert receiver.receive_message(message, timeout_s=4).body == message.body
    finally:
        run_command(*"tc qdisc del dev lo root".split())
    assert "message is not complete yet" not in core.read_log()
