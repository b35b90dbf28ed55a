"""Times single SIP messages across an idle local cluster, and the CPU time that they cost.

Usage: PYTHONPATH=tests/integration /usr/bin/python3 bench/sip_latency.py
"""

import contextlib
import statistics
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.node import Node
from harness.ports import PortAllocator
from harness.sip_message import SipMessage
from harness.sip_socket import Peer, SipSocket, register_phone

MESSAGE_COUNTS_BY_SIZE = {800: 1000, 65536: 100}
# Stays below the default rate limit of a flow.
BYTES_PER_S = 400_000


def read_cpu_time_us(node: Node) -> float:
    paths = Path(f"/proc/{node.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1000


def measure_delay_ms(sender: SipSocket, receiver: SipSocket, request: SipMessage) -> float:
    start_time = time.monotonic()
    sender.send_message(request)
    received = receiver.receive_message()
    delay_ms = 1000 * (time.monotonic() - start_time)
    assert received.body == request.body
    assert received.get_value("Call-ID") == request.get_value("Call-ID")
    time.sleep(len(request.data) / BYTES_PER_S)
    return delay_ms


def measure_requests(
    sender: SipSocket, receiver: SipSocket, requests: Sequence[SipMessage], nodes: Sequence[Node]
) -> str:
    initial_cpu_times_us = {node: read_cpu_time_us(node) for node in nodes}
    delays_ms = [measure_delay_ms(sender, receiver, request) for request in requests]
    percentiles = statistics.quantiles(delays_ms, n=100, method="inclusive")
    cpu_times = ", ".join(
        f"{node.role} {(read_cpu_time_us(node) - initial_us) / len(requests):.0f} us"
        for node, initial_us in initial_cpu_times_us.items()
    )
    return f"p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms; CPU: {cpu_times}"


def main() -> None:
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        ports = resources.enter_context(contextlib.closing(PortAllocator()))
        cluster = Cluster(directory, ports, core_transport="tcp")
        resources.callback(cluster.close)
        cluster.wait_until_started()
        agent, gateway = cluster.start_agent(), cluster.gateways[0]
        core = SipSocket(cluster.core_address, Peer(gateway.address, "tcp"))
        phone = SipSocket(ports.allocate_address(), Peer(agent.address, "tcp"))
        binding = register_phone(resources.enter_context(phone), resources.enter_context(core))
        for size, message_count in MESSAGE_COUNTS_BY_SIZE.items():
            for direction, sender, receiver in (("uplink", phone, core), ("downlink", core, phone)):
                # An ACK has no response, so each sample is exactly one message.
                requests = [
                    binding.make_request(sender, "ACK").pad_to_size(size)
                    for _ in range(message_count)
                ]
                result = measure_requests(sender, receiver, requests, [agent, gateway])
                print(f"{direction:8} {size:5} bytes: {result}")


if __name__ == "__main__":
    main()
