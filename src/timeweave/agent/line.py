"""The agent's end of its line to the leader, with failover.

A leader that is silent may be frozen or only slow. So the line is kept while the other controllers
are tried, and a slow leader is not dialled again by every agent at once. A leader that is out of
reach is told apart by TCP: even a frozen one's kernel acknowledges what it is sent.

A handshake costs a controller ten times what a request does. So the agent also keeps an idle
connection to each follower, and the next leader need not shake hands with every agent at once.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import random
import socket
import time
from itertools import count
from typing import TypeVar

import msgspec

from timeweave.agent.threads import crew
from timeweave.agent.wire import Wire
from timeweave.errors import TimeweaveError
from timeweave.remote.changes import TRY_HEADER, Lane
from timeweave.remote.connection import (
    MAX_PAUSE_S,
    MAX_SILENCE_S,
    SILENCE_S,
    Controllers,
    Refused,
    Search,
    error_of,
    refusal_of,
    reset_at_close,
)
from timeweave.remote.line import OK, Description, Frame, Kind, Register
from timeweave.remote.messages import Registration
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

DIAL_S = 30.0  # for one search, in which its patience with each controller grows
FIRST_STANDBY_S = 3.0  # within which a new agent connects to the followers
LATER_STANDBY_S = 20.0  # the same after a failover, when all agents do so together
STANDBY_EVERY_S = 60.0  # it renews those connections, in case a follower has restarted
BURSTS_S = 0.25  # heartbeats leave at multiples of this, by the time of day

T = TypeVar("T")


class Line:
    def __init__(self, controllers: Controllers) -> None:
        """`controllers` must be the line's own. Its connection to the leader becomes the line."""
        self.controllers = controllers
        self._opened = asyncio.Event()  # a line, since the last heartbeat was answered
        self._loop, self._numbers = asyncio.get_running_loop(), count(1)
        self._wire: Wire | None = None
        self._index = 0  # of the controller at its other end
        self._waiting: dict[int, tuple[Frame, asyncio.Future[Frame]]] = {}
        self._asked_s = 0.0  # since when some request has been waiting
        self._search = Search()
        self._timer: asyncio.TimerHandle | None = None
        self._dialling: asyncio.Task[None] | None = None
        self._standing_by: asyncio.Task[None] | None = None

    async def call(self, kind: Kind, body: object, into: type[T], timeout_s: float) -> T:
        """Send a request, again on each new line, until it is answered.

        Raises Refused if the leader says no, and Unavailable if it cannot serve the request now, or
        if no leader has answered after `timeout_s`.
        """
        request = Frame(next(self._numbers) % (1 << 32) or 1, kind, msgspec.msgpack.encode(body))
        if not self._waiting:
            self._asked_s = self._loop.time()
        answered: asyncio.Future[Frame] = self._loop.create_future()
        self._waiting[request.number] = request, answered
        try:
            if self._wire:
                self._wire.send(request)
            self._watch()
            async with asyncio.timeout(timeout_s):
                _, status, answer = await answered
        except TimeoutError:
            silent = {self._index: "no answer"} if self._wire else {}
            raise self.controllers.unanswered(timeout_s, self._search.problems | silent) from None
        finally:
            self._waiting.pop(request.number, None)
        if kind is Kind.HEARTBEAT:
            self._opened.clear()
        if status == OK:
            return msgspec.msgpack.decode(answer, type=into)
        raise error_of(status, answer)

    async def describe(self, is_starting: bool, timeout_s: float) -> Description:
        return await self.call(Kind.CLUSTER, is_starting, Description, timeout_s)

    async def register(self, agent: Registration, ticket: str, timeout_s: float) -> None:
        """The leader then watches this line for the agent's death."""
        attempt = Lane(number=1).header(ticket, timeout_s)[TRY_HEADER]
        await self.call(Kind.REGISTER, Register(agent, attempt), object, timeout_s)

    async def until_next_heartbeat(self) -> None:
        """A new line needs one at once, since the leader may have seen the last line close.

        Agents whose clocks agree send theirs in bursts, which wake the leader far less often.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HEARTBEAT_EVERY_S - math.remainder(time.time(), BURSTS_S)):
                await self._opened.wait()

    def close(self) -> None:
        self._waiting.clear()
        for task in filter(None, (self._dialling, self._standing_by)):
            task.cancel()
        if wire := self._wire:
            self._wire = None
            wire.close()

    def _silent_s(self) -> float:
        """The search's thread asks too."""
        if not (wire := self._wire):
            return float("inf")
        return self._loop.time() - max(wire.heard_s, self._asked_s) if self._waiting else 0.0

    def _is_worth_trying(self, index: int) -> bool:
        return self._silent_s() >= (MAX_SILENCE_S if index == self._index else SILENCE_S)

    def _watch(self) -> None:
        if self._dialling or not self._waiting:
            return
        if (left_s := SILENCE_S - self._silent_s()) <= 0:
            self._dialling = self._loop.create_task(self._dial())
        elif not self._timer:
            self._timer = self._loop.call_later(max(left_s, 0.01), self._look_again)

    def _look_again(self) -> None:
        self._timer = None
        self._watch()

    async def _dial(self) -> None:
        search = self._search = Search(self._is_worth_trying, dict(self._search.problems))
        try:
            index, sock = await crew.run(self.controllers.open_line, DIAL_S, search)
            if index == self._index and self._wire and not self._is_worth_trying(index):
                sock.close()  # it has spoken meanwhile
            else:
                self._adopt(index, sock)
        except Refused as error:
            for request, _ in list(self._waiting.values()):
                self._hear(Frame(request.number, *refusal_of(error)))
        except (TimeweaveError, OSError, MemoryError):
            pass
        if not self._wire:
            await asyncio.sleep(MAX_PAUSE_S)
        self._dialling = None
        self._watch()

    def _adopt(self, index: int, sock: socket.socket) -> None:
        if old := self._wire:
            reset_at_close(old.socket)
            old.close()
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * SILENCE_S))
        wire = self._wire = Wire(sock, self._hear, self._lose)
        self._index, self._search = index, Search()
        self._opened.set()
        within_s = LATER_STANDBY_S if self._standing_by else FIRST_STANDBY_S
        if self._standing_by:
            self._standing_by.cancel()
        self._standing_by = self._loop.create_task(self._stand_by(within_s))
        for request, _ in self._waiting.values():
            wire.send(request)

    async def _stand_by(self, within_s: float) -> None:
        await asyncio.sleep(within_s * random.random())
        while True:
            with contextlib.suppress(MemoryError):
                if self._wire:
                    await crew.run(self.controllers.stand_by, self._index, MAX_SILENCE_S)
            await asyncio.sleep(STANDBY_EVERY_S * random.uniform(0.5, 1.5))

    def _lose(self) -> None:
        self._wire = None
        self._watch()

    def _hear(self, answer: Frame) -> None:
        if (waiting := self._waiting.get(answer.number)) and not waiting[1].done():
            waiting[1].set_result(answer)
