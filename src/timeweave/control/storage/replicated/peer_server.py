"""The answering side of peers.py. Only a holder of the cluster's secret gets through its TLS."""

from __future__ import annotations

import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from timeweave.control.storage.files import LocalDisk
from timeweave.control.storage.replicated.member import Member
from timeweave.control.storage.replicated.peers import Candidate, Order, Report
from timeweave.errors import TimeweaveError

MAX_BLOB_BYTES = 1 << 31


@web.middleware
async def _refusals(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except (TimeweaveError, msgspec.DecodeError) as error:
        return web.Response(status=503, text=str(error))


def _json(path: str, method: Callable[[Any], Awaitable[object]], into: Any) -> web.RouteDef:
    async def handle(request: web.Request) -> web.Response:
        answer = await method(msgspec.json.decode(await request.read(), type=into))
        return web.Response(body=msgspec.json.encode(answer))

    return web.post(f"/v1/{path}", handle)


@contextlib.asynccontextmanager
async def serve_peers(
    member: Member, disk: LocalDisk, host: str, port: int, tls: ssl.SSLContext
) -> AsyncIterator[None]:
    async def write(request: web.Request) -> web.Response:
        await disk.write(request.match_info["name"], await request.read())
        return web.Response()

    async def read(request: web.Request) -> web.Response:
        data = await disk.read(request.match_info["name"])
        return web.Response(status=404 if data is None else 200, body=data)

    app = web.Application(middlewares=[_refusals], client_max_size=MAX_BLOB_BYTES)
    app.add_routes(
        [
            _json("report", member.next_report, Report | None),
            _json("halt", member.halt, Order),
            _json("describe", member.describe, None),
            _json("promise", member.promise, Order),
            _json("records", member.records, None),
            _json("found", member.found, Order),
            _json("admit", member.admit, Candidate),
            _json("promote", member.promote, Candidate),
            web.put("/v1/blobs/{name}", write),
            web.get("/v1/blobs/{name}", read),
        ]
    )
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()
