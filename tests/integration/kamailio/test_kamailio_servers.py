"""Carriers and voicemail servers behind the configuration in deploy/kamailio."""

import contextlib
import re
import time

import pytest

from harness.kamailio import DOMAIN
from harness.kamailio_network import (
    KamailioNetwork, UserAgent, answer_call, end_call, get_status_code,
)
from harness.sip_socket import Peer
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def network(start_module_cluster, module_ports):
    """The second carrier uses TCP."""
    with KamailioNetwork(start_module_cluster, module_ports) as started:
        address, core_peer = module_ports.allocate_address(), Peer(started.addresses[0], "tcp")
        second_carrier = started.enter_context(UserAgent(address, core_peer, "second"))
        for core in started.cores:
            core.add_destinations({5: f"{address};transport=tcp"})
        started.carriers = [started.carrier, second_carrier]
        yield started


@pytest.fixture(scope="module")
def phone(network, module_ports):
    with network.open_phone_factory(module_ports) as start_phone:
        yield start_phone(user="+15550111")


@contextlib.contextmanager
def edit_dispatcher_lists(network, pattern, replacement):
    def load_list(core, text):
        (core.directory / "dispatcher.list").write_text(text)
        assert "error" not in core.run_rpc("dispatcher.reload")

    with contextlib.ExitStack() as cleanup:
        for core in network.cores:
            original_text = (core.directory / "dispatcher.list").read_text()
            cleanup.callback(load_list, core, original_text)
            load_list(core, re.sub(pattern, replacement, original_text))
        yield


def receive_at_carrier(network, request):
    """Return the carrier that gets `request`, and what it got."""

    def poll_carriers():
        for carrier in network.carriers:
            with contextlib.suppress(TimeoutError):
                return carrier, carrier.receive_message(request, timeout_s=0.01)

    return wait_until(poll_carriers, "a carrier gets the request", timeout_s=3, interval_s=0)


@pytest.mark.parametrize(
    "uri, expected_prefix",
    [
        (f"sip:112@{DOMAIN}", "sip:112@"),
        ("tel:9-1-1;phone-context=+1", "sip:911@"),
        ("urn:service:sos.fire", "urn:service:sos.fire "),
        (f"sip:%2B15550100@{DOMAIN}", "sip:+15550100@"),
        (f"sip:+1-555-0100@{DOMAIN};user=phone", "sip:+15550100@"),
        (f"sip:+15550100;npdi;rn=+15550199@{DOMAIN}", "sip:+15550100@"),
        ("tel:+1(555)0100", "sip:+15550100@"),
    ],
)
def test_carrier_gets_each_form_of_a_number(network, phone, uri, expected_prefix):
    invite = phone.send_request("INVITE", uri, ["Privacy: id"])
    carrier, received_invite = receive_at_carrier(network, invite)
    assert received_invite.start_line.startswith(f"INVITE {expected_prefix}")
    is_emergency = "+" not in expected_prefix
    assert bool(received_invite.get_values("P-Asserted-Identity")) == is_emergency
    end_call(phone, carrier, answer_call(phone, carrier, invite, received_invite))


@pytest.mark.parametrize("user", ["112", "+15550100"])
def test_call_gets_503_while_every_carrier_is_down(network, phone, user):
    def set_carrier_state(state):
        for core in network.cores:
            core.run_rpc("dispatcher.set_state", state, 5, "all")

    set_carrier_state("i")
    try:
        invite = phone.send_request("INVITE", f"sip:{user}@{DOMAIN}")
        assert phone.receive_response(invite).status_code == 503
    finally:
        set_carrier_state("a")


@pytest.mark.parametrize("uri, expected_status", [("tel:5550100", 404), ("urn:service:x", 416)])
def test_call_that_no_server_handles_is_refused(phone, uri, expected_status):
    assert phone.receive_response(phone.send_request("INVITE", uri)).status_code == expected_status


@pytest.mark.parametrize(
    "uri",
    [
        *(f"sip:{user}@{DOMAIN}" for user in ("5550100", "110", "%35550100", "*31%23112", "555p1")),
        "sip:bob@other.test",
        f"sip:{DOMAIN}",
    ],
)
def test_call_for_no_local_subscriber_gets_404(network, phone, uri):
    for caller in (phone, network.carrier):
        assert get_status_code(caller, caller.send_request("INVITE", uri)) == 404


def test_outside_number_gets_404_if_no_carrier_is_listed(network, phone):
    with edit_dispatcher_lists(network, r"(?m)^5 .*", ""):
        assert get_status_code(phone, phone.send_request("INVITE", f"sip:+1555@{DOMAIN}")) == 404


def test_subscriber_without_a_binding_has_a_mailbox(network, phone):
    for core in network.cores:
        core.run_rpc("cfg.set", "sigedge", "mailbox_users", "^([a-z]|7[0-9]{3}$)")
        wait_until(
            lambda: "Path:" in core.run_rpc("ul.lookup", "location", f"s:{phone.uri[4:]}"),
            "the node has the first registration of the domain",
        )
    for caller, user in [(phone, "7001"), (network.carrier, "bob"), (network.carrier, "+15550122")]:
        invite = caller.send_request("INVITE", f"sip:{user}@{DOMAIN.upper()}")
        network.voicemail.send_response(network.voicemail.receive_message(invite, 3), 603)
        assert get_status_code(caller, invite) == 603


def test_named_voicemail_server_gets_no_other_call_and_no_parameter(network, phone):
    voicemail = network.voicemail
    invite = phone.send_request("INVITE", f"sip:bob@{voicemail.address};target=bank")
    received_invite = voicemail.receive_message(invite, timeout_s=3)
    voicemail.send_response(received_invite, 603)
    assert received_invite.start_line == f"INVITE sip:bob@{voicemail.address} SIP/2.0"
    invite = phone.send_request("INVITE", f"sip:5550100@{voicemail.address}")
    assert get_status_code(phone, invite) == 404


@pytest.mark.parametrize("set_id, is_relayed", [(4, False), (5, True)])
def test_carrier_relays_only_to_the_contact_of_a_carrier(network, phone, ports, set_id, is_relayed):
    address, carrier = ports.allocate_address("127.0.0.2"), network.carrier
    with (
        UserAgent(address, carrier.default_peer, "*72") as server,
        edit_dispatcher_lists(network, r"\Z", f"{set_id} sip:{address}\n"),
    ):
        user = "+15550100" if is_relayed else "bob"
        invite = phone.send_request("INVITE", f"sip:{user}@{address}")
        answer = answer_call(phone, server, invite, server.receive_message(invite, timeout_s=3))
        route = f"Record-Route: <sip:{carrier.address};lr>"
        bye = phone.send_in_dialog("BYE", answer.replace_text("Test\r\n", f"Test\r\n{route}\r\n"))
        if is_relayed:
            carrier.send_response(carrier.receive_request(bye), 200)
        assert get_status_code(phone, bye) == (200 if is_relayed else 403)


def test_server_that_answers_probes_with_404_is_available(network, ports):
    def answer_probe():
        server.send_response(server.receive_message(), 404)
        return re.search(rf"{server.address}\s+FLAGS: AP", core.run_rpc("dispatcher.list"))

    core = network.cores[0]
    with UserAgent(ports.allocate_address(), Peer(core.address), "pbx") as server:
        with edit_dispatcher_lists(network, r"\Z", f"5 sip:{server.address} 9\n"):  # Inactive.
            wait_until(answer_probe, "core:0 uses the server", timeout_s=3, interval_s=0)


def test_other_carrier_gets_a_call_if_one_refuses_connections(network, phone, ports):
    with edit_dispatcher_lists(network, r"(?m)^5 .*;", f"5 sip:{ports.allocate_address()};"):
        for number in range(8):
            invite = phone.send_request("INVITE", f"sip:+1555020{number}@{DOMAIN}")
            network.carrier.send_response(network.carrier.receive_message(invite, 6), 486)
            assert get_status_code(phone, invite) == 486


@pytest.mark.parametrize(
    "first_status, second_status",
    [(503, 200), (503, 503), pytest.param(None, 200, marks=pytest.mark.slow)],
)
def test_other_carrier_gets_a_call_that_one_fails(network, phone, first_status, second_status):
    invite = phone.send_request("INVITE", f"sip:+15550100@{DOMAIN}")
    carrier, received_invite = receive_at_carrier(network, invite)
    if first_status:
        carrier.send_response(received_invite, first_status)
    (other_carrier,) = set(network.carriers) - {carrier}
    received_invite = other_carrier.receive_message(invite, timeout_s=6)
    assert f"sip:+15550100@{other_carrier.address}" in received_invite.start_line
    if second_status == 200:
        end_call(phone, other_carrier, answer_call(phone, other_carrier, invite, received_invite))
    else:
        other_carrier.send_response(received_invite, second_status)
        assert phone.receive_response(invite).status_code == second_status


@pytest.mark.parametrize("uri_format", ["sip:+15550111@{}", "sip:+1-555-0111@{};user=phone"])
def test_carrier_reaches_a_number_at_the_address_of_any_node(network, phone, uri_format):
    carrier = network.carrier
    for address in network.addresses:
        invite = carrier.send_request("INVITE", uri_format.format(address))
        received_invite = phone.receive_message(invite, timeout_s=3)
        end_call(carrier, phone, answer_call(carrier, phone, invite, received_invite))


@pytest.mark.parametrize("contact_format", ['"A <b>" <sip:c@{};x=1>;video', "sip:{};video"])
def test_phone_ends_the_call_of_a_carrier(network, phone, contact_format):
    carrier = network.carrier
    contact = f"m: {contact_format.format(carrier.address)}"
    invite = carrier.make_request("INVITE", phone.uri, [contact])
    carrier.send_message(invite)
    received_invite = phone.receive_request(invite)
    answer_call(carrier, phone, invite, received_invite)
    target = received_invite.get_value("Contact").rpartition("<")[2].partition(">")[0]
    routes = [f"Route: {route}" for route in received_invite.get_elements("Record-Route")]
    bye = phone.make_request("BYE", target, routes)
    bye = bye.replace_text(bye.get_value("Call-ID"), invite.get_value("Call-ID"))
    phone.send_message(bye.replace_text(f"To: <{target}>", f"To: {invite.get_value('From')}"))
    carrier.send_response(carrier.receive_request(bye), 200)
    assert phone.receive_response(bye).status_code == 200


@pytest.mark.parametrize("from_uri", [f"sip:Anonymous@{DOMAIN}", "sip:+15550199@anonymous.invalid"])
def test_each_anonymous_from_is_accepted_and_names_nobody(network, phone, from_uri):
    invite = phone.send_request("INVITE", f"sip:+15550100@{DOMAIN}", from_uri=from_uri)
    carrier, received_invite = receive_at_carrier(network, invite)
    assert received_invite.get_value("From") == "<sip:anonymous@anonymous.invalid>;tag=caller"
    end_call(phone, carrier, answer_call(phone, carrier, invite, received_invite))


def test_transfer_reaches_the_server_that_it_names(network, phone):
    for carrier in network.carriers:
        invite = phone.send_request("INVITE", f"sip:+15550100@{carrier.address}")
        answer = answer_call(phone, carrier, invite, carrier.receive_message(invite, timeout_s=3))
        replaces = f"Replaces: {invite.get_value('Call-ID')};to-tag=callee;from-tag=caller"
        invite = phone.send_request("INVITE", answer.get_value("Contact").strip("<>"), [replaces])
        received_invite = carrier.receive_message(invite, timeout_s=3)
        assert f"Contact: <{received_invite.start_line.split()[1]}>" == carrier.contact
        end_call(phone, carrier, answer_call(phone, carrier, invite, received_invite))


def test_voicemail_server_does_not_get_its_own_call(network):
    invite = network.voicemail.send_request("INVITE", f"sip:+15550100@{DOMAIN}")
    assert network.voicemail.receive_response(invite).status_code == 404


def test_probe_with_a_user_part_is_answered(network):
    probe = network.carrier.send_request("OPTIONS", f"sip:ping@{network.addresses[0]}")
    assert network.carrier.receive_response(probe).status_code == 200


@pytest.mark.slow
def test_calls_that_report_progress_are_answered_after_200_s(network, phone):
    users = ["+15550100", "pbx"]
    invites = [phone.send_request("INVITE", f"sip:{user}@{DOMAIN}") for user in users]
    calls = [
        receive_at_carrier(network, invites[0]),
        (network.voicemail, network.voicemail.receive_request(invites[1])),
    ]
    for _ in range(4):
        for server, received_invite in calls:
            server.send_response(received_invite, 183)
        time.sleep(50)
    for invite, (server, received_invite) in zip(invites, calls):
        end_call(phone, server, answer_call(phone, server, invite, received_invite))
