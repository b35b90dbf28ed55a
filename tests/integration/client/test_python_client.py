"""The Python binding against a running cluster."""

import asyncio
import contextlib
import dataclasses
import time

import pytest

import sigedge
from harness.forking import check_no_replay_drops, run_in_child_process
from harness.network_namespace import configure_network, drop_packets, run_in_network_namespace
from harness.python_phone import PythonPhone, make_config
from harness.sip_message import SipMessage
from harness.waiting import wait_until
from sigedge.client import MAX_UNREAD_COUNT


@pytest.fixture
def connect_phone():
    with contextlib.ExitStack() as cleanup:
        yield lambda cluster: PythonPhone(cluster, cleanup)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(core_transport="tcp")


def count_handshakes(proxies):
    return sum(proxy.get_metric("sigedge_handshakes_total") for proxy in proxies)


def test_messages_arrive_intact_in_both_directions(shared_cluster, connect_phone):
    phone = connect_phone(shared_cluster)
    for size in (600, 1104, 1105, 65536):
        phone.check_uplink(size)
        phone.check_downlink(size)
    for size in (0, 65537):
        with pytest.raises(ValueError, match=f"content has {size} bytes"):
            phone.send_message(SipMessage(bytes(size)))


def start_sends(phone, requests):
    """Return a future of each send's exception, or None."""

    async def send_requests():
        sends = (phone.client.send_message(request.data) for request in requests)
        return await asyncio.gather(*sends, return_exceptions=True)

    return asyncio.run_coroutine_threadsafe(send_requests(), phone.loop)


def test_concurrent_sends_beyond_the_send_queue_all_arrive(start_cluster, connect_phone):
    overrides = {"proxy.flow.datagram_burst": 100_000}
    phone = connect_phone(start_cluster(core_transport="tcp", overrides=overrides))
    requests = [phone.make_request().pad_to_size(60_000) for _ in range(300)]
    sends = start_sends(phone, requests)
    call_ids = {request.get_value("Call-ID") for request in requests}
    while call_ids:
        request = phone.core.receive_message()
        phone.core.send_message(request.make_response(), phone.core.last_source)
        call_ids.discard(request.get_value("Call-ID"))
    assert set(sends.result()) == {None}


def test_refused_request_gets_503_and_never_arrives(start_cluster, connect_phone):
    overrides = {"proxy.flow.datagram_burst": 64, "proxy.flow.datagram_rate_per_s": 64}
    phone = connect_phone(start_cluster(core_transport="tcp", overrides=overrides))
    messages = [phone.make_request() for _ in range(100)]
    requests = {message.get_value("Call-ID"): message for message in messages}
    sends = start_sends(phone, requests.values())
    received_ids = set()
    with contextlib.suppress(TimeoutError):
        while True:
            received_ids.add(phone.core.receive_message(timeout_s=2).get_value("Call-ID"))
    refused_ids = {
        call_id
        for call_id, error in zip(requests, sends.result())
        if isinstance(error, sigedge.MessageRefusedError)
    }
    assert refused_ids and not refused_ids & received_ids
    responses = [phone.receive_message() for _ in refused_ids]
    assert {(item.get_value("Call-ID"), item.status_code) for item in responses} == {
        (call_id, 503) for call_id in refused_ids
    }
    with pytest.raises(sigedge.MessageRefusedError):
        phone.send_message(requests[min(refused_ids)])


def test_unread_messages_are_bounded_and_none_is_lost(shared_cluster, connect_phone):
    phone = connect_phone(shared_cluster)
    requests = [phone.binding.make_request(phone.core) for _ in range(MAX_UNREAD_COUNT + 200)]
    for request in requests:
        phone.core.send_message(request)
    unread_messages = phone.client._unread_messages
    wait_until(lambda: len(unread_messages) >= MAX_UNREAD_COUNT, "the queue is full")
    phone.send_message(request := phone.make_request())  # Sending continues.
    phone.core.receive_message(like=request)
    assert len(unread_messages) < len(requests)

    call_ids = [phone.receive_message().get_value("Call-ID") for _ in requests]
    assert sorted(call_ids) == sorted(request.get_value("Call-ID") for request in requests)


def test_superseded_register_is_not_reported_as_undelivered(shared_cluster, connect_phone):
    phone = connect_phone(shared_cluster)
    refresh, logout = (
        phone.make_request("REGISTER", [f"Contact: <sip:a@host.test>;expires={value}"])
        for value in (600, 0)
    )
    for request in (refresh, logout):
        phone.send_message(request)
    with pytest.raises(TimeoutError, match="may have been delivered"):
        phone.send_message(refresh)


def test_closing_ends_a_pending_receive(shared_cluster):
    async def run_client():
        async with sigedge.Client(config) as client:
            receive_task = asyncio.create_task(client.receive_message())
            await asyncio.sleep(0)
        for awaitable in (receive_task, client.send_message(b"late")):
            with pytest.raises(ConnectionError, match="closed"):
                await awaitable
        assert (client.handshake_count, client.route_addresses) == (1, [])

    proxy_addresses = [("localhost", shared_cluster.proxies[0].address.port)]
    config = dataclasses.replace(make_config(shared_cluster), proxy_addresses=proxy_addresses)
    asyncio.run(run_client())


def test_revoked_identity_and_missing_file_raise_their_errors(shared_cluster):
    identity = "sip:revoked@sigedge.test"
    certificate, key = shared_cluster.issue_phone_credential(identity)
    shared_cluster.run_admin_command("flow", "revoke", identity)
    for key_path, error_class, expected_text in [
        (key, sigedge.HandshakeDeniedError, "revoked"),
        (key.with_name("missing.key"), ValueError, "missing.key"),
    ]:
        config = dataclasses.replace(
            make_config(shared_cluster), certificate_path=certificate, key_path=key_path
        )
        with pytest.raises(error_class, match=expected_text):
            asyncio.run(sigedge.Client(config).__aenter__())


@run_in_network_namespace
def test_both_routes_validate_a_new_source_address(start_cluster, connect_phone):
    def count_validations():
        return cluster.sum_metric("proxy", "sigedge_path_validations_total")

    cluster = start_cluster(core_transport="tcp", proxies=2)
    phone = connect_phone(cluster)
    for proxy in cluster.proxies:
        proxy.wait_for_worker_metrics()
    expected_count = count_validations() + 2

    # A NAT rebinds, which the client cannot observe locally.
    ports = f"{{ {','.join(str(proxy.address.port) for proxy in cluster.proxies)} }}"
    drop_packets(f"udp sport {ports} ip daddr 127.0.0.1")
    configure_network("nft add chain inet test output { type filter hook output priority 0 ; }")
    configure_network(f"nft add rule inet test output udp dport {ports} ip saddr set 127.7.0.1")
    phone.check_uplink()
    wait_until(lambda: count_validations() >= expected_count, "two paths are validated", 15)
    phone.check_downlink()

    assert phone.client.handshake_count == 1


def test_child_process_reuses_no_sequence_number(shared_cluster, connect_phone):
    def use_inherited_client():
        with pytest.raises(RuntimeError, match=r"fork\(\)"):
            asyncio.run(asyncio.wait_for(phone.client.send_message(b"child"), 1))
        asyncio.run(notify_and_close())

    async def notify_and_close():
        phone.client.notify_network_change()
        await phone.client.__aexit__()

    phone = connect_phone(shared_cluster)
    with check_no_replay_drops(shared_cluster):
        run_in_child_process(use_inherited_client)
        phone.check_uplink()
        phone.check_downlink()


def read_connect_error(config):
    with pytest.raises(sigedge.HandshakeError) as error:
        asyncio.run(sigedge.Client(config, connect_timeout_s=3).__aenter__())
    return str(error.value)


def test_client_rejects_proxy_with_unexpected_name_or_authority(shared_cluster):
    phone_authority_path = shared_cluster.credential_directory / "phone-ca.crt"
    for changes, expected_error in [
        ({"service_name": "other.sigedge.test"}, 'expected "other.sigedge.test"'),
        ({"authority_path": phone_authority_path}, "peer certificate rejected"),
    ]:
        config = dataclasses.replace(make_config(shared_cluster), **changes)
        # On a busy machine, an attempt may end with a retry hint or with no verdict.
        wait_until(lambda: expected_error in read_connect_error(config), expected_error)


@pytest.mark.parametrize("check_direction", [PythonPhone.check_uplink, PythonPhone.check_downlink])
def test_standby_takes_over_without_a_handshake(start_cluster, connect_phone, check_direction):
    cluster = start_cluster(core_transport="tcp")
    phone = connect_phone(cluster)
    serving_proxy = phone.get_serving_proxy()
    other_proxies = [proxy for proxy in cluster.proxies if proxy is not serving_proxy]
    initial_handshake_count = count_handshakes(other_proxies)

    serving_proxy.kill()
    check_direction(phone, 65536)
    phone.check_uplink()
    phone.check_downlink()

    assert phone.client.handshake_count == 1
    assert count_handshakes(other_proxies) == initial_handshake_count


def test_client_resyncs_with_a_restarted_proxy(start_cluster, connect_phone):
    cluster = start_cluster(core_transport="tcp")
    phone = connect_phone(cluster)
    serving_proxy = phone.get_serving_proxy()

    for proxy in cluster.proxies:
        proxy.kill()
    serving_proxy.restart()
    phone.check_uplink(65536)
    phone.check_downlink()

    wait_until(
        lambda: serving_proxy.get_metric("sigedge_datagrams_dropped_total", reason="stale_epoch"),
        f"{serving_proxy} has published a stale_epoch drop",
    )
    assert count_handshakes([serving_proxy]) == 0


def test_client_discovers_an_unlisted_proxy_when_all_routes_fail(start_cluster, connect_phone):
    cluster = start_cluster(core_transport="tcp", proxies=4)
    phone = connect_phone(cluster)
    route_addresses = phone.client.route_addresses
    (unlisted_proxy,) = [proxy for proxy in cluster.proxies if proxy.address not in route_addresses]
    # The first handshake may have gone to any configured address.
    initial_handshake_count = count_handshakes([unlisted_proxy])

    for proxy in cluster.proxies:
        if proxy is not unlisted_proxy:
            proxy.kill()
    phone.loop.call_soon_threadsafe(phone.client.notify_network_change)
    wait_until(
        lambda: phone.client.answering_addresses == [unlisted_proxy.address],
        f"only {unlisted_proxy} answers",
    )
    phone.check_downlink()
    phone.check_uplink()

    assert count_handshakes([unlisted_proxy]) == initial_handshake_count


def test_client_removes_the_route_to_a_draining_proxy(start_cluster, connect_phone):
    cluster = start_cluster(core_transport="tcp")
    phone = connect_phone(cluster)
    serving_proxy = phone.get_serving_proxy()

    cluster.run_admin_command("drain", serving_proxy.name)
    wait_until(
        lambda: serving_proxy.address not in phone.client.route_addresses,
        f"the route to {serving_proxy} is removed",
    )
    phone.check_downlink()
    phone.check_uplink()

    assert phone.client.handshake_count == 1


def test_renewal_loses_no_message_and_keeps_the_registration(start_cluster, connect_phone):
    flow_lifetime_s = 12
    cluster = start_cluster(
        core_transport="tcp", flow_lifetime_s=flow_lifetime_s, keepalive_interval_s=1.5
    )
    start_time = time.monotonic()
    phone = connect_phone(cluster)

    end_time = time.monotonic() + flow_lifetime_s + 1
    while time.monotonic() < end_time:
        assert phone.client.answering_addresses
        phone.check_uplink()
        phone.check_downlink()
        time.sleep(0.05)

    # A flow is renewed after half of its lifetime at the earliest.
    renewal_count = phone.client.handshake_count - 1
    assert 1 <= renewal_count <= (time.monotonic() - start_time) / (flow_lifetime_s / 2)
    assert cluster.sum_metric("proxy", "sigedge_handshakes_total", result="failed") == 0
