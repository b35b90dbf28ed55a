"""The configuration in deploy/kamailio on three nodes, behind two scripted gateways."""

import contextlib
import re
import time

import pytest

from harness.kamailio import DOMAIN
from harness.sip_socket import Peer, SipSocket
from harness.waiting import wait_until


def get_free_size(core):
    return int(re.search(r"free: (\d+)", core.run_rpc("core.shmmem"))[1])


def test_first_bindings_of_two_nodes_stay_with_their_users(pool):
    users = ["+15550000000", "+15550010003"]  # Kamailio's hash of their addresses is equal.
    for index, user in enumerate(users):
        pool.register_contact(index, user, f"phone{index}")
        pool.wait_for_hosts(user, [f"phone{index}"])
    pool.wait_for_hosts(users[0], ["phone0"])


def test_log_wraps_around_and_forgets_expired_changes(pool):
    core, last_position = pool.cores[0], 2**30 - 1
    for name in ("log_end", "log_start"):
        core.run_rpc("pv.shvSet", name, "int", last_position)
    for user in ("last", "first"):
        pool.register_contact(0, user, "host")
        pool.wait_for_hosts(user, ["host"])
    pool.wait_for_replication()  # Or core:0 could read the removed change from a peer's log.

    def get_entry(table, key):
        match = re.search("value: (.*)", core.run_rpc("htable.get", table, f"s:{key}"))
        return match and match[1]

    endpoint = get_entry("changes", last_position)
    old_entry = re.sub(r"^\d+", "1000", get_entry("endpoints", endpoint))
    core.run_rpc("htable.sets", "endpoints", f"s:{endpoint}", f"s:{old_entry}")
    wait_until(lambda: not get_entry("endpoints", endpoint), "the old change is removed")
    assert "sip:first@" in get_entry("endpoints", get_entry("changes", 0))


def test_new_contact_of_a_device_replaces_its_binding(pool):
    for number in range(11):
        response = pool.register_contact(0, "restarting", f"host{number}")
    assert len(response.get_elements("Contact")) == 1
    pool.wait_for_hosts("restarting", ["host10"])


def test_eleventh_device_replaces_the_oldest_binding(pool):
    hosts = [f"host{number}" for number in range(11)]
    for host in hosts:
        pool.register_contact(0, "crowded", host, device=host)
    pool.wait_for_hosts("crowded", hosts[1:])


def test_wildcard_contact_removes_every_binding(pool):
    for index in range(3):
        pool.register_contact(index, "leaving", f"host{index}", device=index)
    pool.wait_for_hosts("leaving", ["host0", "host1", "host2"])
    assert pool.send_register(0, "leaving", "*", headers=["Expires: 60"]).status_code == 400
    response = pool.send_register(0, "leaving", "*", headers=["Expires: 0"])
    assert (response.status_code, response.get_values("Contact")) == (200, [])
    pool.wait_for_hosts("leaving", [])


def test_instance_and_registration_id_are_replicated(pool):
    contact = '<sip:app@host>;+sip.instance="<urn:uuid:1>";reg-id=2'
    assert pool.send_register(0, "app", contact, headers=["Supported: outbound"]).status_code == 200
    pool.wait_for_hosts("app", ["host"])
    output = pool.cores[2].run_rpc("ul.lookup", "location", f"app@{DOMAIN}")
    assert "Instance: <urn:uuid:1>" in output and "Reg-Id: 2" in output


def test_bindings_pass_a_cut_link_through_the_third_node(pool):
    with pool.cut_links((0, 1)):
        pool.register_contact(0, "detour", "host")
        pool.wait_for_hosts("detour", ["host"])


# After 28 s, TCP would retransmit only 23 s later.
@pytest.mark.parametrize("duration_s", [0, pytest.param(28, marks=pytest.mark.slow)])
def test_latest_change_on_either_side_wins_after_a_partition(pool, duration_s):
    for user in ("moved", "removed", "returned"):
        pool.register_contact(0, user, "old")
        pool.wait_for_hosts(user, ["old"])
    with pool.cut_links((0, 1), (0, 2)):
        pool.register_contact(0, "moved", "first")
        pool.register_contact(1, "moved", "second")
        pool.register_contact(1, "removed", "old")
        pool.register_contact(0, "removed", "old", expires_s=0)
        pool.register_contact(0, "returned", "old", expires_s=0)
        pool.register_contact(2, "returned", "old")
        time.sleep(duration_s)
        wait_until(
            lambda: pool.cores[0].run_rpc("dispatcher.list").count("FLAGS: IP") == 4,
            "core:0 gets no response to its probes",
        )
    pool.wait_for_hosts("moved", ["second"])
    pool.wait_for_hosts("removed", [])
    pool.wait_for_hosts("returned", ["old"])


def test_unmatched_cancel_reaches_every_other_node_whatever_its_probes_show(pool):
    pool.cores[0].run_rpc("dispatcher.set_state", "ip", 3, "all")
    headers = [f"P-Asserted-Identity: <sip:caller@{DOMAIN}>"]
    pool.gateway.send_message(pool.gateway.make_request("CANCEL", headers=headers))
    for core in pool.cores[1:]:
        wait_until(lambda: core.count_requests("CANCEL") == 1, "each node has a copy", timeout_s=5)


def test_refusal_is_not_final_while_another_gateway_has_a_copy(pool):
    uri = f"sip:caller@{DOMAIN}"
    pool.register_contact(0, "caller", "host")
    request = pool.gateway.make_request("MESSAGE", uri, [f"P-Asserted-Identity: <{uri}>"])
    pool.gateway.send_message(request)
    copy, other_copy = (
        gateway.receive_message(request) for gateway in (pool.gateway, pool.other_gateway)
    )
    refusal = other_copy.make_response(430, ["Sigedge-Reason: no-flow"])
    pool.other_gateway.send_message(refusal, pool.other_gateway.last_source)
    time.sleep(0.1)
    pool.gateway.send_message(copy.make_response(200, [f"P-Asserted-Identity: <{uri}>"]))
    while not (status_code := pool.gateway.receive_message(request).status_code):
        pass
    assert status_code == 200


def test_request_is_repeated_after_both_gateways_lacked_trunks(pool):
    uri = f"sip:caller@{DOMAIN}"
    pool.register_contact(0, "caller", "host")
    request = pool.gateway.make_request("MESSAGE", uri, [f"P-Asserted-Identity: <{uri}>"])
    pool.gateway.send_message(request)
    copy_count = 0

    def refuse_next_copies():
        nonlocal copy_count
        for gateway in (pool.gateway, pool.other_gateway):
            with contextlib.suppress(TimeoutError):
                message = gateway.receive_message(request, timeout_s=0.02)
                if message.status_code:
                    return True
                copy_count += 1
                refusal = message.make_response(503, ["Sigedge-Reason: no-trunk"])
                gateway.send_message(refusal, gateway.last_source)
        return False

    wait_until(refuse_next_copies, "the request has a final response", timeout_s=20)
    assert copy_count >= 5


@pytest.mark.parametrize("kind", ["forked body", "Via parameters", "CSeq method"])
def test_memory_that_one_identity_takes_is_bounded(pool, ports, kind):
    pool.restart_core(0)
    pool.cores[0].wait_until_ready()
    gateway = pool.enter_context(SipSocket(ports.allocate_address(), pool.gateway.default_peer))
    user = kind.split()[0]
    uri = f"sip:{user}@{DOMAIN}"
    for number in range(10):
        pool.register_contact(0, user, f"host{number}", device=number)
    initial_size = get_free_size(pool.cores[0])
    for _ in range(400):
        time.sleep(0.01 if kind == "forked body" else 0)
        headers = [f"P-Asserted-Identity: <{uri}>"]
        if kind == "Via parameters":
            headers += ["v: SIP/2.0/UDP h" + ";x" * 32] * 120
        body = b"x" * 60_000 if kind == "forked body" else b""
        message = gateway.make_request("MESSAGE", uri, headers, body)
        message = message.replace_text("sip:caller@", f"sip:{user}@")
        if kind == "CSeq method":
            message = message.make_response(180).replace_text("MESSAGE", "X" * 60_000)
        gateway.send_message(message)
        probe = gateway.make_request("OPTIONS", f"sip:{DOMAIN}")
        gateway.send_message(probe)
        gateway.receive_message(probe)
    # The limit is half of what is free, as measured up to 250 ms earlier.
    min_free_fraction = 0.95 if kind == "CSeq method" else 0.45
    assert get_free_size(pool.cores[0]) > min_free_fraction * initial_size


# These run last, because their bindings delay every later restart by 2 s.
def test_nodes_agree_after_a_restart_during_registrations(pool):
    def count_bindings(core):
        return int(core.run_rpc("stats.get_statistics", "location_contacts").rpartition("=")[2])

    def probe_core(index):
        probe = pool.gateway.make_request("OPTIONS", f"sip:{DOMAIN}")
        with contextlib.suppress(ConnectionError):
            pool.gateway.send_message(probe, Peer(pool.addresses[index], "tcp"))
            return pool.gateway.receive_message(probe).status_code

    expected_count = count_bindings(pool.cores[0]) + 1500
    for number in range(1500):
        if number == 1000:
            pool.wait_for_hosts("user998", [f"host;pn-prid={'x' * 300}"])
            pool.restart_core(2)
            wait_until(lambda: probe_core(2) == 503, "core:2 refuses probes while it catches up")
        core_index = number % (3 if number < 1000 else 2)
        pool.register_contact(core_index, f"user{number}", f"host;pn-prid={'x' * 300}")
    wait_until(
        lambda: list(map(count_bindings, pool.cores)) == [expected_count] * 3,
        f"every node has {expected_count} bindings",
        timeout_s=10,
    )


@pytest.mark.slow
def test_binding_takes_no_more_than_its_documented_memory(pool):
    binding_count = 10_000
    initial_sizes = list(map(get_free_size, pool.cores))
    for number in range(binding_count):
        pool.register_contact(number % 3, f"sized{number}", "host")
    pool.wait_for_hosts(f"sized{binding_count - 1}", ["host"])
    for core, initial_size in zip(pool.cores, initial_sizes):
        assert (initial_size - get_free_size(core)) / binding_count <= 2300
