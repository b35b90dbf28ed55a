"""A phone whose listed proxies have all crashed finds the one configured proxy that still runs."""

import contextlib

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.python_phone import PythonPhone

UNUSED_ADDRESS_COUNT = 20


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["library", "python"])
def test_message_reaches_an_unlisted_proxy_among_many_dead_addresses(start_cluster, ports, kind):
    cluster = start_cluster(core_transport="tcp", proxies=4, keepalive_interval_s=600)
    *listed_proxies, unlisted_proxy = cluster.proxies
    addresses = [proxy.address for proxy in cluster.proxies]
    addresses += [ports.allocate_address() for _ in range(UNUSED_ADDRESS_COUNT)]
    unlisted_proxy.kill()
    with contextlib.ExitStack() as cleanup:
        core = cleanup.enter_context(open_tcp_core(cluster))
        if kind == "python":
            phone = PythonPhone(cluster, cleanup, core, proxy_addresses=addresses)
        else:
            proxies = ",".join(map(str, addresses))
            phone = cleanup.enter_context(LibraryPhone(cluster, proxies=proxies))
            phone.find_serving_proxy()
        for proxy in listed_proxies:
            proxy.kill()
        unlisted_proxy.restart()
        request = phone.make_request()
        phone.send_message(request)
        core.receive_message(like=request)
