"""The cases of tests/unit/sip/registration_renewer_test.cc."""

import itertools

import pytest

from sigedge.clock import SECOND
from sigedge.registrations import Registrations
from sigedge.sip_message import parse_message, split_address


class Phone:
    def __init__(self):
        self.now, self.registrations, self.numbers = 0, Registrations(), itertools.count(1)
        self.renewal = None
        # By default it lists every Contact that was ever sent, so it prevents no renewal.
        self.query_result = "Contact: <sip:other@h>"
        self.replace_flow()

    def replace_flow(self):
        self.registrations.set_flow(b"%d" % next(self.numbers))

    def send_register(self, header_lines, user="alice"):
        number = next(self.numbers)
        request = parse_message(
            f"REGISTER sip:example.org SIP/2.0\r\n"
            f"Via: SIP/2.0/UDP phone.invalid;branch=z9hG4bK{number};rport\r\n"
            f"From: <sip:{user}@example.org>;tag=1\r\nTo: <sip:{user}@example.org>\r\ni: own\r\n"
            f"CSeq: {number} REGISTER\r\n{header_lines}\r\nContent-Length: 0\r\n\r\n".encode()
        )
        self.registrations.record_request(self.now, request)
        for contact in request.get_elements("contact"):
            self.query_result += f", <{split_address(contact)[0]}>"
        return request

    def answer_request(self, request, status_code, *lines):
        response = parse_message(request.make_response(f"{status_code} Test", "2", *lines))
        return self.registrations.receive_response(self.now, response)

    def register_contacts(self, header_lines, user="alice"):
        assert self.answer_request(self.send_register(header_lines, user), 200, header_lines)

    def take_renewed_contacts(self, delay_s=0):
        self.now += delay_s * SECOND
        contacts = []
        for _ in ("query", "renewal"):
            for request in self.registrations.take_due_requests(self.now):
                self.renewal = parse_message(request)
                contacts += self.renewal.get_elements("contact")
                if not self.renewal.get_elements("contact"):
                    assert not self.answer_request(self.renewal, 200, self.query_result)
        return contacts


@pytest.fixture
def phone():
    return Phone()


def test_renewal_is_a_new_transaction_whose_response_is_discarded(phone):
    phone.register_contacts('m: "A, a;expires=1" <sip:a@h;expires=2>;q=1\r\nExpires: 600')
    assert phone.take_renewed_contacts(100) == []
    phone.replace_flow()
    expected_contact = '"A, a;expires=1" <sip:a@h;expires=2>;q=1;expires=500'
    assert phone.take_renewed_contacts() == [expected_contact]
    assert phone.renewal.get_value("call-id") != "own"
    assert phone.renewal.branch.startswith("z9hG4bKsigedge")
    assert phone.renewal.top_via.endswith(";rport")
    assert not phone.answer_request(phone.renewal, 200)
    assert phone.take_renewed_contacts(60) == phone.take_renewed_contacts(60) == []


def test_no_removed_or_expired_contact_is_renewed(phone):
    phone.register_contacts("Contact: <sip:a1@h>;expires=60;q=1, <sip:a2@h>, sip:a3@h")
    phone.register_contacts("Contact: <sip:b@h>", "bob")
    phone.send_register("Contact: sip:a2@h;expires=0")
    phone.send_register("Contact: *\r\nExpires: 0", "%62ob")
    phone.replace_flow()
    assert phone.take_renewed_contacts(40) == ["<sip:a1@h>;q=1;expires=20", "sip:a3@h;expires=3560"]
    phone.take_renewed_contacts(35)
    assert phone.take_renewed_contacts(5) == ["sip:a3@h;expires=3520"]


def test_only_own_contacts_of_the_latest_response_are_renewed(phone):
    phone.register_contacts("Contact: <sip:a@h>")
    phone.register_contacts("Contact: <sip:a@h;token=old>")
    listing = "Contact: <sip:other@h>, <sip:%61@H:5060;token=new;x>;expires=90"
    phone.answer_request(phone.send_register("Contact: <sip:a@h;token=new>"), 200, listing)
    phone.answer_request(phone.send_register("Contact: <sip:refused@h>"), 403)
    phone.send_register("Contact: <sip:unanswered@h>")
    phone.replace_flow()
    assert phone.take_renewed_contacts(31) == []
    assert phone.take_renewed_contacts(1) == ["<sip:a@h;token=new>;expires=58"]


def test_register_that_was_pending_when_the_flow_changed_is_renewed(phone):
    request = phone.send_register("Contact: <sip:a@h>")
    phone.replace_flow()
    assert phone.take_renewed_contacts() == []
    phone.answer_request(request, 200, "Contact: <sip:a@h>;expires=60")
    assert phone.take_renewed_contacts() == ["<sip:a@h>;expires=60"]


def test_renewal_is_repeated_until_a_response_that_is_no_temporary_failure(phone):
    phone.register_contacts("Contact: <sip:a@h>;expires=600")
    phone.replace_flow()
    phone.take_renewed_contacts()
    first_request = phone.renewal
    assert phone.take_renewed_contacts(5) and phone.renewal == first_request
    assert phone.take_renewed_contacts(27) == []
    assert phone.take_renewed_contacts(5) == ["<sip:a@h>;expires=563"]
    phone.answer_request(phone.renewal, 503, "Retry-After: 63 (busy)")
    assert phone.take_renewed_contacts(62) == []
    assert phone.take_renewed_contacts(1) == ["<sip:a@h>;expires=500"]
    phone.answer_request(phone.renewal, 423, "Min-Expires: 550")
    assert phone.take_renewed_contacts(20) == ["<sip:a@h>;expires=550"]
    phone.answer_request(phone.renewal, 401)
    assert phone.take_renewed_contacts(60) == phone.take_renewed_contacts(60) == []


@pytest.mark.parametrize(
    ("contact", "expected_bindings"),
    [("<sip:old@h>;expires=0", []), ("<sip:new@h>", ["<sip:new@h>;expires=3595"])],
)
def test_renewal_that_may_have_overtaken_a_register_is_undone(phone, contact, expected_bindings):
    phone.register_contacts("Contact: <sip:old@h>")
    phone.replace_flow()
    phone.take_renewed_contacts()
    phone.register_contacts(f"Contact: {contact}")
    assert phone.take_renewed_contacts(5) == []
    phone.answer_request(phone.renewal, 200, "Contact: <sip:old@h>")
    assert phone.take_renewed_contacts() == ["<sip:old@h>;expires=0", *expected_bindings]


def test_no_binding_that_another_device_removed_or_replaced_is_renewed(phone):
    phone.register_contacts("m: <sip:removed@h>, <sip:replaced@h>, <sip:kept@h>\r\nExpires: 600")
    phone.query_result = "Contact: <sip:replaced@h>;expires=590, <sip:kept@H;x>;expires=501"
    phone.replace_flow()
    assert phone.take_renewed_contacts(100) == ["<sip:kept@h>;expires=500"]
    phone.answer_request(phone.renewal, 503)
    phone.query_result = "Server: test"
    assert phone.take_renewed_contacts(5) == []


def test_unlisted_binding_is_restored_only_after_the_loss_of_its_flow(phone):
    phone.register_contacts("Contact: <sip:a@h>")
    phone.query_result = "Server: test"
    phone.registrations.record_flow_loss()
    phone.replace_flow()
    assert phone.take_renewed_contacts() == ["<sip:a@h>;expires=3600"]
    phone.answer_request(phone.renewal, 200)
    phone.replace_flow()
    assert phone.take_renewed_contacts() == []


def test_lifetimes_of_other_devices_with_an_equal_contact_are_ignored(phone):
    listing = "Contact: <sip:a@h>;expires=3000, <sip:a@h>;expires=599, <sip:a@h>;expires=60"
    phone.answer_request(phone.send_register("Contact: <sip:a@h>;expires=600"), 200, listing)
    phone.replace_flow()
    assert phone.take_renewed_contacts() == ["<sip:a@h>;expires=599"]


@pytest.mark.parametrize("order", [list, reversed])
def test_overlapping_registers_are_confirmed_in_either_order(phone, order):
    exchanges = [
        (phone.send_register("Contact: <sip:a@h>, <sip:x@h>"), "Contact: <sip:a@h>, <sip:x@h>"),
        (phone.send_register("Contact: <sip:x@h>;expires=0"), "Contact: <sip:a@h>"),
        (phone.send_register("Contact: <sip:b@h>"), "Contact: <sip:a@h>, <sip:b@h>"),
    ]
    for request, listing in order(exchanges):
        phone.answer_request(request, 200, listing)
    phone.replace_flow()
    assert phone.take_renewed_contacts() == ["<sip:a@h>;expires=3600", "<sip:b@h>;expires=3600"]


def test_forgets_a_binding_whose_conditional_renewal_fails(phone):
    phone.register_contacts("Contact: <sip:a@h>\r\nSIP-ETag: first")
    phone.register_contacts("Contact: <sip:a@h>\r\nSIP-ETag: second")
    phone.query_result = "Sigedge-Renewal: conditional"
    phone.replace_flow()
    phone.take_renewed_contacts()
    assert phone.renewal.get_value("sip-if-match") == "second"
    phone.answer_request(phone.renewal, 412)
    phone.registrations.record_flow_loss()
    phone.replace_flow()
    assert phone.take_renewed_contacts() == []


def test_register_is_superseded_once_later_ones_name_all_its_contacts(phone):
    is_superseded = phone.registrations.is_superseded_request
    query = phone.send_register("Expires: 1")
    wildcard = phone.send_register("Contact: *\r\nExpires: 0")
    phone.send_register("Contact: <sip:a@h>;expires=0")
    assert not is_superseded(wildcard)
    refresh = phone.send_register("Contact: <sip:a@h>, <sip:b@h>")
    assert is_superseded(wildcard)
    logout = phone.send_register("Contact: <sip:a@h>;expires=0")
    phone.send_register("Contact: <sip:b@h>;reg-id=2")
    assert not is_superseded(refresh)
    phone.send_register("Contact: <sip:b@h>")
    assert is_superseded(refresh) and not is_superseded(logout) and not is_superseded(query)
