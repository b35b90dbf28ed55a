"""Phones whose listed proxies have all crashed find the one configured proxy that still runs."""

import contextlib

import pytest

from harness.library_phone import EventType, LibraryPhone, open_tcp_core
from harness.waiting import wait_until

PHONE_COUNT = 6  # Each starts its search at a random address.


class LateDiscoveryError(Exception):
    """Unlike a failure of the set-up, this is the expected failure."""


KNOWN_MISS = pytest.mark.xfail(
    strict=True, raises=LateDiscoveryError, reason="P8 allows about ten attempts for a message"
)


@pytest.mark.slow
@pytest.mark.parametrize("dead_address_count", [0, pytest.param(20, marks=KNOWN_MISS)])
def test_message_reaches_an_unlisted_proxy(start_cluster, ports, dead_address_count):
    cluster = start_cluster(core_transport="tcp", proxies=4, keepalive_interval_s=600)
    *listed_proxies, unlisted_proxy = cluster.proxies
    addresses = [proxy.address for proxy in cluster.proxies]
    addresses += [ports.allocate_address() for _ in range(dead_address_count)]
    unlisted_proxy.kill()
    with open_tcp_core(cluster), contextlib.ExitStack() as cleanup:
        proxies = ",".join(map(str, addresses))
        phones = [
            cleanup.enter_context(LibraryPhone(cluster, proxies=proxies))
            for _ in range(PHONE_COUNT)
        ]
        for phone in phones:
            phone.find_serving_proxy()
        for proxy in listed_proxies:
            proxy.kill()
        unlisted_proxy.restart()
        for phone in phones:
            phone.send_message(phone.make_request())
        wait_until(lambda: all(phone.send_results for phone in phones), "every send has ended")
        if any(EventType.SEND_FAILED in phone.send_results.values() for phone in phones):
            raise LateDiscoveryError
