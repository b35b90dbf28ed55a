"""Which bindings a REGISTER changes in deploy/kamailio, whatever order the nodes execute it in."""

import contextlib
import itertools
import re
import time

import pytest

from harness.waiting import wait_until

ISOLATE_FIRST_NODE = ((0, 1), (0, 2))
INSTANCE = ';+sip.instance="<urn:uuid:1>"'
message_numbers = itertools.count(1)
user_numbers = itertools.count()


class User:
    def __init__(self, pool):
        self.pool = pool
        self.name = f"user{next(user_numbers)}"

    def make_register(
        self, *contacts, device="phone", certificate="a1", sender="1", cseq=None, clock_offset_s=0
    ):
        """Return a REGISTER that the phone submits now. With `cseq`, it has a fixed Call-ID."""
        submission = f"{time.time() + clock_offset_s:.6f}.{device}{sender}.{next(message_numbers)}"
        headers = [
            f"Sigedge-Submission: {submission}",
            f"Expires: {0 if contacts == ('*',) else 600}",
            *(f"Contact: {contact}" for contact in contacts[1:]),
        ]
        owner = f";owner=1.{certificate}.{self.name}"
        request = self.pool.make_register(self.name, contacts[0], device, headers, owner)
        if cseq:
            request = request.replace_text(f"ID: {request.get_value('Call-ID')}", f"ID: {device}")
            request = request.replace_text("CSeq: 1 ", f"CSeq: {cseq} ")
        return request

    def register_contacts(self, core_index, *contacts, **options):
        response = self.pool.run_transaction(core_index, self.make_register(*contacts, **options))
        assert response.status_code == 200
        return response

    def renew_contact(self, core_index, response, **options):
        """Return the status code for a client's renewal of the binding that `response` confirms."""
        request = self.make_register(response.get_elements("Contact")[0], **options)
        condition = f"SIP-If-Match: {''.join(response.get_values('SIP-ETag'))}"
        request = request.replace_text("Expires:", f"{condition}\r\nExpires:")
        return self.pool.run_transaction(core_index, request).status_code

    def update_owner(self, core_index, certificate, revoked_tags="0"):
        request = self.make_register("<sip:a@host>", certificate=certificate, sender="restarted")
        header = f"Sigedge-Revoked-Certificates: {revoked_tags}"
        request = request.replace_text("Contact: <sip:a@host>", header)
        assert self.pool.run_transaction(core_index, request).status_code == 200

    def check_hosts(self, *expected_hosts):
        self.pool.wait_for_replication()
        self.pool.wait_for_hosts(self.name, expected_hosts)


@pytest.fixture
def user(pool):
    pool.wait_for_replication()
    return User(pool)


@pytest.mark.parametrize("sender", ["1", "restarted"])
@pytest.mark.parametrize("old_expires, new_expires", [(0, 600), (600, 0)])
def test_register_that_follows_a_later_one_is_refused(pool, user, old_expires, new_expires, sender):
    user.register_contacts(0, "<sip:a@host>")
    old_request = user.make_register(f"<sip:a@host>;expires={old_expires}")
    user.register_contacts(1, f"<sip:a@host>;expires={new_expires}", sender=sender)
    pool.wait_for_replication()
    response = pool.run_transaction(0, old_request)
    user.check_hosts(*["host"] * bool(new_expires))
    assert response.status_code == 500


def test_old_register_loses_although_its_node_lacks_the_later_one(pool, user):
    cases = [
        (user, "<sip:a@host>;expires=0", "<sip:a@host>", "phone", ["host"]),
        (User(pool), "<sip:a@host>", "<sip:a@host>;expires=0", "phone", []),
        (User(pool), "*", "<sip:a@host>", "tablet", ["host"]),
    ]
    for owner, _, _, device, _ in cases:
        owner.register_contacts(0, "<sip:a@host>", device=device)
    pool.wait_for_replication()
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        for owner, old_contact, new_contact, device, _ in cases:
            old_request = owner.make_register(old_contact)
            assert pool.run_transaction(1, old_request).status_code == 200
            owner.register_contacts(1, new_contact, device=device)
            pool.run_transaction(0, old_request)
    for owner, *_, expected_hosts in cases:
        owner.check_hosts(*expected_hosts)


def test_old_wildcard_spares_a_device_that_registered_later(pool, user):
    old_request = user.make_register("*")
    user.register_contacts(0, "<sip:a@tablet>", device="tablet")
    pool.run_transaction(0, old_request)
    user.check_hosts("tablet")


def test_later_register_wins_after_the_phones_clock_steps_back(user):
    user.register_contacts(0, "<sip:a@old>")
    user.register_contacts(0, "<sip:a@new>", clock_offset_s=-2)
    user.check_hosts("new")


def test_bindings_replicate_while_cluster_time_is_hours_behind(user):
    user.register_contacts(0, "<sip:a@host>", clock_offset_s=-7 * 3600)
    user.check_hosts("host")


def test_confirmed_register_outlives_its_node(pool, user):
    for round_index in range(3):
        user.register_contacts(0, f"<sip:a@host{round_index}>")
        pool.restart_core(0)
        pool.cores[0].wait_until_ready()
        user.check_hosts(f"host{round_index}")


def test_response_waits_for_a_peer_until_none_reads_the_log(pool, user):
    start_time = time.monotonic()
    pool.cores[0].run_rpc("pv.shvSet", "ticks_since_read", "int", 0)  # As a peer's read does.
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        user.register_contacts(0, "<sip:a@host>")
        assert time.monotonic() - start_time > 1.5
    user.check_hosts("host")


def test_peer_takes_a_later_register_with_a_lower_cseq(pool, user):
    user.register_contacts(0, "<sip:a@host>;expires=100", cseq=8)
    pool.wait_for_replication()
    with pool.cut_links((0, 2), (1, 2)):
        user.register_contacts(0, "<sip:a@host>;expires=0", cseq=9)
        user.register_contacts(0, "<sip:a@host>", cseq=1, sender="restarted")
    user.check_hosts("host")
    output = pool.cores[2].run_rpc("ul.lookup", "location", f"{user.name}@sigedge.test")
    assert "CSeq: 1\n" in output


@pytest.mark.parametrize("parameters", ["", INSTANCE, f"{INSTANCE};reg-id=1"])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("is_one_header", [False, True])
def test_register_replaces_its_contact(user, parameters, order, is_one_header):
    user.register_contacts(0, f"<sip:a@old>{parameters}", cseq=1)
    contacts = [f'"A, B" <sip:a@new>{parameters}', f"<sip:a@old>{parameters};expires=0"][::order]
    headers = [", ".join(contacts)] if is_one_header else contacts
    response = user.register_contacts(0, *headers, cseq=2)
    assert response.get_value("Contact").startswith("<sip:a@new>;expires=")
    assert response.get_value("Contact").endswith(parameters)
    user.check_hosts("new")


@pytest.mark.parametrize(
    "contact, removed_contact, is_removed",
    [
        (f"<sip:a@new>{INSTANCE}", f"<sip:a@old>{INSTANCE}", False),
        (f"<sip:a@new>{INSTANCE};reg-id=1", f"<sip:a@old>{INSTANCE};reg-id=1", True),
        ("<sip:a@host;transport=tcp>", "<sip:a@host>", False),
        ("<sip:a@host;line=2>", "<sip:a@host;line=1>", False),
        ("<sip:a@host:5062>", "<sip:a@host:5064>", False),
        ("<sip:a@host;transport=tcp;pn-prid=1>", "<sip:a@HOST;transport=TCP>", True),
        ("<sip:a@host>", "sip:a@host", True),
    ],
)
def test_removal_ends_only_the_binding_that_it_names(user, contact, removed_contact, is_removed):
    user.register_contacts(0, contact)
    response = user.register_contacts(0, f"{removed_contact};expires=0")
    assert len(response.get_values("Contact")) == (not is_removed)


@pytest.mark.parametrize("contact", ["<sip:a@new>;q=7x", "<sip:a@new", f"<sip:{'a' * 2000}@new>"])
def test_invalid_contact_changes_nothing(pool, user, contact):
    user.register_contacts(0, "<sip:a@old>")
    request = user.make_register("<sip:a@old>;expires=0", contact)
    assert pool.run_transaction(0, request).status_code == 400
    user.check_hosts("old")


@pytest.mark.parametrize("name, host", [("a" * 1014, "host"), ("a", "desk_7")], ids=["long", "_"])
def test_unusual_contact_is_registered(user, name, host):
    user.register_contacts(0, f"<sip:{name}@{host}>")
    user.check_hosts(host)


@pytest.mark.parametrize(
    "credentials", ["Bearer abc", 'Digest username="a",realm="r",uri="sip:r",nonce="",response=""']
)
def test_credentials_are_ignored(pool, user, credentials):
    request = user.make_register("<sip:a@host>")
    request = request.replace_text("Expires:", f"Authorization: {credentials}\r\nExpires:")
    assert pool.run_transaction(0, request).status_code == 200


def test_replication_does_not_extend_a_bindings_last_minute(pool, user):
    user.register_contacts(0, "<sip:a@host>;expires=60")
    time.sleep(5)
    pool.restart_core(1)
    pool.cores[1].wait_until_ready()
    user.check_hosts("host")
    outputs = [core.run_rpc("ul.lookup", "location", f"{user.name}@sigedge.test")
               for core in pool.cores[:2]]
    lifetime_s, copy_lifetime_s = (int(re.search(r"Expires: (\d+)", text)[1]) for text in outputs)
    assert copy_lifetime_s <= lifetime_s + 3


def test_devices_with_equal_contacts_each_keep_a_binding(user):
    for device in ("phone", "tablet"):
        user.register_contacts(0, "<sip:a@127.0.0.1>", device=device)
    user.check_hosts("127.0.0.1", "127.0.0.1")


def test_reinstalled_app_replaces_the_binding_of_its_instance(user):
    user.register_contacts(0, f"<sip:a@old>{INSTANCE}")
    response = user.register_contacts(0, f"<sip:a@new>{INSTANCE}", device="reinstalled")
    assert response.get_value("Contact").endswith(INSTANCE)
    user.check_hosts("new")


@pytest.mark.parametrize(
    "contact, other_hosts",
    [
        ("*", []),
        ("<sip:a@owner>;expires=0", []),
        (f"<sip:a@other>{INSTANCE};reg-id=1;expires=0", []),
        ("<sip:a@owner>", ["owner"]),
        (f"<sip:a@other>{INSTANCE};reg-id=1", ["other"]),
        ('<sip:a@other>;+sip.instance="urn:uuid:1";reg-id=1', ["other"]),
    ],
)
def test_register_spares_the_bindings_of_another_certificate(user, contact, other_hosts):
    user.register_contacts(0, f"<sip:a@owner>{INSTANCE};reg-id=1")
    user.register_contacts(0, contact, device="other", certificate="b1")
    user.check_hosts("owner", *other_hosts)


def test_devices_of_one_certificate_evict_only_each_other(user):
    user.register_contacts(0, "<sip:a@owner>")
    hosts = [f"host{number}" for number in range(12)]
    for host in hosts:
        user.register_contacts(0, f"<sip:a@{host}>", device=host, certificate="b1")
    user.check_hosts("owner", *hosts[-9:])


def test_nodes_evict_the_same_devices_after_a_partition(pool, user):
    hosts = [f"host{number}" for number in range(14)]
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        for number, host in enumerate(hosts):
            user.register_contacts(number % 2, f"<sip:a@{host}>", device=host)
    user.check_hosts(*hosts[-10:])


def test_wildcard_removes_an_earlier_binding_that_its_node_lacked(pool, user):
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        user.register_contacts(1, "<sip:a@earlier>", device="earlier")
        user.register_contacts(1, "<sip:a@other>", device="other", certificate="b1")
        user.register_contacts(0, "*")
        user.register_contacts(1, "<sip:a@later>", device="later")
    user.check_hosts("other", "later")


def test_later_binding_of_an_instance_wins_after_a_partition(pool, user):
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        user.register_contacts(0, f"<sip:a@old>{INSTANCE}")
        user.register_contacts(1, f"<sip:a@new>{INSTANCE}", device="reinstalled")
    user.check_hosts("new")


def test_node_that_reads_the_move_of_an_instance_evicts_no_device(pool, user):
    hosts = [f"host{number}" for number in range(9)]
    for host in hosts:
        user.register_contacts(1, f"<sip:a@{host}>", device=host)
    user.register_contacts(1, f"<sip:a@old>{INSTANCE}")
    pool.wait_for_replication()
    with pool.cut_links(*ISOLATE_FIRST_NODE, (1, 2)):
        # Until then, TCP would keep the pushed changes for the peers.
        pool.wait_for_failed_probes(1, set_id=3)
        user.register_contacts(1, f"<sip:a@new>{INSTANCE}", device="reinstalled")
    user.check_hosts(*hosts, "new")
    for core in pool.cores:
        assert "urn:uuid:1" in core.run_rpc("ul.lookup", "location", f"{user.name}@sigedge.test")


def test_refresh_that_is_submitted_again_after_a_logout_is_refused(pool, user):
    user.register_contacts(0, "<sip:a@host>", cseq=1)
    user.register_contacts(0, "<sip:a@host>;expires=0", cseq=3)
    pool.wait_for_replication()
    response = pool.run_transaction(1, user.make_register("<sip:a@host>", cseq=2))
    user.check_hosts()
    assert response.status_code == 500


def test_logout_wins_against_a_refresh_that_was_submitted_again(pool, user):
    logout = user.make_register("<sip:a@host>;expires=0", cseq=3)
    user.register_contacts(0, "<sip:a@host>", cseq=2)
    assert pool.run_transaction(0, logout).status_code == 200
    user.check_hosts()


def test_repeated_refresh_loses_although_its_node_lacks_the_logout(pool, user):
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        user.register_contacts(1, "<sip:a@host>;expires=0", cseq=3)
        pool.run_transaction(0, user.make_register("<sip:a@host>", cseq=2))
    user.check_hosts()


def test_repeated_logout_loses_although_its_node_lacks_the_login(pool, user):
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        user.register_contacts(0, "<sip:a@host>", cseq=3)
        user.register_contacts(1, "<sip:a@host>;expires=0", cseq=2)
    user.check_hosts("host")


REMOVALS = [("*", []), ("<sip:a@host>;expires=0", []), (f"<sip:a@other>{INSTANCE}", ["other"])]


@pytest.mark.parametrize("contact, expected_hosts", REMOVALS)
def test_renewal_of_a_removed_binding_is_refused(pool, user, contact, expected_hosts):
    response = user.register_contacts(0, f"<sip:a@host>{INSTANCE}")
    user.register_contacts(0, contact, device="tablet")
    pool.wait_for_replication()
    assert user.renew_contact(1, response) == 412
    user.check_hosts(*expected_hosts)


def test_renewal_of_an_evicted_binding_is_refused(user):
    response = user.register_contacts(0, "<sip:a@host>")
    hosts = [f"host{number}" for number in range(10)]
    for host in hosts:
        user.register_contacts(0, f"<sip:a@{host}>", device=host)
    assert user.renew_contact(0, response) == 412
    user.check_hosts(*hosts)


def test_renewal_loses_although_its_node_lacks_the_removal(pool, user):
    owners = [User(pool) for _ in REMOVALS]
    responses = [owner.register_contacts(0, f"<sip:a@host>{INSTANCE}") for owner in owners]
    pool.wait_for_replication()
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        for owner, response, (contact, _) in zip(owners, responses, REMOVALS):
            owner.register_contacts(1, contact, device="tablet")
            assert owner.renew_contact(0, response) == 200
    for owner, (_, expected_hosts) in zip(owners, REMOVALS):
        owner.check_hosts(*expected_hosts)


def test_removal_wins_against_a_renewal_that_overtook_it(pool, user):
    response = user.register_contacts(0, "<sip:a@host>")
    removal = user.make_register("*", device="tablet")
    assert user.renew_contact(0, response) == 200
    assert pool.run_transaction(0, removal).status_code == 200
    user.check_hosts()


def test_renewals_replace_the_path_although_their_node_lacks_the_binding(pool, user):
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        response = user.register_contacts(1, "<sip:a@host>")
        for certificate in ("b1", "c1"):
            assert user.renew_contact(0, response, certificate=certificate) == 200
    user.check_hosts("host")
    for core in pool.cores:
        assert ";owner=1.c1." in core.run_rpc("ul.lookup", "location", f"{user.name}@sigedge.test")


@pytest.mark.parametrize("is_logged_out", [False, True])
def test_renewal_restores_a_binding_that_no_register_removed(pool, user, is_logged_out):
    response = user.register_contacts(0, "<sip:a@host>")
    user.check_hosts("host")
    for core in pool.cores:  # As after a gateway's 430.
        core.run_rpc("ul.rm", "location", f"{user.name}@sigedge.test")
    user.check_hosts()
    if is_logged_out:
        user.register_contacts(0, "*", device="tablet")
    assert user.renew_contact(0, response) == (412 if is_logged_out else 200)
    user.check_hosts(*["host"] * (not is_logged_out))


@pytest.mark.parametrize("revoked_tags, expected_tag", [("0,a11", "b1"), ("0,c1,a1", "a1")])
def test_owner_update_changes_only_a_valid_owner(pool, user, revoked_tags, expected_tag):
    request = user.make_register(f"<sip:a@host>{INSTANCE};reg-id=2;expires=99")
    request = request.replace_text(";lr", ";ct=tag;lr")
    pool.run_transaction(0, request.replace_text("Expires:", "User-Agent: app\r\nExpires:"))
    user.register_contacts(0, "<sip:a@tablet>", device="tablet", certificate="d1")
    user.update_owner(0, "b1", revoked_tags)
    user.check_hosts("host", "tablet")
    for core in pool.cores:
        output = core.run_rpc("ul.lookup", "location", f"{user.name}@sigedge.test")
        for text in (f";ct=tag;lr;ob;owner=1.{expected_tag}.", ";owner=1.d1.", "urn:uuid:1"):
            assert text in output
        assert re.search(r"(?s)Expires: \d\d\n.*?User-Agent: app\n.*?Reg-Id: 2\n", output)


def test_owner_update_loses_against_changes_that_its_node_lacks(pool, user):
    cases = [(user, "*", "tablet", []), (User(pool), "<sip:a@new>", "phone", ["new"])]
    for owner, *_ in cases:
        owner.register_contacts(0, "<sip:a@host>")
    pool.wait_for_replication()
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        for owner, contact, device, _ in cases:
            owner.register_contacts(1, contact, device=device)
            owner.update_owner(0, "b1")
    for owner, *_, expected_hosts in cases:
        owner.check_hosts(*expected_hosts)


@pytest.mark.slow
@pytest.mark.xfail(raises=TimeoutError, strict=True, reason="It looks like a renewed certificate.")
def test_other_certificate_with_the_same_instance_spares_the_binding(user):
    user.register_contacts(0, "<sip:a@owner>")
    user.register_contacts(0, "<sip:a@owner>;expires=0", certificate="b1")
    user.check_hosts("owner")


@pytest.mark.parametrize("prefix", ["urn:uuid:", "Call-ID: ", "User-Agent: ", "Contact: <sip:a"])
def test_register_with_a_long_value_does_not_block_replication(pool, user, prefix):
    request = user.make_register(f"<sip:a@host>{INSTANCE}")
    request = request.replace_text("Expires:", "User-Agent: test\r\nExpires:")
    pool.run_transaction(0, request.replace_text(prefix, prefix + "1" * 64_000))
    response = user.register_contacts(0, "<sip:b@other>", device="other")
    assert len(response.data) < 8192
    pool.wait_for_replication()


def test_register_without_a_submission_is_refused(pool, user):
    request = user.make_register("<sip:a@host>").replace_text("Sigedge-Submission", "Subject")
    assert pool.run_transaction(0, request).status_code == 403
    user.check_hosts()


def test_renewal_of_a_removed_binding_is_refused_after_all_nodes_restart(pool, user):
    response = user.register_contacts(0, "<sip:a@host>")
    user.register_contacts(0, "*", device="tablet")
    user.check_hosts()
    for core in pool.cores:
        core.stop()
    for index in range(len(pool.cores)):
        pool.restart_core(index)
    for core in pool.cores:
        core.wait_until_ready()
    assert user.renew_contact(0, response) == 412


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The copy has a later submission.")
def test_repeated_refresh_is_refused_after_a_logout_with_another_call_id(pool, user):
    user.register_contacts(0, "<sip:a@host>", cseq=1)
    user.register_contacts(0, "<sip:a@host>;expires=0")
    user.check_hosts()
    # The first copy was lost before the logout. A client of 0.3.0 submits the retransmission.
    assert pool.run_transaction(0, user.make_register("<sip:a@host>", cseq=2)).status_code == 500


def test_login_is_accepted_after_a_logout_with_another_call_id(user):
    """The core gets the same three requests as in the previous test."""
    user.register_contacts(0, "<sip:a@host>", cseq=1)
    user.register_contacts(0, "<sip:a@host>;expires=0")
    user.register_contacts(0, "<sip:a@host>", cseq=2)
    user.check_hosts("host")


def test_peer_that_lacks_a_logout_relays_no_message_to_the_phone(pool, user):
    uri = f"sip:{user.name}@sigedge.test"
    headers = ["P-Asserted-Identity: <sip:caller@sigedge.test>"]
    request = pool.gateway.make_request("MESSAGE", uri, headers)
    user.register_contacts(0, "<sip:a@host>")
    user.check_hosts("host")
    wait_until(
        lambda: pool.cores[0].run_rpc("dispatcher.list").count("FLAGS: AP") == 2,
        "both peers of core:0 answer its probes",
    )
    # After a cut, lookups over UDP pass while replication waits for TCP's retransmission.
    with pool.cut_links((0, 1), (1, 2), protocol="tcp"):
        user.register_contacts(0, "<sip:a@host>;expires=0")
        pool.wait_for_hosts(user.name, [], core_indexes=[0])
        pool.gateway.send_message(request)
        message = pool.gateway.receive_message(request)
    assert message.status_code == 404


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It cannot know of the logout.")
def test_isolated_node_relays_no_message_after_a_logout(pool, user):
    headers = ["P-Asserted-Identity: <sip:caller@sigedge.test>"]
    request = pool.gateway.make_request("MESSAGE", f"sip:{user.name}@sigedge.test", headers)
    user.register_contacts(0, "<sip:a@host>")
    user.check_hosts("host")
    with pool.cut_links(*ISOLATE_FIRST_NODE):
        user.register_contacts(1, "<sip:a@host>;expires=0")
        message = pool.run_transaction(0, request)
    assert message.status_code == 404


@pytest.mark.slow  # The request must precede the timeout of a probe.
@pytest.mark.parametrize("has_logged_out", [False, True])
def test_message_reaches_a_binding_that_only_a_peer_has(pool, user, has_logged_out):
    headers = ["P-Asserted-Identity: <sip:caller@sigedge.test>"]
    request = pool.gateway.make_request("MESSAGE", f"sip:{user.name}@sigedge.test", headers)
    if has_logged_out:
        user.register_contacts(0, "<sip:a@host>;expires=0")
        user.check_hosts()
    wait_until(
        lambda: pool.cores[0].run_rpc("dispatcher.list").count("FLAGS: AP") == 2,
        "both peers of core:0 answer its probes",
    )

    def answer_copies():
        for gateway in (pool.other_gateway, pool.gateway):
            with contextlib.suppress(TimeoutError):
                message = gateway.receive_message(request, timeout_s=0.05)
                if message.status_code:
                    return message.status_code
                assert b"Sigedge-" not in message.data
                # A query's timeout must not apply to the request.
                if time.monotonic() - start_time > 2:
                    gateway.send_message(message.make_response(202, headers), gateway.last_source)

    with pool.cut_links(*ISOLATE_FIRST_NODE, protocol="tcp"):
        user.register_contacts(1, "<sip:a@host>")
        start_time = time.monotonic()
        pool.gateway.send_message(request)
        assert wait_until(answer_copies, "the request has a response") == 202
