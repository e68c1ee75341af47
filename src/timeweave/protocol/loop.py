"""An agent's whole part in the loop: a sender in each fabric, and perhaps its coordinator."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from math import ceil
from typing import Any, cast

import numpy as np
from cachetools import LRUCache

from timeweave.model.graph import scramble
from timeweave.model.membership import Member
from timeweave.protocol.advice import (
    Advice,
    Bulletin,
    Gathered,
    Message,
    Receipt,
    Scout,
    Seed,
    Steering,
    pack,
)
from timeweave.protocol.coordinate.coordinator import Coordinator
from timeweave.protocol.coordinate.rounds import SEED_TURNS
from timeweave.protocol.fabric import Fabric, Way
from timeweave.protocol.send.guard import Guarded
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.send.sender import Sender
from timeweave.protocol.slices import Path, Slice
from timeweave.protocol.telemetry.meter import Meter
from timeweave.protocol.world import World
from timeweave.remote.messages import GroupOrders

PROGRAM_BYTES = 16 << 20  # of compiled steps that a host keeps
MAX_PATHS = 1 << 16  # after which a sender is replaced by a fresh one
OPEN_GAP_S, OPEN_BATCH = (
    0.05,
    (4, 16),
)  # all at once would stall every host as its first step starts


def _has_turn(host: int, advice: Advice) -> bool:
    """A large job has hundreds of roots, which all hear of a change at the same moment."""
    return not advice.gathered or not scramble(host, advice.round) % SEED_TURNS


class Loop:
    def __init__(
        self,
        world: World,
        host: str,
        fabrics: Mapping[str, Fabric],
        post: Callable[[Way | None, Message], None],
        meter: Meter,
    ) -> None:
        self._meter = meter
        self._world = cast(World, Guarded(world, self._start_afresh))
        self._host, self._fabrics, self._post = host, fabrics, post
        self.programs: LRUCache[tuple[Any, ...], Any]  # a key begins with its sender
        self.programs = LRUCache(PROGRAM_BYTES, lambda one: one.nbytes)
        self._senders: dict[str, Sender] = {}
        self._retired: list[Sender] = []  # that may still have holders
        self._steerings: dict[str, Steering] = {}  # the latest, by wiring
        self._coordinators: dict[str, Coordinator] = {}
        self._seeds: dict[str, Seed] = {}
        self._incarnations: dict[str, int] = {}  # by host
        self._unsent: set[str] = set()  # wirings whose seed has changed

    def sender(self, wiring: str) -> Sender:
        """For a callback that has yet to use it, and so has a whole turn."""
        sender, fabric = self._senders.get(wiring), self._fabrics[wiring]
        fabric.effort.begin_turn()
        if not sender:
            paths = Paths(self._world.pump, fabric, self._host)
            sender = self._senders[wiring] = Sender(self._world, paths, self._post)
            if steering := self._steerings.get(wiring):
                sender.heed(steering)
        return sender

    def follow_fabrics(self) -> None:
        """Call this whenever a fabric has been loaded or forgotten, or a host has moved."""
        for wiring, sender in list(self._senders.items()):
            if sender.paths.fabric is not self._fabrics.get(wiring):
                self._retire(wiring)
        for sender in (*self._senders.values(), *self._held):
            sender.paths.readdress()
        for kept in (self._coordinators, self._seeds, self._steerings):
            for wiring in kept.keys() - self._fabrics.keys():
                del kept[wiring]

    def _retire(self, wiring: str) -> None:
        """The steps that it has begun end on it."""
        sender = self._senders.pop(wiring)
        self._retired = [*self._held, sender]
        sender.holders.retire()
        for key in [key for key in self.programs if key[0] is sender]:
            del self.programs[key]

    def slow_links(self, wiring: str) -> Mapping[int, float]:
        return self._senders[wiring].shunned if wiring in self._senders else {}

    def bypass(self, wiring: str, host: int) -> Path | None:
        """The path that frames take to a host, where switches leave them no other way."""
        return self._senders[wiring].paths.bypasses.to(host) if wiring in self._senders else None

    def cleared_links(self, wiring: str, within_s: float) -> list[int]:
        """Those that were known to be bad so lately, the latest first."""
        cleared_s = self._senders[wiring].cleared_s if wiring in self._senders else {}
        lately = (link for link, at_s in cleared_s.items() if at_s > self._world.now() - within_s)
        return sorted(lately, key=lambda link: -cleared_s[link])

    def heed(self, steering: Steering) -> None:
        if steering.wiring in self._fabrics:
            self.sender(steering.wiring).heed(steering)
            self._steerings[steering.wiring] = steering

    def meet(self, members: Iterable[Member]) -> None:
        """A connection to an earlier agent whose reset was lost would hold frames for seconds."""
        for member in members:
            if self._incarnations.setdefault(member.host, member.incarnation) != member.incarnation:
                self._incarnations[member.host] = member.incarnation
                for sender in self._senders.values():
                    sender.paths.drop_lanes_to(member.host)

    def suspend_repairs(self, hosts: Collection[str]) -> None:
        """These are lost, or behind a full queue. So no link is dead, and no resend would help."""
        for sender in self._senders.values() if hosts else ():
            index = sender.paths.fabric.topology.index
            nodes = {index[host] for host in hosts if host in index}
            sender.paths.suspects.suspend_repairs(nodes, self._world.now())

    def adopt(self, orders: GroupOrders) -> None:
        """A root passes on what the controllers believe, which its coordinator may not hear."""
        factors = orders.link_factors
        seed = Seed(orders.wiring, pack(np.array(list(factors)), np.array(list(factors.values()))))
        if seed != self._seeds.get(orders.wiring):
            self._seeds[orders.wiring] = seed
            self._unsent.add(orders.wiring)

    def open_lanes(self, part: Slice) -> None:
        """Connect a coming version's lanes in the order of their use, a little ahead of it."""
        sender, sends = self.sender(part.summary.wiring), part.sends.rows
        due_s = sends["start_s"] + sends["phase"] * (sends["sent_s"] - sends["start_s"]) / 2
        order = dict.fromkeys(sends["path"][np.argsort(due_s)].tolist())
        batch = np.clip(
            ceil(1.2 * len(order) * OPEN_GAP_S / (part.summary.finish_s or 1)), *OPEN_BATCH
        )

        def open_from(first: int) -> None:
            for path in paths[first : first + batch]:
                sender.open(path)
            if first + batch < len(paths):
                sender.after(OPEN_GAP_S, partial(open_from, first + batch))

        paths = [part.sends.paths[number] for number in order]
        open_from(0)

    def on_message(self, message: Message, arrived_s: float) -> None:
        if (fabric := self._fabrics.get(message.wiring)) is None:
            return
        if isinstance(message, Advice):
            sender = self.sender(message.wiring)
            for each in (sender, *self._held):
                if each.paths.fabric.topology.wiring == message.wiring:
                    each.on_advice(message)
            seed = self._seeds.get(message.wiring)
            is_due = message.wiring in self._unsent and _has_turn(sender.paths.me, message)
            if seed and (is_due or not message.seeded):
                self._unsent.discard(message.wiring)
                self._post(sender.line.way, seed)
        elif isinstance(message, Gathered | Receipt | Bulletin):
            self.sender(message.wiring).gathering.on_message(message, arrived_s)
        elif isinstance(message, Scout):
            self.sender(message.wiring).scouts.on_return(message)
        elif self._host in fabric.topology.index:
            self._coordinator(fabric).on_message(message, arrived_s)

    def sweep(self, slices: Mapping[str, Slice]) -> None:
        """Forget what belongs to versions that are gone."""
        for wiring, sender in list(self._senders.items()):
            sender.keep_only(slices)
            if len(sender.paths.paths) > MAX_PATHS:
                self._retire(wiring)
        for key, compiled in list(self.programs.items()):
            if compiled.summary.version not in slices:
                del self.programs[key]

    @property
    def _held(self) -> list[Sender]:
        """The retired senders whose nets are still open."""
        self._retired = [each for each in self._retired if not each.paths.net.closed]
        return self._retired

    def _start_afresh(self) -> None:
        """After an error, when what was learned may be its cause."""
        self._coordinators.clear()
        for sender in (*self._senders.values(), *self._held):
            sender.forget_advice()

    def _coordinator(self, fabric: Fabric) -> Coordinator:
        topology = fabric.topology
        known = self._coordinators.get(topology.wiring)
        if known is None or known.fabric is not fabric:
            me = topology.index[self._host]
            fresh = Coordinator(self._world, fabric, me, self._post, self._meter)
            fresh.spared = lambda: self.sender(topology.wiring).spared
            known = self._coordinators[topology.wiring] = fresh
        return known
