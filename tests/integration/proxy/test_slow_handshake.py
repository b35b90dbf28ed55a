"""A phone connects although its verdict takes as long as two round trips of 1.75 s."""

import asyncio
import contextlib

import pytest

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.python_phone import PythonPhone, run_event_loop_thread
from harness.waiting import wait_until

VERDICT_DELAY_S = 3.5


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while data := await reader.read(4096):
            writer.write(data)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["library", "python"])
def test_handshake_completes_with_a_late_verdict(start_cluster, ports, kind):
    cluster = start_cluster(core_transport="tcp")
    address = ports.allocate_address()

    async def relay_connection(phone_reader, phone_writer):
        await asyncio.sleep(VERDICT_DELAY_S)
        reader, writer = await asyncio.open_connection(*cluster.proxies[0].address)
        await asyncio.gather(copy_stream(phone_reader, writer), copy_stream(reader, phone_writer))

    with contextlib.ExitStack() as cleanup:
        loop = cleanup.enter_context(run_event_loop_thread())
        start_server = asyncio.start_server(relay_connection, *address)
        server = asyncio.run_coroutine_threadsafe(start_server, loop).result()
        cleanup.callback(loop.call_soon_threadsafe, server.close)
        core = cleanup.enter_context(open_tcp_core(cluster))
        if kind == "python":
            phone = PythonPhone(cluster, cleanup, core, proxy_addresses=[address])
        else:
            phone = cleanup.enter_context(LibraryPhone(cluster, proxies=str(address)))
        wait_until(
            lambda: cluster.sum_metric("proxy", "sigedge_path_validations_total"),
            "the phone has a route", 40,
        )
        request = phone.make_request()
        phone.send_message(request)
        core.receive_message(like=request)
