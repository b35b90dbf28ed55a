"""Two clients with one identity and instance."""

import ctypes
import time

import pytest

from harness.library_phone import EventType, LibraryPhone, open_tcp_core
from harness.sip_socket import complete_transaction, register_phone


def test_older_client_gets_requests_once_the_newer_has_closed(start_cluster):
    cluster = start_cluster(core_transport="tcp", keepalive_interval_s=3600)
    with open_tcp_core(cluster) as core, LibraryPhone(cluster, instance="shared") as older:
        older.find_serving_proxy()
        binding = register_phone(older, core)
        time.sleep(2)  # The older client sends its last datagram.
        with LibraryPhone(cluster, instance="shared") as newer:
            newer.find_serving_proxy()
            complete_transaction(core, newer, binding.make_request(core))
        time.sleep(5)
        complete_transaction(core, older, binding.make_request(core))


class RecordingPhone(LibraryPhone):
    request_count = 0

    def handle_event(self, event):
        if event.type == EventType.MESSAGE:
            self.request_count += ctypes.string_at(event.message, 4) != b"SIP/"
        super().handle_event(event)


@pytest.mark.slow
def test_older_client_gets_no_request_while_the_newer_runs(start_cluster):
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, RecordingPhone(cluster, instance="shared") as older:
        older.find_serving_proxy()
        binding = register_phone(older, core)
        with RecordingPhone(cluster, instance="shared") as newer:
            newer.find_serving_proxy()
            for _ in range(36):
                core.send_message(binding.make_request(core))
                time.sleep(1)
                older.send_message(older.make_request())
            assert (older.request_count, newer.request_count) == (0, 36)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="a proxy without the newer flow serves the older one")
def test_older_client_gets_no_request_after_it_alone_has_reopened_a_route(start_cluster):
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, RecordingPhone(cluster, instance="shared") as older:
        proxy = older.find_serving_proxy(min_route_count=3)
        binding = register_phone(older, core)
        proxy.kill()
        with RecordingPhone(cluster, instance="shared") as newer:
            newer.find_serving_proxy()
            with newer.suspend_processing():
                proxy.restart()
                for _ in range(10):
                    older.call_function("notify_network_change")  # It contacts all its routes.
                    time.sleep(1)
                    core.send_message(binding.make_request(core))
            assert older.request_count == 0
