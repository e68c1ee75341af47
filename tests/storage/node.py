"""A controller's storage and nothing else, behind a small HTTP interface for the tests.

Run as: node.py STATE INDEX DATA
"""

import asyncio
import sys
import time
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web

from timeweave.control.storage.opening import open_storage
from timeweave.errors import TimeweaveError
from timeweave.logs import set_up_logs
from timeweave.remote.statedir import StateDir, split_address


async def main(state: StateDir, index: int, data: Path) -> None:
    async with open_storage(state, index, data) as storage:
        store, blobs = storage.store, storage.blobs

        async def publish(key, data):
            name = await blobs.put(data)
            return await store.commit({key: name.encode()}, await blobs.guard(name))

        async def fetch(key):
            return await blobs.get((await store.get(key)).value.decode())

        async def hang(seconds):
            """As a turn of the loop that serves callers can, under thousands of them."""
            store.note_callers(1, 0)
            time.sleep(seconds)
            store.note_callers(1, 0)

        async def handle(request):
            name, *arguments = msgspec.msgpack.decode(await request.read())
            call = {"publish": publish, "fetch": fetch, "hang": hang}.get(name) or getattr(
                store, name
            )
            try:
                return web.Response(body=msgspec.msgpack.encode(await call(*arguments)))
            except TimeweaveError as error:
                return web.Response(status=503, text=str(error))

        app = web.Application(client_max_size=1 << 28)
        app.router.add_post("/", handle)
        runner = web.AppRunner(app)
        await runner.setup()
        await web.TCPSite(runner, *split_address(state.controllers[index])).start()
        await asyncio.Event().wait()


if __name__ == "__main__":
    set_up_logs(controller=sys.argv[2])
    uvloop.run(main(StateDir(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3])))
