"""An app that announces its sleep, and the calls that wait for it."""

import contextlib
import signal
import time

import pytest

from harness.app_link import open_app_link
from harness.kamailio import DOMAIN
from harness.library_phone import LibraryPhone, open_tcp_core
from harness.pushed_app import PushedApp, receive_push
from harness.python_phone import PythonPhone
from harness.sip_socket import complete_transaction, register_phone
from harness.waiting import wait_until

KEEPALIVE_INTERVAL_S = 1


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp", keepalive_interval_s=KEEPALIVE_INTERVAL_S)


def wait_until_unreachable(core, binding):
    def is_refused():
        core.send_message(request := binding.make_request(core, "OPTIONS"))
        with contextlib.suppress(TimeoutError):
            response = core.receive_message(like=request, timeout_s=0.5)
            return response.get_value("Sigedge-Reason") == "no-flow"

    wait_until(is_refused, "no proxy has the flow", KEEPALIVE_INTERVAL_S * 3 + 5)


def send_refused_invite(core, binding, *headers):
    """Return the INVITE and the gateway's 430."""
    invite = core.make_request("INVITE", binding.contact_uri, [f"Route: {binding.path}", *headers])
    core.send_message(invite)
    response = core.receive_final_message(invite)
    assert response.get_value("Sigedge-Reason") == "no-flow"
    return invite, response


def send_failure_ack(core, invite, response):
    ack = invite.replace_text("INVITE", "ACK")
    to_lines = [f"To: {message.get_value('To')}" for message in (invite, response)]
    core.send_message(ack.replace_text(*to_lines))


def receive_until_answered(phone, core):
    """Return what `phone` receives during two transactions of its own."""
    messages = []
    for _ in range(2):
        phone.send_message(request := phone.make_request())
        core.send_message(core.receive_message(like=request).make_response(), core.last_source)
        while (message := phone.receive_message()).status_code is None:
            messages.append(message)
    return messages


def test_sleeping_app_sends_nothing_and_wakes_without_a_handshake(cluster, core):
    def count_replying_proxies():
        packets = link.record.packets[packet_count:]
        return len({packet.epoch for packet in packets if packet.is_downlink})

    packet_count = 0
    with open_app_link(rtt_s=0.02) as link, contextlib.ExitStack() as resources:
        with link.namespace.enter_thread():
            phone = resources.enter_context(LibraryPhone(cluster))
        binding = register_phone(phone, core)
        for wake_by_send in (False, True):
            wait_until(lambda: count_replying_proxies() == 3, "no proxy is loading the flow")
            phone.call_function("notify_sleep")
            wait_until_unreachable(core, binding)
            packet_count = len(link.record.packets)
            phone.call_function("notify_network_change")
            send_refused_invite(core, binding)
            time.sleep(1.5 * KEEPALIVE_INTERVAL_S)
            assert link.record.packets[packet_count:] == []
            assert phone.get_status().state == "asleep"
            if not wake_by_send:
                phone.call_function("notify_wake")
                wait_until(lambda: link.record.packets[packet_count:], "it sends keepalives")
            receive_until_answered(phone, core)
            complete_transaction(core, phone, binding.make_request(core))
        assert phone.get_status().handshake_count == len(link.record.connections) == 1


def test_python_client_sleeps_and_wakes(cluster, core):
    with contextlib.ExitStack() as cleanup:
        phone = PythonPhone(cluster, cleanup, core)
        wait_until(lambda: len(phone.client.answering_addresses) == 3, "three routes answer")
        phone.loop.call_soon_threadsafe(phone.client.notify_sleep)
        wait_until_unreachable(core, phone.binding)
        phone.loop.call_soon_threadsafe(phone.client.notify_wake)
        phone.wait_for_standby()
        phone.check_uplink()
        assert phone.client.handshake_count == 1


def test_app_that_sleeps_past_its_flow_gets_a_new_one(start_cluster):
    cluster = start_cluster(proxies=1, core_transport="tcp", flow_lifetime_s=2)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        phone.find_serving_proxy(1)
        phone.call_function("notify_sleep")
        time.sleep(2.5)
        complete_transaction(phone, core, phone.make_request())


@pytest.mark.parametrize("case", ["waiting", "not pushed", "abandoned", "ended", "cancelled"])
def test_waking_app_gets_no_invite_that_was_refused(cluster, core, case):
    """This core repeats nothing by itself."""
    with LibraryPhone(cluster) as phone:
        binding = register_phone(phone, core)
        phone.find_serving_proxy(3)
        phone.call_function("notify_sleep")
        wait_until_unreachable(core, binding)
        headers = [] if case == "not pushed" else ["Sigedge-Pushed: 1"]
        invite, response = send_refused_invite(core, binding, *headers)
        if case in ("not pushed", "ended"):
            send_failure_ack(core, invite, response)
        elif case == "cancelled":
            core.send_message(invite.replace_text("INVITE", "CANCEL"))
        if case != "waiting":
            time.sleep(2 if case == "abandoned" else 0.3)
        phone.call_function("notify_wake")
        if case == "waiting":
            notice = core.receive_message(like=invite)
            assert notice.status_code == 100
            assert notice.get_value("Sigedge-Reason") == "flow-returned"
        methods = [
            request.start_line.split()[0] for request in receive_until_answered(phone, core)
            if request.get_value("Call-ID") == invite.get_value("Call-ID")
        ]
        assert methods == (["CANCEL"] if case in ("ended", "cancelled") else [])


def test_shipped_core_repeats_a_call_when_the_flow_returns(network):
    """The push follows the first copy, and the core's timer sends the second after 0.5 s."""
    uri, caller = f"sip:returning@{DOMAIN}", network.carrier
    with PushedApp(network.cluster, *network.cluster.issue_phone_credential(uri), uri) as app:
        app.register_contact()
        delays_s = []
        for _ in range(3):
            app.find_serving_proxy(len(network.cluster.proxies))
            app.call_function("notify_sleep")
            time.sleep(0.2)
            invite = caller.send_request("INVITE", uri)
            receive_push(network.push_relay, uri)
            wake_time = time.monotonic()
            app.call_function("notify_wake")
            app.send_message(app.receive_request(invite).make_response(603))
            delays_s.append(time.monotonic() - wake_time)
            assert caller.receive_response(invite).status_code == 603
        assert min(delays_s) < 0.25


@pytest.mark.parametrize("delay_s", [0, 2, pytest.param(15, marks=pytest.mark.slow)])
def test_caller_that_hangs_up_first_stops_the_woken_app(network, delay_s):
    uri, caller = f"sip:cancelled{delay_s}@{DOMAIN}", network.carrier
    credential = network.cluster.issue_phone_credential(uri)
    with PushedApp(network.cluster, *credential, uri) as app:
        app.register_contact()
    invite = caller.send_request("INVITE", uri)
    push = receive_push(network.push_relay, uri)
    caller.send_message(invite.replace_text("INVITE", "CANCEL"))
    assert caller.receive_response(invite).status_code == 487
    time.sleep(delay_s)
    with PushedApp(network.cluster, *credential, uri) as app:
        cancel = app.receive_message()
        assert cancel.start_line.startswith("CANCEL ")
        assert cancel.get_value("Call-ID") == push.body.decode()


def test_killed_app_stops_ringing_for_a_caller_that_has_hung_up(network, start_phone):
    caller, app = network.carrier, start_phone(";pn-provider=fcm;pn-prid=token")
    app.agent.send_signal(signal.SIGKILL)
    app.close_connections()
    invite = caller.send_request("INVITE", app.uri)
    receive_push(network.push_relay, app.uri)
    caller.send_message(cancel := invite.replace_text("INVITE", "CANCEL"))
    assert caller.receive_response(invite).status_code == 487
    app.agent.restart()
    app.receive_request(cancel)
