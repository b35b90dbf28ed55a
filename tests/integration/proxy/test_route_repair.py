"""Idle phones replace their routes within the times of P2, and stay reachable."""

import contextlib
import re
import shutil
import time

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.sip_socket import complete_transaction, register_phone
from harness.takeover import count_store_writes
from harness.waiting import wait_until

PHONE_COUNT = 12
INTERVAL_S = 2
MAX_SECOND_ROUTE_S = INTERVAL_S + 5
MAX_THIRD_ROUTE_S = 5 * INTERVAL_S
MAX_TAKEOVER_S = 5


class IdlePhones:
    def __init__(self, cluster, cleanup):
        self.cluster = cluster
        self.core = cleanup.enter_context(open_tcp_core(cluster))
        self.phones = [cleanup.enter_context(LibraryPhone(cluster)) for _ in range(PHONE_COUNT)]
        self.bindings = [register_phone(phone, self.core) for phone in self.phones]
        self.wait_for_routes(min(len(cluster.proxies), 3), cluster.proxies, timeout_s=30)
        self.store_write_count = count_store_writes(cluster)

    def wait_for_routes(self, route_count, proxies, timeout_s):
        def has_routes():
            flow_count = sum(proxy.get_metric("sigedge_flows") for proxy in proxies)
            return flow_count >= route_count * PHONE_COUNT and all(
                phone.get_status().answering_route_count >= route_count for phone in self.phones
            )

        wait_until(has_routes, f"every phone has {route_count} routes among {proxies}", timeout_s)

    def call_all(self):
        started_at = time.monotonic()
        for phone, binding in zip(self.phones, self.bindings):
            complete_transaction(self.core, phone, binding.make_request(self.core))
        assert time.monotonic() - started_at < MAX_TAKEOVER_S
        assert {phone.get_status().handshake_count for phone in self.phones} == {1}
        assert count_store_writes(self.cluster) == self.store_write_count


@pytest.fixture
def start_idle_phones(start_cluster):
    with contextlib.ExitStack() as cleanup:
        yield lambda keepalive_interval_s=INTERVAL_S, **options: IdlePhones(
            start_cluster(
                core_transport="tcp", keepalive_interval_s=keepalive_interval_s, **options
            ),
            cleanup,
        )


def test_routes_are_repaired_after_each_failure_without_etcd(start_idle_phones):
    phones = start_idle_phones(proxies=6, proxy_workers=2)
    phones.cluster.get_nodes("control")[0].kill()
    proxies = phones.cluster.proxies  # Proxy i is in zone i % 3.
    proxies[0].kill()
    phones.wait_for_routes(3, proxies[1:], MAX_THIRD_ROUTE_S)
    proxies[1].pause()
    phones.wait_for_routes(3, proxies[2:], MAX_THIRD_ROUTE_S)
    # Some phones are left with the route of proxy 4 alone.
    proxies[2].pause()
    proxies[3].kill()
    phones.wait_for_routes(2, proxies[4:], MAX_SECOND_ROUTE_S)
    proxies[4].kill()
    phones.call_all()


def test_phones_are_reachable_after_all_proxies_restart_without_etcd(start_idle_phones):
    # No periodic keepalive can help a phone during the test.
    phones = start_idle_phones(keepalive_interval_s=3600, proxies=3, proxy_workers=2)
    phones.cluster.get_nodes("control")[0].kill()
    proxies = phones.cluster.proxies
    for worker_count in (2, 2, 3, 1):
        for proxy in proxies:
            proxy.wait_for_worker_metrics()  # Hints are written at the same interval.
        for proxy in proxies:
            proxy.kill()
        for proxy in proxies:
            text = proxy.config_path.read_text()
            proxy.config_path.write_text(re.sub(r"(?<=workers = )\d+", str(worker_count), text))
            proxy.restart(wait=False)
        for proxy in proxies:
            proxy.wait_until_ready()
        phones.call_all()


def test_proxy_that_restarts_with_corrupt_or_no_hints_gets_its_phones_back(start_idle_phones):
    phones = start_idle_phones(proxies=2)
    first_proxy, second_proxy = proxies = phones.cluster.proxies
    state_directory = phones.cluster.directory / "data/state"

    first_proxy.kill()
    shutil.rmtree(state_directory / "proxy-0")
    first_proxy.restart()
    phones.wait_for_routes(2, proxies, MAX_SECOND_ROUTE_S)

    second_proxy.kill()
    hint_path = state_directory / "proxy-1/address-hints-0"
    hint_path.write_bytes(hint_path.read_bytes()[1:])
    second_proxy.restart()
    phones.wait_for_routes(2, proxies, MAX_SECOND_ROUTE_S)
    assert second_proxy.get_metric("sigedge_resync_prompts_total") == 0
    phones.call_all()
