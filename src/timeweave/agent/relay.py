"""Takes its ranks' requests to join to the leader, in one message for the host.

A rank opens a connection for each request, so its end says that the rank has stopped waiting. The
leader sends each distinct answer once, compressed, and the agent hands it on unread.
"""

from __future__ import annotations

import asyncio
import socket
from collections.abc import Callable
from typing import NamedTuple

import msgspec
from cachetools import TTLCache
from msgspec.structs import replace

from timeweave.agent.line import Line
from timeweave.agent.sockets import GREETING_WAIT_S
from timeweave.agent.wire import Wire
from timeweave.errors import InputError, TimeweaveError
from timeweave.remote.connection import HEARTBEAT_S, Refused, has_hung_up, refusal_of
from timeweave.remote.line import (
    MAX_JOIN_BYTES,
    STILL_AT_WORK,
    Ask,
    Frame,
    Joins,
    Kind,
    Replies,
    Reply,
)
from timeweave.remote.rendezvous import POLL_S

GATHER_S = 0.005  # for the host's other ranks, which are usually about to ask too
MAX_TIMEOUT_S = 60.0
INQUIRIES, INQUIRY_S = 256, 1.0  # whose answers serve the host's other ranks, and for how long
BATCH_BYTES = 4 << 20  # with one more request, it must fit in a frame


class _Sort(msgspec.Struct, frozen=True):
    """As much of a Join as decides how long the leader holds it."""

    group: str
    generation: int = -1
    ready: bool = True
    resuming: bool = False
    withdrawn: bool = False
    inquiry: tuple[int, ...] = ()
    peeks: bool = False
    orphaned: bool = False
    seeks_ring: bool = False
    seeks_launch: bool = False
    ends: int | None = None


class _Errand(NamedTuple):
    request: bytes
    timeout_s: float
    reply: asyncio.Future[Reply]
    has_left: Callable[[], bool]


_Key = tuple[str, _Sort]  # the first is a granted token


class Relay:
    def __init__(
        self, line: Line, granted_token: Callable[[str], str], allows: Callable[[str], bool] = bool
    ) -> None:
        """`granted_token` raises Refused for a secret that is not valid here.

        `allows` says whether the agent's own list has a token's grant.
        """
        self._line, self._granted_token, self._allows = line, granted_token, allows
        self.callers: dict[_Caller, None] = {}
        self._gathered: dict[_Key, list[_Errand]] = {}
        self._inquiries: TTLCache[_Key, asyncio.Future[Reply]]
        self._inquiries = TTLCache(INQUIRIES, INQUIRY_S, lambda: asyncio.get_running_loop().time())
        self._held_until_s: dict[_Key, float] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def serve(self, sock: socket.socket) -> None:
        self.callers[_Caller(sock, self)] = None

    def ask(
        self, request: bytes, timeout_s: float, token: str = "", has_left: Callable[[], bool] = bool
    ) -> asyncio.Future[Reply]:
        """`request` is a Join, as JSON. Raises InputError at once if it is not."""
        if len(request) > MAX_JOIN_BYTES:
            raise InputError(f"the request is over the limit of {MAX_JOIN_BYTES >> 20} MiB")
        try:
            key = token, msgspec.json.decode(request, type=_Sort)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise InputError(f"not a request to join a group: {error}") from None
        if not key[1].inquiry:
            return self._gather(
                key[0], replace(key[1], generation=-1), request, timeout_s, has_left
            )
        if key not in self._inquiries:  # a death makes every rank of every host ask the same
            self._inquiries[key] = self._gather(*key, request, timeout_s, bool)
        return asyncio.shield(self._inquiries[key])

    def _gather(
        self,
        token: str,
        sort: _Sort,
        request: bytes,
        timeout_s: float,
        has_left: Callable[[], bool],
    ) -> asyncio.Future[Reply]:
        key, loop = (token, sort), asyncio.get_running_loop()
        if key not in self._gathered:
            loop.call_later(GATHER_S, self._send_gathered, key)
        errand = _Errand(request, timeout_s, loop.create_future(), has_left)
        self._gathered.setdefault(key, []).append(errand)
        return errand.reply

    def ask_for_rank(self, body: bytes, has_left: Callable[[], bool]) -> asyncio.Future[Reply]:
        try:
            ask = msgspec.msgpack.decode(body, type=Ask)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise InputError(f"not a request to an agent: {error}") from None
        if not ask.timeout_s >= 0:
            raise InputError(f"a timeout of {ask.timeout_s} s is not 0 or more")
        timeout_s = min(ask.timeout_s, MAX_TIMEOUT_S)
        return self.ask(ask.request, timeout_s, self._granted_token(ask.secret), has_left)

    def _send_gathered(self, key: _Key) -> None:
        """A rank that gave up while this agent stood still may have withdrawn since."""
        batches: list[list[_Errand]] = []
        size_bytes = BATCH_BYTES
        for errand in self._gathered.pop(key):
            if not (errand.reply.done() or errand.has_left()):
                if size_bytes >= BATCH_BYTES:
                    batches.append([])
                    size_bytes = 0
                batches[-1].append(errand)
                size_bytes += len(errand.request)
        for batch in batches:
            task = asyncio.create_task(self._send(key, batch))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _send(self, key: _Key, batch: list[_Errand]) -> None:
        """Ranks that come later are held only as long as the first, and then all ask together."""
        loop, task = asyncio.get_running_loop(), asyncio.current_task()
        assert task

        def stop_if_unwanted(_: object) -> None:
            if all(each.reply.cancelled() for each in batch):
                task.cancel()

        for each in batch:
            each.reply.add_done_callback(stop_if_unwanted)
        is_first = key not in self._held_until_s
        hold_s = self._held_until_s.setdefault(key, loop.time() + POLL_S) - loop.time()
        try:
            requests, hold_s = [each.request for each in batch], hold_s if hold_s > 0 else POLL_S
            joins = Joins(key[0], requests, hold_s, self._allows(key[0]))
            timeout_s = max(each.timeout_s for each in batch)
            answer = await self._line.call(Kind.JOINS, joins, Replies, timeout_s)
            replies = [answer.distinct[place] for place in answer.places]
        except TimeweaveError as error:
            replies = [Reply(*refusal_of(error))] * len(batch)
        except MemoryError:
            replies = [Reply(503, b"the agent is short of memory")] * len(batch)
        finally:
            if is_first:
                del self._held_until_s[key]
        for each, reply in zip(batch, replies, strict=True):
            if not each.reply.done():
                each.reply.set_result(reply)


class _Caller:
    """A rank's connection, which carries one request."""

    def __init__(self, sock: socket.socket, relay: Relay) -> None:
        self._relay, self._loop = relay, asyncio.get_running_loop()
        self._reply: asyncio.Future[Reply] | None = None
        self.wire = Wire(sock, self._take, self._forget)
        self._timer = self._loop.call_later(GREETING_WAIT_S, self.wire.close)

    def _take(self, frame: Frame) -> None:
        if self._reply or frame.code != Kind.ASK:
            self.wire.close()
            return
        try:
            self._reply = self._relay.ask_for_rank(frame.body, self._has_left)
        except (InputError, Refused) as error:
            self._reply = self._loop.create_future()
            self._reply.set_result(Reply(*refusal_of(error)))
        self._reply.add_done_callback(self._answer)
        self._set_timer(HEARTBEAT_S, self._show_life)

    def _has_left(self) -> bool:
        return has_hung_up(self.wire.socket.fileno())

    def _show_life(self) -> None:
        self._set_timer(HEARTBEAT_S, self._show_life)
        self.wire.send(STILL_AT_WORK)

    def _answer(self, reply: asyncio.Future[Reply]) -> None:
        if not reply.cancelled() and self.wire.is_open:
            self._set_timer(GREETING_WAIT_S, self.wire.close)
            self.wire.send(Frame(1, reply.result().status, reply.result().body))

    def _set_timer(self, delay_s: float, action: Callable[[], None]) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(delay_s, action)

    def _forget(self) -> None:
        self._timer.cancel()
        if self._reply:
            self._reply.cancel()
        self._relay.callers.pop(self, None)
