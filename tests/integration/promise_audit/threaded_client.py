"""The Python client on a thread of its own."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Self, TypeVar

import sigedge
from harness.network_namespace import NetworkNamespace

T = TypeVar("T")


class ThreadedClient:
    """The thread keeps the client in `namespace`, and off the recorder's busy loop."""

    def __init__(self, config: sigedge.Config, namespace: NetworkNamespace | None = None) -> None:
        def run_loop() -> None:
            with namespace.enter_thread() if namespace else contextlib.nullcontext():
                self._loop.run_forever()

        self._client = sigedge.Client(config)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=run_loop, daemon=True)

    async def __aenter__(self) -> Self:
        self._thread.start()
        await self._run_coroutine(self._client.__aenter__())
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._run_coroutine(self._client.__aexit__())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def send_message(self, message: bytes) -> None:
        await self._run_coroutine(self._client.send_message(message))

    async def receive_messages(self, handle_message: Callable[[bytes], None]) -> None:
        """Call `handle_message` on the caller's loop for each message, until cancelled."""
        caller_loop = asyncio.get_running_loop()

        async def forward_messages() -> None:
            while True:
                message = await self._client.receive_message()
                caller_loop.call_soon_threadsafe(handle_message, message)

        await self._run_coroutine(forward_messages())

    async def _run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, self._loop))
