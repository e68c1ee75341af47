"""The Store and the files of one controller among several."""

from __future__ import annotations

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AsyncExitStack, closing, suppress
from pathlib import Path
from typing import TypeVar

from timeweave.control.lifetimes import run_until_closed
from timeweave.control.storage.blobs import Blobs
from timeweave.control.storage.disk import ETCD_FOLDER
from timeweave.control.storage.files import Fetcher, LocalDisk
from timeweave.control.storage.replicated import peers
from timeweave.control.storage.replicated.credentials import Credentials
from timeweave.control.storage.replicated.etcd_process import EtcdSetup, find_etcd
from timeweave.control.storage.replicated.generation import ANSWER_WITHIN_S
from timeweave.control.storage.replicated.member import Member
from timeweave.control.storage.replicated.neighbours import Neighbours
from timeweave.control.storage.replicated.peer_server import serve_peers
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import Entry, Store, StoreStatus
from timeweave.control.waking import Signal
from timeweave.errors import Unavailable
from timeweave.remote.statedir import StateDir

T = TypeVar("T")

LAST_CATCH_UP_S = 1.0  # it is in vain if the others are stopping too


class ReplicatedStore(Store):
    def __init__(self, member: Member, mirror: SqliteStore) -> None:
        super().__init__()
        self._member, self._mirror = member, mirror

    async def get(self, key: str) -> Entry | None:
        return await self._read(lambda: self._mirror.get(key))

    async def scan(self, prefix: str) -> list[Entry]:
        return await self._read(lambda: self._mirror.scan(prefix))

    async def revision(self) -> int:
        return await self._read(self._mirror.revision)

    async def status(self) -> StoreStatus:
        detail = self._member.why_not_ready()
        return StoreStatus(not detail, None if detail else self._member.candidacy.leader, detail)

    async def wait(self, prefix: str, after: int, timeout_s: float) -> int:
        return await self._mirror.wait(prefix, after, timeout_s)

    def note_callers(self, heard: int, stranded: int) -> None:
        self._member.candidacy.note_callers(heard, stranded)

    async def _commit(self, changes: Mapping[str, bytes | None], expect: Mapping[str, int]) -> bool:
        return await self._member.voting().commit(changes, expect)

    async def _read(self, read: Callable[[], Awaitable[T]]) -> T:
        generation = self._member.voting()
        call = generation.roll_call.begin()
        await generation.catch_up()
        answer = await read()
        # A reader may act on what it saw, so power loss must not be able to take that back.
        await generation.wait_durable(self._mirror.latest)
        await generation.roll_call.require_majority(call, ANSWER_WITHIN_S)
        return answer


async def open_replica(
    stack: AsyncExitStack,
    state: StateDir,
    index: int,
    data: Path,
    listen: str | None,
    mirror: SqliteStore,
    disk: LocalDisk,
) -> tuple[Store, Blobs]:
    """Start this controller's part, which lasts until `stack` closes."""
    peers.check_addresses(state.controllers)
    host, port = state.address_of(index)
    bind_ip = str(socket.getaddrinfo(listen or host, None)[0][4][0])  # etcd binds no names
    listen_url = f"https://{peers.host_and_port(bind_ip, port + peers.ETCD_PORT_OFFSET)}"
    credentials = stack.enter_context(closing(Credentials(state)))
    setup = EtcdSetup(find_etcd(), data / ETCD_FOLDER, listen_url, credentials, mirror.watchdog)

    session = peers.peer_session(credentials.context(ssl.Purpose.SERVER_AUTH))
    await stack.enter_async_context(session)
    everyone = [peers.Peer(session, *numbered) for numbered in enumerate(state.controllers)]
    etcd_address = peers.host_and_port(host, port + peers.ETCD_PORT_OFFSET)
    neighbours = Neighbours(everyone, index, Signal())
    fetcher = Fetcher(disk, neighbours.others, neighbours.works)
    member = Member(neighbours, etcd_address, setup, mirror, fetcher, data / "promised", state)
    tls = credentials.context(ssl.Purpose.CLIENT_AUTH)
    await stack.enter_async_context(
        serve_peers(member, disk, bind_ip, port + peers.PEER_PORT_OFFSET, tls)
    )

    store = ReplicatedStore(member, mirror)
    for work in (neighbours.listen(), member.run()):
        run_until_closed(stack, work)
    stack.push_async_callback(_catch_up_at_last, member)
    return store, Blobs(store, disk, neighbours.others, fetcher)


async def _catch_up_at_last(member: Member) -> None:
    """A stopped controller's disk is a backup, and a follower may be a commit behind."""
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(LAST_CATCH_UP_S):
            await member.voting().catch_up()
