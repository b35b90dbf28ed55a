"""Unmodified phones with only a password, behind a listener and the shipped Kamailio."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.browser_phone import Browser, BrowserPhone
from harness.call_setup import run_core
from harness.kamailio import DOMAIN
from harness.listener_client import write_subscriber_table
from harness.processes import ChildProcess
from harness.sip_socket import Peer
from harness.sipp import SCENARIO_DIRECTORY, Sipp
from harness.tls_softphones import ConsoleBaresip, TlsBaresip, TlsLinphone
from harness.waiting import wait_until

PASSWORD = "correct-horse"
PHONE_NAMES = ["baresip", "linphone", "jssip"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        proxies=1, listeners=1, listener_workers=2,
        overrides={"listener.client_authentication": "core"},
    )
    write_subscriber_table(cluster, dict.fromkeys([*PHONE_NAMES, "sipp", "tab0", "tab1"], PASSWORD))
    with run_core(cluster):
        yield cluster


@pytest.fixture(scope="module")
def browser(cluster):
    with Browser(cluster.directory / "browser", cluster) as started_browser:
        yield started_browser


def start_flow_phone(cluster, ports, user):
    phone = ConsoleBaresip(cluster.directory / user, user, ports.allocate_address())
    phone.add_account(Peer(cluster.start_agent(phone.uri).address))
    return phone


@pytest.fixture(scope="module")
def phones(cluster, browser, module_ports):
    """A phone for each of PHONE_NAMES, and "flow", which has an agent."""
    with contextlib.ExitStack() as resources:
        phones = {
            user: resources.enter_context(phone_class(
                cluster.directory / user, user, PASSWORD, module_ports.allocate_address(), cluster
            ))
            for user, phone_class in (("baresip", TlsBaresip), ("linphone", TlsLinphone))
        }
        phones["flow"] = resources.enter_context(start_flow_phone(cluster, module_ports, "flow"))
        address = cluster.listeners[0].websocket_address
        phones["jssip"] = BrowserPhone(browser, "jssip", PASSWORD, address, has_webrtc_peer=False)
        for phone in phones.values():
            phone.wait_for_event("registered")
        yield phones


def establish_call(caller, callee):
    caller.send_command(f"call {callee.uri}")
    callee.wait_for_event("incoming")
    callee.send_command("answer")
    for phone in (caller, callee):
        phone.wait_for_event("established")


def end_call(phone, peer):
    phone.send_command(phone.hangup_command)
    peer.wait_for_event("ended")
    phone.wait_for_event("ended")


@pytest.mark.parametrize("names", itertools.combinations([*PHONE_NAMES, "flow"], 2), ids="-".join)
def test_phones_call_each_other(phones, names):
    first, second = (phones[name] for name in names)
    for call_order, end_order in itertools.product([(first, second), (second, first)], repeat=2):
        establish_call(*call_order)
        end_call(*end_order)


@pytest.mark.parametrize("name", [*PHONE_NAMES, "flow"])
def test_sipp_calls_and_answers(cluster, phones, ports, tmp_path, name):
    """Debian builds SIPp without TLS, so socat encrypts its TCP connection."""
    phone, tunnel_address, log_path = phones[name], ports.allocate_address(), tmp_path / "log"
    authority_path = cluster.credential_directory / "node-ca.crt"
    with ChildProcess(
        ["socat", "-d", "-d", f"TCP-LISTEN:{tunnel_address.port},bind={tunnel_address.host}",
         f"OPENSSL:{cluster.listeners[0].address},cafile={authority_path}"], tmp_path / "socat.log",
    ) as tunnel:
        tunnel.wait_for_log("listening on")
        with Sipp(
            tmp_path, "password-caller", ports.allocate_address(), tunnel_address, "-t", "t1",
            "-m", 1, "-s", name, "-au", "sipp", "-ap", PASSWORD, "-trace_logs", "-log_file",
            log_path, "-oocsf", SCENARIO_DIRECTORY / "password-callee.xml",
        ) as sipp:
            phone.wait_for_event("incoming")
            phone.send_command("answer")
            for next_command in (f"call sip:sipp@{DOMAIN}", None):
                phone.wait_for_event("established")
                phone.send_command(phone.hangup_command)
                phone.wait_for_event("ended")
                if next_command:
                    phone.send_command(next_command)
            wait_until(lambda: "answered a call" in log_path.read_text(), "SIPp has the BYE", 30)
            sipp.kill()


def test_two_tabs_complete_a_webrtc_call(cluster, browser):
    tabs = []
    for user in ("tab0", "tab1"):
        address = cluster.listeners[0].websocket_address
        tabs.append(BrowserPhone(browser, user, PASSWORD, address, has_webrtc_peer=True))
        tabs[-1].wait_for_event("registered")
    establish_call(*tabs)
    wait_until(
        lambda: all(tab.evaluate("countReceivedPackets()") > 10 for tab in tabs),
        "audio arrives in both tabs", timeout_s=30,
    )
    end_call(*tabs)


@pytest.mark.slow
def test_phones_can_be_called_after_a_crash(cluster, phones, ports):
    """Prints how long each phone takes to register again, and which side can end its old call."""
    with contextlib.ExitStack() as resources:
        peers = {
            name: resources.enter_context(start_flow_phone(cluster, ports, f"peer-{name}"))
            for name in PHONE_NAMES
        }
        for peer in peers.values():
            peer.wait_for_event("registered")
        for hanging_side in ("client", "peer"):
            for name, peer in peers.items():
                establish_call(peer, phones[name])
            killed_at = time.monotonic()
            cluster.listeners[0].restart()

            def measure_delay(name, killed_at=killed_at):
                phones[name].wait_for_event("registered", timeout_s=150)
                return time.monotonic() - killed_at

            with ThreadPoolExecutor() as executor:
                delays = dict(zip(peers, executor.map(measure_delay, peers)))
            for name, peer in peers.items():
                first, second = phones[name], peer
                if hanging_side == "peer":
                    first, second = second, first
                first.send_command(first.hangup_command)
                first.wait_for_event("ended", timeout_s=40)
                try:
                    second.wait_for_event("ended", timeout_s=3)
                    has_ended = True
                except TimeoutError:
                    has_ended = False
                    second.send_command(second.hangup_command)
                    second.wait_for_event("ended", timeout_s=40)
                print(f"{name}: registered after {delays[name]:.1f} s; "
                      f"the {hanging_side}'s BYE arrives: {has_ended}")
                assert has_ended or hanging_side == "peer"
                establish_call(peer, phones[name])
                end_call(peer, phones[name])
