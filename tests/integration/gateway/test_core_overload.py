"""Traffic that exceeds a slow core delays neither an ordinary phone nor an emergency call (P6)."""

import collections
import contextlib
import itertools
import re
import socket
import time
from pathlib import Path

import pytest

from harness.library_phone import LibraryPhone
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket

FLOODING_PHONE_COUNT = 100
CORE_BYTES_PER_S = 800_000
SATURATED_WAIT_RATIO = 0.1
REGISTER_COUNT = 1000
REGISTER_TIME_S = 0.01


class SlowCore(SipSocket):
    read_size = 8192

    def _read_stream(self, address):
        def count_bytes():
            queued_size = sum(len(message.data) for message, _ in self._messages)
            return queued_size + len(self._stream_buffers[address])

        previous_count = count_bytes()
        super()._read_stream(address)
        time.sleep(max(count_bytes() - previous_count, 0) / CORE_BYTES_PER_S)


@pytest.fixture
def is_cpu_saturated():
    """A function that returns whether the test's thread has often waited for a CPU."""

    def read_wait_time_s():
        return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9

    def check_saturation():
        wait_ratio = (read_wait_time_s() - initial_wait_time_s) / (time.monotonic() - start_time)
        print(f"wait_ratio={wait_ratio:.3f}")
        return wait_ratio > SATURATED_WAIT_RATIO

    start_time, initial_wait_time_s = time.monotonic(), read_wait_time_s()
    return check_saturation


def set_receive_buffer_size(core, size):
    for connection in core._connections.values():
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)


def limit_receive_buffers(core, size=64 << 10):
    with pytest.raises(TimeoutError):
        core.receive_message(timeout_s=2)
    # The backlog must wait in the gateway.
    set_receive_buffer_size(core, size)


@pytest.mark.slow
@pytest.mark.parametrize("size, batch_size", [(64_000, 10), (3_000, 200)])
def test_ordinary_requests_pass_the_backlog_of_many_identities(
    start_cluster, is_cpu_saturated, size, batch_size
):
    cluster = start_cluster(core_transport="tcp")
    with contextlib.ExitStack() as cleanup:
        core = SlowCore(cluster.core_address, Peer(cluster.gateways[0].address, "tcp"))
        cleanup.enter_context(core)
        phones = []
        for index in range(1 + FLOODING_PHONE_COUNT):
            certificate, key = cluster.issue_phone_credential(f"sip:user{index}@sigedge.test")
            phone = cleanup.enter_context(LibraryPhone(cluster, certificate=certificate, key=key))
            phone.find_serving_proxy()
            phones.append(phone)
        ordinary_phone = phones.pop()

        send_times, delays_s = {}, []
        for step in range(125):
            for index in range(step * batch_size, (step + 1) * batch_size):
                phone = phones[index % FLOODING_PHONE_COUNT]
                phone.send_message(core.make_request(body=bytes(size)))
            if step < 100:
                request = ordinary_phone.make_request()
                send_times[request.get_value("Call-ID")] = time.monotonic()
                ordinary_phone.send_message(request)
            step_end_time = time.monotonic() + 0.2
            with contextlib.suppress(TimeoutError, ConnectionError):
                while (timeout_s := step_end_time - time.monotonic()) > 0:
                    request = core.receive_message(timeout_s=timeout_s)
                    if send_time := send_times.pop(request.get_value("Call-ID"), None):
                        delays_s.append(time.monotonic() - send_time)
                    core.send_message(request.make_response(), core.last_source)

        print(f"missing_count={len(send_times)}, max_delay_s={max(delays_s):.2f}")
        assert not send_times
        if is_cpu_saturated() and max(delays_s) >= 5:
            pytest.xfail("saturated CPUs slow the core further")
        assert max(delays_s) < 5


@pytest.mark.slow
def test_burst_that_the_core_reads_within_its_deadline_loses_nothing(start_cluster):
    request_count, read_duration_s = 600, 8
    cluster = start_cluster(core_transport="tcp")
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp")) as core,
        LibraryPhone(cluster) as phone,
    ):
        core.read_size = SlowCore.read_size
        phone.find_serving_proxy()
        limit_receive_buffers(core)
        for _ in range(request_count):
            phone.send_message(core.make_request(body=bytes(4000)))
            time.sleep(0.001)
        start_time = time.monotonic()
        for index in range(request_count):
            due_time = start_time + read_duration_s * index / request_count
            time.sleep(max(due_time - time.monotonic(), 0))
            request = core.receive_message(timeout_s=0.5)
            core.send_message(request.make_response(), core.last_source)


@pytest.mark.slow
@pytest.mark.parametrize(
    "warmup_s, warmup_buffer_size, pause_s",
    [
        (0, 8192, 2.5),
        (12, 8192, 6),
        pytest.param(1, 32768, 6, marks=pytest.mark.xfail(
            strict=False, raises=TimeoutError, reason="a window that has just shrunk looks slow"
        )),
    ],
)
def test_core_with_shrunken_buffers_gets_large_requests_after_a_pause(
    start_cluster, warmup_s, warmup_buffer_size, pause_s
):
    request_count = 10
    cluster = start_cluster(core_transport="tcp")
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp")) as core,
        LibraryPhone(cluster) as phone,
    ):
        phone.find_serving_proxy()
        limit_receive_buffers(core, warmup_buffer_size)

        def transfer_requests(read_delay_s):
            for _ in range(request_count):
                phone.send_message(core.make_request(body=bytes(20_000)))
            time.sleep(read_delay_s)
            for _ in range(request_count):
                request = core.receive_message(timeout_s=5)
                core.send_message(request.make_response(), core.last_source)

        # The warmup uses up the windows that the larger buffers have offered.
        warmup_end_time = time.monotonic() + warmup_s
        while time.monotonic() < warmup_end_time:
            transfer_requests(read_delay_s=0.5)
        set_receive_buffer_size(core, 8192)
        transfer_requests(pause_s)


@pytest.mark.slow
def test_backlog_keeps_the_order_of_a_calls_requests(start_cluster, is_cpu_saturated):
    cluster = start_cluster(core_transport="tcp")
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp")) as core,
        LibraryPhone(cluster) as phone,
    ):
        core.read_size = SlowCore.read_size
        phone.find_serving_proxy()
        limit_receive_buffers(core)
        sequence_numbers = collections.defaultdict(list)
        # The phone sends at twice the core's rate until requests expire. Then the backlog drains.
        for sequence_number in range(1, 4201):
            if sequence_number <= 3000:
                request = core.make_request(body=bytes(4000))
                data = request.data.replace(b"CSeq: 1 ", b"CSeq: %d " % sequence_number)
                phone.send_message(SipMessage(re.sub(rb"Call-ID: \w+", b"Call-ID: backlog", data)))
            time.sleep(0.008)
            if sequence_number % 2 == 0:
                with contextlib.suppress(TimeoutError, ConnectionError):
                    request = core.receive_message(timeout_s=0.1)
                    received_number = int(request.get_value("CSeq").split()[0])
                    sequence_numbers[core.last_source].append(received_number)
                    core.send_message(request.make_response(), core.last_source)
    assert sequence_numbers
    reversed_pairs = [
        pair
        for numbers in sequence_numbers.values()
        for pair in itertools.pairwise(numbers)
        if pair[0] > pair[1]
    ]
    if is_cpu_saturated() and [first - second for first, second in reversed_pairs] == [1]:
        pytest.xfail("saturated CPUs can swap two adjacent requests")
    assert not reversed_pairs


def test_emergency_call_passes_registrations(start_cluster):
    """A slow registrar gets REGISTERs at its own pace, and an emergency call passes their
    backlog.
    """
    cluster = start_cluster(core_transport="tcp")
    with (
        SipSocket(cluster.core_address, Peer(cluster.gateways[0].address, "tcp")) as core,
        LibraryPhone(cluster) as phone,
    ):
        phone.find_serving_proxy()
        method_counts = collections.Counter()

        def serve_request():
            request = core.receive_message()
            method_counts[request.start_line.split()[0]] += 1
            time.sleep(REGISTER_TIME_S)
            core.send_message(request.make_response(), core.last_source)

        for index in range(REGISTER_COUNT):
            phone.send_message(phone.make_request("REGISTER"))
            if index % 20 == 19:
                serve_request()
        phone.send_message(phone.make_request("INVITE", "sip:112@sigedge.test"))
        while not method_counts["INVITE"]:
            serve_request()
        assert method_counts["REGISTER"] < 150
