"""A phone's network namespace, behind a link with a delay to a cluster on 127.0.0.1."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

from harness.python_phone import run_event_loop_thread
from promise_audit.access_network import AccessLink, AccessNetwork
from promise_audit.network_record import NetworkRecord


def allow_loopback_addresses() -> None:
    Path("/proc/sys/net/ipv4/conf/access/route_localnet").write_text("1")


@contextlib.contextmanager
def open_app_link(rtt_s: float) -> Iterator[AccessLink]:
    async def open_link() -> AccessLink:
        link = resources.enter_context(AccessNetwork(NetworkRecord(), 0)).add_link("app")
        link.record.rtt_s = rtt_s
        allow_loopback_addresses()
        link.namespace.run_commands("ip address flush dev lo")
        with link.namespace.enter_thread():
            allow_loopback_addresses()
        return link

    async def close_link() -> None:
        resources.close()

    resources = contextlib.ExitStack()
    with run_event_loop_thread() as loop:
        try:
            yield asyncio.run_coroutine_threadsafe(open_link(), loop).result()
        finally:
            asyncio.run_coroutine_threadsafe(close_link(), loop).result()
