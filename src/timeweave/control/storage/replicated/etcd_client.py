"""The few etcd calls that a controller makes, through its own member's JSON gateway."""

from __future__ import annotations

import contextlib
from collections.abc import AsyncGenerator, Iterator, Mapping
from typing import Any, TypeVar

import aiohttp
import msgspec

from timeweave.errors import Unavailable

T = TypeVar("T")

_PREFIX = b"k"  # etcd has no empty key
_ALL_KEYS = {"key": _PREFIX, "range_end": b"l"}
_PROBE: dict[str, object] = {"key": b"probe"}
_PAGE_KEYS, _PAGE_BYTES = 2048, 2 << 20


class _TooLarge(Unavailable):
    """The reply would pass the gateway's limit."""


class Header(msgspec.Struct):
    revision: int = 0


class Pair(msgspec.Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0

    @property
    def name(self) -> str:
        return self.key.removeprefix(_PREFIX).decode()


class Event(msgspec.Struct):
    kv: Pair
    type: str = "PUT"


class Member(msgspec.Struct):
    id: int = msgspec.field(name="ID")
    urls: list[str] = msgspec.field(name="peerURLs")
    learner: bool = msgspec.field(name="isLearner", default=False)


class Reply(msgspec.Struct):
    """The fields of every reply. The gateway leaves out whichever are zero or empty."""

    header: Header = msgspec.field(default_factory=Header)
    kvs: list[Pair] = []
    more: bool = False
    succeeded: bool = False
    members: list[Member] = []
    leader: int = 0
    events: list[Event] = []
    canceled: bool = False


class _Streamed(msgspec.Struct):
    result: Reply | None = None


def _key(name: str) -> dict[str, object]:
    return {"key": _PREFIX + name.encode()}


@contextlib.contextmanager
def _as_unavailable() -> Iterator[None]:
    try:
        yield
    except TimeoutError as error:
        raise Unavailable("no majority of the controllers answered in time") from error
    except (aiohttp.ClientError, OSError) as error:
        raise Unavailable(f"etcd does not answer: {error}") from error


class EtcdClient:
    """Every method raises Unavailable unless etcd did as it was asked."""

    def __init__(self, socket_path: str) -> None:
        self._session = aiohttp.ClientSession(connector=aiohttp.UnixConnector(socket_path, limit=0))

    async def close(self) -> None:
        await self._session.close()

    async def revision(self, timeout_s: float) -> int:
        """Linearizable: a quorum confirms it."""
        return (await self._call("kv/range", _PROBE, timeout_s)).header.revision

    async def everything(self) -> Reply:
        """At one revision, in pages.

        A gateway may refuse a reply of over 4 MiB, and pages are limited by keys and not by bytes.
        So one that is refused is asked for again with fewer keys.
        """
        whole, start, limit = Reply(), _PREFIX, _PAGE_KEYS
        while True:
            request = {**_ALL_KEYS, "key": start, "limit": limit, "revision": whole.header.revision}
            try:
                page = await self._call("kv/range", request, 30.0)
            except _TooLarge:
                if limit == 1:
                    raise
                limit = max(1, limit // 4)
                continue
            whole.header.revision = whole.header.revision or page.header.revision
            whole.kvs += page.kvs
            if not page.more:
                return whole
            page_bytes = sum(len(pair.key) + len(pair.value) for pair in page.kvs)
            limit = min(max(1, limit * _PAGE_BYTES // page_bytes), _PAGE_KEYS)
            start = page.kvs[-1].key + b"\0"

    async def commit(
        self, changes: Mapping[str, bytes | None], expect: Mapping[str, int], timeout_s: float
    ) -> Reply:
        compare = [{**_key(k), "target": "MOD", "mod_revision": r} for k, r in expect.items()]
        operations = [
            {"request_delete_range": _key(key)}
            if value is None
            else {"request_put": {**_key(key), "value": value}}
            for key, value in changes.items()
        ]
        # etcd judges a transaction with no operations from its own copy, without asking a quorum.
        success = operations or [{"request_range": _PROBE}]
        return await self._call("kv/txn", {"compare": compare, "success": success}, timeout_s)

    async def watch(self, first_revision: int) -> AsyncGenerator[list[Event], None]:
        """Batches of events, in order, though not always all of them. It may end at any time."""
        request = {"create_request": {**_ALL_KEYS, "start_revision": first_revision}}
        with _as_unavailable():
            async with self._post("watch", request, None) as response:
                unread = bytearray()
                async for data in response.content.iter_any():
                    unread += data
                    if b"\n" not in data:
                        continue
                    *lines, unread = unread.split(b"\n")
                    results = [_decode(line, _Streamed).result for line in lines]
                    if events := [e for result in results if result for e in result.events]:
                        yield events
                    if any(result is None or result.canceled for result in results):
                        return

    async def compact(self, revision: int) -> None:
        await self._call("kv/compaction", {"revision": revision})

    async def leader_among(self, members: list[Member]) -> Member | None:
        leader_id = (await self._call("maintenance/status", {})).leader
        return next((member for member in members if member.id == leader_id), None)

    async def members(self) -> list[Member]:
        return (await self._call("cluster/member/list", {})).members

    async def add_learner(self, url: str) -> list[Member]:
        request = {"peerURLs": [url], "isLearner": True}
        return (await self._call("cluster/member/add", request)).members

    async def promote(self, member: Member) -> None:
        """Refused until the learner has caught up."""
        await self._call("cluster/member/promote", {"ID": str(member.id)})

    async def remove(self, member: Member) -> None:
        await self._call("cluster/member/remove", {"ID": str(member.id)})

    def _post(self, path: str, request: object, timeout_s: float | None) -> Any:
        if self._session.closed:
            raise Unavailable("this controller's etcd member has stopped")
        return self._session.post(
            f"http://localhost/v3/{path}",
            data=aiohttp.BytesPayload(msgspec.json.encode(request)),
            timeout=aiohttp.ClientTimeout(total=timeout_s),
        )

    async def _call(self, path: str, request: object, timeout_s: float = 1.5) -> Reply:
        with _as_unavailable():
            async with self._post(path, request, timeout_s) as response:
                body = await response.read()
        if response.status != 200:
            kind = _TooLarge if b"larger than max" in body else Unavailable
            raise kind(f"etcd refused: {body[:200].decode(errors='replace').strip()}")
        return _decode(body, Reply)


def _decode(body: bytes | bytearray, into: type[T]) -> T:
    return msgspec.json.decode(body, type=into, strict=False)  # 64-bit numbers come as strings
