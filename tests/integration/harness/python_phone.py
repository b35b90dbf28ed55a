"""A phone that uses the Python client."""

import asyncio
import contextlib
import dataclasses
import os
import threading
from collections.abc import Coroutine, Iterator, Sequence
from typing import Any, TypeVar

import sigedge
from harness.cluster import Cluster
from harness.library_phone import LIBRARY_PATH, open_tcp_core
from harness.node import Node
from harness.ports import Address
from harness.sip_message import SipMessage, make_request
from harness.sip_socket import Binding, Peer, SipSocket
from harness.waiting import wait_until

T = TypeVar("T")

os.environ["SIGEDGE_LIBRARY"] = str(LIBRARY_PATH)


@contextlib.contextmanager
def run_event_loop_thread() -> Iterator[asyncio.AbstractEventLoop]:
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield loop
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()


def make_config(cluster: Cluster) -> sigedge.Config:
    return sigedge.Config(
        proxy_addresses=[proxy.address for proxy in cluster.proxies],
        service_name=cluster.service_name,
        authority_path=cluster.credential_directory / "node-ca.crt",
        certificate_path=cluster.credential_directory / "phone.crt",
        key_path=cluster.credential_directory / "phone.key",
        instance_id=os.urandom(16),
    )


class PythonPhone:
    """A blocking wrapper of a client that is registered with a scripted TCP core.

    `overrides` sets fields of sigedge.Config.
    """

    last_source = Peer(Address("python.invalid", 5060), "tcp")

    def __init__(
        self,
        cluster: Cluster,
        cleanup: contextlib.ExitStack,
        core: SipSocket | None = None,
        **overrides: Any,
    ) -> None:
        self.cluster = cluster
        self.loop = cleanup.enter_context(run_event_loop_thread())
        self.core = core or cleanup.enter_context(open_tcp_core(cluster))
        config = dataclasses.replace(make_config(cluster), **overrides)
        self.client = self.run_coroutine(sigedge.Client(config).__aenter__())
        cleanup.callback(lambda: self.run_coroutine(self.client.__aexit__()))
        self.wait_for_standby()
        register = self.make_request("REGISTER", ["Contact: <sip:phone@python.invalid>"])
        path = self.complete_request(register).get_value("Path")
        self.binding = Binding("sip:phone@python.invalid", path)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(timeout=40)

    def make_request(self, method: str = "MESSAGE", headers: Sequence[str] = ()) -> SipMessage:
        return make_request(method, "sip:sigedge.test", "TCP python.invalid", headers)

    def send_message(self, message: SipMessage, peer: Peer | None = None) -> None:
        self.run_coroutine(self.client.send_message(message.data))

    def submit_message(self, message: SipMessage) -> None:
        """Like send_message(), but without waiting for the acknowledgement."""
        asyncio.run_coroutine_threadsafe(self.client.send_message(message.data), self.loop)

    def receive_message(self, like: SipMessage | None = None) -> SipMessage:
        """Unlike SipSocket, this skips no message, so a duplicate delivery fails the test."""
        message = SipMessage(self.run_coroutine(self.client.receive_message()))
        assert like is None or message.get_value("Call-ID") == like.get_value("Call-ID")
        return message

    def complete_request(self, request: SipMessage) -> SipMessage:
        """Return `request` as the core received it."""
        self.send_message(request)
        received_request = self.core.receive_message(like=request)
        self.core.send_message(received_request.make_response(), self.core.last_source)
        assert self.receive_message(like=request).status_code == 200
        return received_request

    def check_uplink(self, size: int = 1000) -> None:
        request = self.make_request().pad_to_size(size)
        assert self.complete_request(request).body == request.body

    def check_downlink(self, size: int = 1000) -> None:
        request = self.binding.make_request(self.core).pad_to_size(size)
        self.core.send_message(request)
        received_request = self.receive_message(like=request)
        assert received_request.body == request.body
        self.send_message(received_request.make_response())
        assert self.core.receive_message(like=request).status_code == 200

    def notify_network_change(self) -> None:
        self.loop.call_soon_threadsafe(self.client.notify_network_change)

    def wait_for_standby(self) -> None:
        wait_until(lambda: len(self.client.answering_addresses) >= 2, "two routes answer")

    def get_serving_proxy(self) -> Node:
        address = wait_until(lambda: self.client.answering_addresses, "a route answers")[0]
        return next(proxy for proxy in self.cluster.proxies if proxy.address == address)
