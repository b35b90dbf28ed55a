"""Through every kind of client, a request reaches its receiver exactly once (P5)."""

import pytest

from harness.client_phones import CLIENT_KINDS, PhoneFactory
from harness.library_phone import LibraryPhone, open_tcp_core
from harness.sip_socket import Peer, complete_transaction, register_phone
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp", gateways=2)


@pytest.fixture
def core(cluster):
    with open_tcp_core(cluster) as core:
        yield core


@pytest.fixture
def open_phone(cluster, ports, tmp_path):
    with PhoneFactory(cluster, ports, tmp_path) as factory:
        yield factory.open_phone


def assert_nothing_is_pending(phone, core, binding, gateway):
    """Check that a new request through `gateway` is the next message that `phone` receives."""
    marker = binding.make_request(core)
    core.send_message(marker, gateway)
    assert phone.receive_message().get_value("Call-ID") == marker.get_value("Call-ID")


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_copy_through_another_gateway_is_only_answered(cluster, core, open_phone, kind):
    phone, binding = open_phone(kind, core)
    other_gateway = Peer(cluster.gateways[1].address, "tcp")
    request = binding.make_request(core)
    complete_transaction(core, phone, request)
    for copy in (request, request.replace_text("branch=z9hG4bK", "branch=z9hG4bKother")):
        core.send_message(copy, other_gateway)
        response = core.receive_message(like=copy, timeout_s=5)
        assert response.status_code == 200
        assert response.get_value("Via").startswith(copy.get_value("Via"))
    assert_nothing_is_pending(phone, core, binding, other_gateway)


@pytest.mark.parametrize("kind", CLIENT_KINDS)
def test_cancelled_call_does_not_ring_again(cluster, core, open_phone, kind):
    phone, binding = open_phone(kind, core)
    other_gateway = Peer(cluster.gateways[1].address, "tcp")
    invite = binding.make_request(core, "INVITE")
    core.send_message(invite)
    received_invite = phone.receive_message(like=invite)
    complete_transaction(core, phone, invite.replace_text("INVITE", "CANCEL"))
    core.send_message(invite, other_gateway)
    assert core.receive_message(like=invite).status_code == 100
    assert_nothing_is_pending(phone, core, binding, other_gateway)
    phone.send_message(received_invite.make_response(487))
    assert core.receive_final_message(invite).status_code == 487


def test_request_that_the_core_discarded_unread_is_sent_again(cluster, open_phone):
    def count_deliveries():
        return sum(
            gateway.get_metric("sigedge_sip_deliveries_total", result="delivered")
            for gateway in cluster.gateways
        )

    expected_count = count_deliveries() + 6  # A REGISTER and a MESSAGE of each phone.
    with open_tcp_core(cluster) as core:
        phones = [open_phone(kind, core)[0] for kind in ("agent", "library", "python")]
        requests = [phone.make_request() for phone in phones]
        for phone, request in zip(phones, requests):
            phone.send_message(request)
        wait_until(lambda: count_deliveries() >= expected_count, "the core's TCP has acknowledged")

    with open_tcp_core(cluster) as core:
        missing_call_ids = {request.get_value("Call-ID") for request in requests}
        while missing_call_ids:
            copy = core.receive_message(timeout_s=10)
            if copy.get_value("Call-ID") in missing_call_ids:
                missing_call_ids.remove(copy.get_value("Call-ID"))
                core.send_message(copy.make_response(), core.last_source)
        for phone, request in zip(phones, requests):
            assert phone.receive_message(like=request).status_code == 200


def test_requests_of_a_call_share_a_connection_to_the_core(start_cluster):
    # Of two gateways, a phone may first use the one that has reached the new core sooner.
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        register_phone(phone, core)
        wait_until(
            lambda: cluster.gateways[0].get_metric("sigedge_gateway_core_connections") == 12,
            "all connections are open",
        )
        for _ in range(50):
            ack = phone.make_request("ACK")
            sources = set()
            for request in (ack, ack.replace_text("ACK", "INVITE")):
                phone.send_message(request)
                core.receive_message(like=request)
                sources.add(core.last_source)
            assert len(sources) == 1


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["agent", "library", "python"])
def test_full_table_refuses_new_requests_and_still_absorbs_copies(core, open_phone, kind):
    phone, binding = open_phone(kind, core)
    # Waiting for the core's delayed TCP acknowledgements would outlast the table's records.
    send_response = phone.submit_message if kind == "python" else phone.send_message
    # The responses to the last batch take the table beyond its 64 MiB.
    for _ in range(6):
        requests = [binding.make_request(core) for _ in range(200)]
        for request in requests:
            core.send_message(request)
        for request in [phone.receive_message() for _ in requests]:
            send_response(request.make_response(body=bytes(60_000)))
            assert core.receive_message(like=request).status_code == 200
    for request, status_code in [(requests[-1], 200), (binding.make_request(core), 480)]:
        core.send_message(request)
        assert core.receive_message(like=request, timeout_s=3).status_code == status_code
