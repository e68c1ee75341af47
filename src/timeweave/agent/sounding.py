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
from timeweave.remote.rendezvous import Anchor, Contact, Join

WAIT_S = 0.3  # for an answer, before the client is told that there is none yet
LOOK_S = 0.005

Listener = Callable[[bool | None], object]
_Question = tuple[str, int, Anchor]  # the group, and the generation that its ranks were last in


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

    async def tell(self, listener: Listener) -> None:
        """As soon as it is reached, or after WAIT_S."""
        loop = asyncio.get_running_loop()
        until_s = loop.time() + WAIT_S
        while not self._reached and loop.time() < until_s:
            await asyncio.sleep(LOOK_S)
        listener(self._reached)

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
        self._start.cancel()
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


class Questions:
    """A reform's, which each of the host's ranks brings. One try answers them all.

    A second would have to wait for the first's next ping, and so hold its rank up.
    """

    def __init__(self, door: Host) -> None:
        self._door = door
        self._open: dict[_Question, tuple[Sounding, set[object]]] = {}  # with those who ask
        self._asking: dict[object, tuple[_Question, asyncio.Task[None]]] = {}

    def ask(self, client: object, request: Join | None, listener: Listener) -> None:
        """Try to reach the request's anchor, if it has one, for as long as requests name it."""
        if not (request and request.anchor):
            self.forget(client)
            listener(None)
            return
        question = request.group, request.generation, request.anchor
        if client in self._asking and self._asking[client][0] != question:
            self.forget(client)
        if question not in self._open:
            self._open[question] = Sounding(self._door, request.anchor), set()
        sounding, clients = self._open[question]
        clients.add(client)
        self._asking[client] = question, asyncio.create_task(sounding.tell(listener))

    def forget(self, client: object) -> None:
        if client in self._asking:
            question, telling = self._asking.pop(client)
            telling.cancel()
            sounding, clients = self._open[question]
            clients.remove(client)
            if not clients:
                del self._open[question]
                sounding.close()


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
