"""The configuration in deploy/kamailio, on two core nodes behind two gateways."""

import base64
import collections
import re
import signal
import time

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import UserAgent, answer_call, cancel_call, end_call, start_call
from harness.processes import REPOSITORY_ROOT, run_sigedge
from harness.sip_socket import Peer
from harness.waiting import wait_until


def test_plan_has_the_shipped_files_unchanged(network):
    for path in (REPOSITORY_ROOT / "deploy/kamailio").iterdir():
        assert (network.cores[1].directory / path.name).read_text() == path.read_text()


def test_plan_names_its_single_points_of_failure(tmp_path):
    def plan_cluster(name, *flags):
        hosts = "--hosts=a=192.0.2.1,b=192.0.2.2,c=192.0.2.3"
        result = run_sigedge("cluster", "plan", "--dir", tmp_path / name, hosts, *flags)
        return result.stdout + result.stderr

    output = plan_cluster("small", "--core=192.0.2.9:5060", "--gateways=1", "--etcd-members=1")
    for text in ("every gateway", "etcd's quorum", "192.0.2.9 is the only host of the core pool"):
        assert text in output
    assert "every proxy" not in output and "stores' quorum" not in output
    output = plan_cluster("redundant", "--core=192.0.2.9:5060,192.0.2.10:5060")
    assert "single point of failure" not in output.lower()


def test_upgrade_replaces_older_scripts_and_keeps_the_operators_files(network):
    directory = network.cores[1].directory
    list_text = (directory / "dispatcher.list").read_text()
    key_paths = [core.directory / "key.cfg" for core in network.cores]
    key_text = key_paths[0].read_text()
    key_paths[1].unlink()
    (directory / "kamailio.cfg").write_text("edited")
    network.cluster.run_admin_command("cluster", "upgrade")
    assert (directory / "kamailio.cfg").read_text().startswith("#!KAMAILIO")
    assert (directory / "kamailio.cfg.old").read_text() == "edited"
    assert (directory / "dispatcher.list").read_text() == list_text
    assert key_paths[0].read_text() == key_paths[1].read_text() == key_text
    for path in key_paths:
        assert path.stat().st_mode & 0o007 == 0


def test_phone_cannot_use_another_identity(start_phone):
    phone, other_phone = start_phone(), start_phone()
    registration = phone.send_request("REGISTER", other_phone.uri)
    assert phone.receive_response(registration).status_code == 403
    message = phone.send_request("MESSAGE", other_phone.uri, from_uri=f"sip:bank@{DOMAIN}")
    assert phone.receive_response(message).status_code == 403

    answer = answer_call(phone, other_phone, *start_call(phone, other_phone))
    forged_answer = answer.make_call_id_unique().replace_text(phone.uri, f"sip:bank@{DOMAIN}")
    message = phone.send_in_dialog("MESSAGE", forged_answer)
    received_message = other_phone.receive_request(message)
    assert received_message.get_value("From") == f"<{phone.uri}>;tag=caller"
    other_phone.send_response(received_message, 200)
    assert phone.receive_response(message).status_code == 200


def test_one_identity_cannot_take_all_transaction_memory(network, ports):
    with UserAgent(ports.allocate_address(), Peer(network.cores[0].address, "tcp"), "") as gateway:

        def send_large_request(user):
            headers = [f"P-Asserted-Identity: <sip:{user}@{DOMAIN}>"]
            request = gateway.make_request("MESSAGE", headers=headers, body=b"x" * 60_000)
            gateway.send_message(request)
            return gateway.receive_response(request).status_code

        assert send_large_request("flooding") == 403
        assert any(send_large_request("flooding") == 503 for _ in range(1000))
        assert send_large_request("other") == 403


def test_unlisted_host_is_neither_served_nor_contacted(network, start_phone, ports):
    phone, core_address = start_phone(), network.cores[0].address
    with UserAgent(ports.allocate_address("127.0.0.2"), Peer(core_address), "unlisted") as host:
        assert host.receive_response(host.send_request("MESSAGE", phone.uri)).status_code == 403
        answer = phone.make_request("INVITE").make_response(
            200, [host.contact, f"Record-Route: <sip:{core_address};lr>"]
        )
        assert phone.receive_response(phone.send_in_dialog("BYE", answer)).status_code == 403


def test_carrier_gets_an_anonymous_call_without_the_identity(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    invite = phone.send_request(
        "INVITE", f"sip:+15550100@{DOMAIN}", ["Privacy: id"], "sip:anonymous@anonymous.invalid"
    )
    received_invite = carrier.receive_request(invite)
    assert received_invite.get_values("P-Asserted-Identity") == []
    assert b"Sigedge-" not in received_invite.data
    end_call(phone, carrier, answer_call(phone, carrier, invite, received_invite))
    end_call(carrier, phone, answer_call(carrier, phone, *start_call(carrier, phone)))


@pytest.mark.parametrize(
    "server_name, user, node_count", [("carrier", "+15550100", 1), ("voicemail", "unknown", 1)]
)
def test_call_to_a_server_passes_the_expected_nodes_and_its_answer_is_repeated(
    network, start_phone, server_name, user, node_count
):
    """A peer without a binding must stay out of the call, which would otherwise fail with it."""
    phone, server = start_phone(), getattr(network, server_name)
    network.wait_for_probes()
    invite = phone.send_request("INVITE", f"sip:{user}@{DOMAIN}")
    received_invite = server.receive_request(invite)
    # The phone and the gateway add the other two.
    assert ",".join(received_invite.get_values("Via")).count("SIP/2.0/") == 2 + node_count
    for _ in range(2):
        server.send_response(received_invite, 200)
        assert phone.receive_response(invite).status_code == 200
        # The gateway absorbs a copy until it has the agent's acknowledgement of the previous one.
        # That acknowledgement precedes this request on the flow.
        phone.register_contact()


def test_message_of_60_kb_reaches_a_phone(start_phone):
    sender, receiver = start_phone(), start_phone()
    body = bytes(range(250)) * 240
    message = sender.send_request("MESSAGE", receiver.uri, body=body)
    assert receiver.receive_request(message).body == body


@pytest.mark.parametrize("callee_state", ["unknown", "busy", "closed", "silent"])
def test_call_to_unavailable_phone_reaches_voicemail(network, start_phone, callee_state):
    caller, callee, voicemail = start_phone(), start_phone(), network.voicemail
    uri = f"sip:unknown@{DOMAIN}" if callee_state == "unknown" else callee.uri
    if callee_state == "closed":
        callee.agent.send_signal(signal.SIGTERM)
        callee.agent.wait_for_exit()
    if callee_state == "silent":
        callee.agent.pause()
    start_time = time.monotonic()
    invite = caller.send_request("INVITE", uri)
    if callee_state == "busy":
        callee.send_response(callee.receive_request(invite), 486)

    received_invite = voicemail.receive_request(invite)
    assert time.monotonic() - start_time < (9 if callee_state == "silent" else 4)
    if callee_state == "silent":
        callee.agent.kill()  # The phone's teardown would wait for it to close the connection.
    reason = "user-busy" if callee_state == "busy" else "unavailable"
    assert received_invite.get_value("Diversion") == f"<{uri}>;reason={reason}"
    assert received_invite.get_values("Route") == []
    end_call(caller, voicemail, answer_call(caller, voicemail, invite, received_invite))


def test_call_to_sleeping_app_sends_a_push_and_rings_once_it_wakes(network, start_phone):
    caller, callee = start_phone(), start_phone(";pn-provider=fcm;pn-prid=token7")
    assert callee.register_contact().get_value("Feature-Caps") == '*;+sip.pns="fcm"'
    callee.agent.send_signal(signal.SIGTERM)
    callee.agent.wait_for_exit()

    def call_sleeping_app():
        invite = caller.send_request("INVITE", callee.uri)
        push = network.push_relay.receive_message()
        while push.body.decode() != invite.get_value("Call-ID"):
            push = network.push_relay.receive_message()
        network.push_relay.send_response(push, 200)
        assert ";pn-provider=fcm;pn-prid=token7" in push.start_line
        return invite

    invite = call_sleeping_app()
    caller.send_message(invite.replace_text("INVITE", "CANCEL"))
    assert caller.receive_response(invite).status_code == 487

    invite = call_sleeping_app()
    time.sleep(1)
    callee.close_connections()
    callee.agent.restart()
    wake_time = time.monotonic()
    received_invite = callee.receive_request(invite)
    print(f"the app rang {time.monotonic() - wake_time:.3f} s after it had a flow")
    assert time.monotonic() - wake_time < 1
    end_call(caller, callee, answer_call(caller, callee, invite, received_invite))


@pytest.mark.parametrize("gateway_index", [0, 1])
def test_calls_survive_the_loss_of_either_gateway(network, start_phone, gateway_index):
    caller, callee = start_phone(), start_phone()
    network.wait_for_probes()
    answer = answer_call(caller, callee, *start_call(caller, callee))
    ringing_call = start_call(caller, callee)
    cancelled_call = start_call(caller, callee)
    gateway = network.cluster.gateways[gateway_index]
    gateway.kill()
    try:
        cancel_call(caller, callee, *cancelled_call)
        end_call(caller, callee, answer)
        end_call(caller, callee, answer_call(caller, callee, *ringing_call))
        for _ in range(10):
            end_call(caller, callee, answer_call(caller, callee, *start_call(caller, callee)))
    finally:
        gateway.restart()


def test_requests_of_one_node_reach_every_gateway_worker(network, start_phone):
    phone = start_phone()
    workers_by_source = collections.defaultdict(set)

    def has_used_both_workers():
        message = phone.receive_request(network.carrier.send_request("MESSAGE", phone.uri))
        phone.send_response(message, 200)
        # A return token has the core's address, and after three more bytes the worker's index.
        token = base64.urlsafe_b64decode(re.search(rb"token=([\w-]+)", message.data)[1])
        workers_by_source[token[:18]].add(token[21])
        return len(workers_by_source[token[:18]]) == 2

    wait_until(has_used_both_workers, "two workers have received a request", timeout_s=10)


def test_ping_in_the_dialog_of_a_closed_phone_gets_408(network, start_phone):
    phone, carrier = start_phone(), network.carrier
    answer = answer_call(carrier, phone, *start_call(carrier, phone))
    phone.agent.send_signal(signal.SIGTERM)
    phone.agent.wait_for_exit()
    assert carrier.receive_response(carrier.send_in_dialog("OPTIONS", answer)).status_code == 408


def test_node_in_maintenance_serves_phones_and_turns_servers_away(network, start_phone):
    caller, callee, carrier = start_phone(), start_phone(), network.carrier
    for core in network.cores:
        core.run_rpc("cfg.set", "sigedge", "maintenance", 1)
    try:
        end_call(caller, callee, answer_call(caller, callee, *start_call(caller, callee)))
        invite = carrier.send_request("INVITE", callee.uri)
        assert carrier.receive_response(invite).status_code == 503
    finally:
        for core in network.cores:
            core.run_rpc("cfg.set", "sigedge", "maintenance", 0)


def test_requests_execute_once_across_a_gateway_pause(network, start_phone):
    sender, receiver = network.carrier, start_phone()
    network.wait_for_probes()
    gateway = network.cluster.gateways[0]
    gateway.pause()
    try:
        messages = [sender.send_request("MESSAGE", receiver.uri) for _ in range(20)]
        call_ids = []
        for _ in messages:
            received_message = receiver.receive_message()
            call_ids.append(received_message.get_value("Call-ID"))
            receiver.send_response(received_message, 200)
    finally:
        gateway.resume()
    assert sorted(call_ids) == sorted(message.get_value("Call-ID") for message in messages)
    with pytest.raises(TimeoutError):
        receiver.receive_message(timeout_s=1)


@pytest.mark.parametrize("core_index", [0, 1])
def test_cancel_reaches_a_node_in_maintenance_through_any_gateway(network, start_phone, core_index):
    caller, callee = start_phone(), start_phone()
    ringing_call = start_call(caller, callee)
    network.cores[core_index].run_rpc("cfg.set", "sigedge", "maintenance", 1)
    try:
        time.sleep(1.5)  # The other node probes each second.
        for gateway in network.cluster.gateways:
            gateway.restart()
            wait_until(
                lambda: gateway.get_metric("sigedge_gateway_core_nodes", state="refusing") == 1,
                f"{gateway} avoids the node",
            )
        cancel_call(caller, callee, *ringing_call)
    finally:
        network.cores[core_index].run_rpc("cfg.set", "sigedge", "maintenance", 0)


@pytest.mark.parametrize("core_index", [0, 1])
def test_registrations_and_dialogs_outlive_either_core_node(network, start_phone, core_index):
    caller, callee = start_phone(), start_phone()

    def has_registrations(core):
        lookups = [core.run_rpc("ul.lookup", "location", ua.uri[4:]) for ua in (caller, callee)]
        return all("Path: <sip:" in output for output in lookups)

    wait_until(lambda: all(map(has_registrations, network.cores)), "the nodes have replicated")
    answer = answer_call(caller, callee, *start_call(caller, callee))
    network.cores[core_index].stop()
    try:
        end_call(caller, callee, answer)
        end_call(callee, caller, answer_call(callee, caller, *start_call(callee, caller)))
    finally:
        core = network.cores[core_index] = network.start_core(core_index)
    wait_until(lambda: has_registrations(core), "the restarted node has the registrations")
