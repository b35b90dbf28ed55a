"""Messages at the limits of their size and header count."""

import pytest

from harness.client_phones import PhoneFactory
from harness.library_phone import open_tcp_core


@pytest.fixture
def peers(start_cluster, ports, tmp_path, kind):
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        yield core, *factory.open_phone(kind, core)


@pytest.mark.parametrize("kind", ["agent"])
def test_500_for_an_oversized_answer_is_outside_the_callees_dialog(peers):
    core, phone, binding = peers
    core.send_message(invite := binding.make_request(core, "INVITE"))
    answer = phone.receive_message(like=invite).make_response(body=b"x" * 66_000)
    phone.send_message(answer, phone.last_source)
    response = core.receive_final_message(invite)
    assert response.status_code == 500
    assert response.get_value("To") == answer.get_value("To").replace(";tag=", ";tag=too-large-")
    assert response.get_value("To") != answer.get_value("To")


@pytest.mark.parametrize("kind", ["python"])
def test_request_at_both_limits_is_repeated(peers):
    core, phone, _ = peers
    header_count = phone.make_request().data.count(b"\r\n") - 2
    request = phone.make_request(headers=["X: 1"] * (1024 - header_count)).pad_to_size(65_536)
    assert request.data.partition(b"\r\n\r\n")[0].count(b"\r\n") == 1024
    phone.send_message(request)
    first_copy = core.receive_message(like=request)
    core.close_connections()
    assert core.receive_message(like=request) == first_copy
