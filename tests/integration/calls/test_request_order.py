"""The loss of a datagram does not reorder a phone's requests in a dialog."""

import asyncio
import time

import pytest

from harness.client_phones import PhoneFactory
from harness.library_phone import open_tcp_core
from harness.network_namespace import drop_packets, run_in_network_namespace

MAX_ORDERING_DELAY_S = 2


def make_dialog_request(phone):
    request = phone.make_request("INFO")
    to_line = f"To: {request.get_value('To')}"
    return request.replace_text(to_line, f"{to_line};tag=callee")


@pytest.mark.parametrize("kind", ["agent", "library", "python"])
@run_in_network_namespace
def test_request_waits_for_its_lost_predecessor(start_cluster, ports, tmp_path, kind):
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, _ = factory.open_phone(kind, core)
        request = make_dialog_request(phone)
        drop_packets("udp length > 1100")
        start_time = time.monotonic()
        for message in (request.pad_to_size(2000), request.replace_text("1 INFO", "2 INFO")):
            if kind == "python":
                coroutine = phone.client.send_message(message.data)
                asyncio.run_coroutine_threadsafe(coroutine, phone.loop)
            else:
                phone.send_message(message)
        # The first request can pass only on TCP, which the client may try meanwhile.
        if core.receive_message(like=request).get_value("CSeq") == "2 INFO":
            assert time.monotonic() - start_time >= MAX_ORDERING_DELAY_S
        else:
            assert core.receive_message(like=request).get_value("CSeq") == "2 INFO"


class WrongOrderError(Exception):
    """Unlike a failure of the set-up, this is the expected failure."""


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=WrongOrderError, reason="a request waits only 2 s for its predecessor"
)
@run_in_network_namespace
def test_request_does_not_overtake_a_predecessor_that_stays_lost(start_cluster, ports, tmp_path):
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, PhoneFactory(cluster, ports, tmp_path) as factory:
        phone, _ = factory.open_phone("library", core)
        request = make_dialog_request(phone)
        # Otherwise the first request arrives on TCP within 2 s.
        tcp_rules = [f"tcp dport {proxy.address.port}" for proxy in cluster.proxies]
        drop_packets("udp length > 1100", *tcp_rules)
        phone.send_message(request.pad_to_size(2000))
        phone.send_message(request.replace_text("1 INFO", "2 INFO"))
        if core.receive_message(like=request).get_value("CSeq") != "1 INFO":
            raise WrongOrderError
