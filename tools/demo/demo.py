"""Places a call between two baresip phones, and kills a gateway and a proxy during it.

A third phone, which has no agent, then calls over TLS.
"""

import contextlib
import secrets
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from harness.call_setup import Subscriber, find_busiest_gateway, run_core, run_subscriber
from harness.cluster import Cluster
from harness.listener_client import write_subscriber_table
from harness.ports import PortAllocator
from harness.takeover import count_handshakes, count_store_writes, find_serving_proxy
from harness.tls_softphones import TlsBaresip

MAX_TAKEOVER_DELAY_MS = 5000
PASSWORD = secrets.token_hex(16)


def measure_reinvite_ms(sender: Subscriber, receiver: Subscriber, command: str) -> float:
    """Return the time from the sender's `command` until the receiver reports the re-INVITE."""
    ack_count = receiver.phone.count_messages("ACK")
    start_time = time.monotonic()
    sender.phone.send_command(command)
    receiver.phone.wait_for_event("CALL_REMOTE_SDP")
    delay_ms = 1000 * (time.monotonic() - start_time)
    receiver.phone.wait_for_messages("ACK", ack_count + 1)
    return delay_ms


def call_over_tls(cluster: Cluster, ports: PortAllocator, callee: Subscriber) -> None:
    directory = cluster.directory / "carol"
    with TlsBaresip(directory, "carol", PASSWORD, ports.allocate_address(), cluster) as carol:
        carol.wait_for_event("registered")
        print("\ncarol's baresip has no agent, and registers over TLS with a password")
        carol.send_command("dial", callee.phone.uri)
        callee.phone.wait_for_event("CALL_INCOMING")
        callee.phone.send_command("accept")
        carol.wait_for_event("established")
        carol.send_command("hangup")
        callee.phone.wait_for_event("CALL_CLOSED")
        print("carol calls bob, he answers, and she hangs up")


def run_demo(directory: Path, resources: contextlib.ExitStack) -> bool:
    """Return whether the call survived in time, with no handshake, REGISTER or store write."""
    print("Starting etcd, 3 stores, 3 proxies, 2 gateways, a listener, and Kamailio as the core")
    ports = resources.enter_context(contextlib.closing(PortAllocator()))
    overrides = {"listener.client_authentication": "core"}
    cluster = Cluster(directory, ports, gateways=2, listeners=1, overrides=overrides)
    resources.callback(cluster.close)
    cluster.wait_until_started()
    write_subscriber_table(cluster, {"carol": PASSWORD})
    core = resources.enter_context(run_core(cluster))

    print("Registering two baresip phones, alice and bob, through their agents")
    alice = resources.enter_context(run_subscriber(cluster, ports, "alice"))
    gateway = find_busiest_gateway(cluster)
    bob = resources.enter_context(run_subscriber(cluster, ports, "bob"))

    def read_counts() -> dict[str, int]:
        return {
            "handshakes": count_handshakes(cluster),
            "registrations": core.count_requests("REGISTER"),
            "store writes": count_store_writes(cluster),
        }

    initial_counts = read_counts()
    alice.start_call(bob)
    print("alice calls bob, and his phone rings")
    print(f"Killing {gateway.name}, which carried her INVITE (kill -9 {gateway.pid})")
    gateway.kill()
    start_time = time.monotonic()
    bob.answer_call(alice)
    answer_ms = 1000 * (time.monotonic() - start_time)
    print(f"bob answers: the call is established in {answer_ms:.0f} ms")

    baseline_ms = measure_reinvite_ms(bob, alice, "hold")
    print(f"bob holds the call: his re-INVITE reaches alice in {baseline_ms:.0f} ms")
    proxy = find_serving_proxy(cluster, bob.agent)
    print(f"Killing {proxy.name}, which serves bob (kill -9 {proxy.pid})")
    proxy.send_signal(signal.SIGKILL)
    takeover_ms = measure_reinvite_ms(bob, alice, "resume")
    proxy.wait_for_exit()
    backup = find_serving_proxy(cluster, bob.agent)
    print(f"bob resumes the call: his re-INVITE reaches alice through {backup.name}")
    alice.end_call(bob)
    print("alice hangs up, and bob receives the BYE\n")

    new_counts = {name: count - initial_counts[name] for name, count in read_counts().items()}
    print("The call survived the crashes of its gateway and its proxy.")
    print(f"  {'takeover delay:':20}{takeover_ms:.0f} ms")
    for name, count in new_counts.items():
        print(f"  {f'new {name}:':20}{count}")
    call_over_tls(cluster, ports, bob)
    return takeover_ms <= MAX_TAKEOVER_DELAY_MS and not any(new_counts.values())


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="sigedge-demo-"))
    try:
        with contextlib.ExitStack() as resources:
            resources.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            if not run_demo(directory, resources):
                raise RuntimeError(f"expected at most {MAX_TAKEOVER_DELAY_MS} ms and counts of 0")
    except (AssertionError, OSError, RuntimeError) as error:
        sys.exit(f"The demo failed: {error}\nIts logs are in {directory}")
    except KeyboardInterrupt:
        shutil.rmtree(directory)
        sys.exit("The demo was interrupted.")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
