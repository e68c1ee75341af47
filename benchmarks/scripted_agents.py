"""Stand-ins for thousands of agents and their ranks, in a few processes.

Their way to the controllers is the real one: the HTTP client, the line and the relay. What they
say on it is scripted after what real agents and ranks say. They have no data links.
"""

from __future__ import annotations

import asyncio
import contextlib
import multiprocessing
import random
import secrets
import sys
import time
from collections.abc import Iterator, Sequence
from functools import lru_cache
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import msgspec
import uvloop
from msgspec.structs import replace

from timeweave.agent.line import Line
from timeweave.agent.presence import LOOK_S, URGENT_REPORT_S
from timeweave.agent.relay import Relay
from timeweave.agent.threads import crew
from timeweave.errors import Unavailable
from timeweave.machine import allow_many_files
from timeweave.remote.connection import Controllers, read_answer
from timeweave.remote.line import Kind
from timeweave.remote.messages import Registration
from timeweave.remote.release import PROTOCOL, RELEASE
from timeweave.remote.rendezvous import (
    POLL_S,
    Answer,
    Holding,
    Join,
    Presence,
    PresenceAnswer,
    Seated,
)
from timeweave.remote.statedir import StateDir
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, Counters, Heartbeat, HeartbeatAnswer

GROUP = "crowd:1:0"
TIMEOUT_S = 15.0

_read = lru_cache(64)(read_answer)  # real ranks would each decode it, on their own cores


class _Agent:
    def __init__(self, state: StateDir, host: str, ranks: range) -> None:
        self.host, self.ranks, self.heard_s = host, ranks, 0.0
        self._registration = Registration(host, secrets.randbits(53), "127.0.0.1", 1)
        self._line = Line(Controllers(state))
        self._relay = Relay(self._line, lambda _: "")
        self._admission = Answer()
        self._beating: asyncio.Task[None] | None = None

    async def start(self) -> None:
        described = await self._line.describe(True, 120)
        await self._line.register(self._registration, described.ticket, 120)
        self._beating = asyncio.create_task(self._beat())

    async def _beat(self) -> None:
        await asyncio.sleep(HEARTBEAT_EVERY_S * random.random())  # real ones do not start together
        while True:
            its = self._admission.membership
            held = [Holding(GROUP, its.generation, (rank,)) for rank in self.ranks] if its else []
            beat = Heartbeat(self._registration, Counters(), time.monotonic(), release=RELEASE)
            beat.launches, beat.holdings = [GROUP] * bool(held), held
            with contextlib.suppress(Unavailable):
                await self._line.call(Kind.HEARTBEAT, beat, HeartbeatAnswer, TIMEOUT_S)
                self.heard_s = time.monotonic()
                await self._line.until_next_heartbeat()

    def die(self) -> None:
        assert self._beating
        self._beating.cancel()
        self._line.close()

    async def connect(self, size: int) -> None:
        await asyncio.gather(*(self._join(rank, size) for rank in self.ranks))

    async def reform(self, size: int, lost: str) -> None:
        its = self._admission.membership
        assert its
        past = {"generation": its.generation, "launch": its.launch, "unreachable": (lost,)}
        reporting = asyncio.create_task(self._report(its.generation))
        failure = f"host {lost} is dead: its agent has stopped"
        await asyncio.gather(*(self._join(r, size, failure=failure, **past) for r in self.ranks))
        reporting.cancel()

    async def _report(self, generation: int) -> None:
        seats = [Seated(GROUP, generation, (rank,), True, True) for rank in self.ranks]
        presence = Presence(self.host, seats, [], self._registration.incarnation)
        await asyncio.sleep(LOOK_S)
        while True:
            with contextlib.suppress(Unavailable):
                await self._line.call(Kind.PRESENCE, presence, PresenceAnswer, TIMEOUT_S)
            await asyncio.sleep(URGENT_REPORT_S)

    async def _join(self, rank: int, size: int, **fields: Any) -> None:
        own, ticket = self._registration, secrets.token_hex(6)
        request = Join("crowd", GROUP, ticket, own.host, own.incarnation, (rank,), size)
        request = replace(request, protocol=PROTOCOL, process=f"process.{rank}", **fields)
        answer = Answer()
        while not answer.membership:
            if answer.final:
                raise Unavailable(f"rank {rank} cannot join: {answer.waiting}")
            reaches = True if answer.anchor else None
            request = replace(request, anchor=answer.anchor, reaches_anchor=reaches)
            reply = await self._relay.ask(msgspec.json.encode(request), 5 * POLL_S)
            with contextlib.suppress(Unavailable):
                answer = _read(reply.status, reply.body)
        self._admission = answer


class _Process:
    """Each order returns the time at which its last agent had carried it out."""

    def __init__(self, state: Path, ranks: dict[str, range]) -> None:
        folder = StateDir(state)
        self._agents = [_Agent(folder, host, own) for host, own in ranks.items()]

    async def start(self) -> None:
        await asyncio.gather(*(agent.start() for agent in self._agents))

    async def connect(self, size: int) -> None:
        await asyncio.gather(*(agent.connect(size) for agent in self._agents if agent.ranks))

    async def reform(self, size: int, lost: str) -> None:
        for agent in [agent for agent in self._agents if agent.host == lost]:
            self._agents.remove(agent)
            agent.die()
        await asyncio.gather(*(it.reform(size, lost) for it in self._agents if it.ranks))

    async def be_heard(self, since_s: float) -> None:
        while any(agent.heard_s < since_s for agent in self._agents):
            await asyncio.sleep(0.05)


def _serve(pipe: Connection, state: Path, ranks: dict[str, range]) -> None:
    async def obey() -> None:
        process = _Process(state, ranks)
        while True:
            name, *arguments = await crew.run(pipe.recv)
            await getattr(process, name)(*arguments)
            pipe.send(time.monotonic())

    sys.setswitchinterval(1)  # or hundreds of threads that dial keep waking to ask for the lock
    allow_many_files()
    crew.hire()
    uvloop.run(obey())


class Crowd:
    def __init__(self, pipes: Sequence[Connection]) -> None:
        self._pipes = pipes

    def order(self, name: str, *arguments: object, timeout_s: float = 120) -> float:
        """Have every process run this method of `_Process`. Returns how long that took."""
        start_s, ends_s = time.monotonic(), []
        for pipe in self._pipes:
            pipe.send((name, *arguments))
        for pipe in self._pipes:
            if not pipe.poll(max(start_s + timeout_s - time.monotonic(), 0)):
                raise Unavailable(f"'{name}' was not done after {timeout_s:g} s")
            ends_s.append(pipe.recv())
        return max(ends_s) - start_s


@contextlib.contextmanager
def scripted_agents(state: Path, ranks: dict[str, range], processes: int) -> Iterator[Crowd]:
    """`ranks` are each host's in the one job, and may be none."""
    context, places, pipes = multiprocessing.get_context("spawn"), list(ranks.items()), []
    with contextlib.ExitStack() as stack:
        for index in range(processes):
            near, far = context.Pipe()
            own = dict(places[index::processes])
            process = context.Process(target=_serve, args=(far, state, own))
            process.start()
            far.close()
            stack.callback(process.join)
            stack.callback(process.kill)
            pipes.append(stack.enter_context(near))
        crowd = Crowd(pipes)
        crowd.order("be_heard", 0.0)  # they have loaded
        yield crowd
