"""Times a pushed app from its start until it has the INVITE, through the shipped core.

Usage, as root: PYTHONPATH=tests/integration:clients/python /usr/bin/python3 bench/wake_latency.py
SIGEDGE_BINARY_DIRECTORY selects another build.
"""

import argparse
import contextlib
import random
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from harness.app_link import open_app_link
from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.kamailio_network import KamailioNetwork, UserAgent
from harness.network_namespace import enter_network_namespace
from harness.ports import Address, PortAllocator
from harness.processes import SIGEDGE, ChildProcess, run_command
from harness.pushed_app import APP_URI, PUSH_PARAMETERS, PushedApp, receive_push
from harness.sip_socket import Peer
from promise_audit.access_network import AccessLink

App = TypeVar("App", PushedApp, UserAgent)

# A push service's delay. It spreads the starts over the core's and the gateways' repetitions.
PUSH_DELAY_RANGE_S = (0.1, 2.1)


def measure_link_rtt_ms(link: AccessLink, address: Address) -> float:
    with link.namespace.enter_thread():
        start_time = time.monotonic()
        socket.create_connection(address).close()
        return 1000 * (time.monotonic() - start_time)


def print_samples(name: str, samples_ms: list[float]) -> None:
    lowest, median, highest = min(samples_ms), statistics.median(samples_ms), max(samples_ms)
    print(f"{name:48} min {lowest:4.0f}  median {median:4.0f}  max {highest:4.0f} ms")


class Measurement:
    def __init__(self, network: KamailioNetwork, link: AccessLink, call_count: int) -> None:
        self._network, self._link, self._call_count = network, link, call_count
        self._credential = network.cluster.issue_phone_credential(APP_URI)

    def open_app(self) -> PushedApp:
        with self._link.namespace.enter_thread():
            return PushedApp(self._network.cluster, *self._credential).__enter__()

    def time_calls(
        self, name: str, start_app: Callable[[], App], stop_app: Callable[[App], object]
    ) -> None:
        samples_ms = []
        for _ in range(self._call_count):
            invite = self._network.carrier.send_request("INVITE", APP_URI)
            receive_push(self._network.push_relay, APP_URI)
            time.sleep(random.uniform(*PUSH_DELAY_RANGE_S))
            start_time = time.monotonic()
            app = start_app()
            received_invite = app.receive_request(invite)
            samples_ms.append(1000 * (time.monotonic() - start_time))
            app.send_message(received_invite.make_response(603))
            self._network.carrier.receive_response(invite)
            time.sleep(0.5)
            stop_app(app)
        print_samples(name, samples_ms)

    def time_registrations(self) -> None:
        samples_ms = []
        for _ in range(self._call_count):
            start_time = time.monotonic()
            app = self.open_app()
            app.register_contact()
            samples_ms.append(1000 * (time.monotonic() - start_time))
            app.close()
        print_samples("start until the REGISTER's response", samples_ms)

    def kill_app(self, app: PushedApp) -> None:
        """The proxies keep its flow, as if the system had ended the process."""
        now = time.monotonic()
        self._link.record.gaps.append((now, now + 0.1))
        app.close()
        time.sleep(0.1)

    def time_resumptions(self) -> None:
        def resume_app() -> PushedApp:
            with self._link.namespace.enter_thread():
                resumed_app = PushedApp(self._network.cluster, *self._credential)
                resumed_app.resume_flow(state)
                return resumed_app.__enter__()

        def kill_sleeping_app(resumed_app: PushedApp) -> None:
            resumed_app.call_function("notify_sleep")
            time.sleep(0.2)
            self.kill_app(resumed_app)

        with contextlib.closing(self.open_app()) as app:
            app.register_contact()
            app.find_serving_proxy(min_route_count=3)
            state = app.save_state()
        samples_ms = []
        for _ in range(self._call_count):
            time.sleep(0.2)
            start_time = time.monotonic()
            app = resume_app()
            request = app.make_request("INVITE", f"sip:+15550100@{DOMAIN}")
            request = request.replace_text(f"sip:caller@{DOMAIN}", APP_URI)
            app.send_message(request)
            received_request = self._network.carrier.receive_message(like=request)
            samples_ms.append(1000 * (time.monotonic() - start_time))
            self._network.carrier.send_response(received_request, 486)
            app.receive_request(request)
            app.close()
        print_samples("resumption until an INVITE has passed the core", samples_ms)
        for name, stop_app in (
            ("close", PushedApp.close), ("kill", self.kill_app), ("sleep", kill_sleeping_app)
        ):
            self.time_calls(f"resumption until the INVITE, after a {name}", resume_app, stop_app)

    def time_sleeping_app(self) -> None:
        def wake_app() -> PushedApp:
            app.call_function("notify_wake")
            return app

        def suspend_app(_: PushedApp) -> None:
            app.call_function("notify_sleep")
            time.sleep(0.2)

        with contextlib.closing(self.open_app()) as app:
            app.register_contact()
            suspend_app(app)
            self.time_calls("wake-up until the INVITE", wake_app, suspend_app)

    def time_agent_processes(self, name: str, *flags: object) -> None:
        """Each call starts a new process, behind which the phone keeps running."""

        def start_agent() -> UserAgent:
            with self._link.namespace.enter_thread():
                process.enter_context(ChildProcess(command, cluster.directory / "agent.log"))
            return phone

        cluster, ip = self._network.cluster, socket.inet_ntoa(self._link.ip)
        agent_address = Address(ip, 5060)
        config_path = cluster.write_agent_config(*self._credential)
        command = [SIGEDGE, "agent", "--config", config_path, "--listen", agent_address, *flags]
        with self._link.namespace.enter_thread():
            phone = UserAgent(Address(ip, 5070), Peer(agent_address), "app")
        phone.contact = phone.contact.replace(">", PUSH_PARAMETERS + ">")
        with phone, contextlib.ExitStack() as process:
            start_agent()
            time.sleep(1)
            phone.register_contact()
            process.close()
            self.time_calls(name, start_agent, lambda _: process.close())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rtt-ms", type=float, default=100)
    parser.add_argument("--calls", type=int, default=10)
    arguments = parser.parse_args()
    enter_network_namespace()
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        ports = resources.enter_context(contextlib.closing(PortAllocator()))

        def start_cluster(**flags: object) -> Cluster:
            cluster = Cluster(directory, ports, None, SIGEDGE, **flags)
            resources.callback(cluster.close)
            cluster.wait_until_started()
            return cluster

        network = resources.enter_context(KamailioNetwork(start_cluster, ports))
        link = resources.enter_context(open_app_link(arguments.rtt_ms / 1000))
        address = network.cluster.proxies[0].address
        print_samples("round trip", [measure_link_rtt_ms(link, address) for _ in range(9)])
        measurement = Measurement(network, link, arguments.calls)
        measurement.time_registrations()
        for name, stop_app in ("close", PushedApp.close), ("kill", measurement.kill_app):
            label = f"start until the INVITE, after a {name}"
            measurement.time_calls(label, measurement.open_app, stop_app)
        with contextlib.suppress(AttributeError):  # An earlier release can do neither.
            measurement.time_sleeping_app()
            measurement.time_resumptions()
        measurement.time_agent_processes("the agent's exec until the INVITE")
        if "--state-file" in run_command(SIGEDGE, "agent", "--help").stdout:
            flags = "--state-file", directory / "agent.state"
            measurement.time_agent_processes("the same, with saved state", *flags)


if __name__ == "__main__":
    main()
