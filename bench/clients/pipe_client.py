"""Connects the Python client to the pipes that measure_clients.py describes."""

import asyncio
import contextlib
import sys

import sigedge

proxies, service_name, certificate_path, key_path, authority_path, token = sys.argv[1:]


async def get_token(was_refused: bool) -> str:
    return token


def make_config(uses_token: bool) -> sigedge.Config:
    host, port = proxies.split(":")
    return sigedge.Config(
        proxy_addresses=[(host, int(port))], service_name=service_name,
        authority_path=authority_path, instance_id=bytes(16),
        certificate_path=None if uses_token else certificate_path,
        key_path=None if uses_token else key_path, token_provider=get_token if uses_token else None,
    )


async def copy_output(client: sigedge.Client, output: asyncio.WriteTransport) -> None:
    while message := await client.receive_message():
        output.write(len(message).to_bytes(4, "little") + message)


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little"))


async def main() -> None:
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    output, _ = await loop.connect_write_pipe(asyncio.Protocol, sys.stdout)
    command, state = b"c", None
    while True:
        client = sigedge.Client(make_config(command == b"t"), saved_state=state)
        async with client, asyncio.TaskGroup() as tasks:
            output_task = tasks.create_task(copy_output(client, output))
            while len(command := await read_frame(reader)) > 1:
                tasks.create_task(client.send_message(command))
            output_task.cancel()
        state = client.save_state() if command == b"r" else None


with contextlib.suppress(KeyboardInterrupt):
    asyncio.run(main())
