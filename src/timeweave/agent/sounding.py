"""Does this host reach an anchor? A reform asks once, and a resumption that waits keeps asking."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol

from timeweave.errors import TimeweaveError
from timeweave.model.membership import Member, Membership
from timeweave.protocol.liveness.contact import ContactTest
from timeweave.protocol.node import Node
from timeweave.remote.rendezvous import Anchor, Contact

WAIT_S = 0.3  # for an answer, before the client is told that there is none yet
LOOK_S = 0.005


class Host(Protocol):
    """What a sounding needs of the agent's `Door`."""

    node: Node
    prepare: Callable[[Membership], Awaitable[None]]


class Sounding:
    def __init__(self, door: Host, anchor: Anchor) -> None:
        self.anchor, self._door = anchor, door
        self._test: ContactTest | None = None
        self._is_here = anchor.host == door.node.site.host
        self._start = asyncio.create_task(self._begin())
        self._since_s = asyncio.get_running_loop().time()
        self._telling: asyncio.Task[None] | None = None

    def tell(self, listener: Callable[[bool | None], object]) -> None:
        """As soon as it is reached, or after WAIT_S."""

        async def wait() -> None:
            loop = asyncio.get_running_loop()
            until_s = loop.time() + WAIT_S
            while not self._reached and loop.time() < until_s:
                await asyncio.sleep(LOOK_S)
            listener(self._reached)

        self._telling = asyncio.create_task(wait())

    def look(self) -> Contact:
        """Once it has been reached, the next try begins."""
        now_s = asyncio.get_running_loop().time()
        contact = Contact(self.anchor.incarnation, self._reached, now_s - self._since_s)
        if contact.reached:
            self._since_s = now_s
            if test := self._test:
                self._try()
                test.close()
        return contact

    def close(self) -> None:
        for task in filter(None, (self._start, self._telling)):
            task.cancel()
        if test := self._test:
            self._test = None
            test.close()

    @property
    def _reached(self) -> bool | None:
        return self._is_here or (self._test.reached if self._test else None)

    async def _begin(self) -> None:
        host, incarnation, _, fresh, *_ = self.anchor
        members = tuple(Member(*agent, ()) for agent in ((host, incarnation), *fresh))
        with contextlib.suppress(TimeweaveError):  # then this host has no evidence to give
            await self._door.prepare(Membership("", "", 0, members))
            if not self._is_here and host in self._door.node.site.fabric.topology.index:
                self._try()

    def _try(self) -> None:
        host, incarnation, survivors, *_ = self.anchor
        silence_s = self.anchor.silence_s
        self._test = self._door.node.test_contact((host, incarnation), survivors, silence_s)


class Soundings:
    """Those that the controllers have last asked this agent to keep up."""

    def __init__(self, door: Host) -> None:
        self._door = door
        self._running: dict[Anchor, Sounding] = {}

    @property
    def incarnation(self) -> int:
        return self._door.node.site.incarnation

    def follow(self, anchors: Sequence[Anchor]) -> None:
        before = self._running
        self._running = {it: before.get(it) or Sounding(self._door, it) for it in anchors}
        for anchor in before.keys() - self._running.keys():
            before[anchor].close()

    def look(self) -> list[Contact]:
        return [each.look() for each in self._running.values()]
