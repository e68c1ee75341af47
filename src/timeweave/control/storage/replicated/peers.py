"""What controllers ask of each other, and the calling side of it."""

from __future__ import annotations

import asyncio
import io
import ssl
from collections.abc import Sequence
from enum import StrEnum
from typing import TypeVar

import aiohttp
import msgspec

from timeweave.control.storage.disk import SLOWEST_BYTES_PER_S
from timeweave.control.storage.lineage import Copy, Lineage, Position
from timeweave.errors import InputError, Unavailable
from timeweave.remote.statedir import split_address

T = TypeVar("T")

PEER_PORT_OFFSET = 1
ETCD_PORT_OFFSET = 2
REPORT_EVERY_S = 0.25
RESOLVE_S = 2.0
GENERATION_SHIFT = 36  # a revision is its generation, then this many bits of etcd's own revision


def generation_of(revision: int) -> int:
    return revision >> GENERATION_SHIFT


def host_and_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def offset_address(address: str, offset: int) -> str:
    host, port = split_address(address)
    return host_and_port(host, port + offset)


def check_addresses(addresses: Sequence[str]) -> None:
    taken = [
        split_address(offset_address(address, offset))
        for address in addresses
        for offset in (0, PEER_PORT_OFFSET, ETCD_PORT_OFFSET)
    ]
    if len(set(taken)) < len(taken):
        raise InputError(
            "each controller also uses the two ports after its own, so these overlap: "
            + ", ".join(addresses)
        )


class _NotFound(Unavailable):
    pass


class Phase(StrEnum):
    WAITING = "waiting"  # runs no etcd member
    FOUNDING = "founding"
    JOINING = "joining"
    VOTING = "voting"


class Report(msgspec.Struct, frozen=True):
    """A controller's account of itself."""

    index: int
    life: str  # drawn afresh whenever it starts, or starts or stops an etcd member
    phase: Phase
    mirrored: int  # the revision that is fsynced in its mirror
    promised: int  # the highest generation that it has heard proposed
    generation: int  # of its etcd member, or 0
    quorum: bool  # its member's last linearizable reads succeeded
    ready: bool  # to lead
    hears: list[int]  # the ready controllers that answer it
    # Releases up to 0.3 send none of these.
    format: int = 1  # the latest that it reads
    backed: bool = False  # a majority votes in its generation
    serving: bool = False  # it is current, whether or not it would lead
    stalled: bool = False  # its disk hangs
    stranded: int = 0  # callers that it keeps sending to the leader
    obstacle: str = ""  # why its last try at a recovery failed
    # Releases up to 0.5 send none of these.
    etcd: tuple[int, int] = (0, 0)  # its version
    few: bool = False  # its etcd cluster has fewer voters than a majority of the controllers
    proven: bool = False  # it has been current since its process started, so its copy is not old
    # Releases up to 0.7 send none of these.
    least: int = 0  # as in `admission.Sponsors`
    barred: bool = False  # it waits, and may join none of the generations that have a quorum

    @property
    def is_earlier(self) -> bool:
        return self.format == 1


class Order(msgspec.Struct, frozen=True):
    """Halt, promise or found. Ignored unless the controller is still in this life."""

    life: str
    generation: int
    lineage: Lineage = ()  # with the new era
    source: int | None = None  # the controller whose copy to found from
    position: Position | None = None  # of that copy
    # That copy may be an old one. Earlier releases know this by its other name.
    begins_epoch: bool = msgspec.field(default=False, name="is_restore")
    overruled: tuple[str, ...] = ()  # the eras whose copies count as empty: see `lineage`
    is_partial: bool = False  # for release 0.7: some were not halted, and may be running


class Records(msgspec.Struct, frozen=True):
    position: Position
    values: dict[str, bytes]


class Candidate(msgspec.Struct, frozen=True):
    """A controller's new etcd member."""

    index: int
    url: str
    unresolved: frozenset[int] = frozenset()  # the controllers whose names it cannot resolve


class Admission(msgspec.Struct, frozen=True):
    generation: int
    members: list[str]


def peer_session(tls: ssl.SSLContext) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls, limit=0))


class Peer:
    """One controller, as another sees it. Every method may raise Unavailable."""

    def __init__(self, session: aiohttp.ClientSession, index: int, address: str) -> None:
        self.index, self._host = index, split_address(address)[0]
        self._session = session
        self._url = f"https://{offset_address(address, PEER_PORT_OFFSET)}/v1"

    async def resolves(self) -> bool:
        """Whether its name does, here. Never raises."""
        try:
            async with asyncio.timeout(RESOLVE_S):
                return bool(await asyncio.get_running_loop().getaddrinfo(self._host, None))
        except OSError:
            return False

    async def report(self, last: Report | None = None) -> Report:
        """Waits up to REPORT_EVERY_S for it to differ from `last`."""
        report = await self._ask("report", last, Report, 1.0 if last else 2.0)
        if report.index != self.index:
            raise Unavailable(f"controller {self.index} was started with --index {report.index}")
        return report

    async def halt(self, order: Order) -> Report:
        return await self._ask("halt", order, Report, 10.0)

    async def describe(self) -> Copy:
        return await self._ask("describe", None, Copy, 5.0)

    async def promise(self, order: Order) -> bool:
        """Raises unless it is on the disk. Returns whether the controller could be the founder."""
        return await self._ask("promise", order, bool, 10.0)

    async def records(self) -> Records:
        return await self._ask("records", None, Records, 120.0)

    async def found(self, order: Order) -> Report:
        return await self._ask("found", order, Report, 5.0)

    async def admit(self, candidate: Candidate) -> Admission:
        return await self._ask("admit", candidate, Admission, 4.0 + RESOLVE_S)

    async def promote(self, candidate: Candidate) -> bool:
        """False if etcd no longer lists the candidate."""
        return await self._ask("promote", candidate, bool, 2.0)

    async def write(self, name: str, data: bytes) -> None:
        timeout = aiohttp.ClientTimeout(total=10.0 + len(data) / SLOWEST_BYTES_PER_S)
        await self._request("PUT", f"blobs/{name}", io.BytesIO(data), timeout)

    async def read(self, name: str) -> bytes | None:
        timeout = aiohttp.ClientTimeout(connect=3.0, sock_read=5.0)
        try:
            return await self._request("GET", f"blobs/{name}", None, timeout)
        except _NotFound:
            return None

    async def _ask(self, path: str, request: object, into: type[T], timeout_s: float) -> T:
        timeout = aiohttp.ClientTimeout(total=timeout_s)
        body = await self._request("POST", path, msgspec.json.encode(request), timeout)
        return msgspec.json.decode(body, type=into)

    async def _request(
        self, method: str, path: str, data: object, timeout: aiohttp.ClientTimeout
    ) -> bytes:
        url = f"{self._url}/{path}"
        try:
            async with self._session.request(method, url, data=data, timeout=timeout) as response:
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            cause = str(error) or "timed out"
            raise Unavailable(f"controller {self.index} does not answer: {cause}") from error
        if response.status != 200:
            kind = _NotFound if response.status == 404 else Unavailable
            raise kind(f"controller {self.index}: {body.decode(errors='replace')}")
        return body
