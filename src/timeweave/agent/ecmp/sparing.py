"""Moves blind connections off the links that must be spared.

Among `n` paths, a port takes a given one both ways once in `n * n` tries, but nearly any port
misses a given link. So strands get such ports long before routes are known. A strand moves only to
a connection that has been answered, so a spared link stays in use where no other way works.

The frames leave the link first. The strand then moves again, to a port whose way back is clear too.
"""

from __future__ import annotations

import asyncio
import socket
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from math import inf

from timeweave.agent import sockets
from timeweave.agent.ecmp.book import Ends
from timeweave.agent.ecmp.search import LUCK, REST_S
from timeweave.agent.ecmp.service import OPEN_WAIT_S, Steering
from timeweave.agent.ecmp.strands import Strands
from timeweave.agent.ecmp.tracer import FIND_USED, LEAVE
from timeweave.agent.lanes import unpack_lane
from timeweave.agent.probe import writable
from timeweave.model.routes import Route
from timeweave.pump.pump import Lane, Pump
from timeweave.remote.locations import Flow

LOOK_S = 0.5  # for strands that are new
REMEMBERED_S = 20.0  # for which a link is spared, after the last group has asked for that
IDLE_LOOKS, IDLE_GAP_S = 20, 0.025  # for a moment with no frame in flight


class Sparing:
    def __init__(
        self,
        steering: Steering,
        strands: Strands,
        pump: Pump,
        attach: Callable[[Lane, socket.socket], int],
    ) -> None:
        self._steering, self._strands, self._pump, self._attach = steering, strands, pump, attach
        self._loop = asyncio.get_running_loop()
        self._asked_s: dict[int, float] = {}  # by link
        self._looked_s = -inf
        self._traced: dict[Lane, tuple[int, Route]] = {}  # a strand's port, and that port's path
        self._backs: dict[Lane, Route] = {}  # and its way back, if that is known
        self._moves: dict[Lane, asyncio.Task[None]] = {}
        self._second_moves: set[Lane] = set()  # they give way if a further link must be spared
        self._turns: dict[Ends, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._asking = asyncio.Lock()

    def spare(self, links: frozenset[int]) -> None:
        """A host's groups share its strands, so those keep off what any of them spares."""
        now_s = self._loop.time()
        self._asked_s.update(dict.fromkeys(links, now_s))
        if now_s < self._looked_s + LOOK_S:
            return
        self._looked_s = now_s
        self._asked_s = {
            k: at_s for k, at_s in self._asked_s.items() if now_s < at_s + REMEMBERED_S
        }
        self._moves = {lane: move for lane, move in self._moves.items() if not move.done()}
        self._second_moves &= self._moves.keys()
        for lane in [it for it in self._second_moves if not self._frames_are_clear(it)]:
            self._second_moves.remove(lane)
            self._moves.pop(lane).cancel()
        for lane in sorted(self._strands.handles.keys() - self._moves.keys()):
            if self._should_move(lane):
                self._moves[lane] = asyncio.create_task(self._move(lane))

    def close(self) -> None:
        for move in self._moves.values():
            move.cancel()

    def _is_clear(self, path: Route) -> bool:
        return self._asked_s.keys().isdisjoint(path)

    def _frames_are_clear(self, lane: Lane) -> bool:
        port, path = self._traced.get(lane, (0, ()))
        return port == self._strands.ports.get(lane) and self._is_clear(path)

    def _should_move(self, lane: Lane) -> bool:
        back = self._backs.get(lane)
        if back and self._is_clear(back) and self._frames_are_clear(lane):
            return False
        choices = self._steering.choices(*unpack_lane(lane)[:2])
        return lane in self._strands.handles and len(set(map(self._is_clear, choices))) > 1

    async def _move(self, lane: Lane) -> None:
        steering, addresses = self._steering, unpack_lane(lane)[:2]
        ends, choices = steering.resolve(*addresses), steering.choices(*addresses)
        for _ in range(LUCK * len(choices)):
            if not ends or steering.ignores_ports(ends):
                break
            with suppress(OSError):  # some other socket has the port, or it goes unanswered
                async with self._turns[ends]:
                    if not self._should_move(lane):
                        return
                    flow = Flow(ends[0], steering.book.page(ends).next_port(), *ends[1:])
                    need = FIND_USED if self._frames_are_clear(lane) else LEAVE
                    path = await steering.tracer.trace(flow, choices, need)
                if not (path and self._is_clear(path)):
                    continue
                back: Route = ()
                if self._frames_are_clear(lane):
                    self._second_moves.add(lane)
                    async with self._asking:  # a queue at the peers would outlast the question
                        back = await steering.way_back(flow, FIND_USED)
                    if not back:
                        break
                if self._is_clear(back):
                    await self._swap(lane, flow)
                    self._traced[lane], self._backs[lane] = (flow.source_port, path), back
                    return
        await asyncio.sleep(REST_S)

    async def _swap(self, lane: Lane, flow: Flow) -> None:
        """Raises OSError unless the flow is answered."""
        with sockets.dial(lane, flow[:2]) as sock:
            await writable(sock, OPEN_WAIT_S)
            sock.getpeername()
            for _ in range(IDLE_LOOKS):
                if self._pump.silent_s(lane) < inf:
                    await asyncio.sleep(IDLE_GAP_S)
            if lane in self._strands.handles:
                self._strands.ports[lane] = flow.source_port
                self._strands.handles[lane] = self._attach(lane, sock)
