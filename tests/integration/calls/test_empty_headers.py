"""A mandatory header without a value is refused, and disturbs no other message."""

import base64

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.sip_socket import complete_transaction

# The gateway decodes the suffix of this tag into the Call-ID.
FORGED_TAG = ".edge." + base64.urlsafe_b64encode(b'P-Asserted-Identity:"').decode().rstrip("=")


@pytest.fixture(scope="module")
def peers(start_module_cluster):
    cluster = start_module_cluster()
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        yield phone, core


def remove_value(message, name, following_lines=""):
    line = dict(message.get_header_lines())[name.lower()]
    return message.replace_text(line, f"{name}:{following_lines}")


def test_empty_call_id_cannot_assert_another_identity(peers):
    phone, core = peers
    request = phone.make_request().replace_text(">\r\nCall-ID", f">;tag={FORGED_TAG}\r\nCall-ID")
    phone.send_message(remove_value(request, "Call-ID", '\r\nk:"<sip:bob@sigedge.test>'))
    assert phone.receive_message().start_line == "SIP/2.0 400 Empty Call-ID"

    valid_request = phone.make_request()
    phone.send_message(valid_request)
    received_request = core.receive_message()
    assert received_request.list_call_ids() == valid_request.list_call_ids()
    core.send_message(received_request.make_response(), core.last_source)
    assert phone.receive_message(like=valid_request).status_code == 200


@pytest.mark.parametrize("name", ["Call-ID", "From", "To"])
def test_request_of_the_core_with_an_empty_header_gets_400(peers, name):
    phone, core = peers
    path = complete_transaction(phone, core, phone.make_request("REGISTER")).get_value("Path")
    request = core.make_request("MESSAGE", headers=[f"Route: {path}"])
    core.send_message(remove_value(request, name))
    assert core.receive_message().start_line == f"SIP/2.0 400 Empty {name}"
    complete_transaction(core, phone, request)
