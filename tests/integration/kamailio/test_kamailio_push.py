"""Apps that deploy/kamailio wakes through a push relay."""

import contextlib
import signal
import time

import pytest

from harness.kamailio_network import KamailioNetwork, answer_call, end_call
from harness.pushed_app import PUSH_PARAMETERS, receive_push


@pytest.mark.parametrize("suspends_agent", [True, False])
def test_app_with_a_resident_flow_rings_when_it_wakes(network, start_phone, suspends_agent):
    caller, app = network.carrier, start_phone(PUSH_PARAMETERS)
    with contextlib.ExitStack() as cleanup:
        if suspends_agent:
            app.agent.pause()
            cleanup.callback(app.agent.resume)
        invite = caller.send_request("INVITE", app.uri)
        receive_push(network.push_relay, app.uri)
        with pytest.raises(TimeoutError):
            network.voicemail.receive_message(invite, timeout_s=9)
    end_call(caller, app, answer_call(caller, app, invite, app.receive_request(invite)))


def test_push_names_a_caller_whose_user_has_a_parameter(network, start_phone):
    app = start_phone(PUSH_PARAMETERS + "1" * 800)
    app.agent.close()
    caller_uri = "sip:+15550199;verstat=TN-Validation-Passed@carrier.test;user=phone"
    network.carrier.send_request("INVITE", app.uri, from_uri=caller_uri)
    push = receive_push(network.push_relay, app.uri)
    assert push.get_value("From").startswith("<sip:+15550199@carrier.test>")
    assert "token" + "1" * 800 in push.start_line


def test_declined_call_does_not_wait_for_a_sleeping_app(network, start_phone):
    phone, app = (start_phone(parameters, user="declining") for parameters in ("", PUSH_PARAMETERS))
    app.agent.send_signal(signal.SIGTERM)
    app.agent.wait_for_exit()
    invite = network.carrier.send_request("INVITE", phone.uri)
    phone.send_response(phone.receive_request(invite), 603)
    start_time = time.monotonic()
    assert network.carrier.receive_response(invite).status_code == 603
    assert time.monotonic() - start_time < 15


def test_refused_push_is_repeated(network, start_phone):
    app, relay = start_phone(PUSH_PARAMETERS), network.push_relay
    app.agent.close()
    network.carrier.send_request("INVITE", app.uri)
    while (push := relay.receive_message()).get_value("To") != f"<{app.uri}>":
        pass
    relay.send_response(push, 503)
    call_id = push.get_value("Call-ID")
    while receive_push(relay, app.uri, timeout_s=10).get_value("Call-ID") == call_id:
        pass


def test_only_a_valid_app_is_told_to_refresh_its_binding(network, start_phone):
    revoked_app, app = start_phone(PUSH_PARAMETERS), start_phone(PUSH_PARAMETERS)
    revoked_app.contact += ";expires=165"
    revoked_app.register_contact()
    deadline = time.monotonic() + 20
    network.cluster.run_admin_command("flow", "revoke", revoked_app.uri)
    app.contact += ";expires=153"
    app.register_contact()
    app.agent.send_signal(signal.SIGTERM)
    push = receive_push(network.push_relay, app.uri)
    assert PUSH_PARAMETERS in push.start_line and push.get_value("Subject") == "refresh"
    with pytest.raises(TimeoutError):
        receive_push(network.push_relay, revoked_app.uri, deadline - time.monotonic())


def test_pushed_call_waits_20_s_behind_a_sole_gateway(start_cluster, ports):
    with contextlib.ExitStack() as resources:
        network = resources.enter_context(
            KamailioNetwork(lambda **options: start_cluster(**options | {"gateways": 1}), ports)
        )
        app = resources.enter_context(network.open_phone_factory(ports))(PUSH_PARAMETERS)
        app.agent.pause()
        resources.callback(app.agent.resume)
        start_time = time.monotonic()
        network.voicemail.receive_request(network.carrier.send_request("INVITE", app.uri))
        assert time.monotonic() - start_time > 19
